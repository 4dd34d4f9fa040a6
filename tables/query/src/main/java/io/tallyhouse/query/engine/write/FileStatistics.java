package io.tallyhouse.query.engine.write;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.parquet.ParquetUtil;
import org.apache.parquet.ParquetReadOptions;
import org.apache.parquet.conf.PlainParquetConfiguration;
import org.apache.parquet.hadoop.ParquetFileReader;
import org.apache.parquet.hadoop.metadata.ParquetMetadata;
import org.apache.parquet.io.LocalInputFile;

/** The statistics of a file that DuckDB wrote. */
final class FileStatistics {
    private FileStatistics() {}

    static Metrics of(Path file, Destination destination) throws IOException {
        ParquetMetadata footer;
        ParquetReadOptions options =
                ParquetReadOptions.builder(new PlainParquetConfiguration()).build();
        try (ParquetFileReader parquet = ParquetFileReader.open(new LocalInputFile(file), options)) {
            footer = parquet.getFooter();
        }
        Metrics metrics = ParquetUtil.footerMetrics(
                footer, Stream.empty(), MetricsConfig.from(destination.properties(), destination.schema(), null));
        Set<Integer> unbounded = unbounded(footer);
        return new Metrics(
                metrics.recordCount(),
                metrics.columnSizes(),
                metrics.valueCounts(),
                metrics.nullValueCounts(),
                metrics.nanValueCounts(),
                Maps.filterKeys(metrics.lowerBounds(), id -> !unbounded.contains(id)),
                Maps.filterKeys(metrics.upperBounds(), id -> !unbounded.contains(id)));
    }

    /**
     * DuckDB gives no bounds for a row group with a NaN. Iceberg takes such a group for one of only NULLs, and would
     * give the file the other groups' bounds.
     */
    private static Set<Integer> unbounded(ParquetMetadata footer) {
        return footer.getBlocks().stream()
                .flatMap(group -> group.getColumns().stream())
                .filter(chunk -> !chunk.getStatistics().hasNonNullValue()
                        && chunk.getStatistics().getNumNulls() != chunk.getValueCount())
                .map(chunk -> chunk.getPrimitiveType().getId().intValue())
                .collect(Collectors.toSet());
    }
}

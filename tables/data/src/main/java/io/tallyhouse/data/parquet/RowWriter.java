package io.tallyhouse.data.parquet;

import io.tallyhouse.data.columns.EscapedNames;
import io.tallyhouse.data.columns.MendedOutputFile;
import io.tallyhouse.data.columns.MisleadingStatistics;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URL;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.parquet.InternalWriter;
import org.apache.iceberg.io.FileAppender;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.parquet.Parquet;
import org.apache.parquet.hadoop.ParquetOutputFormat;
import org.apache.parquet.util.DynMethods;
import org.jspecify.annotations.Nullable;

/** Writes rows as a {@link ParquetFile} gives them, with field ids and statistics. One that is never finished stores nothing. */
public final class RowWriter {
    /** Ours and not the table's, since they bound the writer's memory. */
    private static final Map<String, String> PROPERTIES = Map.of(
            TableProperties.PARQUET_COMPRESSION, "zstd",
            TableProperties.PARQUET_ROW_GROUP_CHECK_MIN_RECORD_COUNT, "10",
            TableProperties.PARQUET_ROW_GROUP_CHECK_MAX_RECORD_COUNT, "32");

    private static final int ROW_GROUP_BYTES = 32 << 20;

    /** A reader skips, and shares among its threads, only whole row groups. This is DuckDB's own size. */
    public static final int ROW_GROUP_ROWS = 122_880;

    /** Iceberg's writer limits a row group only by its bytes, and has no public way to end one. */
    private static final DynMethods.UnboundMethod END_ROW_GROUP = new DynMethods.Builder("flushRowGroup")
            .hiddenImpl("org.apache.iceberg.parquet.ParquetWriter", boolean.class)
            .build();

    /** Below this, a dictionary, Zstandard's usual tables and a page buffer of 1 MiB cost much to set up, and save little. */
    public static final long FEW_ROWS = 2048;

    private static final Map<String, String> FOR_FEW_ROWS = Map.of(
            ParquetOutputFormat.ENABLE_DICTIONARY,
            "false",
            TableProperties.PARQUET_COMPRESSION_LEVEL,
            "1",
            TableProperties.PARQUET_PAGE_SIZE_BYTES,
            "65536");

    /** Iceberg gives each file a new Hadoop configuration, which would parse all of Hadoop's defaults if it found them. */
    private static final ClassLoader WITHOUT_RESOURCES = new ClassLoader(RowWriter.class.getClassLoader()) {
        @Override
        public @Nullable URL getResource(String name) {
            return null;
        }
    };

    private final MendedOutputFile file;
    private final boolean hasUuids;
    private final FileAppender<StructLike> appender;
    private long rows;

    /** @param expectedRows only chooses the encoding */
    public RowWriter(OutputFile file, Schema schema, MetricsConfig statistics, long expectedRows) {
        this(file, schema, statistics, expectedRows, ROW_GROUP_BYTES);
    }

    /** @param rowGroupBytes about as much as it holds in memory */
    public RowWriter(OutputFile file, Schema schema, MetricsConfig statistics, long expectedRows, int rowGroupBytes) {
        this.file = new MendedOutputFile(file);
        this.hasUuids = MisleadingStatistics.hasUuids(schema);
        Schema stored = EscapedNames.distinct(schema);
        Thread thread = Thread.currentThread();
        ClassLoader usual = thread.getContextClassLoader();
        thread.setContextClassLoader(WITHOUT_RESOURCES);
        try {
            this.appender = Parquet.write(this.file)
                    .schema(stored)
                    .setAll(PROPERTIES)
                    .set(TableProperties.PARQUET_ROW_GROUP_SIZE_BYTES, Integer.toString(rowGroupBytes))
                    .setAll(expectedRows < FEW_ROWS ? FOR_FEW_ROWS : Map.of())
                    .metricsConfig(statistics)
                    .createWriterFunc((_, columns) -> InternalWriter.createWriter(stored, RawStrings.in(columns)))
                    .build();
        } catch (IOException problem) {
            throw unavailable(problem);
        } finally {
            thread.setContextClassLoader(usual);
        }
    }

    /** The statistics that the table's properties ask for. */
    public static MetricsConfig statistics(Definition definition, Schema schema) {
        Map<String, String> properties = new HashMap<>(definition.getPropertiesMap());
        // Iceberg would otherwise choose 100 columns of its own, and not those that the catalog keeps.
        properties.putIfAbsent(
                TableProperties.DEFAULT_WRITE_METRICS_MODE, TableProperties.DEFAULT_WRITE_METRICS_MODE_DEFAULT);
        return MetricsConfig.from(properties, schema, SortOrder.unsorted());
    }

    public void add(StructLike row) {
        Scheduler.giveWay();
        try {
            appender.add(row);
            if (++rows % ROW_GROUP_ROWS == 0) {
                END_ROW_GROUP.invoke(appender, false);
            }
        } catch (UncheckedIOException problem) {
            throw unavailable(problem);
        }
    }

    /** An estimate, until it is finished. */
    public long sizeBytes() {
        return appender.length();
    }

    /** Stores the file, unless it has no rows. Returns it for its length and statistics. */
    public FileAppender<?> finish() {
        if (hasUuids) {
            file.holdTheRest();
        }
        try {
            appender.close();
            return appender;
        } catch (IOException | UncheckedIOException problem) {
            throw unavailable(problem);
        }
    }

    private RuntimeException unavailable(Exception problem) {
        return Failure.UNAVAILABLE.because("cannot write " + file.location() + ": " + problem.getMessage(), problem);
    }
}

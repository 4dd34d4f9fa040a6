package io.tallyhouse.gateway.writes;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import io.tallyhouse.gateway.http.FlatJson;
import io.tallyhouse.gateway.routes.FlatFields;
import io.tallyhouse.gateway.routes.TypedValues;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.TableLayout;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/**
 * A data or delete file in a commit's body, seen through Iceberg's interface. Iceberg's own parser reads only one of
 * the two spellings of bounds. The statistics are not here, but in {@link PostedMetrics}.
 */
final class PostedFile implements DeleteFile {
    private final FlatFields file;
    private final FlatJson json;
    private final PartitionSpec spec;
    private @Nullable StructLike partition;

    PostedFile(FlatFields file, TableLayout layout) {
        this.file = file;
        json = file.json();
        spec = layout.spec(file.id("spec-id"));
    }

    @Override
    public FileContent content() {
        return switch (file.text("content")) {
            case "data", "DATA" -> FileContent.DATA;
            case "position-deletes", "POSITION_DELETES" -> FileContent.POSITION_DELETES;
            case "equality-deletes", "EQUALITY_DELETES" -> FileContent.EQUALITY_DELETES;
            default -> throw Failure.INVALID.because("content must be data, position-deletes or equality-deletes");
        };
    }

    @Override
    public String location() {
        return file.text("file-path");
    }

    @Override
    @SuppressWarnings("deprecation")
    public CharSequence path() {
        return location();
    }

    @Override
    public FileFormat format() {
        return FileFormat.fromString(file.text("file-format"));
    }

    @Override
    public int specId() {
        return spec.specId();
    }

    @Override
    public StructLike partition() {
        if (partition == null) {
            List<JsonNode> values = new ArrayList<>();
            for (int value : file.list("partition", item -> !json.isContainer(item), "plain values")) {
                values.add(json.tree(value));
            }
            partition = TypedValues.partition(spec, values);
        }
        return partition;
    }

    @Override
    public long recordCount() {
        return file.count("record-count");
    }

    @Override
    public long fileSizeInBytes() {
        return file.count("file-size-in-bytes");
    }

    @Override
    public Map<Integer, Long> columnSizes() {
        return Map.of();
    }

    @Override
    public Map<Integer, Long> valueCounts() {
        return Map.of();
    }

    @Override
    public Map<Integer, Long> nullValueCounts() {
        return Map.of();
    }

    @Override
    public Map<Integer, Long> nanValueCounts() {
        return Map.of();
    }

    @Override
    public Map<Integer, ByteBuffer> lowerBounds() {
        return Map.of();
    }

    @Override
    public Map<Integer, ByteBuffer> upperBounds() {
        return Map.of();
    }

    @Override
    public @Nullable ByteBuffer keyMetadata() {
        return file.optionalText("key-metadata")
                .map(hex -> ByteBuffer.wrap(HexFormat.of().parseHex(hex)))
                .orElse(null);
    }

    @Override
    public List<Long> splitOffsets() {
        return Lists.transform(Ints.asList(file.list("split-offsets", json::isCount, "offsets")), json::integer);
    }

    @Override
    public List<Integer> equalityFieldIds() {
        return Lists.transform(
                Ints.asList(file.list("equality-ids", json::isId, "field ids")), id -> (int) json.integer(id));
    }

    @Override
    public @Nullable Integer sortOrderId() {
        return file.has("sort-order-id") ? file.id("sort-order-id") : null;
    }

    @Override
    public @Nullable String referencedDataFile() {
        return file.optionalText("referenced-data-file").orElse(null);
    }

    @Override
    public @Nullable Long pos() {
        return null;
    }

    @Override
    public DeleteFile copy() {
        return this;
    }

    @Override
    public DeleteFile copyWithoutStats() {
        return this;
    }
}

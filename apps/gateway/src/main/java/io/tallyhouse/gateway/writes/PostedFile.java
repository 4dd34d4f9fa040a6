package io.tallyhouse.gateway.writes;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tallyhouse.gateway.routes.Fields;
import io.tallyhouse.gateway.routes.TypedValues;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.TableLayout;
import java.nio.ByteBuffer;
import java.util.HashMap;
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
 * the two spellings of bounds.
 */
final class PostedFile implements DeleteFile {
    private final Fields file;
    private final PartitionSpec spec;
    private final PostedBounds bounds;
    private final Map<Integer, Long> columnSizes;
    private final Map<Integer, Long> valueCounts;
    private final Map<Integer, Long> nullValueCounts;
    private final Map<Integer, Long> nanValueCounts;

    /** The statistics mostly all have the same columns, which are then indexed once. */
    private JsonNode lastKeys = MissingNode.getInstance();

    private Map<Integer, Integer> positionsOfLastKeys = Map.of();

    PostedFile(Fields file, TableLayout layout, boolean hasHexBounds) {
        this.file = file;
        spec = layout.spec(file.id("spec-id"));
        bounds = new PostedBounds(columnMap("lower-bounds"), columnMap("upper-bounds"), layout, hasHexBounds);
        columnSizes = counts("column-sizes");
        valueCounts = counts("value-counts");
        nullValueCounts = counts("null-value-counts");
        nanValueCounts = counts("nan-value-counts");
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
        return TypedValues.partition(spec, file.list("partition", value -> !value.isContainerNode(), "plain values"));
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
        return columnSizes;
    }

    @Override
    public Map<Integer, Long> valueCounts() {
        return valueCounts;
    }

    @Override
    public Map<Integer, Long> nullValueCounts() {
        return nullValueCounts;
    }

    @Override
    public Map<Integer, Long> nanValueCounts() {
        return nanValueCounts;
    }

    @Override
    public Map<Integer, ByteBuffer> lowerBounds() {
        return bounds.lower();
    }

    @Override
    public Map<Integer, ByteBuffer> upperBounds() {
        return bounds.upper();
    }

    @Override
    public @Nullable ByteBuffer keyMetadata() {
        return file.optionalText("key-metadata")
                .map(hex -> ByteBuffer.wrap(HexFormat.of().parseHex(hex)))
                .orElse(null);
    }

    @Override
    public List<Long> splitOffsets() {
        return Lists.transform(file.list("split-offsets", Fields::isCount, "offsets"), JsonNode::longValue);
    }

    @Override
    public List<Integer> equalityFieldIds() {
        return Lists.transform(file.list("equality-ids", Fields::isId, "field ids"), JsonNode::intValue);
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

    private Map<Integer, Long> counts(String field) {
        Map<Integer, JsonNode> counts = columnMap(field);
        for (JsonNode count : counts.values()) {
            if (!Fields.isCount(count)) {
                throw Failure.INVALID.because("the values of " + field + " must be whole numbers, zero or above");
            }
        }
        return Maps.transformValues(counts, JsonNode::longValue);
    }

    /** Iceberg writes a map as two arrays. A null value says nothing about its column. */
    private Map<Integer, JsonNode> columnMap(String field) {
        if (!file.has(field)) {
            return Map.of();
        }
        JsonNode map = file.nested(field).object();
        JsonNode keys = map.path("keys");
        JsonNode values = map.path("values");
        if (!map.isEmpty() && (!keys.isArray() || !values.isArray() || keys.size() != values.size())) {
            throw Failure.INVALID.because(field + " must have arrays of one length named keys and values");
        }
        return Maps.transformValues(positionsOf(keys, values, field), values::get);
    }

    private Map<Integer, Integer> positionsOf(JsonNode keys, JsonNode values, String field) {
        boolean hasNulls = Iterables.any(values, JsonNode::isNull);
        if (!hasNulls && keys.equals(lastKeys)) {
            return positionsOfLastKeys;
        }
        Map<Integer, Integer> positions = HashMap.newHashMap(keys.size());
        for (int i = 0; i < keys.size(); i++) {
            if (!Fields.isId(keys.get(i))
                    || (!values.get(i).isNull() && positions.put(keys.get(i).intValue(), i) != null)) {
                throw Failure.INVALID.because("the keys of " + field + " must be distinct field ids");
            }
        }
        if (!hasNulls) {
            lastKeys = keys;
            positionsOfLastKeys = positions;
        }
        return positions;
    }
}

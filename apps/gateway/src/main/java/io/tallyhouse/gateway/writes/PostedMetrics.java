package io.tallyhouse.gateway.writes;

import com.google.protobuf.ByteString;
import io.tallyhouse.gateway.http.FlatJson;
import io.tallyhouse.gateway.routes.FlatFields;
import io.tallyhouse.model.catalog.FileMetrics;
import io.tallyhouse.model.catalog.TableLayout;
import org.jspecify.annotations.Nullable;

/** The statistics of a file in a commit's body. */
final class PostedMetrics implements FileMetrics.Source {
    private final FlatJson json;
    private final PostedBounds bounds;
    private final PostedStatistic columnSizes;
    private final PostedStatistic valueCounts;
    private final PostedStatistic nullValueCounts;
    private final PostedStatistic nanValueCounts;

    PostedMetrics(FlatFields file, TableLayout layout, boolean hasHexBounds) {
        json = file.json();
        bounds = new PostedBounds(file, layout, hasHexBounds);
        columnSizes = PostedStatistic.ofCounts(file, "column-sizes");
        valueCounts = PostedStatistic.ofCounts(file, "value-counts");
        nullValueCounts = PostedStatistic.ofCounts(file, "null-value-counts");
        nanValueCounts = PostedStatistic.ofCounts(file, "nan-value-counts");
    }

    @Override
    public long values(int fieldId) {
        return count(valueCounts, fieldId);
    }

    @Override
    public long nulls(int fieldId) {
        return count(nullValueCounts, fieldId);
    }

    @Override
    public long nans(int fieldId) {
        return count(nanValueCounts, fieldId);
    }

    @Override
    public long bytes(int fieldId) {
        return count(columnSizes, fieldId);
    }

    @Override
    public @Nullable ByteString lower(int fieldId) {
        return bounds.lower(fieldId);
    }

    @Override
    public @Nullable ByteString upper(int fieldId) {
        return bounds.upper(fieldId);
    }

    /** Only the counts can, since a bound is read only for a column of the table's. */
    @Override
    public boolean namesColumnBetween(int above, int below) {
        return above < below && valueCounts.from(above + 1) < valueCounts.from(below);
    }

    private long count(PostedStatistic counts, int fieldId) {
        int index = counts.indexOf(fieldId);
        return index == FlatJson.ABSENT ? UNCOUNTED : json.integer(counts.node(index));
    }
}

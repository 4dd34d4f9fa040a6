package io.tallyhouse.catalog.machine.files;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.data.pruning.Filter;
import io.tallyhouse.data.pruning.PartitionFilter;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.TableLayout;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.jspecify.annotations.Nullable;

/** The files that may hold rows matching an expression, judged by partition and then by column bounds. */
public final class RowFilter implements FileChoice {
    private static final int TERMS_PER_COST = 4;

    private final TableLayout layout;
    private final Filter filter;
    private final Predicate<FileEntry> byStatistics;
    private final Map<Integer, PartitionFilter> specs = new HashMap<>();

    public RowFilter(TableLayout layout, String filterJson) {
        this.layout = layout;
        this.filter = Filter.parse(layout.schema(), filterJson);
        this.byStatistics = filter.files();
    }

    /** Whether each column that a filter names has the same name and type in both schemas. */
    public static boolean meansTheSame(String filterJson, Schema then, Schema now) {
        return Filter.parse(then, filterJson).fieldIds().stream()
                .allMatch(id -> then.findColumnName(id).equals(now.findColumnName(id))
                        && then.findType(id).equals(now.findType(id)));
    }

    @Override
    public byte @Nullable [] skip(byte[] partitionPrefix) {
        if (!EntryKeys.isPartitioned(partitionPrefix)) {
            return null;
        }
        PartitionFilter partitions = partitionsOf(partitionPrefix);
        ByteString values = EntryKeys.partitionValues(partitionPrefix);
        Key specPrefix = EntryKeys.spec(EntryKeys.group(partitionPrefix), EntryKeys.specId(partitionPrefix));
        Optional<ByteString> candidate = partitions.firstCandidateFrom(values);
        if (candidate.isEmpty()) {
            return specPrefix.end();
        }
        if (!candidate.get().equals(values)) {
            return specPrefix.add(candidate.get().toByteArray()).bytes();
        }
        return partitions.mayMatch(decode(partitionPrefix)) ? null : Key.after(partitionPrefix);
    }

    @Override
    public boolean wantsAll(byte[] partitionPrefix) {
        return EntryKeys.isPartitioned(partitionPrefix)
                && partitionsOf(partitionPrefix).allMatch(decode(partitionPrefix));
    }

    @Override
    public int cost() {
        return Math.max(1, filter.terms() / TERMS_PER_COST);
    }

    @Override
    public Set<Integer> fieldIds() {
        return filter.fieldIds();
    }

    @Override
    public boolean mayWantAny(FileEntry bounds) {
        return byStatistics.test(bounds);
    }

    /** A delete file's bounds do not describe the rows that it deletes, so only its partition can rule it out. */
    @Override
    public boolean wants(FileEntry file) {
        return file.getKind() != FileKind.DATA || byStatistics.test(file);
    }

    private PartitionFilter partitionsOf(byte[] partitionPrefix) {
        return specs.computeIfAbsent(EntryKeys.specId(partitionPrefix), id -> filter.partitions(layout, id));
    }

    private StructLike decode(byte[] partitionPrefix) {
        return Partitions.values(
                layout.spec(EntryKeys.specId(partitionPrefix)), EntryKeys.partitionValues(partitionPrefix));
    }
}

package io.tallyhouse.data.parquet;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.data.parquet.ColumnFit.Leaf;
import io.tallyhouse.model.catalog.Bounds;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.NaNUtil;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** Holds a file's rows against the statistics of their row groups, and counts the NaNs that a footer leaves out. */
public final class FooterAudit {
    /** What one row group says of one column. */
    private static final class Claim {
        final FooterColumn stated;
        long nulls;

        Claim(FooterColumn stated) {
            this.stated = stated;
        }
    }

    private final PostedFooter footer;
    private final List<Leaf> leaves;
    private final Types.StructType columns;
    private final Iterator<RowGroup> groups;
    private final Map<Integer, Long> nans = new HashMap<>();
    private Map<Integer, Claim> claims = Map.of();
    private long rowsLeft;
    private boolean holds = true;

    FooterAudit(PostedFooter footer, List<Leaf> leaves, Schema schema) {
        this.footer = footer;
        this.leaves = leaves;
        this.columns = schema.asStruct();
        this.groups = footer.groups().iterator();
        leaves.stream()
                .filter(leaf -> leaf.type() instanceof Types.FloatType || leaf.type() instanceof Types.DoubleType)
                .forEach(leaf -> nans.put(leaf.fieldId(), 0L));
    }

    /** Takes the file's next row, in the table's schema. */
    public void add(StructLike row) {
        if (rowsLeft == 0) {
            begin(groups.next());
        }
        visit(row, columns);
        if (--rowsLeft == 0) {
            holds &= claims.values().stream()
                    .allMatch(claim -> claim.stated.nulls() < 0 || claim.stated.nulls() == claim.nulls);
        }
    }

    /** Whether the statistics are true of the rows. */
    public boolean holds() {
        return holds;
    }

    /** By field id. */
    public Map<Integer, Long> nans() {
        return nans;
    }

    private void begin(RowGroup group) {
        rowsLeft = group.num_rows;
        claims = leaves.stream()
                .collect(Collectors.toMap(
                        Leaf::fieldId,
                        leaf -> new Claim(FooterColumn.of(
                                footer, List.of(group), leaf.position(), leaf.type(), leaf.mayBeNull()))));
    }

    private void visit(@Nullable StructLike struct, Types.StructType type) {
        for (int position = 0; position < type.fields().size(); position++) {
            Types.NestedField field = type.fields().get(position);
            Object value = struct == null ? null : struct.get(position, Object.class);
            Claim claim = claims.get(field.fieldId());
            if (field.type() instanceof Types.StructType inner) {
                visit((StructLike) value, inner);
            } else if (claim != null && value == null) {
                claim.nulls++;
            } else if (claim != null && NaNUtil.isNaN(value)) {
                nans.merge(field.fieldId(), 1L, Long::sum);
            } else if (claim != null && value != null) {
                holds &= isWithin(claim.stated, value, field.type());
            }
        }
    }

    private static boolean isWithin(FooterColumn stated, Object value, Type type) {
        if (stated.lower() == null || stated.upper() == null) {
            return true;
        }
        ByteString bytes = UnsafeByteOperations.unsafeWrap(
                value instanceof ByteBuffer raw ? raw : Conversions.toByteBuffer(type, value));
        return Bounds.compare(Bounds.orderOf(type), stated.lower(), bytes) <= 0
                && Bounds.compare(Bounds.orderOf(type), bytes, stated.upper()) <= 0;
    }
}

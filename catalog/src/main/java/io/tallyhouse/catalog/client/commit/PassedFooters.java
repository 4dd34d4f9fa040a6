package io.tallyhouse.catalog.client.commit;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.TableLayout;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types.NestedField;

/**
 * The kinds of file that have passed {@link ColumnChecks} by their schemas alone. A writer's next file mostly has the same
 * schema, and its receipt says so, so its footer need not be read.
 */
final class PassedFooters {
    private static final int MAX_REMEMBERED = 200_000;

    /** Everything that such a check depends on. */
    record FileShape(TableId table, long definitionVersion, long schemaDigest, FileKind kind, int specId, long nulls) {
        static FileShape of(TableId table, TableLayout layout, long schemaDigest, FileEntry file) {
            return new FileShape(
                    table,
                    layout.definition().getVersion(),
                    schemaDigest,
                    file.getKind(),
                    file.getSpecId(),
                    nullsInRequiredColumns(layout.schema(), file));
        }

        private static long nullsInRequiredColumns(Schema schema, FileEntry file) {
            Hasher digest = Hashing.murmur3_128().newHasher();
            for (ColumnMetrics column : file.getColumnsList()) {
                NestedField top = schema.asStruct().field(column.getFieldId());
                // A nested column's count may speak for a required parent.
                if (column.hasNullCount() && (top == null || top.isRequired())) {
                    digest.putInt(column.getFieldId()).putBoolean(column.getNullCount() == 0);
                }
            }
            return digest.hash().asLong();
        }
    }

    private final Cache<FileShape, Boolean> passed = Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_REMEMBERED)
            .build();

    /** @param hasOwnIds whether readers take each column by the id that the file gives it, as its receipt does */
    void add(FileShape shape, boolean hasOwnIds) {
        passed.put(shape, hasOwnIds);
    }

    boolean containsWithOwnIds(FileShape shape) {
        return Boolean.TRUE.equals(passed.getIfPresent(shape));
    }

    boolean contains(FileShape shape) {
        return passed.getIfPresent(shape) != null;
    }
}

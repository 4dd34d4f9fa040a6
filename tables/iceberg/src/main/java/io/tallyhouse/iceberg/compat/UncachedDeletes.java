package io.tallyhouse.iceberg.compat;

import com.google.common.math.LongMath;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;

/**
 * Spark 4.1 with Iceberg 1.12 caches an equality delete's keys by the file's path, in the types in which it first read them.
 * Once a column of the key is widened they match no row. Spark does not cache a file that it takes to be large, so such a file
 * is shown with more rows than it has. No reader depends on that count.
 */
public final class UncachedDeletes {
    private static final long EXTRA_ROWS = 1_000_000_000;

    private UncachedDeletes() {}

    /** @param edition zero if no column of the table has ever changed its type */
    public static FileEntry of(FileEntry file, int edition, Schema schema) {
        boolean mayBeWidened = edition > 0
                && file.getKind() == FileKind.EQUALITY_DELETES
                && file.getEqualityIdsList().stream()
                        .map(schema::findType)
                        .anyMatch(type ->
                                type == null || type instanceof Types.LongType || type instanceof Types.DoubleType);
        return mayBeWidened
                ? file.toBuilder()
                        .setRecordCount(LongMath.saturatedAdd(file.getRecordCount(), EXTRA_ROWS))
                        .build()
                : file;
    }
}

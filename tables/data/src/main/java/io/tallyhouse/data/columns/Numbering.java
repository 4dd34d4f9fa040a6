package io.tallyhouse.data.columns;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tallyhouse.model.store.Receipt;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;

/**
 * A digest of which name has which field id, and under which parent, in any order. A file whose digest is its table's is
 * numbered rightly, so its statistics are under the right ids.
 */
public final class Numbering {
    /** Of a file that is not Parquet, or has no field ids and so is read by name. */
    public static final long NONE = 0;

    private Numbering() {}

    /** It notes nothing if these last bytes of a file are too few to tell, or if its commit must look at the file anyway. */
    public static void describe(byte[] tail, Receipt.Builder receipt) {
        if (tail.length >= Long.BYTES && Footers.footerLength(tail) <= 0) {
            receipt.setNumbering(NONE);
        }
        Footers.schemaIn(tail)
                .filter(stored -> !stored.mayRepeatKeys())
                .ifPresent(stored -> receipt.setNumbering(ofChildren(stored.root(), NameIndex.ROOT))
                        .setSchemaDigest(stored.digest())
                        .addAllColumnDigests(StatedMetrics.digests(stored)));
    }

    public static long of(Schema schema) {
        return ofChildren(schema.asStruct(), NameIndex.ROOT);
    }

    private static long ofChildren(Type type, int id) {
        long sum = NONE;
        if (type.isNestedType()) {
            for (NestedField field : type.asNestedType().fields()) {
                sum += ofColumn(id, field.name(), field.fieldId()) + ofChildren(field.type(), field.fieldId());
            }
        }
        return sum;
    }

    private static long ofChildren(StoredColumn group, int id) {
        long sum = NONE;
        for (int position = 0; position < group.children().size(); position++) {
            StoredColumn column = group.children().get(position);
            Integer own = column.id();
            sum += own == null
                    ? ofChildren(column, Integer.MIN_VALUE)
                    : ofColumn(id, group.nameOfChild(position), own) + ofChildren(column, own);
        }
        return sum;
    }

    private static long ofColumn(int parent, String name, int id) {
        return Hashing.murmur3_128()
                .newHasher()
                .putInt(parent)
                .putInt(id)
                .putString(name, UTF_8)
                .hash()
                .asLong();
    }
}

package io.tallyhouse.data.columns;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.model.store.Receipt;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.apache.commons.codec.digest.MurmurHash3;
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
        Footers.Stored stored = Footers.schemaIn(tail).orElse(null);
        if (stored != null && !stored.mayRepeatKeys()) {
            receipt.setNumbering(ofChildren(stored.root(), NameIndex.ROOT)).setSchemaDigest(stored.digest());
            stored.metrics().digest(stored.root(), receipt::addColumnDigests);
        }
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
        byte[] text = name.getBytes(UTF_8);
        ByteBuffer column = ByteBuffer.allocate(2 * Integer.BYTES + text.length).order(ByteOrder.LITTLE_ENDIAN);
        return MurmurHash3.hash128x64(column.putInt(parent).putInt(id).put(text).array())[0];
    }
}

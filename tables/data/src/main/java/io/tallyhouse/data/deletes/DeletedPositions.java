package io.tallyhouse.data.deletes;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.function.ObjLongConsumer;
import org.apache.iceberg.Schema;
import org.apache.iceberg.io.DeleteSchemaUtil;

/** Reads position delete files. */
public final class DeletedPositions {
    public static final Schema COLUMNS = DeleteSchemaUtil.pathPosSchema();

    private DeletedPositions() {}

    /** Passes each data file's {@link #name}, and a position in it. A name counts only where the delete applies. */
    public static void forEach(RowSource delete, ObjLongConsumer<ByteBuffer> each) {
        delete.forEachRow(COLUMNS, (row, _) -> {
            ByteBuffer name = row.get(0, ByteBuffer.class);
            Long position = row.get(1, Long.class);
            checkArgument(name != null && position != null, "it lacks a path or a position");
            if (position >= 0) {
                each.accept(name, position);
            }
        });
    }

    public static ByteBuffer name(String location) {
        return ByteBuffer.wrap(location.getBytes(UTF_8));
    }
}

package io.tallyhouse.catalog.files;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.table.Key;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.PartitionId;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One partition's files, and the deletes that apply everywhere. */
record OnePartition(PartitionId id) implements FileChoice {
    @Override
    public byte @Nullable [] skip(byte[] partitionPrefix) {
        for (Key each : List.of(
                EntryKeys.partition(EntryKeys.DELETES, 0, ByteString.EMPTY),
                EntryKeys.partition(EntryKeys.DELETES, id.getSpecId(), id.getPartition()),
                EntryKeys.partition(EntryKeys.DATA, id.getSpecId(), id.getPartition()))) {
            byte[] wanted = each.bytes();
            int order = Arrays.compareUnsigned(wanted, partitionPrefix);
            if (order >= 0) {
                return order == 0 ? null : wanted;
            }
        }
        return new Key().addByte(EntryKeys.DATA).end();
    }

    @Override
    public boolean wants(FileEntry file) {
        return file.getSpecId() == id.getSpecId() || file.getKind() == FileKind.EQUALITY_DELETES;
    }
}

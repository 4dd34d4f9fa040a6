package io.tallyhouse.catalog.machine.files;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.PartitionId;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Some partitions' files, and the deletes that apply everywhere. */
public final class SomePartitions implements FileChoice {
    private final NavigableSet<byte[]> prefixes = new TreeSet<>(Arrays::compareUnsigned);
    private final Set<Integer> specIds = new HashSet<>();

    public SomePartitions(PartitionId first, List<PartitionId> others) {
        prefixes.add(EntryKeys.partition(EntryKeys.DELETES, 0, ByteString.EMPTY).bytes());
        add(first);
        others.forEach(this::add);
    }

    private void add(PartitionId id) {
        prefixes.add(EntryKeys.partition(EntryKeys.DELETES, id.getSpecId(), id.getPartition())
                .bytes());
        prefixes.add(EntryKeys.partition(EntryKeys.DATA, id.getSpecId(), id.getPartition())
                .bytes());
        specIds.add(id.getSpecId());
    }

    @Override
    public byte @Nullable [] skip(byte[] partitionPrefix) {
        byte[] wanted = prefixes.ceiling(partitionPrefix);
        if (wanted == null) {
            return new Key().addByte(EntryKeys.DATA).end();
        }
        return Arrays.equals(wanted, partitionPrefix) ? null : wanted;
    }

    @Override
    public boolean wantsAll(byte[] partitionPrefix) {
        return EntryKeys.isPartitioned(partitionPrefix);
    }

    @Override
    public boolean wants(FileEntry file) {
        return specIds.contains(file.getSpecId()) || file.getKind() == FileKind.EQUALITY_DELETES;
    }
}

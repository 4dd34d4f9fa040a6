package io.tallyhouse.catalog.machine.files;

import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.model.catalog.FileEntry;
import org.jspecify.annotations.Nullable;

/** The data files of all specs but one. */
public record OtherSpecs(int specId) implements FileChoice {
    @Override
    public byte @Nullable [] skip(byte[] partitionPrefix) {
        if (EntryKeys.group(partitionPrefix) == EntryKeys.DELETES) {
            return new Key().addByte(EntryKeys.DELETES).end();
        }
        return EntryKeys.isPartitioned(partitionPrefix) && EntryKeys.specId(partitionPrefix) == specId
                ? EntryKeys.spec(EntryKeys.DATA, specId).end()
                : null;
    }

    @Override
    public boolean wants(FileEntry file) {
        return file.getSpecId() != specId;
    }
}

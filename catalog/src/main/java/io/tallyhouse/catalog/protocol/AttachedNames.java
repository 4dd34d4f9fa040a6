package io.tallyhouse.catalog.protocol;

import io.tallyhouse.catalog.protocol.tables.AttachedFile;
import io.tallyhouse.model.catalog.AttachedName;

/** How the shard and its clients both name a buffered file. */
public final class AttachedNames {

    private AttachedNames() {}

    public static AttachedName of(AttachedFile file) {
        return new AttachedName(file.getNumber(), file.getWriteId());
    }
}

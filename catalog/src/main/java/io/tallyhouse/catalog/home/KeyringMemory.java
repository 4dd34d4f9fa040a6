package io.tallyhouse.catalog.home;

import io.tallyhouse.catalog.home.proto.Keyring;

/** Keeps what a node has heard of ended secrets through its restart. Neither call waits for a disk. */
public interface KeyringMemory {
    /** Empty if nothing was kept. */
    Keyring recall(int tenant);

    void keep(int tenant, Keyring keyring);
}

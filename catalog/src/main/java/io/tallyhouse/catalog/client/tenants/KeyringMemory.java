package io.tallyhouse.catalog.client.tenants;

import io.tallyhouse.catalog.protocol.home.Keyring;
import java.util.Set;

/** Keeps what a node has heard of ended secrets through its restart. No call waits for a disk. */
public interface KeyringMemory {
    /** Empty if nothing was kept. */
    Keyring recall(int tenant);

    Set<Integer> tenants();

    void keep(int tenant, Keyring keyring);
}

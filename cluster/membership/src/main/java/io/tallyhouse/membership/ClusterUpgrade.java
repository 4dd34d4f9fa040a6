package io.tallyhouse.membership;

/** An operator's part in an upgrade, besides restarting the nodes. Calls block. */
public interface ClusterUpgrade {
    /** Asks every member. It needs no root group. */
    UpgradeReport status();

    /** Makes the newest level active, for good. It is a {@code CONFLICT} while anything blocks that, and can be repeated. */
    UpgradeReport finish();
}

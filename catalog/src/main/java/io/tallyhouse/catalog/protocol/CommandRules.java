package io.tallyhouse.catalog.protocol;

/**
 * The values of the field {@code rules}, by which a command says what release proposed it. A log outlives an upgrade, and
 * its commands must keep the outcomes that were acknowledged, so a new rule applies only from its release's value on.
 * These all belong to level 5. A later rule is a {@link io.tallyhouse.model.upgrade.Change}, and gets no constant here.
 */
public final class CommandRules {
    public static final int RELEASE_0_2 = 1;
    public static final int RELEASE_0_3 = 2;

    /** The first that the commands of home shards and of the query ledger carry too. */
    public static final int RELEASE_0_4 = 3;

    public static final int RELEASE_0_5 = 4;

    private CommandRules() {}
}

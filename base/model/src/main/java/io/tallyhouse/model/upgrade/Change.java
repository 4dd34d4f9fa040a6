package io.tallyhouse.model.upgrade;

/**
 * Each change to what is stored, sent between nodes or applied by a replica since the oldest {@link Level}. Code asks a
 * {@link Gate} whether one is active. See docs/internals/formats.md.
 */
public enum Change {
    // Keep each on one line, which lets Git merge additions.
    LEVELS(Level.SIX, "keeping the level in the map and the shards"),
    DIRECT_READS(Level.SIX, "recording short reads in batches, after they have been answered"),
    PAYABLE_ARREARS(Level.SIX, "slowing writers only for upkeep that is making progress"),
    ONE_FOOTER_FOR_MANY(Level.SIX, "checking one footer for all files that have its schema"),
    STAGED_ROWS(Level.SIX, "loading rows with COPY"),
    HELD_DELETES(Level.SIX, "a transaction holding delete files until its commit"),
    REMOVING_PARTITIONS(Level.SIX, "a delete of whole partitions with no list of their files"),
    LISTING_OTHER_SPECS(Level.SIX, "listing only the files of other partition specs"),
    FORGOTTEN_REMOVALS_STOP_CHANGELOGS(Level.SIX, "marking a snapshot whose removals have expired"),
    SECONDED_READS(Level.SIX, "a follower confirming the leader in the read that it forwards"),
    LISTING_IN_ONE_READ(Level.SIX, "a listing that checks its pin and names its definition"),
    FEED_FINGERPRINTS(Level.SIX, "following a partner's feed by the fingerprints of its votes"),
    SHARED_ROWS(Level.SIX, "sending followers the rows that their leader has written"),
    ROOM_FOR_READERS(Level.SIX, "taking holds and pins on full disks"),
    ROW_DIGESTS(Level.SIX, "hashing a replica's rows where they lie"),
    OLD_RECEIPTS_FADE(Level.SIX, "forgetting the messages of old receipts"),
    BUCKET_PLACE_IN_REPORTS(Level.SIX, "telling partners which place in the bucket a title is for"),
    FORMATTED_NUMBERS(Level.SIX, "a post with the option thousands or unit"),
    SPLITS(Level.SIX, "splitting a shard"),
    METERING(Level.SIX, "metering what tenants use"),
    QUOTAS(Level.SIX, "a quota on stored bytes or CPU time"),
    POOLS(Level.SIX, "reserving workers for some tenants"),
    ACTORS(Level.SIX, "naming who made a snapshot"),
    CREDENTIAL_TERMS(Level.SIX, "a credential that expires or changes"),
    TRUSTS(Level.SIX, "signing in through an identity provider"),
    SELECTIVE_BACKUP_HOLDS(Level.SIX, "collecting the garbage that no running backup needs"),
    LEDGER_QUEUE_STARTS(Level.SIX, "keeping where the queues of queries' timers begin"),
    BACKUPS_BY_NODES(Level.SIX, "nodes and the bucket writing a backup's packs"),
    MOVES_BY_KEY(Level.SIX, "noting rows that an equality delete moves to another spec"),
    WAITING_PARTITIONS(Level.SIX, "keeping the partitions that compaction must come back to"),
    ENGINE_VISITS(Level.SIX, "passing an engine's reads and uploads to the node that it loaded from"),
    ENGINES_TURNS(Level.SIX, "pausing a table's writers for an engine that they keep overtaking"),
    FILES_WITH_LOADS(Level.SIX, "sending a table's newest files with a load"),
    ROW_NUMBERS(Level.SIX, "the column _last_updated_sequence_number, or an offset"),
    EVENT_IDS(Level.SIX, "the table property dedupe.key"),
    UNDO_POINTS(Level.SIX, "keeping the snapshot before a statement"),
    ROW_EXPIRY(Level.SIX, "the table property rows.expire.column"),
    UNDROP(Level.SIX, "recovering a dropped table's rows"),
    DROP_HORIZON(Level.SIX, "forgetting old drops, and recording the living tables instead"),
    CHORES_FROM_A_TIME(Level.SIX, "claiming a home's chores from the first that is due"),
    GRANTS_IN_PINS(Level.SIX, "recording the grants under which a pin was taken"),
    PACKED_HISTORY(Level.SEVEN, "compressing the history that a load fetches"),
    EVENT_ID_LANDINGS(Level.SEVEN, "keeping each landing of an event's id, and what an emptying discards"),
    POSTS_WITHOUT_DEDUPE(Level.SEVEN, "a post with the option dedupe"),
    STATED_DISCARDS(Level.SEVEN, "a statement saying how many rows it changed, and that it emptied its table"),
    GROUP_IDENTITIES(Level.SEVEN, "telling an added shard from a lost one that had its number"),
    DISCARDS_ON_PROOF(Level.SEVEN, "a split's parent keeping its rows until the child is known to have them"),
    VOUCH_GENERATIONS(Level.SEVEN, "a vouch beginning a generation of the store"),
    BUCKET_MARK_IN_REPORTS(Level.SEVEN, "telling partners which mark in the bucket a title rests on"),
    PROVED_STATISTICS(Level.SEVEN, "marking the files whose statistics their commit has proved"),
    FENCE_BY_SURE_TIME(Level.SEVEN, "a sweep that names the time which its worker is sure of"),
    LIGHT_POLLS(Level.SEVEN, "asking after an open query without its statement"),
    EMPTYING_AT_ONCE(Level.SEVEN, "emptying a table in one command"),
    KEYED_MAP_CHANGES(Level.SEVEN, "remembering the request keys of changes to nodes and shards"),
    DATED_HANDOVERS(Level.SEVEN, "a handover telling when the parent was last rebuilt"),
    PACED_SPLITS(Level.SEVEN, "slowing the writers that outrun a split"),
    DELETES_AWAIT_CHECKPOINTS(Level.SEVEN, "holding deletes back while a backup takes its checkpoints"),
    RECOUNTED_SIZES(Level.SEVEN, "counting tenants' sizes again after a rebuild"),
    COPIED_HISTORY(
            Level.SEVEN,
            "a table's copy taking over its events' ids, and numbering its snapshots above the original's"),
    KEPT_DROPS_UNCAPPED(Level.SEVEN, "keeping the rows of every drop"),
    DOUBTED_GRANTS(Level.SEVEN, "noting a granted name that a kept drop had as the other kind"),
    WHOLE_CASCADES(Level.SEVEN, "dropping a namespace with all that is in it, or else nothing"),
    MENDED_STATISTICS(Level.SEVEN, "rewriting the files whose statistics their footers do not bear out"),
    STAGED_COLUMN_IDS(Level.SEVEN, "naming the columns of a COPY by their ids"),
    BOUNDED_RENUMBERING(Level.SEVEN, "giving the rows that an engine compacts the highest of their numbers"),
    METERED_WHEN_NAMED(Level.SEVEN, "metering a staged table only once it has a name"),
    LASTING_FIRST_TERMS(Level.SEVEN, "keeping the rights and expiry of a credential whose secret the operator sets"),
    TRUSTS_BEGIN_ANEW(Level.SEVEN, "ending the pins of a trust's people when it is set again"),
    QUERIES_FOLLOW_POOLS(Level.SEVEN, "moving a tenant's waiting queries when its pool is set"),
    ;

    private final Level level;
    private final String description;

    /** @param description the subject of a refusal, which goes on with "needs level 6" */
    Change(Level level, String description) {
        this.level = level;
        this.description = description;
    }

    public Level level() {
        return level;
    }

    public String description() {
        return description;
    }
}

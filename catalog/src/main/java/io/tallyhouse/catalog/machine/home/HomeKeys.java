package io.tallyhouse.catalog.machine.home;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.protocol.home.AuditEntry;
import io.tallyhouse.catalog.protocol.home.ChoreId;
import io.tallyhouse.model.catalog.TableName;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The layout of a home shard's rows: tenant id, one byte for the kind, then the rest. A shard's own rows are those of
 * tenant zero. Names hold no zero byte, so one ends each level, and the children of a namespace are one range.
 */
public final class HomeKeys {
    private static final int SHARD_WIDE = 0;

    private static final int ACCOUNT = 0x80;
    private static final int NAMESPACE = 0x81;
    private static final int TABLE_NAME = 0x82;
    private static final int VIEW_NAME = 0x83;
    private static final int REQUEST_KEY = 0x84;
    private static final int KEYRING = 0x85;
    private static final int AUDIT = 0x86;
    private static final int DROPPED_TABLE = 0x87;
    private static final int PENDING_RENAME = 0x88;
    private static final int SETTLED_RENAME = 0x89;
    private static final int FORGOTTEN_STATEMENT = 0x8A;
    private static final int LIVING_TABLE = 0x90;
    private static final int DROP_HORIZON = 0x91;
    private static final int KEPT_DROP = 0x9A;
    private static final int KEPT_DROP_COUNT = 0x9B;
    private static final int DOUBTED_GRANT = 0x9C;
    private static final int CASCADES = 0x9D;

    private static final int LAST_TENANT = 0xC0;
    private static final int REGISTRATION = 0xC1;
    private static final int CHORE = 0xC2;
    private static final int LIMITS = 0xC3;
    private static final int LIMITS_VERSION = 0xC4;
    private static final int ID_FLOOR = 0xC5;
    private static final int REVIEW_WANTED = 0xC6;
    private static final int DOUBTED_ACCESS = 0xC7;
    private static final int METER_ACCOUNT = 0xD0;
    private static final int METER_DAY = 0xD1;
    private static final int METER_WORKER = 0xD2;
    private static final int METER_PRUNED = 0xD3;

    private HomeKeys() {}

    public static byte[] account(int tenant) {
        return start(tenant, ACCOUNT);
    }

    /** With {@link #contentsEnd}, bounds all of a tenant's rows but its account. */
    public static byte[] contentsStart(int tenant) {
        return start(tenant, ACCOUNT + 1);
    }

    public static byte[] contentsEnd(int tenant) {
        return start(tenant, LAST_TENANT);
    }

    /** Above its rows in every section of the shard. */
    public static byte[] endOfTenant(int tenant) {
        return start(tenant, 0xFF);
    }

    public static byte[] namespacesIn(int tenant, List<String> parent) {
        return within(start(tenant, NAMESPACE), parent);
    }

    public static byte[] namespace(int tenant, List<String> levels) {
        return append(namespacesIn(tenant, levels.subList(0, levels.size() - 1)), levels.getLast());
    }

    public static byte[] namesIn(int tenant, boolean views, List<String> namespace) {
        return within(start(tenant, views ? VIEW_NAME : TABLE_NAME), namespace);
    }

    public static byte[] name(int tenant, boolean view, TableName name) {
        return append(namesIn(tenant, view, name.getNamespaceList()), name.getName());
    }

    public static byte[] pendingRenames(int tenant, boolean views, List<String> from) {
        return renames(start(tenant, PENDING_RENAME), views, from);
    }

    public static byte[] settledRenames(int tenant, boolean views, List<String> from) {
        return renames(start(tenant, SETTLED_RENAME), views, from);
    }

    public static byte[] droppedTable(int tenant, long serial) {
        return Bytes.concat(start(tenant, DROPPED_TABLE), Longs.toByteArray(serial));
    }

    public static byte[] livingTable(int tenant, long serial) {
        return Bytes.concat(start(tenant, LIVING_TABLE), Longs.toByteArray(serial));
    }

    static byte[] keptDrop(int tenant, TableName name) {
        return append(within(start(tenant, KEPT_DROP), name.getNamespaceList()), name.getName());
    }

    /** Of the names that are in a namespace, or so many levels below it. */
    static byte[] keptDropsIn(int tenant, List<String> namespace, int levelsBelow) {
        byte[] start = start(tenant, KEPT_DROP);
        byte[] prefix = within(start, namespace);
        prefix[start.length] = (byte) (namespace.size() + levelsBelow);
        return prefix;
    }

    static byte[] doubtedGrant(int tenant, List<String> path) {
        return within(start(tenant, DOUBTED_GRANT), path);
    }

    static byte[] cascades(int tenant) {
        return start(tenant, CASCADES);
    }

    static byte[] keptDropCount(int tenant) {
        return start(tenant, KEPT_DROP_COUNT);
    }

    static byte[] dropHorizon(int tenant) {
        return start(tenant, DROP_HORIZON);
    }

    public static byte[] requestKey(int tenant, String key) {
        return append(start(tenant, REQUEST_KEY), key);
    }

    /** Holds the latest date among the keys of the tenant's SQL statements that its home has forgotten. */
    public static byte[] forgottenStatement(int tenant) {
        return start(tenant, FORGOTTEN_STATEMENT);
    }

    public static byte[] keyring(int tenant) {
        return start(tenant, KEYRING);
    }

    /** Slots count from one. Slot zero holds the newest entry's number, and then any gaps. */
    public static byte[] audit(int tenant, AuditEntry.Log log, long slot) {
        return Bytes.concat(start(tenant, AUDIT), new byte[] {(byte) log.getNumber()}, Longs.toByteArray(slot));
    }

    public static byte[] lastTenant() {
        return start(SHARD_WIDE, LAST_TENANT);
    }

    public static byte[] registrations() {
        return start(SHARD_WIDE, REGISTRATION);
    }

    public static byte[] limits(int tenant) {
        return Bytes.concat(start(SHARD_WIDE, LIMITS), Ints.toByteArray(tenant));
    }

    /** Just above every tenant's limits. */
    public static byte[] limitsVersion() {
        return start(SHARD_WIDE, LIMITS_VERSION);
    }

    static byte[] meterAccount(int tenant) {
        return Bytes.concat(start(SHARD_WIDE, METER_ACCOUNT), Ints.toByteArray(tenant));
    }

    static byte[] meterDay(int tenant, int day) {
        return Bytes.concat(start(SHARD_WIDE, METER_DAY), Ints.toByteArray(tenant), Ints.toByteArray(day));
    }

    /** Holds the number of the last report that was taken from this run of a worker. */
    static byte[] meterWorker(long run) {
        return Bytes.concat(start(SHARD_WIDE, METER_WORKER), Longs.toByteArray(run));
    }

    /** Holds the tenant from which the search for days to forget goes on. */
    static byte[] meterPruned() {
        return start(SHARD_WIDE, METER_PRUNED);
    }

    /** The tenant of a meter's account, or the number of its day. */
    static int lastNumber(byte[] key) {
        return ByteBuffer.wrap(key).getInt(key.length - Integer.BYTES);
    }

    static byte[] idFloor() {
        return start(SHARD_WIDE, ID_FLOOR);
    }

    public static byte[] doubtedAccess() {
        return start(SHARD_WIDE, DOUBTED_ACCESS);
    }

    static byte[] reviewWanted() {
        return start(SHARD_WIDE, REVIEW_WANTED);
    }

    /** The tenant whose row this is, in any section of the shard. */
    public static int tenantOf(byte[] key) {
        return Ints.fromByteArray(key);
    }

    static byte[] chore(ChoreId id) {
        byte[] key = chore(id.getDueMs(), id.getLogIndex());
        return id.getWorkHash() == 0 ? key : Bytes.concat(key, Longs.toByteArray(id.getWorkHash()));
    }

    static byte[] chore(long dueMs, long logIndex) {
        return Bytes.concat(start(SHARD_WIDE, CHORE), Longs.toByteArray(dueMs), Longs.toByteArray(logIndex));
    }

    public static byte[] append(byte[] prefix, String name) {
        return Bytes.concat(prefix, name.getBytes(UTF_8));
    }

    /** Above every name under the prefix, since UTF-8 has no byte 0xFF. */
    public static byte[] endOfNames(byte[] prefix) {
        return Bytes.concat(prefix, new byte[] {(byte) 0xFF});
    }

    private static byte[] start(int tenant, int kind) {
        return Bytes.concat(Ints.toByteArray(tenant), new byte[] {(byte) kind});
    }

    private static byte[] renames(byte[] start, boolean views, List<String> namespace) {
        return within(Bytes.concat(start, new byte[] {(byte) (views ? 1 : 0)}), namespace);
    }

    private static byte[] within(byte[] start, List<String> levels) {
        byte[] key = Bytes.concat(start, new byte[] {(byte) levels.size()});
        for (String level : levels) {
            key = append(key, level + '\0');
        }
        return key;
    }
}

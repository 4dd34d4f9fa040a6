package io.tallyhouse.catalog.machine.rows;

import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import io.tallyhouse.catalog.protocol.tables.Census;
import io.tallyhouse.catalog.protocol.tables.Policy;
import io.tallyhouse.catalog.protocol.tables.TableRow;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.catalog.protocol.tables.TenantRow;
import io.tallyhouse.catalog.protocol.tables.Tombstone;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.HeadOrBuilder;
import io.tallyhouse.model.catalog.IdLine;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableState;
import io.tallyhouse.model.upgrade.Gate;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.IdFloor;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One table's rows as one request sees them. It knows their keys, and nothing of files or snapshots. */
public class TableRows implements Gate {
    public static final byte[] NO_VALUE = {};

    public final TableId id;
    public final LogPosition now;
    public final Policy policy;
    public final TenantRow tenant;
    public final TableRow.Builder row;
    public final Census census;
    public final IdFloor lastRebuild;

    private final Rows rows;

    protected TableRows(Target target, TableRow stored, Policy policy, LogPosition now, Rows rows) {
        this.id = new TableId(target.getTenant(), target.getShard(), target.getSerial());
        this.now = now;
        this.policy = policy;
        this.tenant = ShardTenants.read(rows, id.tenant());
        this.row = stored.toBuilder();
        this.rows = rows;
        this.census = Censuses.read(rows);
        this.lastRebuild = Rebuilds.floor(census);
        Rebuilds.movePast(lastRebuild.value(), row);
    }

    public static @Nullable TableRow stored(Target target, Rows rows) {
        return rows.get(
                key(target.getTenant(), target.getSerial(), RowKind.TABLE).bytes(), TableRow.parser());
    }

    /** A table whose rows are being erased is already gone for every request. */
    public static boolean exists(@Nullable TableRow stored) {
        return stored != null && stored.getTombstone().getPhase() != Tombstone.Phase.ERASING_ROWS;
    }

    public static Key key(int tenant, long serial, RowKind kind) {
        return Key.ofTable(tenant, serial).addByte(kind.marker());
    }

    public static RequestException noSuchTable(Target target) {
        TableName name = target.getName();
        return Failure.NO_SUCH_TABLE.because(
                target.hasName()
                        ? "Table does not exist: " + String.join(".", name.getNamespaceList()) + "." + name.getName()
                        : "Table does not exist");
    }

    /** Refuses a request that names the table by a name that it no longer has, or whose tenant is deleted. */
    public void requireReachable(Target target) {
        if (target.hasName()
                && (tenant.getDeleted()
                        || head().getState() != TableState.LIVE
                        || (target.getNameVersion() != 0 && target.getNameVersion() != head().getNameVersion())
                        || !head().getName().equals(target.getName()))) {
            throw noSuchTable(target);
        }
    }

    public void requireNotDropped() {
        if (isDropped() || tenant.getDeleted()) {
            throw Failure.NO_SUCH_TABLE.because("Table does not exist: it has been dropped");
        }
    }

    /** Whether the command was proposed under these {@code CommandRules} or later ones. */
    public boolean follows(int rules) {
        return policy.getRules() >= rules;
    }

    /** The shard's. A question may also come from a node that is ahead of it. */
    @Override
    public Level level() {
        Level asked = Level.ofRules(policy.getRules());
        return asked == Level.NEWEST ? asked : asked.orHigher(ShardLevel.of(rows));
    }

    public HeadOrBuilder head() {
        return row.getHeadOrBuilder();
    }

    public IdLine snapshotIds() {
        return IdLine.of(head());
    }

    public long nextSnapshotId() {
        return snapshotIds().next(head().getSnapshotId());
    }

    public boolean isDropped() {
        return head().getState() == TableState.DROPPED;
    }

    public Key key(RowKind kind) {
        return key(id.tenant(), id.serial(), kind);
    }

    public byte @Nullable [] get(Key key) {
        return rows.get(key.bytes());
    }

    public <T extends MessageLite> @Nullable T find(Key key, Parser<T> parser) {
        return rows.get(key.bytes(), parser);
    }

    /** For a row that another row promises. */
    public <T extends MessageLite> T require(Key key, Parser<T> parser) {
        return Objects.requireNonNull(find(key, parser), () -> "table " + id + " lacks a row");
    }

    /** The rows whose keys start with {@code prefix}. */
    public Rows.Cursor scan(Key prefix) {
        return rows.scan(prefix.bytes(), prefix.end());
    }

    public Rows.Cursor scan(byte[] from, byte[] to) {
        return rows.scan(from, to);
    }

    /** Up to {@code limit} rows of a range, copied so that the caller may change them as it goes. */
    public List<ScannedRow> take(byte[] from, byte[] to, int limit) {
        List<ScannedRow> taken = new ArrayList<>();
        try (Rows.Cursor cursor = rows.scan(from, to)) {
            while (taken.size() < limit && cursor.valid()) {
                taken.add(new ScannedRow(cursor.key(), cursor.value()));
                // One step too many could cross any number of tombstones.
                if (taken.size() < limit) {
                    cursor.next();
                }
            }
        }
        return taken;
    }

    public List<ScannedRow> take(Key prefix, int limit) {
        return take(prefix.bytes(), prefix.end(), limit);
    }

    public Definition definition() {
        if (row.getStoredDefinitionVersion() == 0) {
            return require(key(RowKind.DEFINITION).addLong(head().getDefinitionVersion()), Definition.parser());
        }
        return require(key(RowKind.DEFINITION).addLong(row.getStoredDefinitionVersion()), Definition.parser())
                .toBuilder()
                .setVersion(head().getDefinitionVersion())
                .clearGaps()
                .addAllGaps(head().getGapsList())
                .build();
    }
}

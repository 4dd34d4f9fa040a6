package io.tallyhouse.catalog.machine.files;

import io.tallyhouse.catalog.machine.rows.BackupNeeds;
import io.tallyhouse.catalog.machine.rows.ShardRowKind;
import io.tallyhouse.catalog.machine.rows.TableRows;
import io.tallyhouse.catalog.protocol.tables.PathRow;
import io.tallyhouse.catalog.protocol.tables.Policy;
import io.tallyhouse.catalog.protocol.tables.TableRow;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import org.jspecify.annotations.Nullable;

/** One table's rows, for reading, with the readers of its files, which remember what this request has read. */
public class TableView extends TableRows {
    public final OpenChunk openChunk;
    public final ChunkFinder chunks;
    public final PathIndex paths;

    private @Nullable BackupNeeds backupNeeds;

    // The three readers only keep the reference.
    @SuppressWarnings("this-escape")
    public TableView(Target target, TableRow stored, Policy policy, LogPosition now, Rows rows) {
        super(target, stored, policy, now, rows);
        this.openChunk = new OpenChunk(this);
        this.chunks = new ChunkFinder(this);
        this.paths = new PathIndex(this);
    }

    public BackupNeeds backupNeeds() {
        if (backupNeeds == null) {
            backupNeeds = BackupNeeds.of(scan(ShardRowKind.BACKUP_HOLD.key()), now);
        }
        return backupNeeds;
    }

    public @Nullable PathRow path(String path) {
        return paths.find(path);
    }
}

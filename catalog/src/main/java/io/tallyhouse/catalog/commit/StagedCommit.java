package io.tallyhouse.catalog.commit;

import static io.tallyhouse.catalog.table.ShardClient.command;
import static io.tallyhouse.catalog.table.ShardClient.target;

import io.tallyhouse.catalog.table.ShardClient;
import io.tallyhouse.catalog.table.proto.FileChanges;
import io.tallyhouse.catalog.table.proto.TableCommand;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.TableRef;
import java.util.random.RandomGenerator;

/** Sends the parts of one large commit to its shard, where they mean nothing until it lands. */
final class StagedCommit {
    private final ShardClient shards;
    private final TableRef table;
    private final long id;
    private int parts;

    StagedCommit(ShardClient shards, TableRef table, RandomGenerator random) {
        this.shards = shards;
        this.table = table;
        this.id = random.nextLong() | 1;
    }

    void add(FileChanges part) {
        try {
            shards.execute(command(target(table))
                    .setStagePart(TableCommand.StagePart.newBuilder()
                            .setStage(id)
                            .setIndex(parts++)
                            .setChanges(part.toByteString())));
        } catch (RequestException failed) {
            // Whatever became of the part, the commit has not begun.
            throw failed.failure() == Failure.UNKNOWN
                    ? Failure.UNAVAILABLE.because("the commit could not be staged", failed)
                    : failed;
        }
    }

    /** A commit whose last part is its only one needs no stage. */
    TableCommand.Land finish(TableCommand.Land.Builder land, FileChanges last) {
        if (parts == 0) {
            return land.setChanges(last).build();
        }
        add(last);
        return land.setStage(id).setParts(parts).build();
    }
}

package io.tallyhouse.catalog.client.commit;

import static io.tallyhouse.catalog.client.shard.ShardClient.command;
import static io.tallyhouse.catalog.client.shard.ShardClient.target;

import io.tallyhouse.catalog.client.shard.ShardClient;
import io.tallyhouse.catalog.protocol.tables.FileChanges;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.TableRef;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Sends the parts of one large commit to its shard, where they mean nothing until it lands. */
final class StagedCommit {
    private static final int PARTS_IN_FLIGHT = 4;

    private final Queue<Supplier<TableReply>> sent = new ArrayDeque<>();
    private final ShardClient shards;
    private final TableRef table;
    private final long id;
    private int parts;

    StagedCommit(ShardClient shards, TableRef table, RandomGenerator random) {
        this.shards = shards;
        this.table = table;
        this.id = random.nextLong() | 1;
    }

    /** It waits only for earlier parts. */
    void add(FileChanges part) {
        awaitAllBut(PARTS_IN_FLIGHT - 1);
        sent.add(shards.begin(command(target(table))
                .setStagePart(TableCommand.StagePart.newBuilder()
                        .setStage(id)
                        .setIndex(parts++)
                        .setChanges(part.toByteString()))));
    }

    private void awaitAllBut(int count) {
        try {
            while (sent.size() > count) {
                var _ = sent.remove().get();
            }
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
        awaitAllBut(0);
        return land.setStage(id).setParts(parts).build();
    }
}

package io.tallyhouse.catalog.table;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.runtime.Settings;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** Another node's way to the same shards, which lets a test see or overtake each of its commands. */
final class WatchedCatalog {
    final Catalog catalog;
    private Consumer<TableCommand> onCommand = _ -> {};
    Consumer<TableReply> onReply = _ -> {};
    UnaryOperator<TableReply> alterReply = reply -> reply;

    WatchedCatalog(MemoryCatalog memory) {
        Groups groups = Reflection.newProxy(Groups.class, (_, method, arguments) -> {
            if (method.getName().equals("propose")) {
                onCommand.accept(TableCommand.parseFrom(((ByteString) arguments[1]).substring(1)));
            }
            Object result = method.invoke(memory.groups(), arguments);
            if (result instanceof CompletableFuture<?> reply && !reply.isCompletedExceptionally()) {
                TableReply parsed = TableReply.parseFrom((ByteString) reply.join());
                onReply.accept(parsed);
                return CompletableFuture.completedFuture(
                        alterReply.apply(parsed).toByteString());
            }
            return result;
        });
        catalog = new TableShards(groups, () -> MemoryCatalog.SHARDS, memory.store(), Settings.DEFAULTS).catalog();
    }

    void beforeEach(Consumer<TableCommand> action) {
        onCommand = action;
    }
}

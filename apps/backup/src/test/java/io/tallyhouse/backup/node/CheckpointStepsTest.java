package io.tallyhouse.backup.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.names.Names;
import io.tallyhouse.catalog.client.shard.ShardBackups;
import io.tallyhouse.catalog.home.MemoryHome;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.store.MemoryObjectStore;
import io.tallyhouse.replication.Groups;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CheckpointStepsTest {
    private static final Duration LEASE = Duration.ofMinutes(1);
    private static final TableName OLD = MemoryHome.name("old");

    private final MemoryHome home = new MemoryHome(1);
    private final TenantAccount tenant = home.tenant;

    /** It may follow the building of a table that the checkpoints which have been taken so far lack. */
    @Test
    void aDropThatComesBetweenTheCheckpointsWaitsForTheLast() {
        home.names.create(tenant, Names.Kind.TABLE, OLD, _ -> MemoryHome.definition(1), Optional.empty());
        Thread drop =
                Thread.ofVirtual().unstarted(() -> home.names.drop(tenant, Names.Kind.TABLE, OLD, Optional.empty()));
        Groups slowCheckpoint = Reflection.newProxy(Groups.class, (_, _, _) -> {
            drop.start();
            assertThat(drop.join(Duration.ofMillis(500)))
                    .as("the drop has ended")
                    .isFalse();
            assertThat(home.names.find(tenant, Names.Kind.TABLE, OLD)).isPresent();
            return CompletableFuture.completedFuture(ByteString.EMPTY);
        });

        new CheckpointSteps(
                        slowCheckpoint, home.tables, _ -> home.tables, new MemoryObjectStore(InstantSource.system()))
                .begin(7, LEASE);

        Uninterruptibles.joinUninterruptibly(drop, ShardBackups.LONGEST_PAUSE.minusSeconds(2));
        assertThat(home.names.find(tenant, Names.Kind.TABLE, OLD)).isEmpty();
    }
}

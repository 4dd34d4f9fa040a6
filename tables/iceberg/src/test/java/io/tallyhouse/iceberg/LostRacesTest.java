package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tallyhouse.iceberg.commit.CommitRequest;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.Summaries;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.runtime.Settings;
import java.lang.reflect.InvocationTargetException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.BaseTransaction;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Table;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.Transactions;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.junit.jupiter.api.Test;

class LostRacesTest {
    private final MemoryLake lake = new MemoryLake();
    private final TableRef table = lake.create(Map.of());

    @Test
    void aCommitThatOnlyKeepsLosingRacesIsRefusedForNow() {
        CommitRequest request = CommitRequest.of(
                new UpdateTableRequest(List.of(), List.of(new MetadataUpdate.SetProperties(Map.of("owner", "ann")))),
                Optional.of(RequestKey.newBuilder().setKey("k").build()));

        assertThatThrownBy(() -> alwaysOvertaken().committer().commit(table, request))
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.failure()).isEqualTo(Failure.UNAVAILABLE));

        lake.node.committer().commit(table, request);
        assertThat(lake.engine(table).properties()).containsEntry("owner", "ann");
    }

    @Test
    void aReplacementThatDiscardsLaterRowsLandsBesideAWriterThatNeverRests() {
        lake.append(table, 0);
        DataFile wanted = lake.dataFile(table, 1);
        CommitRequest replacement = replacementBy(wanted, true);

        overtakenUnlessPaused(() -> lake.append(table, 2)).committer().commit(table, replacement);

        DataFile later = lake.append(table, 3);
        assertThat(MemoryLake.paths(lake.engine(table).newScan()))
                .containsExactlyInAnyOrder(wanted.location(), later.location());
    }

    @Test
    void aDeleteThatAWriterKeepsOvertakingGetsATurnAfterItsSecondLoss() {
        DataFile deleted = lake.append(table, 0);
        List<String> appended = new ArrayList<>();
        IcebergService node =
                overtakenUnlessPaused(() -> appended.add(lake.append(table, 1).location()));

        new BaseTable(new EngineOperations(node, lake.store, table), "engine")
                .newDelete()
                .deleteFile(deleted)
                .commit();

        assertThat(appended).as("one for each lost attempt").hasSize(2);
        appended.add(lake.append(table, 2).location());
        assertThat(MemoryLake.paths(lake.engine(table).newScan())).containsExactlyInAnyOrderElementsOf(appended);
    }

    @Test
    void anAppendNeverHoldsWritersUp() {
        IcebergService node = overtakenUnlessPaused(() -> lake.append(table, 1));
        Table engine = new BaseTable(new EngineOperations(node, lake.store, table), "engine");

        assertThatThrownBy(engine.newAppend().appendFile(lake.dataFile(table, 0))::commit)
                .isInstanceOf(CommitFailedException.class);
    }

    @Test
    void anyOtherReplacementThatADeleteOvertookIsRefused() {
        DataFile deleted = lake.append(table, 0);
        CommitRequest replacement = replacementBy(lake.dataFile(table, 1), false);
        lake.commit(table, Operation.DELETE, List.of(), List.of(deleted));

        assertThatThrownBy(() -> lake.node.committer().commit(table, replacement))
                .hasMessageContaining("rows were committed");
    }

    private CommitRequest replacementBy(DataFile file, boolean discardsLaterRows) {
        TableOperations engine = EngineOperations.of(lake.engine(table));
        TableMetadata emptied =
                TableMetadata.buildFrom(engine.current()).removeRef("main").build();
        Transaction replace = Transactions.replaceTableTransaction("t", engine, emptied);
        replace.newFastAppend()
                .appendFile(file)
                .set(Summaries.DISCARDS_LATER_ROWS, Boolean.toString(discardsLaterRows))
                .commit();
        List<MetadataUpdate> updates =
                ((BaseTransaction) replace).currentMetadata().changes();
        return CommitRequest.of(new UpdateTableRequest(List.of(), updates), Optional.empty());
    }

    private IcebergService alwaysOvertaken() {
        AtomicInteger races = new AtomicInteger();
        return overtakenUnlessPaused(() -> lake.engine(table)
                .updateProperties()
                .set("race", "" + races.incrementAndGet())
                .commit());
    }

    private IcebergService overtakenUnlessPaused(Runnable rival) {
        Catalog real = lake.catalog;
        AtomicBoolean isPaused = new AtomicBoolean();
        Commits commits = Reflection.newProxy(Commits.class, (_, method, arguments) -> {
            if (method.getName().equals("pauseWriters")) {
                isPaused.set(((Duration) arguments[1]).isPositive());
            } else if (method.getName().equals("commit") && !isPaused.get()) {
                rival.run();
            }
            try {
                return method.invoke(real.commits(), arguments);
            } catch (InvocationTargetException thrown) {
                throw thrown.getCause();
            }
        });
        return lake.newNode(
                new Catalog(real, real.shards(), real.tables(), commits, real.pins(), real.upkeep(), real.inventory()),
                lake.store,
                Settings.DEFAULTS);
    }
}

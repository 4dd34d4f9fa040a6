package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tallyhouse.iceberg.commit.CommitRequest;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Settings;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableRef;
import java.lang.reflect.InvocationTargetException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.junit.jupiter.api.Test;

class LostRacesTest {
    private final Lake lake = new Lake();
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

    private IcebergService alwaysOvertaken() {
        Catalog real = lake.catalog;
        AtomicInteger races = new AtomicInteger();
        Commits commits = Reflection.newProxy(Commits.class, (_, method, arguments) -> {
            if (method.getName().equals("commit")) {
                lake.engine(table)
                        .updateProperties()
                        .set("race", "" + races.incrementAndGet())
                        .commit();
            }
            try {
                return method.invoke(real.commits(), arguments);
            } catch (InvocationTargetException thrown) {
                throw thrown.getCause();
            }
        });
        return lake.newNode(
                new Catalog(real.shards(), real.tables(), commits, real.pins(), real.upkeep(), real.inventory()),
                lake.store,
                Settings.DEFAULTS);
    }
}

package io.tallyhouse.iceberg;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import io.tallyhouse.iceberg.metadata.PromisedNames;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Rendering;
import io.tallyhouse.model.catalog.RenderingDraft;
import io.tallyhouse.model.catalog.RenderingView;
import io.tallyhouse.model.catalog.TableRef;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.PartitionData;
import org.apache.iceberg.PartitionSpec;
import org.junit.jupiter.api.Test;

/** An engine may hold a list of release 0.2.0 through the upgrade. The hashes are those that it gave for these commits. */
class FormerTailsTest {
    private static final String OF_TWO_APPENDS = "42bc07ea03675fad";
    private static final String WITH_A_NULL_PARTITION = "22a251c3453ffeff";

    private final MemoryLake lake = new MemoryLake();
    private final TableRef table = lake.create(Map.of());

    @Test
    void itsUnstoredManifestsAreServedBeforeAndAfterTheListIsRenderedAnew() {
        lake.append(table, 1);
        lake.append(table, 2);
        noteAsBefore();

        assertThat(hashOfServed(OF_TWO_APPENDS)).contains(OF_TWO_APPENDS);
        assertThat(MemoryLake.paths(lake.engine(table).newScan())).hasSize(2);
        lake.append(table, 3);
        assertThat(hashOfServed(OF_TWO_APPENDS)).contains(OF_TWO_APPENDS);
        assertThat(hashOfServed("0123456789abcdef")).isEmpty();
    }

    /** A delete by a filter would take the null partition from such a manifest. */
    @Test
    void exceptOneThatHasANullPartitionAmongOthers() {
        lake.append(table, 1);
        PartitionSpec spec =
                PartitionSpec.builderFor(MemoryLake.SCHEMA).identity("day").build();
        DataFile ofNull = DataFiles.builder(spec)
                .copy(lake.dataFile(table, 2))
                .withPartition(new PartitionData(spec.partitionType()))
                .build();
        lake.commit(table, Operation.APPEND, List.of(ofNull), List.of());
        noteAsBefore();

        assertThat(hashOfServed(WITH_A_NULL_PARTITION)).isEmpty();
    }

    private void noteAsBefore() {
        Rendering.Builder note = Rendering.newBuilder()
                .setSnapshotId(2)
                .setName("list")
                .setView(RenderingView.newBuilder().setTailAfter(0).setTailFiles(2));
        lake.catalog
                .commits()
                .recordRendering(
                        table.id(),
                        RenderingDraft.newBuilder().setRendering(note).build());
    }

    private Optional<String> hashOfServed(String hash) {
        return lake.node
                .renderedObjects()
                .resolve(table.id(), new PromisedNames.ListName(2, 0, false).tail("", hash), "")
                .map(found -> Hashing.farmHashFingerprint64()
                        .hashBytes(found.bytes().toByteArray())
                        .toString());
    }
}

package io.tallyhouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.replication.MemoryRows;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class CommitRoutesTest extends GatewayTestBase {
    @Test
    void commitsCountUpAndNameTheLeader() {
        assertThat(table.get("/head").snapshotId()).isZero();

        ApiReply first = table.commit(table.body("append", table.file("a", ""), ",'summary':{'job':'7'}"));

        assertThat(first.snapshotId()).isEqualTo(1);
        assertThat(table.append("b")).isEqualTo(2);
        ApiReply head = table.get("/head");
        assertThat(head.ok().get("total-records").asLong()).isEqualTo(10);
        assertThat(head.ok().get("table-uuid").asText()).isEqualTo(table.id().toString());
        assertThat(List.of(first, head))
                .allMatch(reply -> reply.header("Tallyhouse-Leader")
                        .equals(Optional.of(OneNodeCluster.NODE.url().toString())));
        assertThat(table.get("/snapshots").ok().at("/snapshots/0/summary/job").asText())
                .isEqualTo("7");
    }

    @Test
    void aCommitReadsNoKeyBeyondThoseOfItsOwnCommand() {
        table.append("a");
        table.append("b");
        table.file("direct", "");
        Commit direct = Commit.newBuilder()
                .addSnapshots(SnapshotDraft.newBuilder()
                        .addAdd(FileEntry.newBuilder().setPath("direct").setSizeBytes(TestTable.FILE_BYTES)))
                .build();
        // Stops the sweeper, whose reads would be counted too.
        gateway.backend().home().close();

        assertThat(keysRead(() -> table.append("c")))
                .isEqualTo(keysRead(
                        () -> gateway.backend().catalog().commits().commit(TableRef.byId(table.id()), direct)));
    }

    @Test
    void eachModeLandsOnlyWhenItShould() {
        table.append("a");
        table.append("b");
        String removeA = ",'remove-files':['" + table.uri("a") + "']";

        table.commit(table.body("append", table.file("c", ""), ",'base-snapshot-id':1"))
                .refused(409, "");
        table.commit(table.body("delete", "", removeA)).refused(400, "base-snapshot-id");
        assertThat(table.commit(table.body("replace", table.file("c", ""), removeA + ",'read-snapshot-id':1"))
                        .snapshotId())
                .isEqualTo(3);
        table.commit(table.body("delete", "", removeA + ",'read-snapshot-id':2"))
                .refused(409, "");
        table.commit(table.body("append", table.file("d", ""), ",'schema-id':5"))
                .refused(409, "schema-id");
        assertThat(table.commit(table.body("append", table.file("d", ""), ",'base-snapshot-id':3,'schema-id':0"))
                        .snapshotId())
                .isEqualTo(4);

        assertThat(table.files("")).containsExactlyInAnyOrder("b", "c", "d");
    }

    @Test
    void badInputIsRefusedByNameAndChangesNothing() {
        table.append("old");
        String file = table.file("a", "");
        String good = table.body("append", file, "");
        TestTable other = acme.table("other");
        Map<String, String> causes = new LinkedHashMap<>();
        causes.put(good.substring(0, 40), "malformed JSON");
        causes.put(good + good, "malformed JSON");
        causes.put("[]", "must be a JSON object");
        causes.put("[".repeat(100_000), "nesting");
        causes.put("{'operation':'append'}", "table-uuid");
        causes.put(table.body("upsert", file, ""), "operation");
        causes.put(table.body("append", file, ",'operation':'append'"), "Duplicate field");
        causes.put(table.body("append", file, ",'base_snapshot_id':0"), "unknown field base_snapshot_id");
        causes.put(table.body("append", file, ",'base-snapshot-id':'1'"), "base-snapshot-id");
        causes.put(table.body("append", file, ",'base-snapshot-id':1,'read-snapshot-id':1"), "only one");
        causes.put(table.body("append", file + "," + file, ""), "added twice");
        causes.put(table.body("append", table.file("old", ""), ""), "old");
        causes.put(table.body("append", other.file("a", ""), ""), "outside the table's location");
        causes.put(table.body("append", table.file("b", ",'data-sequence-number':9"), ""), "only a replace");
        causes.put(good.replace("/a'", "/missing'"), "missing");
        causes.put(good.replace("/a'", "/./a'"), "not plain");
        causes.put(good.replace("/a'", "//a'"), "not plain");
        causes.put(good.replace("bytes':10", "bytes':11"), "11");
        causes.put(good.replace("'record-count':5", "'record-count':-5"), "record-count");
        causes.put(good.replace("'record-count':5,", ""), "record-count is missing");
        causes.put(good.replace("'spec-id':0", "'spec-id':3"), "no partition spec 3");
        causes.put(good.replace("'partition':[]", "'partition':[1]"), "the partition has 1 values");
        causes.put(good.replace("'parquet'", "'csv'"), "csv");
        causes.put(good.replace("'data'", "'manifest'"), "content");
        causes.put(good.replace("}]", ",'value-counts':{'keys':[1],'values':[]}}]"), "value-counts");

        causes.forEach((body, cause) -> table.commit(body).refused(400, cause));
        table.commit(table.body("append", file, ",'summary':{'x':'" + "x".repeat(2_000_000) + "'}"))
                .refused(413, "too large");
        table.commit(other.body("append", other.file("a", ""), "")).refused(404, "does not exist");
        table.commit(good.replace("uuid':'" + table.id(), "uuid':'" + UUID.randomUUID()))
                .refused(404, "table-uuid");

        assertThat(table.commit(good).snapshotId()).isEqualTo(2);
        assertThat(other.get("/head").snapshotId()).isZero();
    }

    @Test
    void aResendGetsTheFirstAnswerWhateverHasHappenedSince() {
        ApiCaller keyed = acme.caller.keyed("k");
        String body = table.body("append", table.file("a", ""), ",'schema-id':0");
        keyed.post(table.path() + "/commits", body).ok();
        table.append("b");
        changeSchema(
                Types.NestedField.optional(1, "id", Types.LongType.get()),
                Types.NestedField.optional(2, "name", Types.StringType.get()),
                Types.NestedField.optional(3, "added", Types.LongType.get()));
        table.get("/head").ok();
        acme.rename("t", "u").ok();
        gateway.store()
                .deleteAll(List.of(gateway.store()
                        .stat(table.id().keyPrefix() + "a")
                        .orElseThrow()
                        .version()));

        assertThat(keyed.post(table.path() + "/commits", body).snapshotId()).isEqualTo(1);
        assertThat(keyed.post(table.path().replace("tables/t", "tables/u") + "/commits", body)
                        .snapshotId())
                .isEqualTo(1);
        keyed.post(table.path() + "/commits", body.replace("/a'", "/b'")).refused(400, "different request");
    }

    @Test
    void anOldWriterIsRefusedOnceItsNameIsReused() {
        table.append("a");
        acme.caller.delete(table.path()).ok();
        TestTable recreated = acme.table("t");

        table.commit(table.body("append", table.file("b", ""), "")).refused(404, "does not exist");
        table.get("/files?table-uuid=" + table.id()).refused(404, "does not exist");
        assertThat(recreated.get("/head?table-uuid=" + recreated.id()).snapshotId())
                .isZero();
    }

    @Test
    void aSchemaChangeThatThisNodeHasNotSeenLosesNoStatistics() {
        table.append("a");
        changeSchema(Types.NestedField.optional(3, "added", Types.LongType.get()));

        table.commit(table.body("append", table.file("b", ",'lower-bounds':{'keys':[3],'values':[7]}"), ""))
                .ok();

        assertThat(table.files("filter=" + encode("{'type':'lt','term':'added','value':7}")))
                .containsExactly("a");
    }

    @Test
    void aListingsFilterKeepsItsColumnWhenTheNamePassesToAnother() {
        String counts =
                ",'value-counts':{'keys':[1,2],'values':[5,5]},'null-value-counts':{'keys':[1,2],'values':[5,0]}";
        table.commit(table.body("append", table.file("a", counts) + "," + table.file("b", counts), ""))
                .ok();
        String filter = "filter=" + encode("{'type':'is-null','term':'id'}");
        JsonNode first = table.get("/files?pageSize=1&" + filter).ok();
        changeSchema(
                Types.NestedField.optional(1, "name", Types.LongType.get()),
                Types.NestedField.optional(2, "id", Types.StringType.get()));
        JsonNode second = table.get("/files?" + filter + "&pageToken="
                        + first.get("next-page-token").asText())
                .ok();

        assertThat(table.names(List.of(first, second))).containsExactlyInAnyOrder("a", "b");
        assertThat(table.files(filter)).isEmpty();
    }

    @Test
    void sixtyFourWritersOfOneTableAllLand() throws Exception {
        List<Callable<Long>> writers = IntStream.range(0, 64)
                .<Callable<Long>>mapToObj(i -> () -> table.append("f" + i))
                .toList();
        Set<Long> ids = new TreeSet<>();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Long> id : threads.invokeAll(writers)) {
                ids.add(id.get());
            }
        }

        assertThat(ids)
                .containsExactlyElementsOf(LongStream.rangeClosed(1, 64).boxed().toList());
    }

    private long keysRead(Runnable work) {
        List<MemoryRows> shards = IntStream.rangeClosed(1, TestGateway.SHARDS)
                .mapToObj(gateway.groups()::rows)
                .toList();
        shards.forEach(MemoryRows::resetCost);
        work.run();
        return shards.stream().mapToLong(rows -> rows.cost().keysRead()).sum();
    }

    /** As another node would, so that this one's cached layout goes stale. */
    private void changeSchema(Types.NestedField... columns) {
        TableLayout layout = gateway.backend().catalog().tables().layout(table.id(), 0);
        Schema schema = new Schema(1, columns);
        Definition.Builder next = layout.definition().toBuilder()
                .setCurrentSchemaId(1)
                .addSchemaIds(1)
                .setLastColumnId(schema.highestFieldId());
        gateway.backend()
                .catalog()
                .commits()
                .commit(
                        TableRef.byId(table.id()),
                        Commit.newBuilder()
                                .setDefinitionVersion(layout.definition().getVersion())
                                .setDefinitionChange(DefinitionChange.newBuilder()
                                        .setNext(next)
                                        .addAddedParts(Definitions.part(schema)))
                                .build());
    }
}

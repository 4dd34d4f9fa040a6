package io.tallyhouse.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.data.columns.Numbering;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Upkeep;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.model.store.UploadReceipts;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class UploadReceiptsTest extends GatewayTestBase {
    private static final String NOT_ISSUED = "add-files[0]: the upload-receipt is not one that this cluster issued";

    private final UploadReceipts receipts =
            new UploadReceipts(TestGateway.SECRET, (_, receipt) -> receipt.setNumbering(Numbering.NONE));
    private final Upkeep upkeep = gateway.backend().catalog().upkeep();

    @Test
    void onlyFilesWithoutAReceiptAreLookedUp() {
        StoredObject object = upload("a");
        String withReceipt = file("a", receipts.issue(object));
        String without = table.file("b", "");
        // Nothing in the product does this. It shows which files the commit asks about.
        gateway.store().deleteAll(List.of(object.version(), upload("b").version()));

        append(withReceipt + "," + without).refused(400, "/b' is missing");
        upload("b");
        assertThat(append(withReceipt + "," + without).snapshotId()).isEqualTo(1);

        assertThat(committedWrites())
                .containsExactly(object.version(), upload("b").version());
    }

    @Test
    void aFileIsLookedUpUnlessItsReceiptShowsTheTablesNumbering() {
        long own = Numbering.of(
                gateway.backend().catalog().tables().layout(table.id(), 0).schema());
        StoredObject object = upload("a");
        Function<OptionalLong, String> numbered = numbering -> file(
                "a",
                new UploadReceipts(TestGateway.SECRET, (_, receipt) -> numbering.ifPresent(receipt::setNumbering))
                        .issue(object));
        List<String> files = Stream.of(OptionalLong.empty(), OptionalLong.of(own + 1), OptionalLong.of(own))
                .map(numbered)
                .toList();
        gateway.store().deleteAll(List.of(upload("a").version()));

        append(files.get(0)).refused(400, "is missing");
        append(files.get(1)).refused(400, "is missing");
        append(files.get(2)).ok();
    }

    @Test
    void anyAlteredReceiptIsRefused() {
        String receipt = receipts.issue(upload("a"));
        for (int index = 0; index < receipt.length(); index++) {
            StringBuilder altered = new StringBuilder(receipt);
            altered.setCharAt(index, receipt.charAt(index) == 'A' ? 'B' : 'A');
            append(file("a", altered.toString())).refused(403, NOT_ISSUED);
            append(file("a", receipt.substring(0, index))).refused(403, NOT_ISSUED);
        }
        for (String other : List.of(receipt + "A", receipt + "=", "é !", receipt.repeat(1000))) {
            append(file("a", other)).refused(403, NOT_ISSUED);
        }
        append(table.file("a", ",'upload-receipt':7")).refused(400, "upload-receipt");

        assertThat(append(file("a", receipt)).snapshotId()).isEqualTo(1);
    }

    @Test
    void aReceiptServesOneKeyOfOneTableInOneClusterAtOneSize() {
        StoredObject object = upload("a");
        String receipt = receipts.issue(object);
        TestTable other = acme.table("other");

        append(file("b", receipt)).refused(403, NOT_ISSUED);
        other.commit(other.body("append", other.file("a", field(receipt)), "")).refused(403, NOT_ISSUED);
        append(file("a", new UploadReceipts(new ClusterSecret("x".repeat(32))).issue(object)))
                .refused(403, NOT_ISSUED);
        append(file("a", receipt).replace("bytes':10", "bytes':11")).refused(403, "size of 10 bytes, not 11");

        assertThat(table.get("/head").snapshotId()).isZero();
    }

    @Test
    void aCollectedFileIsLookedUpDespiteItsReceipt() {
        String file = file("a", receipts.issue(upload("a")));
        append(file).ok();
        append(file).refused(400, "already added");
        table.commit(table.body("delete", "", ",'base-snapshot-id':1,'remove-files':['" + table.uri("a") + "']"))
                .ok();
        gateway.groups().advance(Duration.ofDays(8));
        gateway.advance(Duration.ZERO);
        List<ObjectVersion> doomed = upkeep.doomed(table.id(), 10);
        assertThat(doomed).hasSize(1);

        gateway.store().deleteAll(doomed);
        append(file).refused(400, "already added");
        upkeep.forget(table.id(), doomed, true);
        append(file).refused(400, "is missing");

        StoredObject again = upload("a");
        assertThat(append(file).snapshotId()).isEqualTo(3);
        assertThat(committedWrites()).containsExactly(again.version()).doesNotContainAnyElementsOf(doomed);
    }

    @Test
    void aSweptFileNeedsTheReceiptOfANewUpload() {
        StoredObject orphan = upload("a");
        String file = file("a", receipts.issue(orphan));
        gateway.groups().advance(Duration.ofDays(4));
        assertThat(upkeep.raiseFence(table.id(), Long.MAX_VALUE).beforeMs()).isGreaterThan(orphan.writtenAtMs());
        gateway.store().deleteAll(List.of(orphan.version()));

        append(file).refused(400, "too long ago");
        StoredObject again = upload("a");
        append(file).refused(400, "too long ago");

        append(file("a", receipts.issue(again))).ok();
        assertThat(committedWrites()).containsExactly(again.version());
    }

    @Test
    void aDroppedTableTakesNoReceipt() {
        String file = file("a", receipts.issue(upload("a")));
        table.caller().delete(table.path());

        append(file).refused(404, "");
    }

    @Test
    void aResendGetsTheFirstAnswerWithOrWithoutItsReceipt() {
        String a = file("a", receipts.issue(upload("a")));
        String b = file("b", receipts.issue(upload("b")));

        for (String file : List.of(a, table.file("a", ""), a, file("a", "damaged"))) {
            assertThat(send("first", file, "").snapshotId()).isEqualTo(1);
        }
        for (String file : List.of(table.file("b", ""), b)) {
            assertThat(send("second", file, "").snapshotId()).isEqualTo(2);
        }

        send("first", b, "").refused(400, "key");
        send("first", a.replace("count':5", "count':6"), "").refused(400, "key");
        send("third", table.file("c", ""), ",'summary':{'upload-receipt':'1'}").ok();
        send("third", table.file("c", ""), ",'summary':{'upload-receipt':'2'}").refused(400, "key");
    }

    @Test
    void aCommitWhoseReceiptIsCorrectedOrLeftOutMayKeepItsKey() {
        String a = file("a", receipts.issue(upload("a")));
        send("first", file("a", "damaged"), "").refused(403, NOT_ISSUED);
        send("second", file("b", receipts.issue(upload("a"))), "").refused(403, NOT_ISSUED);

        assertThat(send("first", a, "").snapshotId()).isEqualTo(1);
        assertThat(send("second", table.file("b", ""), "").snapshotId()).isEqualTo(2);
    }

    @Test
    void anyOtherRefusalHoldsWithOrWithoutReceipts() {
        String onFirst = ",'base-snapshot-id':1";
        send("key", table.file("a", ""), onFirst).refused(409, "based on snapshot 1");
        table.append("b");

        send("key", file("a", receipts.issue(upload("a"))), onFirst).refused(409, "use a new key");
    }

    @Test
    void aLargeCommitIsToldFromOneThatDiffersOnlyInItsFirstFile() {
        List<String> names = IntStream.range(0, 400).mapToObj(Integer::toString).toList();
        String with = names.stream()
                .map(name -> file(name, receipts.issue(upload(name))))
                .collect(joining(","));
        String without = names.stream().map(name -> table.file(name, "")).collect(joining(","));

        assertThat(send("key", with, "").snapshotId()).isEqualTo(1);
        assertThat(send("key", without, "").snapshotId()).isEqualTo(1);
        send("key", without.replaceFirst("count':5", "count':6"), "").refused(400, "key");
    }

    private StoredObject upload(String name) {
        return gateway.store().put(TablePaths.key(table.id(), name), new byte[TestTable.FILE_BYTES]);
    }

    private String file(String name, String receipt) {
        return table.file(name, field(receipt));
    }

    private static String field(String receipt) {
        return ",'upload-receipt':'" + receipt + "'";
    }

    private ApiReply append(String files) {
        return table.commit(table.body("append", files, ""));
    }

    private ApiReply send(String key, String file, String more) {
        return table.caller().keyed(key).post(table.path() + "/commits", table.body("append", file, more));
    }

    private List<ObjectVersion> committedWrites() {
        return gateway
                .backend()
                .catalog()
                .tables()
                .files(TableRef.byId(table.id()), FileScan.getDefaultInstance())
                .getFilesList()
                .stream()
                .map(file -> new ObjectVersion(TablePaths.key(table.id(), file.getPath()), file.getWriteId()))
                .toList();
    }
}

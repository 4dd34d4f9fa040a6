package io.tallyhouse.store;

import static io.tallyhouse.store.StoreCluster.bytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.store.SizedVersion;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.store.format.Request;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Counts what requests send. */
class CostTest extends ThreeNodeTest {
    @Test
    void smallObjectsAreRefilledManyToAMessage() throws IOException {
        putMany("a", "small/", 1_000);
        cluster.awaitRepaired();
        cluster.stop("c");
        cluster.wipe("c");
        Queue<Request> sent = new ConcurrentLinkedQueue<>();
        cluster.refuse((_, request) -> !sent.add(request));

        cluster.start("c");
        cluster.awaitRepaired();

        assertThat(cluster.metric("c", "store.copies.repaired")).isEqualTo(1_000);
        assertThat(sent)
                .filteredOn(request -> request.hasRead() || request.hasReads())
                .hasSizeLessThan(10);
    }

    private final Queue<Request> sent = new ConcurrentLinkedQueue<>();

    @Test
    void aCheckUsuallyCallsOneOtherNodeAndStopsCallingASilentOne() {
        cluster.put("a", "k", bytes(1, SMALL));
        cluster.awaitRepaired();
        stopMaintenance();
        cluster.network.isolate("b");
        AtomicInteger toSilent = new AtomicInteger();
        cluster.refuse((to, request) -> {
            if (request.hasLookup()) {
                toSilent.addAndGet(to.equals("b") ? 1 : 0);
                sent.add(request);
            }
            return false;
        });

        IntStream.range(0, 1_000)
                .forEach(_ -> assertThat(cluster.via("a").stat("k")).isPresent());

        // A busy machine makes some answers late enough for the other node to be asked too.
        assertThat(sent.size() - toSilent.get()).isEqualTo(1_000);
        assertThat(toSilent.get()).isLessThan(500);
    }

    @Test
    void smallObjectsAreReadManyToAMessageAndDamagedOnesElsewhere() throws IOException {
        List<SizedVersion> versions = putMany("a", "small/", 200).stream()
                .map(object -> new SizedVersion(object.key(), object.writeId(), object.size()))
                .toList();
        List<ByteString> contents = versions.stream()
                .map(version -> ByteString.copyFrom(contentOf(version.key())))
                .toList();
        cluster.awaitRepaired();
        cluster.refuse((_, request) -> request.hasReads() && !sent.add(request));

        assertThat(cluster.via(StoreCluster.CLIENT).readAll(versions)).isEqualTo(contents);
        assertThat(sent).hasSize(1);

        Files.write(cluster.dataFiles("a").getFirst(), new byte[100 * SMALL]);
        assertThat(cluster.via("a").readAll(versions)).isEqualTo(contents);
        assertThat(cluster.metric("a", "store.copies.damaged")).isPositive();
    }

    @Test
    void partnersThatMissNothingFollowEachOtherWithoutReadingEntries() {
        AtomicInteger rounds = new AtomicInteger();

        // On a stalled machine a vote may come after its fingerprint.
        StoreCluster.eventually(() -> {
            cluster.feedEntriesRead.set(0);
            putMany("a", rounds.incrementAndGet() + "/", 3);
            cluster.awaitRepaired();
            assertThat(cluster.feedEntriesRead).hasValue(0);
        });
    }

    @Test
    void oneThatMissesAVoteReadsOnlyItsEntry() {
        cluster.keepNobodyOut();
        AtomicInteger rounds = new AtomicInteger();

        StoreCluster.eventually(() -> {
            String missed = "missed/" + rounds.incrementAndGet();
            cluster.awaitRepaired();
            cluster.feedEntriesRead.set(0);
            cluster.refuse((to, request) -> request.hasFeed()
                    || (to.equals("c")
                            && request.getAccept().getProposalsList().stream()
                                    .anyMatch(proposal -> proposal.getKey().equals(missed))));
            cluster.put("a", missed, bytes(1, SMALL));
            putMany("a", rounds + "/", 50);
            cluster.refuse((to, request) -> request.hasFeed() && !to.equals("a"));

            StoreCluster.eventually(
                    () -> assertThat(cluster.metric("c", "store.objects")).isEqualTo(51 * rounds.get()));
            cluster.heal();
            assertThat(cluster.feedEntriesRead).hasValueLessThan(50);
        });
    }

    @Test
    void aPageOfAListingScansOnlyThatManyRows() {
        putMany("a", "other/", 500);
        List<StoredObject> objects = putMany("a", "table/", 500);
        cluster.awaitRepaired();
        cluster.refuse((_, request) -> !request.hasFeed() && !request.hasRollCall() && !sent.add(request));

        List<StoredObject> page =
                cluster.via("a").list("table/", objects.get(99).key(), 10);

        assertThat(page).isEqualTo(objects.subList(100, 110));
        assertThat(sent).hasSize(2).allMatch(request -> request.getScan().getLimit() == 10);
    }
}

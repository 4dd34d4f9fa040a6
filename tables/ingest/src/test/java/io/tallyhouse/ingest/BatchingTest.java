package io.tallyhouse.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.AttachedFiles;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.events.Receipt;
import io.tallyhouse.runtime.Patience;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class BatchingTest {
    private final Warehouse warehouse = new Warehouse();
    private final StockTable table = warehouse.createTable(Map.of());

    @AutoClose
    private final Sender sender = new Sender(warehouse);

    @AutoClose
    private final Sender otherNode = new Sender(warehouse);

    @Test
    void postsThatWaitTogetherShareOneFile() {
        List<CompletableFuture<Receipt>> answers =
                together(Map.entry("a", "{'id':1}"), Map.entry("", "{'id':2,'x':1}"), Map.entry("c", "id\n3\n4"));
        assertThat(answers)
                .map(Futures::await)
                .containsExactly(new Receipt(2, 1), new Receipt(2, 1), new Receipt(2, 2));
        assertThat(table.dataFiles()).hasSize(2);
        assertThat(table.ids()).isEqualTo(StockTable.range(0, 5));
    }

    @Test
    void aWaitingPostWhoseClientHasLeftIsDroppedUnlessItWasSentAgain() {
        Patience left = new Patience(() -> false, () -> true);
        List<CompletableFuture<Receipt>> answers = new CopyOnWriteArrayList<>();
        sender.calls.once("before commit", () -> {
            answers.add(queue(() -> left.call(() -> sender.sendWithKey(table, "a", "{'id':1}"))));
            answers.add(queue(() -> left.call(() -> sender.sendWithKey(table, "b", "{'id':2}"))));
            answers.add(queue(() -> sender.sendWithKey(table, "b", "{'id':2}")));
        });

        sender.send(table, "{'id':0}");

        assertThatThrownBy(answers.getFirst()::join).hasMessageContaining("could not begin the post in time");
        assertThat(answers.getLast().join()).isEqualTo(new Receipt(2, 1));
        assertThat(table.ids()).containsExactly(0L, 2L);
    }

    @Test
    void waitingPostsPayOnceForEachLayoutThatTheyKeep() {
        Schema wide = new Schema(IntStream.rangeClosed(1, 10_000)
                .mapToObj(id -> NestedField.optional(id, "c" + id, Types.LongType.get()))
                .toList());
        Supplier<TableLayout> another = () -> new TableLayout(table.layout().definition(), wide, Map.of(), Map.of());
        TableLayout same = another.get();
        HeldLayouts held = new HeldLayouts();

        assertThatThrownBy(() -> holdAtOnce(held, 100, another)).hasMessageContaining("too many tables");
        assertThat(holdAtOnce(held, 100, () -> same)).isEqualTo(100);
        assertThat(holdAtOnce(held, 20, another)).isEqualTo(20);
    }

    @Test
    void aSmallBatchTravelsWithItsCommitAndALargeOneIsStoredAndNotLookedUp() {
        List<String> storeCalls = new CopyOnWriteArrayList<>();
        warehouse.gatewayCalls.onAny(storeCalls::add);

        sender.send(table, "{'id':1,'text':'short'}");
        assertThat(table.stored()).isEmpty();
        sender.send(table, tooLargeToAttach(2));

        assertThat(table.stored()).hasSize(1);
        assertThat(storeCalls).allMatch(call -> call.endsWith("hasLostNothingFrom"));
        assertThat(table.rows()).hasSize(2);
    }

    @Test
    void aBatchReadsNeitherItsShardNorItsOwnFile() {
        sender.send(table, "{'id':1}");
        AtomicInteger shardReads = sender.calls.count("before allowWrites");
        List<String> storeCalls = new CopyOnWriteArrayList<>();
        warehouse.gatewayCalls.onAny(storeCalls::add);

        sender.send(table, "{'id':2}");

        // That one is answered from memory.
        assertThat(storeCalls).allMatch(call -> call.endsWith("hasLostNothingFrom"));
        assertThat(shardReads).hasValue(0);
        assertThat(table.ids()).containsExactly(1L, 2L);
    }

    @Test
    void aPostIsJudgedByThePresentColumnsAndNotByThoseThatItsNodeRemembers() {
        StockTable narrow = sender.table(NestedField.optional(1, "id", Types.IntegerType.get()));
        sender.send(narrow, "{'id':1}");
        sender.refuses(narrow, "{'id':5000000000}", "id");
        narrow.evolve(NestedField.optional(1, "id", Types.LongType.get()));

        assertThat(sender.send(narrow, "{'id':5000000000}").rows()).isOne();
    }

    @Test
    void aBatchFollowsAChangeOfTheDefinitionThatLeavesTheColumnsAlone() {
        sender.send(table, "{'id':1}");
        table.alter(definition -> definition.putProperties("write.metadata.metrics.default", "none"));

        sender.send(table, "{'id':2}");

        assertThat(table.dataFiles()).map(file -> file.getColumnsCount() > 0).containsExactlyInAnyOrder(true, false);
    }

    @Test
    void aRefusalOfOurOwnFileIsNotFinalForThePost() {
        sender.calls.once("before commit", () -> {
            warehouse.collectForDays();
        });

        assertThatThrownBy(() -> sender.sendWithKey(table, "k", tooLargeToAttach(1)))
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.failure()).isEqualTo(Failure.UNAVAILABLE));
        assertThat(sender.sendWithKey(table, "k", tooLargeToAttach(1))).isEqualTo(new Receipt(1, 1));
    }

    @Test
    void noSweepCanTakeASmallBatchsFileBeforeItsCommit() {
        sender.calls.once("before commit", warehouse::collectForDays);

        assertThat(sender.sendWithKey(table, "k", "{'id':1}")).isEqualTo(new Receipt(1, 1));
        assertThat(table.ids()).isEqualTo(StockTable.range(1, 2));
    }

    private static String tooLargeToAttach(int id) {
        byte[] noise = new byte[2 * AttachedFiles.MAX_FILE_BYTES];
        new Random(1).nextBytes(noise);
        return "{'id':%d,'text':'%s'}".formatted(id, HexFormat.of().formatHex(noise));
    }

    @Test
    void noPostInABatchHarmsAnother() {
        otherNode.sendWithKey(table, "landed", "{'id':1}");
        otherNode.sendWithKey(table, "used", "{'id':2}");
        List<CompletableFuture<Receipt>> answers = together(
                Map.entry("bad", "{'id':90,'junk':1}\n{'id':'x'}"),
                Map.entry("used", "{'id':91}"),
                Map.entry("landed", "{'id':1}"),
                Map.entry("twice", "{'id':3}"),
                Map.entry("twice", "{'id':3}"),
                Map.entry("", "{'id':4}"));

        assertThatThrownBy(answers.get(0)::join).hasMessageContaining("line 2, field 'id'");
        assertThatThrownBy(answers.get(1)::join).hasMessageContaining("different request");
        assertThat(answers.subList(2, 6))
                .map(answer -> answer.join().snapshotId())
                .containsExactly(1L, 4L, 4L, 4L);
        assertThat(table.ids()).isEqualTo(StockTable.range(0, 5));
        assertThat(Sender.columns(table)).hasSize(2);
    }

    @Test
    void aPostThatWasRefusedStaysRefusedAndFailsNoOtherInItsBatch() {
        String events = "{'id':90,'region':'eu'}";
        table.evolve(StockTable.EVENTS.findField("id"));
        assertThatThrownBy(() -> otherNode.sendWithKey(table, "k", events)).hasMessageContaining("region");
        table.evolve(StockTable.EVENTS.findField("id"), NestedField.optional(3, "region", Types.StringType.get()));

        List<CompletableFuture<Receipt>> answers = together(Map.entry("k", events), Map.entry("new", "{'id':1}"));

        assertThatThrownBy(answers.getFirst()::join).hasMessageContaining("use a new key");
        assertThat(answers.getLast().join().rows()).isOne();
        assertThat(table.ids()).containsExactly(0L, 1L);
    }

    @Test
    void aPostThatWasTooLargeStaysRefusedAndFailsNoOtherInItsBatch() {
        String events = "{'id':90}";
        List<RequestKey> keys =
                Sender.post(Sender.bytes(events), "k", "").key().stream().toList();
        assertThatThrownBy(() -> warehouse
                        .catalog
                        .commits()
                        .firstAnswerOrRefuse(table.ref, keys, Failure.TOO_LARGE.because("too many partitions")))
                .hasMessage("too many partitions");

        List<CompletableFuture<Receipt>> answers = together(Map.entry("k", events), Map.entry("new", "{'id':1}"));

        assertThatThrownBy(answers.getFirst()::join).hasMessageContaining("use a new key");
        assertThat(answers.getLast().join().rows()).isOne();
        assertThat(table.ids()).containsExactly(0L, 1L);
    }

    @Test
    void aPostThatMakesItsBatchTooLargeFailsNoOther() {
        // The definition is then as large as it may be, so it can gain no column.
        table.alter(definition -> {
            int most = 1 << 20;
            Definition padded =
                    definition.putProperties("pad", "x".repeat(most)).build();
            int excess = padded.getSerializedSize() - padded.getNames().getSerializedSize() - most;
            return definition.putProperties("pad", "x".repeat(most - excess));
        });
        List<CompletableFuture<Receipt>> answers =
                together(Map.entry("a", "{'id':1}"), Map.entry("wide", "{'id':90,'x':1}"), Map.entry("b", "{'id':2}"));

        assertThatThrownBy(answers.get(1)::join).hasMessageContaining("1 MB");
        assertThat(answers.getFirst().join().rows()).isOne();
        assertThat(answers.getLast().join().rows()).isOne();
        assertThat(table.ids()).containsExactly(0L, 1L, 2L);
    }

    @Test
    void aDefinitionThatExpiresUnderABatchIsNotFinalForThePost() {
        sender.calls.once("after allowWrites", () -> {
            throw Failure.EXPIRED.because("version 1 of the table's definition is not kept");
        });

        assertThatThrownBy(() -> sender.sendWithKey(table, "k", "{'id':1}"))
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.failure()).isEqualTo(Failure.UNAVAILABLE));
        assertThat(sender.sendWithKey(table, "k", "{'id':1}")).isEqualTo(new Receipt(1, 1));
    }

    @Test
    void aKeyThatIsTooOldFailsOnlyItsOwnPost() {
        warehouse.advance(Duration.ofDays(1));
        List<CompletableFuture<Receipt>> answers =
                together(Map.entry("00000000-0001-7000-8000-000000000000", "{'id':90}"), Map.entry("new", "{'id':1}"));
        assertThatThrownBy(answers.getFirst()::join).hasMessageContaining("too old");
        assertThat(answers.getLast().join().rows()).isOne();
        assertThat(table.ids()).containsExactly(0L, 1L);
    }

    @Test
    void copiesOfAWaitingPostCostNoBatchOfTheirOwn() {
        AtomicInteger commits = sender.calls.count("after commit");
        Map.Entry<String, String> post = Map.entry("k", "{'id':1}");

        assertThat(together(post, post, post, post)).map(Futures::await).containsOnly(new Receipt(2, 1));
        assertThat(commits).hasValue(2);
        assertThat(table.ids()).containsExactly(0L, 1L);
    }

    @Test
    void aResendThatOvertakesItsOriginalAddsNothing() {
        sender.calls.once("before commit", () -> otherNode.sendWithKey(table, "k", "{'id':1}"));
        assertThat(sender.sendWithKey(table, "k", "{'id':1}")).isEqualTo(new Receipt(1, 1));
        assertThat(table.ids()).containsExactly(1L);
    }

    @Test
    void aResendAfterALostAnswerGetsItEvenIfItsEventsNoLongerFit() {
        sender.calls.once("after commit", () -> {
            throw Failure.UNKNOWN.because("the reply was lost");
        });
        String events = "{'id':1,'region':'eu'}\n{'id':2}";
        assertThatThrownBy(() -> sender.sendWithKey(table, "k", events)).hasMessageContaining("lost");
        table.evolve(StockTable.EVENTS.findField("id"));
        assertThat(otherNode.sendWithKey(table, "k", events)).isEqualTo(new Receipt(1, 2));
        assertThat(table.ids()).containsExactly(1L, 2L);
    }

    /** Queues the posts, in order, while the commit of one more, with the id 0, is held up. */
    @SafeVarargs
    private List<CompletableFuture<Receipt>> together(Map.Entry<String, String>... keysAndTexts) {
        List<CompletableFuture<Receipt>> answers = new CopyOnWriteArrayList<>();
        List<Map.Entry<String, String>> posts = new ArrayList<>();
        for (Map.Entry<String, String> post : keysAndTexts) {
            posts.add(post);
        }
        sender.calls.once(
                "before commit",
                () -> posts.forEach(
                        post -> answers.add(queue(() -> sender.sendWithKey(table, post.getKey(), post.getValue())))));
        sender.send(table, "{'id':0}");
        return answers;
    }

    private static CompletableFuture<Receipt> queue(Supplier<Receipt> post) {
        return CompletableFuture.supplyAsync(post, task -> {
            Thread request = Thread.ofVirtual().start(task);
            while (request.getState() != Thread.State.WAITING) {
                Thread.yield();
            }
        });
    }

    private static int holdAtOnce(HeldLayouts held, int posts, Supplier<TableLayout> layouts) {
        return posts == 0 ? 0 : held.holding(1, layouts.get(), () -> 1 + holdAtOnce(held, posts - 1, layouts));
    }
}

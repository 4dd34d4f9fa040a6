package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.assertRefused;
import static io.tallyhouse.catalog.table.EventsTable.draft;
import static io.tallyhouse.catalog.table.EventsTable.key;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.client.TableShards;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.CommitResult;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.TableStatistics;
import io.tallyhouse.replication.Groups;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit of many files takes many commands, and its sender may die after any of them. */
final class LargeCommitTest {
    private static final int FILES = 1_200;

    /** Three parts are staged, checked and written. */
    private static final int COMMANDS = 9;

    static IntStream commandsBeforeDeath() {
        return IntStream.range(0, COMMANDS);
    }

    @ParameterizedTest
    @MethodSource("commandsBeforeDeath")
    void readersSeeAllOfItOrNoneAndTheTableGoesOn(int survives) {
        EventsTable table = new EventsTable(Map.of());
        table.append(table.data("old"));
        Commit commit = Commit.newBuilder()
                .setReadSnapshotId(1)
                .addKeys(key("large"))
                .addSnapshots(draft(
                        Operation.OVERWRITE,
                        IntStream.range(0, FILES)
                                .mapToObj(each -> table.data("f" + each, each % 7, 0, each))
                                .toList(),
                        "old"))
                .build();
        TableStatistics before = table.catalog.tables().statistics(table.ref);
        boolean begun = survives > 3;

        assertRefused(
                begun || survives == 3 ? Failure.UNKNOWN : Failure.UNAVAILABLE,
                "",
                () -> dyingAfter(survives, table).commit(table.ref, commit));
        assertThat(table.files(FileScan.newBuilder()).stream().map(FileEntry::getPath))
                .containsExactly("old");
        assertThat(table.catalog.tables().statistics(table.ref)).isEqualTo(before);

        if (survives % 2 == 0) {
            table.memory.advance(Duration.ofMinutes(11));
            table.memory.tidy();
            assertThat(table.head().getSnapshotId()).isEqualTo(begun ? 2 : 1);
        }
        assertThat(table.append(table.data("next"))).isEqualTo(begun ? 3 : 2);
        assertThat(table.commit(commit.toBuilder())).isEqualTo(begun ? 2 : 3);
        assertThat(table.paths(3)).hasSize(FILES + 1).doesNotContain("old").doesNotHaveDuplicates();
    }

    @ParameterizedTest
    @ValueSource(strings = {"resend", "look-up", "refusal"})
    void oneThatWasLandingThroughALongOutageIsAnsweredAndNotCalledTooOld(String next) {
        EventsTable table = new EventsTable(Map.of());
        Commits commits = table.catalog.commits();
        List<RequestKey> keys =
                List.of(key(EventsTable.timedKey(table.memory.groups().clock().millis(), 1)));
        Commit commit = Commit.newBuilder()
                .addAllKeys(keys)
                .addSnapshots(draft(
                        Operation.APPEND,
                        IntStream.range(0, FILES)
                                .mapToObj(each -> table.data("f" + each))
                                .toList()))
                .build();
        assertRefused(Failure.UNKNOWN, "", () -> dyingAfter(5, table).commit(table.ref, commit));

        table.memory.groups().cutPower(Duration.ofDays(2));

        CommitResult answer = switch (next) {
            case "resend" -> commits.commit(table.ref, commit);
            case "look-up" -> commits.firstAnswer(table.id, keys).orElseThrow();
            default -> commits.firstAnswerOrRefuse(table.ref, keys, Failure.CONFLICT.because("overtaken"));
        };
        assertThat(answer.getSnapshotId()).isEqualTo(1);
        assertThat(table.head().getSnapshotId()).isEqualTo(1);
    }

    @Test
    void oneFromABackupLandsWholeHoweverLongItsFilesTakeToCome() {
        EventsTable table = new EventsTable(Map.of());
        List<List<FileEntry>> batches = Lists.transform(List.of(0, 1, 2, 3), batch -> {
            table.memory.advance(Duration.ofMinutes(6));
            table.memory.tidy();
            return IntStream.range(0, FILES / 2)
                    .mapToObj(each -> table.data(batch + "-" + each))
                    .toList();
        });
        Commit empty = Commit.newBuilder()
                .addSnapshots(draft(Operation.APPEND, List.of()))
                .build();

        table.catalog.commits().commitFromBackup(table.id, empty, batches);

        assertThat(table.paths(1)).hasSize(2 * FILES);
    }

    @Test
    void aConflictInItsLastPartLeavesNothingBehind() {
        EventsTable table = new EventsTable(Map.of());
        List<FileEntry> files = IntStream.range(0, FILES)
                .mapToObj(each -> table.data("f" + each))
                .toList();
        table.append(files.getLast());
        long rows = table.memory.rowsOf(table.id);

        assertRefused(Failure.INVALID, "already added", () -> table.append(files.toArray(FileEntry[]::new)));
        table.memory.advance(Duration.ofMinutes(11));
        table.memory.tidy();

        assertThat(table.memory.rowsOf(table.id)).isEqualTo(rows);
        assertThat(table.append(files.getFirst())).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"512, 1", "1024, 1", "1200, 57"})
    void besideOthersCommitsOneThatIsStagedTakesSmallerSteps(int count, int commands) {
        EventsTable table = new EventsTable(Map.of());
        List<FileEntry> files = IntStream.range(0, count)
                .mapToObj(each -> table.data("f" + each))
                .toList();
        AtomicInteger left = new AtomicInteger(commands);

        counting(left, table, true)
                .commit(
                        table.ref,
                        Commit.newBuilder()
                                .addSnapshots(draft(Operation.APPEND, files))
                                .build());

        assertThat(left).hasValue(0);
        assertThat(table.paths(1)).hasSize(count).doesNotHaveDuplicates();
    }

    @Test
    void writersThatWaitForOneSendOneStepAtATimeBetweenThem() {
        EventsTable table = new EventsTable(Map.of());
        Commit large = Commit.newBuilder()
                .addSnapshots(draft(
                        Operation.APPEND,
                        IntStream.range(0, FILES)
                                .mapToObj(each -> table.data("f" + each))
                                .toList()))
                .build();
        assertRefused(Failure.UNKNOWN, "", () -> dyingAfter(4, table).commit(table.ref, large));
        AtomicInteger steps = new AtomicInteger();
        AtomicInteger mostSteps = new AtomicInteger();
        Groups slow = Reflection.newProxy(Groups.class, (proxy, method, arguments) -> {
            Object reply = method.invoke(table.memory.groups(), arguments);
            if (!method.getName().equals("propose")
                    || !TableCommand.parseFrom(((ByteString) arguments[1]).substring(1))
                            .hasAdvanceStage()) {
                return reply;
            }
            mostSteps.accumulateAndGet(steps.incrementAndGet(), Math::max);
            return ((CompletableFuture<?>) reply)
                    .whenCompleteAsync(
                            (_, _) -> steps.decrementAndGet(),
                            CompletableFuture.delayedExecutor(50, TimeUnit.MILLISECONDS));
        });
        Commits commits = through(slow, table, false);

        List<Long> landed = IntStream.range(0, 8)
                .mapToObj(writer -> Commit.newBuilder()
                        .addSnapshots(draft(Operation.APPEND, List.of(table.data("small" + writer))))
                        .build())
                .gather(Gatherers.mapConcurrent(
                        8, small -> commits.commit(table.ref, small).getSnapshotId()))
                .toList();

        assertThat(landed).containsExactlyInAnyOrder(2L, 3L, 4L, 5L, 6L, 7L, 8L, 9L);
        assertThat(mostSteps).hasValue(1);
    }

    /** Its sender's grants were checked against that name alone. */
    @Test
    void oneUnderANameThatTheTableLacksStagesNothing() {
        EventsTable table = new EventsTable(Map.of());
        List<FileEntry> files = IntStream.range(0, FILES)
                .mapToObj(each -> table.data("f" + each))
                .toList();
        Commit commit =
                Commit.newBuilder().addSnapshots(draft(Operation.APPEND, files)).build();
        TableRef former = new TableRef(
                table.id,
                TableName.newBuilder().addNamespace("staging").setName("former").build());
        var rows = table.memory.rowsOf(table.id);

        assertRefused(Failure.NO_SUCH_TABLE, "", () -> table.catalog.commits().commit(former, commit));

        assertThat(table.memory.rowsOf(table.id)).isEqualTo(rows);
    }

    private static Commits dyingAfter(int commands, EventsTable table) {
        return counting(new AtomicInteger(commands), table, false);
    }

    private static Commits counting(AtomicInteger left, EventsTable table, boolean othersCommit) {
        Groups dying = Reflection.newProxy(
                Groups.class,
                (proxy, method, arguments) -> method.getName().equals("propose") && left.getAndDecrement() <= 0
                        ? CompletableFuture.failedFuture(Failure.UNKNOWN.because("died"))
                        : method.invoke(table.memory.groups(), arguments));
        return through(dying, table, othersCommit);
    }

    private static Commits through(Groups groups, EventsTable table, boolean othersCommit) {
        return new TableShards(groups, () -> 1, table.memory.store(), Settings.DEFAULTS, () -> othersCommit)
                .catalog()
                .commits();
    }
}

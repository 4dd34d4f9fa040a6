package io.tallyhouse.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import javax.tools.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Changes one line in a copy of the real source, compiles it, and runs seeds until a checker reports the harm. */
class PlantedBugsTest {
    private static final int MOST_SEEDS = 300;
    private static final Map<String, String> MODULES = Map.of(
            "model",
            "base/model",
            "catalog",
            "catalog",
            "replication",
            "cluster/replication",
            "maintenance",
            "tables/maintenance");

    enum Bug {
        ACKNOWLEDGES_BEFORE_THE_SYNC(
                "replication/log/GroupLog",
                "writer.afterSync(Math.max(lastPosition, statePosition), task);",
                "task.run();",
                "replicas of group . disagree|an acknowledged command was lost|a read was stale"),
        READS_WITHOUT_A_MAJORITY(
                "replication/raft/LinearizableReads",
                "QueryPolicy.LINEARIZABLE",
                "QueryPolicy.EVENTUAL_CONSISTENCY",
                "a read was stale"),
        TAKES_A_SECOND_FOR_GIVEN("replication/raft/LinearizableReads", "(isSeconded ? 2 : 1)", "2", "a read was stale"),
        COLLECTS_PINNED_FILES(
                "catalog/machine/retention/Garbage",
                "return holder;",
                "return OptionalLong.empty();",
                "a pinned snapshot lost|snapshot \\d+ (held|lacks)"),
        VOTES_FROM_AN_OLD_DISK(
                "replication/log/SharedLog",
                "state.setRecovering(true)",
                "state",
                "replicas of group . disagree|an acknowledged command was lost|a read was stale"),
        IS_ELECTED_BY_ANSWERS_TO_AN_EARLIER_LIFE(
                "replication/raft/Inbox",
                "isStrayReply(envelope) || backsLogBelowFloor(envelope)",
                "false",
                "replicas of group . disagree|an acknowledged command was lost|a read was stale"),
        TAKES_A_LOST_DISK_FOR_A_WITNESS(
                "replication/replica/Attendance",
                "lost.size() + knownOld.size() + Math.min(doubtful.size(), minority)",
                "Math.min(lost.size() + knownOld.size() + doubtful.size(), minority)",
                "replicas of group . disagree|an acknowledged command was lost|a read was stale"),
        TAKES_ONLY_SOME_OF_ITS_LEADERS_ROWS(
                "replication/rows/RowStore",
                "int row = 0; row < changes.getKeysCount()",
                "int row = 1; row < changes.getKeysCount()",
                "replicas of group . disagree"),
        FORGETS_THE_NEWEST_REQUEST_KEY(
                "catalog/machine/retention/RequestKeys",
                "> table.row.getNewestKeyMs()",
                ">= table.row.getNewestKeyMs()",
                "a resend got another answer"),
        COMMITS_BESIDE_A_STAGED_COMMIT(
                "catalog/machine/files/TableEdit",
                "throw TryAgain.afterLanding(row.getLandingStage());",
                "return;",
                "one snapshot id went to both|snapshot \\d+ (held|lacks|has)"),
        REPLACES_FILES_THAT_CAME_DURING_A_MERGE(
                "maintenance/compaction/MergeCommit",
                "boolean landed = commit(job.snapshotId(), List.of());",
                """
                var ref = io.tallyhouse.model.catalog.TableRef.byId(job.table());
                long last = job.catalog().tables().head(ref).getSnapshotId();
                changes(Direction.ADDED, last).forEach(merge.inputs()::add);
                boolean landed = commit(last, List.of());
                """,
                "snapshot \\d+ lacks row"),
        FREES_THE_BUFFER_BEFORE_THE_PACK_IS_STORED(
                "catalog/client/buffer/BufferPacker",
                "StoredObject stored = store.put(key, files.concat(index).newInput());",
                """
                StoredObject stored = new StoredObject(key, 1, files.size() + index.size(), clock.millis(), 0);
                try {
                    stored = store.put(key, files.concat(index).newInput());
                } catch (io.tallyhouse.model.RequestException unanswered) {
                }
                """,
                "snapshot lost an attached file"),
        FREES_FILES_THAT_CAME_DURING_PACKING(
                "catalog/machine/files/WriteBuffer",
                "head().setBufferedFrom(file.getNumber() + 1);",
                "head().setBufferedFrom(head().getNextNumber());",
                "snapshot lost an attached file"),
        FORGETS_WRITES_WHILE_IT_IS_COPIED(
                "catalog/machine/split/ShareGate",
                "ChangedKeys.note(rows, departure.getSplit(), key)",
                "{}",
                "the head went back|one snapshot id went to both|snapshot \\d+ (held|lacks|has)|a resend got another answer"),
        SERVES_TABLES_THAT_IT_HAS_HANDED_OVER(
                "catalog/machine/split/ShareGate",
                "!Shares.owns(share, Shares.hash(table))",
                "share.hasArrival()",
                "a table vanished"),
        TAKES_AN_UNANSWERED_UPLOAD_FOR_DONE(
                "model/store/UploadStream",
                "stored = store.put(key, new ByteArrayInputStream(whole));",
                """
                try {
                    stored = store.put(key, new ByteArrayInputStream(whole));
                } catch (io.tallyhouse.model.RequestException failed) {
                    long recentMs = store.list("", "", 999).stream().mapToLong(StoredObject::writtenAtMs).max().orElse(0);
                    stored = new StoredObject(key, 1, chunk.size(), recentMs, 0, com.google.protobuf.ByteString.EMPTY);
                }
                """,
                "a (pinned|retained) snapshot lost");

        private final String type;
        private final String right;
        private final String wrong;
        private final String report;

        Bug(String type, String right, String wrong, String report) {
            this.type = type;
            this.right = right;
            this.wrong = wrong;
            this.report = report;
        }

        void compileInto(Path directory) throws IOException {
            String module = MODULES.get(type.substring(0, type.indexOf('/')));
            Path source = Path.of("../..", module, "src/main/java/io/tallyhouse", type + ".java");
            String text = Files.readString(source);
            assertThat(text).as("the line to plant the bug in").contains(right);
            Path planted = Files.writeString(directory.resolve(source.getFileName()), text.replace(right, wrong));
            assertThat(ToolProvider.getSystemJavaCompiler()
                            .run(
                                    null,
                                    null,
                                    null,
                                    "-proc:none",
                                    "-cp",
                                    Reloaded.CLASS_PATH,
                                    "-d",
                                    directory.toString(),
                                    planted.toString()))
                    .isZero();
        }
    }

    @ParameterizedTest
    @EnumSource(Bug.class)
    void theCheckersCatchIt(Bug bug, @TempDir Path directory) throws Exception {
        bug.compileInto(directory);
        Pattern report = Pattern.compile(bug.report);
        try (Reloaded buggy = new Reloaded(List.of(directory))) {
            long first = bug.type.contains("/split/") ? Simulation.FIRST_SPLITTING_SEED : 1;
            long seed = first;
            while (!report.matcher(buggy.run(seed)).find()) {
                assertThat(seed++ - first + 1).as("seeds that missed the bug").isLessThan(MOST_SEEDS);
            }
            System.out.println(bug + " was caught by seed " + seed);
            assertThat(Simulation.run(seed, _ -> {}).violation())
                    .as("the same seed without the bug")
                    .isEmpty();
        }
    }
}

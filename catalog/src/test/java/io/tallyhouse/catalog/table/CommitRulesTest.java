package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.assertRefused;
import static io.tallyhouse.catalog.table.EventsTable.draft;
import static io.tallyhouse.catalog.table.EventsTable.key;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tallyhouse.catalog.protocol.KeyLifetimes;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.runtime.Settings;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.apache.iceberg.SortOrder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class CommitRulesTest {
    private final EventsTable table = new EventsTable(EventsTable.keepingLast(1));

    @Test
    void badFilesAreRefusedByNameAndChangeNothing() {
        FileEntry file = table.data("a");
        assertRefused(
                Failure.INVALID,
                "missing",
                () -> table.append(file.toBuilder().setPath("absent").build()));
        assertRefused(
                Failure.INVALID,
                "size of 3 bytes, not 4",
                () -> table.append(file.toBuilder().setSizeBytes(4).build()));
        assertRefused(Failure.INVALID, "added twice", () -> table.append(file, file));
        assertRefused(Failure.INVALID, "only adds data", () -> table.append(table.equalityDeletes("e", 1)));
        assertRefused(
                Failure.INVALID,
                "not in the table",
                () -> table.commitAfterReading(0, draft(Operation.DELETE, List.of(), "a")));
        assertThat(table.append(file)).isEqualTo(1);
        assertRefused(Failure.INVALID, "already added", () -> table.append(file));
        assertRefused(
                Failure.INVALID,
                "removed twice",
                () -> table.commitAfterReading(1, draft(Operation.DELETE, List.of(), "a", "a")));
        assertRefused(
                Failure.INVALID,
                "same rows",
                () -> table.commitAfterReading(
                        1, draft(Operation.REPLACE, List.of(table.data("b"), table.data("c")), "a")));
        assertRefused(
                Failure.CONFLICT,
                "schema",
                () -> table.commit(
                        Commit.newBuilder().setSchemaId(7).addSnapshots(draft(Operation.APPEND, List.of()))));
        assertThat(table.head().getSnapshotId()).isEqualTo(1);
    }

    @Test
    void badPropertiesAreRefused() {
        assertRefused(
                Failure.INVALID,
                "at least 1",
                () -> table.redefine(next -> next.putAllProperties(EventsTable.keepingLast(0))));
        assertRefused(
                Failure.INVALID,
                "true or false",
                () -> table.redefine(next -> next.putProperties("compaction.enabled", "no")));
    }

    @Test
    void aResendGetsTheFirstAnswerAfterRenameCompactionAndCollection() {
        Commit.Builder commit =
                Commit.newBuilder().addKeys(key("k")).addSnapshots(draft(Operation.APPEND, List.of(table.data("a"))));
        table.commit(commit);
        table.commitAfterReading(1, draft(Operation.REPLACE, List.of(table.data("b")), "a"));
        table.memory.rename(table.id, "other");
        table.memory.advance(Duration.ofMinutes(59));
        table.collect();

        assertThat(table.storedPaths()).containsExactly("b");
        assertThat(table.commit(commit)).isEqualTo(1);
        assertRefused(
                Failure.INVALID,
                "different request",
                () -> table.commit(commit.setKeys(0, key("k").toBuilder().setFingerprint(2))));
    }

    @Test
    void timeOrderedKeysAreKnownInWhateverOrderTheyCame() {
        long nowMs = table.memory.groups().clock().millis();
        List<Commit.Builder> commits = new ArrayList<>();
        for (int offsetMs : new int[] {0, 5, 5, -5, 3, 6}) {
            UUID key = new UUID((nowMs + offsetMs) << 16 | 0x7000, 1L << 63 | commits.size());
            commits.add(
                    Commit.newBuilder().addKeys(key(key.toString())).addSnapshots(draft(Operation.APPEND, List.of())));
            table.commit(commits.getLast());
            for (int earlier = 0; earlier < commits.size(); earlier++) {
                assertThat(table.commit(commits.get(earlier))).isEqualTo(earlier + 1);
            }
        }
    }

    @Test
    void aForgottenTimeOrderedKeyIsRecognisedByItsAge() {
        String uuid = new UUID(table.memory.groups().clock().millis() << 16 | 0x7000, 1L << 63).toString();
        Commit.Builder commit = Commit.newBuilder().addKeys(key(uuid)).addSnapshots(draft(Operation.APPEND, List.of()));
        table.commit(commit);
        table.memory.advance(Duration.ofHours(2));
        table.collect();
        assertThat(table.commit(commit)).as("while its snapshot lasts").isEqualTo(1);

        table.append();
        table.memory.advance(Duration.ofHours(2));
        table.collect();

        assertRefused(Failure.EXPIRED, "too old", () -> table.commit(commit));
    }

    @Test
    void aStatementsKeyLandsOnceAfterALongPowerCutAndAClientsIsTooOld() {
        table.commit(statement(1));
        forgetKeys();
        Commit.Builder sent = statement(2);
        Commit.Builder unsent = statement(3);
        Commit.Builder clients = unsent.clone()
                .setKeys(
                        0,
                        key(EventsTable.timedKey(table.memory.groups().clock().millis(), 4)));
        long landed = table.commit(sent);

        table.memory.groups().cutPower(Duration.ofDays(2));

        assertThat(Stream.of(sent, unsent, unsent).map(table::commit)).containsExactly(landed, landed + 1, landed + 1);
        assertRefused(Failure.EXPIRED, "too old", () -> table.commit(clients));
    }

    @ParameterizedTest
    @ValueSource(strings = {"in order", "out of order", "refused"})
    void aStatementsKeyThatWasForgottenNeverLandsAgain(String kept) {
        Commit.Builder commit = statement(1);
        if (kept.equals("out of order")) {
            table.commit(commit.clone()
                    .setKeys(
                            0,
                            key(EventsTable.timedKey(
                                    table.memory.groups().clock().millis(), 2))));
        }
        if (kept.equals("refused")) {
            assertRefused(
                    Failure.CONFLICT,
                    "overtaken",
                    () -> table.catalog
                            .commits()
                            .firstAnswerOrRefuse(
                                    table.ref, commit.getKeysList(), Failure.CONFLICT.because("overtaken")));
        } else {
            table.commit(commit);
        }

        forgetKeys();

        assertRefused(Failure.EXPIRED, "too old", () -> table.commit(commit));
    }

    private Commit.Builder statement(int number) {
        UUID dated = UUID.fromString(
                EventsTable.timedKey(table.memory.groups().clock().millis(), number));
        return Commit.newBuilder()
                .addKeys(key(KeyLifetimes.forStatement(dated)))
                .addSnapshots(draft(Operation.APPEND, List.of()));
    }

    private void forgetKeys() {
        table.append();
        table.memory.advance(Duration.ofHours(2));
        table.collect();
    }

    @Test
    void aKeyThatWasOnlyInItsSnapshotsRowOutlivesThatUntilItsAgeShows() {
        EventsTable brief = new EventsTable(
                new MemoryCatalog(new Settings(Map.of("request-key.seconds", "1"))), EventsTable.keepingLast(1));
        String uuid = EventsTable.timedKey(brief.memory.groups().clock().millis() + 900, 1);
        Commit.Builder commit = Commit.newBuilder().addKeys(key(uuid)).addSnapshots(draft(Operation.APPEND, List.of()));
        brief.commit(commit);
        brief.append();
        brief.memory.advance(Duration.ofMillis(1_500));
        brief.collect();
        assertThat(brief.memory.census(1).getExpiredSnapshots()).isZero();
        assertThat(brief.commit(commit)).isEqualTo(1);

        brief.memory.advance(Duration.ofSeconds(3));
        brief.collect();
        assertRefused(Failure.EXPIRED, "too old", () -> brief.commit(commit));
    }

    /** As when the cluster's clock has stepped back. */
    @Test
    void aKeyThatLooksYoungerThanItIsStaysUntilItsAgeShows() {
        long aheadMs =
                table.memory.groups().clock().millis() + Duration.ofHours(3).toMillis();
        String uuid = new UUID(aheadMs << 16 | 0x7000, 1L << 63).toString();
        Commit.Builder commit = Commit.newBuilder().addKeys(key(uuid)).addSnapshots(draft(Operation.APPEND, List.of()));
        table.commit(commit);
        table.append();
        table.memory.advance(Duration.ofHours(2));
        table.collect();
        assertThat(table.commit(commit)).isEqualTo(1);

        table.memory.advance(Duration.ofHours(3));
        table.collect();
        assertRefused(Failure.EXPIRED, "too old", () -> table.commit(commit));
    }

    @Test
    void positionDeletesForACompactedFileAreRefused() {
        table.append(table.data("a"), table.data("elsewhere", 2, 0, 9));
        table.catalog.pins().pin(table.ref, OptionalLong.empty(), Duration.ofHours(1));
        table.commitAfterReading(1, draft(Operation.REPLACE, List.of(table.data("b")), "a"));

        assertRefused(
                Failure.CONFLICT,
                "'a'",
                () -> table.commitAfterReading(
                        1, draft(Operation.DELETE, List.of(table.positionDeletes("named", 1, "a")))));
        assertRefused(
                Failure.CONFLICT,
                "may name",
                () -> table.commitAfterReading(
                        1, draft(Operation.DELETE, List.of(table.positionDeletes("blind", 1, "")))));
        assertThat(table.commitAfterReading(
                        1, draft(Operation.DELETE, List.of(table.positionDeletes("other-day", 2, "")))))
                .isEqualTo(3);
    }

    @Test
    void aReplaceKeepsTheSequenceNumberThatItReadAt() {
        table.append(table.data("a"));
        table.commitAfterReading(1, draft(Operation.DELETE, List.of(table.equalityDeletes("e", 1))));
        table.commitAfterReading(1, draft(Operation.REPLACE, List.of(table.data("b")), "a"));

        assertThat(table.files(FileScan.newBuilder()).stream()
                        .map(file -> file.getPath() + "@" + file.getDataSequenceNumber()))
                .containsExactly("e@2", "b@1");
    }

    @Test
    void severalSnapshotsLandWholeOrNotAtAll() {
        table.redefine(next -> next.clearProperties());
        Commit.Builder commit = Commit.newBuilder()
                .setBaseSnapshotId(0)
                .addSnapshots(draft(Operation.APPEND, List.of(table.data("a"), table.data("b")))
                        .setAlias(77))
                .addSnapshots(draft(Operation.OVERWRITE, List.of(table.data("c")), "a"));
        assertRefused(
                Failure.INVALID,
                "'never'",
                () -> table.commit(commit.clone().addSnapshots(draft(Operation.DELETE, List.of(), "never"))));

        assertThat(table.commit(commit)).isEqualTo(2);
        assertThat(table.paths(1)).containsExactly("a", "b");
        assertThat(table.paths(2)).containsExactly("b", "c");
        assertThat(table.catalog.tables().snapshot(table.ref, 2).getParentAlias())
                .isEqualTo(77);
    }

    @Test
    void aFileFromBehindTheFenceIsRefused() {
        table.catalog.commits().allowWrites(table.ref, Duration.ofHours(1));
        FileEntry stalled = table.data("stalled");
        table.memory.advance(Duration.ofDays(4));
        table.catalog.upkeep().raiseFence(table.id, Long.MAX_VALUE);

        assertRefused(Failure.INVALID, "too long ago", () -> table.append(stalled));
        table.collect();
        assertThat(table.storedPaths()).isEmpty();
    }

    @Test
    void aCheckThatCollectionOvertookIsMadeAgain() {
        AtomicReference<Runnable> afterCheck = new AtomicReference<>(() -> {});
        MemoryCatalog memory = new MemoryCatalog(
                Settings.DEFAULTS,
                store -> Reflection.newProxy(ObjectStore.class, (proxy, method, arguments) -> {
                    Object answer = method.invoke(store, arguments);
                    afterCheck.getAndSet(() -> {}).run();
                    return answer;
                }));
        EventsTable racing = new EventsTable(memory, EventsTable.keepingLast(1));
        FileEntry file = racing.data("a");
        racing.append(file);
        racing.commitAfterReading(1, draft(Operation.DELETE, List.of(), "a"));
        afterCheck.set(racing::collect);

        assertRefused(Failure.INVALID, "missing", () -> racing.append(file));
    }

    /** A 409 would tell the client that no copy of its request can land, and a copy on another node still could. */
    @Test
    void aRestoreThatKeepsBeingOvertakenIsRefusedOnlyForNow() {
        table.append(table.data("a"));
        WatchedCatalog node = new WatchedCatalog(table.memory);
        node.beforeEach(command -> {
            if (command.hasLand()) {
                // Even the restore's pause has lapsed.
                table.memory.advance(Duration.ofMinutes(1));
                table.append(table.data("after" + table.head().getSnapshotId()));
            }
        });

        assertRefused(
                Failure.UNAVAILABLE,
                "overtaking",
                () -> node.catalog.commits().restore(table.ref, 1, List.of(key("restore"))));
    }

    @Test
    void aDropCanRequireThatNoCommitCameFirst() {
        table.append();
        var naming = table.memory.lifecycle().naming(table.id);
        table.append();

        assertRefused(
                Failure.CONFLICT,
                "has changed since",
                () -> table.memory
                        .lifecycle()
                        .drop(
                                table.id,
                                naming.version(),
                                naming.logTimeMs() + 10_000,
                                OptionalLong.of(naming.snapshotId())));
    }

    @Test
    void aLateCreateRevivesNothing() {
        long deadlineMs = table.memory.lifecycle().naming(table.id).logTimeMs() + 10_000;
        Runnable create = () -> table.memory
                .lifecycle()
                .create(
                        table.id,
                        Optional.of(table.ref.name()),
                        false,
                        Definitions.first(EventsTable.SCHEMA, EventsTable.SPEC, SortOrder.unsorted(), Map.of()),
                        deadlineMs);
        table.memory.drop(table.id);
        table.collect();
        assertRefused(Failure.CONFLICT, "already created", create);
        assertRefused(Failure.NO_SUCH_TABLE, "does not exist", table::append);

        table.memory.advance(Duration.ofHours(2));
        table.collect();

        assertRefused(Failure.CONFLICT, "deadline", create);
        assertThat(table.memory.rowsOf(table.id)).isZero();
    }
}

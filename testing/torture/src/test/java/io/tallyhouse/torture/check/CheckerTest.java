package io.tallyhouse.torture.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.torture.client.OptionalLoad;
import io.tallyhouse.torture.history.History;
import io.tallyhouse.torture.history.HistoryEvent;
import io.tallyhouse.torture.history.HistoryEvent.Answered;
import io.tallyhouse.torture.history.HistoryEvent.DisksFull;
import io.tallyhouse.torture.history.HistoryEvent.Got;
import io.tallyhouse.torture.history.HistoryEvent.HeadSeen;
import io.tallyhouse.torture.history.HistoryEvent.Inserted;
import io.tallyhouse.torture.history.HistoryEvent.Kept;
import io.tallyhouse.torture.history.HistoryEvent.Listed;
import io.tallyhouse.torture.history.HistoryEvent.NameSeen;
import io.tallyhouse.torture.history.HistoryEvent.Named;
import io.tallyhouse.torture.history.HistoryEvent.Probed;
import io.tallyhouse.torture.history.HistoryEvent.Put;
import io.tallyhouse.torture.history.HistoryEvent.Revoked;
import io.tallyhouse.torture.history.HistoryEvent.RowsSeen;
import io.tallyhouse.torture.history.HistoryEvent.Selected;
import io.tallyhouse.torture.history.HistoryEvent.Sent;
import io.tallyhouse.torture.history.HistoryEvent.Struck;
import io.tallyhouse.torture.history.HistoryEvent.Terms;
import io.tallyhouse.torture.history.HistoryEvent.Trespass;
import io.tallyhouse.torture.history.HistoryEvent.Used;
import io.tallyhouse.torture.history.RowIds;
import io.tallyhouse.torture.history.Span;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each test doctors one sound record, and expects exactly the promises that this breaks. */
class CheckerTest {
    private static final String TABLE = "t";
    private static final long FOR_EVER = Long.MAX_VALUE;

    private final History history = new History();

    CheckerTest() {
        commit(0, "first", Terms.ANY_HEAD, 0, "0-1", "");
        answer(1, "first", HistoryEvent.SILENCE, 0);
        answer(2, "first", 200, 1);
        commit(3, "winner", Terms.BASE, 1, "2", "0", "file0");
        answer(4, "winner", 200, 2);
        commit(3, "loser", Terms.READ, 1, "3", "0", "file0");
        answer(4, "loser", 409, 0);
        commit(5, "busy", Terms.ANY_HEAD, 0, "4", "");
        answer(6, "busy", 429, 0);
        commit(5, "doubtful", Terms.ANY_HEAD, 0, "5-6", "");
        answer(6, "doubtful", 500, 0);
        answer(7, "doubtful", 429, 0);
        read(1, "0-1");
        read(2, "1-2");
        read(3, "1-2,5-6");
        head(8, 3);
        history.add(new Probed(at(9), "node1", TABLE, 1, 200));
        history.add(new Probed(at(10), "node2", TABLE, 1, 410));
        history.add(new Named(at(1), "name", "t1"));
        history.add(new Named(at(3), "name", HistoryEvent.ABSENT));
        history.add(new Named(new Span(50, 95), "name", "t2"));
        lookUp(2, "t1");
        lookUp(6, HistoryEvent.ABSENT);
        lookUp(7, "t2");
        put(1, "ours", 200);
        put(1, "theirs", 409);
        get(1, HistoryEvent.ABSENT);
        get(2, "ours");
        history.add(new Kept(at(9), TABLE, 1, "pin", 50, "404 after the lease"));
        history.add(new Trespass(at(1), "node1", "GET", 403));
    }

    @Test
    void theSoundRecordPassesAlsoFromItsFile(@TempDir Path directory) throws IOException {
        history.write(directory.resolve("record"), 1);
        History copy = History.read(directory.resolve("record"));

        assertThat(copy.all(HistoryEvent.class))
                .containsExactlyElementsOf(history.all(HistoryEvent.class).toList());
        assertThat(Checker.violations(copy)).isEmpty();
    }

    @Test
    void aRecordOfNextToNothingFails() {
        history.add(new Struck(at(0), "KILL"));
        assertThat(Coverage.shortfalls(history, Set.of()))
                .anyMatch(shortfall -> shortfall.evidence().contains("commits acknowledged"));
    }

    @Test
    void aLoadThatHasFinishedNothingYetFallsShort() {
        history.add(new Struck(at(0), "KILL"));
        assertThat(Coverage.shortfalls(history, Set.of(OptionalLoad.SQL)))
                .anyMatch(shortfall -> shortfall.evidence().contains("inserts finished"));
        assertThat(Coverage.shortfalls(history, Set.of()))
                .noneMatch(shortfall -> shortfall.evidence().contains("inserts finished"));
    }

    @Test
    void anAcknowledgedCommitIsLost() {
        read(4, "1");
        breaks(Promise.DURABLE);
    }

    @Test
    void aReadMissesAnAcknowledgedCommit() {
        head(5, 1);
        breaks(Promise.FRESH);
    }

    @Test
    void aReadMissesWhatAnEarlierOneSaw() {
        head(9, 2);
        breaks(Promise.FRESH);
    }

    @Test
    void aReadDuringACommitMaySeeEitherSide() {
        head(4, 1);
        head(4, 2);
        breaks();
    }

    @Test
    void anIdIsGivenTwice() {
        commit(3, "twin", Terms.ANY_HEAD, 0, "", "");
        answer(4, "twin", 200, 2);
        breaks(Promise.INCREASING);
    }

    @Test
    void postsMayShareASnapshotThatHasAllTheirRows() {
        commit(9, "one", Terms.POST, 0, "7", "");
        commit(9, "other", Terms.POST, 0, "8-9", "");
        answer(10, "one", 200, 4);
        answer(10, "other", 200, 4);
        read(4, "1-2,7-9");
        breaks();

        read(5, "1-2,8-9");
        breaks(Promise.DURABLE);
    }

    @Test
    void aPostSharesASnapshotWithACommit() {
        commit(3, "post", Terms.POST, 0, "", "");
        answer(4, "post", 200, 2);
        breaks(Promise.INCREASING);
    }

    @Test
    void aPostJoinsASnapshotThatWasAlreadyAcknowledged() {
        commit(9, "one", Terms.POST, 0, "", "");
        answer(10, "one", 200, 4);
        commit(11, "other", Terms.POST, 0, "", "");
        answer(12, "other", 200, 4);
        breaks(Promise.INCREASING);
    }

    @Test
    void aQueryShowsAnOldSnapshot() {
        select(4, TABLE, "0-1");
        select(9, TABLE, "1-2,5-6");
        breaks();

        select(5, TABLE, "0-1");
        breaks(Promise.FRESH);
    }

    @Test
    void aQueryMixesTwoSnapshots() {
        select(4, TABLE, "0-2");
        breaks(Promise.FRESH);
    }

    @Test
    void anInsertIsLostOrHalfThereOrThereThoughItFailedOrTwice() {
        history.add(new Inserted(at(1), "sql", RowIds.parse("0-1"), 200));
        history.add(new Inserted(at(1), "sql", RowIds.parse("2-3"), 500));
        history.add(new Inserted(at(1), "sql", RowIds.parse("4-5"), 429));
        select(1, "sql", "");
        select(2, "sql", "0-3");
        breaks();

        select(2, "sql", "");
        breaks(Promise.DURABLE);
        select(2, "sql", "0-1,4-5");
        breaks(Promise.DURABLE, Promise.REFUSED);
        select(2, "sql", "0-2");
        history.add(new Selected(at(2), "sql", RowIds.parse("0-1"), 4));
        assertThat(Checker.violations(history))
                .filteredOn(found -> found.promise() == Promise.WHOLE)
                .hasSize(2);
    }

    @Test
    void aCredentialFailsEarlyOrWorksLate() {
        int minuteLater = 6_000_010;
        history.add(new Revoked(at(5), "key"));
        history.add(new Used(at(6), "node1", "key", 200));
        history.add(new Used(at(minuteLater), "node1", "key", 401));
        breaks();

        history.add(new Used(at(4), "node1", "key", 401));
        history.add(new Used(at(minuteLater), "node1", "key", 404));
        assertThat(Checker.violations(history))
                .extracting(Violation::promise)
                .containsExactly(Promise.REVOKED, Promise.REVOKED);
    }

    @Test
    void readsStopWhileDisksAreFull() {
        history.add(new DisksFull(new Span(0, 100)));
        breaks();

        history.add(new DisksFull(new Span(0, 200)));
        breaks(Promise.FULL_DISKS);
    }

    @Test
    void aCommitGetsAnIdThatWasAlreadySeen() {
        commit(9, "late", Terms.ANY_HEAD, 0, "", "");
        answer(10, "late", 200, 3);
        breaks(Promise.INCREASING);
    }

    @Test
    void halfOfACommitInDoubtShows() {
        read(4, "1-2,5");
        breaks(Promise.WHOLE);
    }

    @Test
    void anOverwriteAddsWithoutRemoving() {
        read(4, "0-2");
        breaks(Promise.WHOLE);
    }

    @Test
    void aSnapshotChanges() {
        read(3, "1-2");
        breaks(Promise.WHOLE);
    }

    @Test
    void aRowShowsTwice() {
        history.add(new RowsSeen(at(20), TABLE, "pin", 2, RowIds.parse("1-2"), 3));
        breaks(Promise.WHOLE);
    }

    @Test
    void aRestoreMustBringBackItsSnapshot() {
        commit(9, "restore", Terms.RESTORE, 1, "", "");
        answer(10, "restore", 200, 4);
        read(4, "0-1");
        breaks();
        read(5, "1-2");
        breaks(Promise.DURABLE, Promise.WHOLE);
    }

    @Test
    void aCommitLandsOnAnotherBase() {
        commit(9, "stale", Terms.BASE, 1, "7", "");
        answer(10, "stale", 200, 4);
        breaks(Promise.CONFLICTS);
    }

    @Test
    void anEnginesAppendLandsOverMoreThanCompaction() {
        commit(9, "stale", Terms.OVER_COMPACTION, 1, "7", "");
        answer(10, "stale", 200, 4);
        breaks(Promise.CONFLICTS);
    }

    @Test
    void anEnginesAppendMayLandOverCompactions() {
        appendOver("replace", "replace");
        breaks();
    }

    @Test
    void anEnginesAppendLandsOverACommitThatWasNeverAcknowledged() {
        appendOver("append", "replace");
        breaks(Promise.CONFLICTS);
    }

    @Test
    void anEnginesAppendLandsOverASnapshotThatWasNeverListed() {
        appendOver("replace");
        breaks(Promise.CONFLICTS);
    }

    @Test
    void twoCommitsRemoveOneFile() {
        commit(9, "rival", Terms.READ, 1, "7", "0", "file0");
        answer(10, "rival", 200, 4);
        breaks(Promise.CONFLICTS);
    }

    @Test
    void aCommitThatGot429LandsLater() {
        read(9, "1-2,4");
        breaks(Promise.REFUSED);
    }

    @Test
    void aCommitInDoubtLandsThoughAResendGot409() {
        answer(8, "doubtful", 409, 0);
        breaks(Promise.REFUSED);
    }

    @Test
    void aSuccessionsPostLandsThoughAResendGot404() {
        history.add(
                new Sent(at(8), TABLE, "heir", "succession", Terms.POST, 0, RowIds.parse("9"), RowIds.NONE, List.of()));
        answer(9, "heir", 500, 0);
        read(4, "1-2,5-6,9");
        breaks();

        answer(10, "heir", 404, 0);
        breaks(Promise.REFUSED);
    }

    @Test
    void aResendLandsAgain() {
        answer(20, "first", 200, 9);
        breaks(Promise.RESENDS);
    }

    @Test
    void aKeyIsForgotten() {
        answer(20, "first", 404, 0);
        breaks(Promise.RESENDS);
    }

    @Test
    void aCommitGets503() {
        answer(20, "doubtful", 503, 0);
        breaks(Promise.SOUND);
    }

    @Test
    void theAuditFindsAProblem() {
        history.unexpected("MISSING");
        breaks(Promise.SOUND);
    }

    @Test
    void aPinnedFileIsCollected() {
        history.add(new Kept(at(9), TABLE, 1, "pin", FOR_EVER, "404"));
        breaks(Promise.PINNED);
    }

    @Test
    void anExpiredSnapshotReappears() {
        history.add(new Probed(at(11), "node3", TABLE, 1, 200));
        breaks(Promise.EXPIRED);
    }

    @Test
    void aDroppedTableReappears() {
        lookUp(4, "t1");
        breaks(Promise.NAMES);
    }

    @Test
    void aDroppedTableIsListed() {
        lookUp(4, HistoryEvent.LISTED);
        breaks(Promise.NAMES);
    }

    @Test
    void aTableThatWasSeenVanishesWhileItsCreateIsUnanswered() {
        lookUp(8, HistoryEvent.ABSENT);
        breaks(Promise.NAMES);
    }

    @Test
    void aTenantReadsAnother() {
        history.add(new Trespass(at(2), "node1", "GET", 200));
        breaks(Promise.TENANTS);
    }

    @Test
    void aSecondWriteSucceeds() {
        put(5, "third", 200);
        breaks(Promise.WRITE_ONCE);
    }

    @Test
    void aReadReturnsTheLosersBytes() {
        get(1, "theirs");
        breaks(Promise.WRITE_ONCE);
    }

    @Test
    void anObjectVanishes() {
        get(3, HistoryEvent.ABSENT);
        breaks(Promise.WRITE_ONCE);
    }

    private void breaks(Promise... promises) {
        assertThat(Checker.violations(history).stream().map(Violation::promise).distinct())
                .containsExactlyInAnyOrder(promises);
    }

    /** Events at the same step overlap. */
    private static Span at(int step) {
        return new Span(10L * step, 10L * step + 5);
    }

    private void commit(
            int step, String key, Terms terms, long snapshotId, String added, String removed, String... paths) {
        history.add(new Sent(
                at(step),
                TABLE,
                key,
                "http",
                terms,
                snapshotId,
                RowIds.parse(added),
                RowIds.parse(removed),
                List.of(paths)));
    }

    /** It is built on snapshot 2 and lands as 5. The operations are those of the snapshots from 3 on. */
    private void appendOver(String... operations) {
        commit(9, "engine", Terms.OVER_COMPACTION, 2, "7", "");
        answer(10, "engine", 200, 5);
        for (int index = 0; index < operations.length; index++) {
            history.add(new Listed(at(11), TABLE, 3 + index, operations[index]));
        }
    }

    private void answer(int step, String key, int status, long snapshotId) {
        history.add(new Answered(at(step), "node1", key, status, snapshotId, ""));
    }

    private void head(int step, long snapshotId) {
        history.add(new HeadSeen(at(step), "node2", TABLE, snapshotId));
    }

    private void read(long snapshotId, String rows) {
        history.add(new RowsSeen(
                at(20),
                TABLE,
                "pin",
                snapshotId,
                RowIds.parse(rows),
                RowIds.parse(rows).count()));
    }

    private void select(int step, String table, String rows) {
        history.add(new Selected(
                at(step), table, RowIds.parse(rows), RowIds.parse(rows).count()));
    }

    private void lookUp(int step, String table) {
        history.add(new NameSeen(at(step), "node3", "name", table));
    }

    private void put(int step, String content, int status) {
        history.add(new Put(at(step), "node1", "key", content, status, FOR_EVER));
    }

    private void get(int step, String content) {
        history.add(new Got(at(step), "node2", "key", content));
    }
}

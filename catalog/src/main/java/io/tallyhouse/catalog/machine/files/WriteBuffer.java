package io.tallyhouse.catalog.machine.files;

import io.tallyhouse.catalog.machine.rows.DueQueues;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ScannedRow;
import io.tallyhouse.catalog.machine.rows.TableRows;
import io.tallyhouse.catalog.machine.rows.TryAgain;
import io.tallyhouse.catalog.protocol.AttachedNames;
import io.tallyhouse.catalog.protocol.tables.AttachedFile;
import io.tallyhouse.catalog.protocol.tables.BufferHead;
import io.tallyhouse.catalog.protocol.tables.PackRow;
import io.tallyhouse.catalog.protocol.tables.PackRowOrBuilder;
import io.tallyhouse.catalog.protocol.tables.PathRow;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.model.catalog.AttachedName;
import io.tallyhouse.replication.Rows;
import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * Keeps the files that came attached to a table's commits. Each has a row until a worker has moved it into a <em>pack</em>,
 * an object that it shares with its neighbours. Such a file is doomed and forgotten like any other, and only forgetting
 * frees it. A pack is doomed with its last file, or else replaced some time after its first has gone, so that erasure holds.
 */
public final class WriteBuffer {
    private static final int FILES_WORTH_PACKING = 128;
    private static final long BYTES_WORTH_PACKING = 1 << 20;
    /** A table whose packing lags may take only this part of its shard's buffer. */
    private static final long MAX_BYTES_A_TABLE = 64 << 20;

    private final TableEdit table;
    private final NavigableSet<Long> forgottenInPacks = new TreeSet<>();

    public WriteBuffer(TableEdit table) {
        this.table = table;
    }

    public void requireRoom(AttachedFile file) {
        if (table.census.getBufferedBytes() + file.getSize() > table.policy.getBufferBytes()
                || table.row.getBufferOrBuilder().getBytes() > MAX_BYTES_A_TABLE) {
            throw TryAgain.afterStoring();
        }
    }

    public AttachedName add(AttachedFile file) {
        BufferHead.Builder head = head();
        long number = head.getNextNumber();
        table.put(
                AttachedRows.buffer(table).addLong(number),
                file.toBuilder()
                        .setNumber(number)
                        .setWrittenWallMs(table.now.wallTimeMs())
                        .build());
        head.setNextNumber(number + 1).setFiles(head.getFiles() + 1).setBytes(head.getBytes() + file.getSize());
        plan();
        return new AttachedName(number, file.getWriteId());
    }

    public void forget(AttachedName name) {
        if (AttachedRows.isBuffered(table, name.number())) {
            free(AttachedRows.file(
                    Objects.requireNonNull(table.get(AttachedRows.buffer(table).addLong(name.number())))));
            plan();
        } else {
            forgottenInPacks.add(name.number());
        }
    }

    /** Writes each pack that has lost files once. */
    public void save() {
        while (!forgottenInPacks.isEmpty()) {
            ScannedRow row =
                    AttachedRows.packFor(table, forgottenInPacks.first()).orElse(null);
            if (row == null) {
                // Files whose collection a rebuild has lost are in no recovered pack, and can outlive its row.
                forgottenInPacks.clear();
                return;
            }
            Set<Long> gone = forgottenInPacks.headSet(row.number(), true);
            write(
                    row.number(),
                    AttachedRows.only(AttachedRows.pack(row.value()), file -> !gone.contains(file.getNumber())));
            gone.clear();
            plan();
        }
    }

    public void claim(long leaseEndMs) {
        head().setPacking(true).setDueMs(leaseEndMs);
    }

    /** Returns whether the table is due again at once. A pack that comes too late for all of its files is doomed. */
    public boolean finishTurn(TableCommand.Pack turn) {
        PackRow pack = turn.getPack();
        if (turn.getRecovered()) {
            recover(turn.getSource(), pack);
        } else if (!turn.hasPack()) {
            putOff(turn.getSource());
        } else if (canTake(pack)) {
            makeKnown(pack);
            if (turn.getSource().isEmpty()) {
                takeFromBuffer(pack);
            } else {
                takeFromPack(turn.getSource(), pack);
            }
        }
        // A recovery ends no worker's turn.
        head().setPacking(turn.getRecovered() && head().getPacking())
                .setNextRepackMs(
                        AttachedRows.firstThinned(table).map(ScannedRow::number).orElse(0L));
        plan();
        return DueQueues.isDue(head().getDueMs(), table.now);
    }

    /** One that is older than the fence may have been swept, and a reader may have offered one before its worker did. */
    private boolean canTake(PackRow pack) {
        return pack.getWrittenWallMs() >= table.row.getFenceWallMs() && table.path(pack.getPath()) == null;
    }

    private void makeKnown(PackRow pack) {
        KnownObjects.put(
                table,
                pack.getPath(),
                PathRow.newBuilder()
                        .setWriteId(pack.getWriteId())
                        .setWrittenWallMs(pack.getWrittenWallMs())
                        .setEntries(1));
    }

    /** The files that the replacement lacks were collected by commands that have been lost. See {@code PackRecovery}. */
    private void recover(String lostPath, PackRow pack) {
        ScannedRow row =
                AttachedRows.packFor(table, pack.getFiles(0).getNumber()).orElse(null);
        if (row == null || !canTake(pack)) {
            return;
        }
        PackRow lost = AttachedRows.pack(row.value());
        if (lost.getPath().equals(lostPath)) {
            Set<AttachedName> needed = names(lost);
            makeKnown(pack);
            remove(row.number(), lost);
            write(
                    row.number(),
                    AttachedRows.only(pack, file -> needed.contains(AttachedNames.of(file))),
                    DueQueues.sooner(lost.getRepackMs(), usualRepackMs()));
        }
    }

    /** Write ids are compared, because a rebuild can give a number to another file. */
    private void takeFromBuffer(PackRow pack) {
        Set<AttachedName> packed = names(pack);
        Set<AttachedName> moved = new HashSet<>();
        try (Rows.Cursor rows = AttachedRows.scanBuffer(table, 0)) {
            for (; rows.valid(); rows.next()) {
                AttachedFile file = AttachedRows.file(rows.value());
                if (!packed.contains(AttachedNames.of(file))) {
                    break;
                }
                moved.add(AttachedNames.of(file));
                free(file);
                head().setBufferedFrom(file.getNumber() + 1);
                head().clearPackByMs();
            }
        }
        PackRow kept = AttachedRows.only(pack, file -> moved.contains(AttachedNames.of(file)));
        if (moved.isEmpty()) {
            doom(pack);
        } else {
            write(kept.getFilesList().getLast().getNumber(), kept);
        }
    }

    private void takeFromPack(String source, PackRow pack) {
        ScannedRow row =
                AttachedRows.packFor(table, pack.getFiles(0).getNumber()).orElse(null);
        PackRow old = row == null ? PackRow.getDefaultInstance() : AttachedRows.pack(row.value());
        Set<AttachedName> needed = names(old);
        if (row == null || !old.getPath().equals(source) || !names(pack).containsAll(needed)) {
            doom(pack);
            return;
        }
        remove(row.number(), old);
        write(row.number(), AttachedRows.only(pack, file -> needed.contains(AttachedNames.of(file))));
    }

    /** A pack that the store has lost must not keep the others from their turns. */
    private void putOff(String source) {
        AttachedRows.firstThinned(table).map(AttachedRows::numberOfThinned).ifPresent(number -> {
            PackRow pack = table.require(AttachedRows.packKey(table, number), PackRow.parser());
            if (pack.getPath().equals(source)) {
                cancelRepacking(number, pack);
                write(number, pack.toBuilder().clearRepackMs().build());
            }
        });
    }

    private long usualRepackMs() {
        return table.now.logTimeMs() + table.policy.getRepackAfterMs();
    }

    private void write(long number, PackRow pack) {
        write(number, pack, usualRepackMs());
    }

    private void write(long number, PackRow pack, long repackMs) {
        if (pack.getFilesCount() == 0) {
            remove(number, pack);
            return;
        }
        PackRow.Builder row = pack.toBuilder();
        if (pack.getRepackMs() == 0
                && pack.getFilesList().stream().mapToLong(AttachedFile::getSize).sum()
                        < pack.getSize() - pack.getIndexBytes()) {
            row.setRepackMs(repackMs);
            table.put(thinnedKey(number, row), TableRows.NO_VALUE);
            head().setThinnedPacks(head().getThinnedPacks() + 1)
                    .setNextRepackMs(DueQueues.sooner(head().getNextRepackMs(), row.getRepackMs()));
        }
        table.put(AttachedRows.packKey(table, number), row.build());
    }

    private void remove(long number, PackRow pack) {
        table.delete(AttachedRows.packKey(table, number));
        cancelRepacking(number, pack);
        doom(pack);
    }

    private void cancelRepacking(long number, PackRow pack) {
        if (pack.getRepackMs() != 0) {
            table.delete(thinnedKey(number, pack));
            head().setThinnedPacks(head().getThinnedPacks() - 1);
        }
    }

    private void doom(PackRow pack) {
        KnownObjects.doom(table, pack.getPath(), Objects.requireNonNull(table.path(pack.getPath())));
    }

    private void free(AttachedFile file) {
        table.delete(AttachedRows.buffer(table).addLong(file.getNumber()));
        head().setFiles(head().getFiles() - 1).setBytes(head().getBytes() - file.getSize());
    }

    private void plan() {
        BufferHead.Builder head = head();
        boolean isWorthIt = head.getFiles() >= FILES_WORTH_PACKING || head.getBytes() >= BYTES_WORTH_PACKING;
        long packMs = table.now.logTimeMs() + (isWorthIt ? 0 : table.policy.getPackAfterMs());
        head.setPackByMs(head.getFiles() == 0 ? 0 : DueQueues.sooner(head.getPackByMs(), packMs));
        if (head.getThinnedPacks() == 0) {
            head.clearNextRepackMs();
        }
        if (!head.getPacking()) {
            head.setDueMs(
                    head.getThinnedPacks() == 0
                            ? head.getPackByMs()
                            : DueQueues.sooner(head.getPackByMs(), head.getNextRepackMs()));
        }
    }

    private Key thinnedKey(long number, PackRowOrBuilder pack) {
        return table.key(RowKind.THINNED_PACK).addLong(pack.getRepackMs()).addLong(number);
    }

    private BufferHead.Builder head() {
        return table.row.getBufferBuilder();
    }

    private static Set<AttachedName> names(PackRow pack) {
        return pack.getFilesList().stream().map(AttachedNames::of).collect(Collectors.toSet());
    }
}

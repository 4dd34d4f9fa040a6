package io.tallyhouse.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Closer;
import io.tallyhouse.cluster.DurableFiles;
import io.tallyhouse.model.DiskMark;
import io.tallyhouse.model.Settings;
import io.tallyhouse.store.format.DiskState;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** One node's data directory, open. */
record Disk(
        Index index, RedoLog log, Packs packs, LargeFiles files, DiskSpace space, BatchWriter writer, Closer resources)
        implements Closeable {
    private static final String FORMAT = "tallyhouse-store 2";
    /** It reads as the present one. The number rises because a release that ignored pacts would break them. */
    private static final String FORMAT_WITHOUT_PACTS = "tallyhouse-store 1";

    /** A directory that cannot be proved current is recorded as recovering before anything else is written. */
    static Disk open(Path directory, Coordinator coordinator, Settings settings, Syncer syncer) {
        Closer resources = Closer.create();
        try {
            try {
                return open(directory, coordinator, settings, syncer, resources);
            } catch (IOException | RuntimeException problem) {
                resources.close();
                throw problem;
            }
        } catch (IOException problem) {
            throw new UncheckedIOException(problem.getMessage(), problem);
        }
    }

    private static Disk open(
            Path directory, Coordinator coordinator, Settings settings, Syncer syncer, Closer resources)
            throws IOException {
        checkFormat(Directories.create(directory));
        Path indexDirectory = directory.resolve("index");
        Path packDirectory = directory.resolve("packs");
        // Compaction would delete every pack, since no row names one.
        if (Files.exists(packDirectory) && !Files.exists(indexDirectory.resolve("CURRENT"))) {
            throw new IOException(directory + " has lost its index; empty it, and the other nodes will refill it");
        }
        Database database = resources.register(new Database(Directories.create(indexDirectory)));
        Overlay overlay = new Overlay(database);
        PackFiles packFiles = new PackFiles(packDirectory, syncer);
        RedoLog log = resources.register(
                new RedoLog(directory.resolve("redo"), settings.get(StoreSettings.LOG_BYTES), overlay, packFiles));
        log.replay();
        Index index = new Index(database, overlay, log);
        DiskState found = index.state();
        boolean isNew = found.getStamp() == 0;
        long fingerprint =
                coordinator.placement().fingerprint(coordinator.peers().self());
        if (!isNew && found.getOwnerFingerprint() != fingerprint) {
            throw new IOException(directory + " belongs to another node, or to another placement of objects");
        }
        BallotClock ballots = coordinator.ballots();
        InstantSource clock = coordinator.clock();
        ballots.observe(found.getBallotCeiling());
        DiskMark mark = resources.register(new DiskMark(directory));
        boolean current = !isNew && !found.getRecovering() && mark.proves(found.getStamp());

        Packs packs = resources.register(new Packs(packFiles, index, ballots));
        LargeFiles files = new LargeFiles(directory.resolve("files"), ballots, clock);
        DiskSpace space = new DiskSpace(directory, settings.get(StoreSettings.RESERVED_BYTES));
        Supplier<Batch> batches = () -> {
            packs.begin();
            return new Batch(index, packs, files, ballots, clock.millis());
        };
        BatchWriter writer =
                resources.register(new BatchWriter(batches, mark, space, settings.get(StoreSettings.SYNC_SPACING)));
        // Beside the directory, so that emptying it on every node does not pass for a new cluster.
        Path created = directory.resolveSibling(directory.getFileName() + ".created");
        boolean wasCreated = Files.exists(created);
        if (!current) {
            boolean lost = isNew || mark.disproves(found.getStamp());
            long blankId = isNew && !wasCreated ? ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE) : 0;
            writer.commit(batch -> batch.state()
                    .setRecovering(true)
                    .setLost(lost || found.getLost())
                    .setBlankId(lost ? blankId : found.getBlankId())
                    .setOwnerFingerprint(fingerprint)
                    .setLogErasedAtMs(isNew ? clock.millis() : found.getLogErasedAtMs())
                    .setScrubEndedAtMs(isNew ? clock.millis() : found.getScrubEndedAtMs()));
        }
        if (!wasCreated) {
            DurableFiles.replace(created, new byte[0]);
        }
        return new Disk(index, log, packs, files, space, writer, resources);
    }

    private static void checkFormat(Path directory) throws IOException {
        Path file = directory.resolve("FORMAT");
        String format = Files.exists(file) ? Files.readString(file).strip() : "";
        if (format.isEmpty() || format.equals(FORMAT_WITHOUT_PACTS)) {
            DurableFiles.replace(file, (FORMAT + "\n").getBytes(UTF_8));
        } else if (!format.equals(FORMAT)) {
            throw new IOException(
                    "%s has the format '%s'; this release reads '%s'".formatted(directory, format, FORMAT));
        }
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }
}

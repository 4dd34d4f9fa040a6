package io.tallyhouse.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.io.Closer;
import io.tallyhouse.membership.DurableFiles;
import io.tallyhouse.runtime.DiskHealth;
import io.tallyhouse.runtime.DiskMark;
import io.tallyhouse.runtime.DiskProbe;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.store.StoreSettings;
import io.tallyhouse.store.agreement.BallotClock;
import io.tallyhouse.store.agreement.Coordinator;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.format.DiskState;
import io.tallyhouse.store.format.Location;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One node's data directory, open.
 *
 * @param identity differs in a copy of the directory's files
 */
public record StoreDisk(
        String identity,
        Index index,
        RedoLog log,
        Packs packs,
        LargeFiles files,
        DiskSpace space,
        DiskHealth health,
        BatchWriter writer,
        Closer resources)
        implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(StoreDisk.class);
    private static final String FORMAT = "tallyhouse-store 3";
    /** They read as the present one. The number rises because a release that ignored pacts or links would break them. */
    private static final Set<String> EARLIER_FORMATS = Set.of("tallyhouse-store 1", "tallyhouse-store 2");

    /** A directory that cannot be proved current is recorded as recovering before anything else is written. */
    public static StoreDisk open(
            Path directory, boolean storeHasRun, Coordinator coordinator, Settings settings, Syncer syncer) {
        Closer resources = Closer.create();
        try {
            try {
                return open(directory, storeHasRun, coordinator, settings, syncer, resources);
            } catch (IOException | RuntimeException problem) {
                resources.close();
                throw problem;
            }
        } catch (IOException problem) {
            throw new UncheckedIOException(problem.getMessage(), problem);
        }
    }

    private static StoreDisk open(
            Path directory,
            boolean storeHasRun,
            Coordinator coordinator,
            Settings settings,
            Syncer syncer,
            Closer resources)
            throws IOException {
        checkFormat(DurableFiles.createDirectories(directory));
        Path packDirectory = directory.resolve("packs");
        IndexDatabase database = resources.register(openIndex(directory, packDirectory));
        Overlay overlay = new Overlay(database);
        PackFiles packFiles = new PackFiles(packDirectory, syncer);
        RedoLog log = resources.register(
                new RedoLog(directory.resolve("redo"), settings.get(StoreSettings.LOG_BYTES), overlay, packFiles));
        Optional<RedoFile.UnreadableException> unreadable = replay(log);
        Index index = new Index(database, overlay, log);
        IndexCheck check = new IndexCheck(database, log, index);
        boolean hasGap = check.findsGap();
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
        boolean proved = mark.proves(found.getStamp());
        boolean cutShort = unreadable.isPresent() && !proved;
        if (cutShort && unreadable.get().mayPass && coordinator.partners().isEmpty()) {
            // No other node has the rest, so it stays for a later try.
            throw unreadable.get();
        }
        if (hasGap) {
            LOG.warn("The store's index has lost some of its changes, and will be made good as an old disk's");
            check.keepOnlyRows();
        }
        boolean lost = isNew || hasGap || cutShort || mark.disproves(found.getStamp());
        Packs packs = resources.register(new Packs(packFiles, index, clock));
        LargeFiles files = new LargeFiles(directory.resolve("files"), ballots, clock);
        DiskSpace space = new DiskSpace(directory, settings.get(StoreSettings.RESERVED_BYTES));
        Supplier<IndexBatch> batches = () -> {
            packs.begin();
            log.begin();
            return new IndexBatch(index, packs, files, ballots, clock.millis());
        };
        DiskHealth health = new DiskHealth(System::nanoTime);
        resources.register(new DiskProbe(directory, health));
        BatchWriter writer = resources.register(
                new BatchWriter(batches, mark, space, health, settings.get(StoreSettings.SYNC_SPACING)));
        // Beside the directory, so that emptying it on every node does not pass for a new cluster.
        Path created = directory.resolveSibling(directory.getFileName() + ".created");
        boolean wasCreated = Files.exists(created);
        if (lost || !proved || found.getRecovering()) {
            writer.commit(batch -> beginRecovery(
                    batch.state().setOwnerFingerprint(fingerprint), lost, !storeHasRun && !wasCreated, clock));
        }
        if (!wasCreated) {
            DurableFiles.replace(created, new byte[0]);
        }
        if (unreadable.isPresent()) {
            log.dropUnread();
        }
        if (hasGap) {
            check.deriveTheRest(writer);
        }
        packs.missing().forEach(pack -> distrustAll(pack, index, writer));
        String identity = DirectoryOrigin.establish(directory, isNew, writer);
        return new StoreDisk(identity, index, log, packs, files, space, health, writer, resources);
    }

    private static IndexDatabase openIndex(Path directory, Path packDirectory) throws IOException {
        Path indexDirectory = directory.resolve("index");
        // Compaction would delete every pack, since no row names one.
        if (Files.exists(packDirectory) && !Files.exists(indexDirectory.resolve("CURRENT"))) {
            throw new IOException(directory + " has lost its index; empty it, and the other nodes will refill it");
        }
        return new IndexDatabase(DurableFiles.createDirectories(indexDirectory));
    }

    private static void beginRecovery(DiskState.Builder state, boolean lost, boolean mayFound, InstantSource clock) {
        boolean isNew = state.getStamp() == 0;
        state.setRecovering(true);
        if (lost) {
            state.setLost(true)
                    .setBlankId(isNew && mayFound ? ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE) : 0);
        }
        if (isNew) {
            state.setLogErasedAtMs(clock.millis()).setScrubEndedAtMs(clock.millis());
        }
    }

    /** Returns the error that ended the replay early, if any. */
    private static Optional<RedoFile.UnreadableException> replay(RedoLog log) throws IOException {
        try {
            log.replay();
            return Optional.empty();
        } catch (RedoFile.UnreadableException unreadable) {
            LOG.warn("The store's redo log is damaged: {}", unreadable.getMessage());
            return Optional.of(unreadable);
        }
    }

    private static void distrustAll(long pack, Index index, BatchWriter writer) {
        List<Map.Entry<Long, String>> objects = index.packed(pack, 0, Integer.MAX_VALUE);
        LOG.warn("The store lacks pack {}, and will fetch its {} objects again", pack, objects.size());
        Lists.partition(objects, Placement.BATCH_KEYS)
                .forEach(some -> writer.commit(batch -> some.forEach(object -> batch.distrust(
                        object.getValue(),
                        Location.newBuilder()
                                .setPack(pack)
                                .setOffset(object.getKey())
                                .build()))));
    }

    private static void checkFormat(Path directory) throws IOException {
        Path file = directory.resolve("FORMAT");
        String format = Files.exists(file) ? Files.readString(file).strip() : "";
        if (format.isEmpty() || EARLIER_FORMATS.contains(format)) {
            DurableFiles.replace(file, (FORMAT + "\n").getBytes(UTF_8));
        } else if (!format.equals(FORMAT)) {
            throw new IOException(
                    "%s has the format '%s'; this release reads '%s'".formatted(directory, format, FORMAT));
        }
    }

    public boolean isWritable() {
        return !writer.isFailing() && !health.isBad();
    }

    @Override
    public void close() throws IOException {
        resources.close();
    }
}

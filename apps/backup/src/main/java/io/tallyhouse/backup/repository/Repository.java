package io.tallyhouse.backup.repository;

import com.google.common.collect.Comparators;
import io.tallyhouse.backup.wire.BackupManifest;
import io.tallyhouse.backup.wire.SavedShard;
import io.tallyhouse.model.Failure;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All the backups of one cluster in one place. They share their objects, so each is copied once.
 *
 * <pre>
 * tallyhouse-backups           the format's version and the cluster's id
 * backups/NAME/                see {@link Backup}
 * packs/SHARD/                 see {@link ShardPacks}
 * locks/                       see {@link RepositoryLock}
 * </pre>
 */
public final class Repository {
    static final String BACKUPS = "backups/";
    static final String PACKS = "packs/";

    private static final String HEADER = "tallyhouse-backups";
    private static final int FORMAT = 1;
    private static final Pattern HEADER_TEXT = Pattern.compile("format (\\d{1,9})\ncluster (\\S+)\n");

    /** Whatever else lies among the backups is not ours, and is left alone. */
    private static final Pattern BACKUP_FILE = Pattern.compile(BACKUPS + "(\\d{8}T\\d{6}\\.\\d{3}Z-[0-9a-f]{4})/[^/]+");

    private static final Pattern PACK_FILE = Pattern.compile(PACKS + "([1-9]\\d{0,4})/[^/]+");
    static final DateTimeFormatter NAME_TIME =
            DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmss.SSS'Z'", Locale.ROOT).withZone(ZoneOffset.UTC);

    private final FileStorage storage;
    private final String clusterId;

    private Repository(FileStorage storage, String clusterId) {
        this.storage = storage;
        this.clusterId = clusterId;
    }

    public static Repository open(FileStorage storage) {
        byte[] header = storage.get(HEADER)
                .orElseThrow(() -> Failure.NOT_FOUND.because(
                        "there are no backups in %s: it has no file %s".formatted(storage.location(), HEADER)));
        Matcher fields = HEADER_TEXT.matcher(new String(header, StandardCharsets.UTF_8));
        if (!fields.lookingAt()) {
            throw Failure.INVALID.because("the file %s in %s is damaged".formatted(HEADER, storage.location()));
        }
        if (Integer.parseInt(fields.group(1)) != FORMAT) {
            throw Failure.INVALID.because("the backups in %s have format %s, but this release reads only %d"
                    .formatted(storage.location(), fields.group(1), FORMAT));
        }
        return new Repository(storage, fields.group(2));
    }

    /** Two clusters give the same ids to different tenants, so one's revocations must never reach the other's restore. */
    public static Repository openFor(String clusterId, FileStorage storage) {
        if (storage.get(HEADER).isEmpty()
                && new Repository(storage, clusterId).backups().isEmpty()) {
            storage.put(
                    HEADER,
                    "format %s\ncluster %s\n".formatted(FORMAT, clusterId).getBytes(StandardCharsets.UTF_8));
        }
        Repository found = open(storage);
        if (!found.clusterId.equals(clusterId)) {
            throw Failure.INVALID.because(
                    "%s holds the backups of another cluster, %s; give this one a place of its own"
                            .formatted(storage.location(), found.clusterId));
        }
        return found;
    }

    public String clusterId() {
        return clusterId;
    }

    /** Oldest first, finished or not. */
    public List<Backup> backups() {
        return namesIn(BACKUPS, BACKUP_FILE)
                .map(name -> new Backup(storage, name))
                .toList();
    }

    /** The backup of this name, or else the newest finished one. It refuses one that is unfinished. */
    public Backup choose(Optional<String> name) {
        List<Backup> candidates = backups().reversed().stream()
                .filter(backup -> name.map(backup.name()::equals).orElse(true))
                .toList();
        if (candidates.isEmpty()) {
            throw Failure.NOT_FOUND.because("there is no backup %sin %s"
                    .formatted(name.map(given -> given + " ").orElse(""), storage.location()));
        }
        return candidates.stream()
                .filter(Backup::isFinished)
                .findFirst()
                .orElseThrow(() -> Failure.INVALID.because("backup %s is unfinished: it has no manifest"
                        .formatted(candidates.getFirst().name())));
    }

    /**
     * It has no file yet.
     *
     * @param earlier the backups that had begun before this one, oldest first
     */
    public Backup newBackup(Instant moment, List<Backup> earlier) {
        Instant named = earlier.isEmpty()
                ? moment
                : Comparators.max(moment, earlier.getLast().namedTime().plusMillis(1));
        return new Backup(
                storage,
                NAME_TIME.format(named) + "-" + UUID.randomUUID().toString().substring(0, 4));
    }

    /** Reads the index of each of the shard's packs. */
    public ShardPacks packs(int shard) {
        return new ShardPacks(storage, shard, Set.of());
    }

    public List<Integer> shardsWithPacks() {
        return namesIn(PACKS, PACK_FILE).map(Integer::valueOf).toList();
    }

    public RepositoryLock lock(RepositoryLock.Purpose purpose) {
        return new RepositoryLock(storage, purpose, InstantSource.system());
    }

    private Stream<String> namesIn(String directory, Pattern file) {
        return storage.list(directory).keySet().stream()
                .map(file::matcher)
                .filter(Matcher::matches)
                .map(match -> match.group(1))
                .distinct();
    }

    /** The packs in which a backup has a family's objects. Release 0.5.0's command files them under each shard's own number. */
    public ShardPacks packsFor(BackupManifest manifest, int family) {
        return new ShardPacks(
                storage,
                family,
                manifest.getShardsList().stream()
                        .filter(shard -> familyOf(shard) == family)
                        .map(SavedShard::getNumber)
                        .collect(Collectors.toSet()));
    }

    /** The number in the UUIDs of the shard's tables. */
    public static int familyOf(SavedShard shard) {
        return shard.hasOrigin() ? shard.getOrigin().getFamily() : shard.getNumber();
    }
}

package io.tallyhouse.backup.repository;

import com.google.common.base.Throwables;
import io.tallyhouse.backup.ObjectParts;
import io.tallyhouse.backup.wire.BackupManifest;
import io.tallyhouse.backup.wire.SavedAccess;
import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.backup.wire.SavedObjects;
import io.tallyhouse.backup.wire.SavedShard;
import io.tallyhouse.catalog.protocol.home.TenantAccess;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.replication.wire.ExportedRow;
import io.tallyhouse.replication.wire.ExportedRows;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The files that are one backup's own: each shard's rows and list of objects, the tenants' access, and the manifest. */
public final class Backup {
    private static final String MANIFEST = "manifest";
    private static final String ACCESS = "access";

    private final FileStorage storage;
    private final SealedFiles files;
    private final String name;

    Backup(FileStorage storage, String name) {
        this.storage = storage;
        this.files = new SealedFiles(storage);
        this.name = name;
    }

    /** Names sort in the order in which the backups began, whatever the clocks did. */
    public String name() {
        return name;
    }

    /** The time in its name, which is its moment or later. */
    public Instant namedTime() {
        return Repository.NAME_TIME.parse(name.substring(0, name.indexOf('-')), Instant::from);
    }

    public Instant moment() {
        long momentMs = files.read(path(ACCESS), SavedAccess.parser()).getMomentMs();
        return momentMs == 0 ? namedTime() : Instant.ofEpochMilli(momentMs);
    }

    public boolean isFinished() {
        return storage.get(path(MANIFEST)).isPresent();
    }

    public BackupManifest manifest() {
        return files.read(path(MANIFEST), BackupManifest.parser());
    }

    /** @param rules the {@code CommandRules} of whoever is to read the rows */
    public void requireReadableBy(int rules) {
        if (manifest().getRules() > rules) {
            throw Failure.INVALID.because(
                    "backup %s was made by a later release; restore it with that one, into a cluster whose upgrade to it has been finalized"
                            .formatted(name));
        }
    }

    /** Everything else must have been written. */
    public void finish(BackupManifest manifest) {
        files.write(path(MANIFEST), manifest);
    }

    /** The first that a backup writes. */
    String accessFile() {
        return path(ACCESS);
    }

    public boolean hasAccess() {
        return storage.get(path(ACCESS)).isPresent();
    }

    public List<TenantAccess> access() {
        return files.read(path(ACCESS), SavedAccess.parser()).getTenantsList();
    }

    public void writeAccess(List<TenantAccess> tenants, Instant moment) {
        files.write(
                path(ACCESS),
                SavedAccess.newBuilder()
                        .addAllTenants(tenants)
                        .setMomentMs(moment.toEpochMilli())
                        .build());
    }

    public List<ExportedRow> rows(int shard, int file) {
        return files.read(path("rows", shard, file), ExportedRows.parser()).getRowsList();
    }

    public void writeRows(int shard, int file, List<ExportedRow> rows) {
        files.write(
                path("rows", shard, file),
                ExportedRows.newBuilder().addAllRows(rows).build());
    }

    /** The writes that the shard's rows need, read a file at a time. */
    public Stream<ObjectVersion> objects(SavedShard shard) {
        return IntStream.range(0, shard.getObjectFiles())
                .mapToObj(file -> files.read(path("objects", shard.getNumber(), file), SavedObjects.parser()))
                .flatMap(list -> list.getObjectsList().stream())
                .map(ObjectParts::version);
    }

    /** The same without those that the cluster had lost. */
    public Stream<ObjectVersion> copiedObjects(BackupManifest manifest, SavedShard shard) {
        Set<ObjectVersion> lost =
                manifest.getLostList().stream().map(ObjectParts::version).collect(Collectors.toSet());
        return objects(shard).filter(version -> !lost.contains(version));
    }

    public void writeObjects(int shard, int file, List<SavedObject> objects) {
        files.write(
                path("objects", shard, file),
                SavedObjects.newBuilder().addAllObjects(objects).build());
    }

    /** The manifest goes first, so a backup that is half deleted counts as unfinished. */
    public void delete() {
        storage.delete(path(MANIFEST));
        storage.list(path("")).keySet().forEach(storage::delete);
    }

    /** Only for one that is unfinished. */
    public void deleteAllButAccess() {
        storage.list(path("")).keySet().stream()
                .filter(file -> !file.equals(path(ACCESS)))
                .forEach(storage::delete);
    }

    /** Runs work that reads this backup, and refuses the backup by name if that meets damage. */
    public <T> T refusingDamage(Supplier<T> work) {
        try {
            return work.get();
        } catch (RuntimeException problem) {
            Throwable damage = Throwables.getCausalChain(problem).stream()
                    .filter(DamagedBackupException.class::isInstance)
                    .findFirst()
                    .orElseThrow(() -> problem);
            throw Failure.INVALID.because("backup %s is damaged: %s".formatted(name, damage.getMessage()), damage);
        }
    }

    private String path(String kind, int shard, int file) {
        return path(kind + "-" + shard + "-" + file);
    }

    private String path(String file) {
        return Repository.BACKUPS + name + "/" + file;
    }
}

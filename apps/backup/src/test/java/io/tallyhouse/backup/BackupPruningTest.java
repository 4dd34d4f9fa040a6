package io.tallyhouse.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.repository.DirectoryStorage;
import io.tallyhouse.backup.repository.FileStorage;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.backup.repository.RepositoryLock;
import io.tallyhouse.backup.wire.BackupManifest;
import io.tallyhouse.backup.wire.SavedObject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BackupPruningTest {
    private FileStorage storage;
    private Repository repository;

    @BeforeEach
    void open(@TempDir Path directory) {
        storage = new DirectoryStorage(directory);
        repository = Repository.openFor("ours", storage);
    }

    @Test
    void theLastBackupIsTheNewestThoughTimeStandsStillOrGoesBack() {
        for (int number = 0; number < 20; number++) {
            int second = 100 - number / 10;
            String last = backUp(second);

            assertThat(prune()).containsExactly(last);
            assertThat(repository.choose(Optional.empty()).moment()).isEqualTo(Instant.ofEpochSecond(second));
        }
    }

    @Test
    void theLastBackupBeforeEachLossStaysUntilAWholeOneFollows() {
        backUp(1);
        String whole = backUp(2);
        backUp(3, "x");
        String beforeTheSecondLoss = backUp(4, "x");
        backUp(5, "x", "y");
        String newest = backUp(6, "x", "y");

        assertThat(prune()).containsExactly(whole, beforeTheSecondLoss, newest);
        assertThat(BackupSummary.of(repository.backups().getLast()).state()).isEqualTo("incomplete");

        String mended = backUp(7);
        assertThat(prune()).containsExactly(mended);
    }

    @Test
    void theNewestRecordOfRevocationsStaysThoughItsBackupIsUnfinished() {
        String finished = backUp(1);
        List<Backup> unfinished = IntStream.rangeClosed(2, 5)
                .mapToObj(second -> repository.newBackup(Instant.ofEpochSecond(second), List.of()))
                .toList();
        unfinished.forEach(backup -> backup.writeRows(1, 0, List.of()));
        unfinished.subList(0, 2).forEach(backup -> backup.writeAccess(List.of(), Instant.EPOCH));
        storage.put("backups/" + unfinished.get(2).name() + "/access", new byte[1]);

        assertThat(prune()).containsExactly(finished);
        assertThat(storage.list("backups/").keySet())
                .filteredOn(file -> !file.contains(finished))
                .containsExactly("backups/" + unfinished.get(1).name() + "/access");

        String next = backUp(6);
        prune();
        assertThat(repository.backups()).map(Backup::name).containsExactly(next);
    }

    @Test
    void oneBackupFromAFastClockDoesNotKeepThoseThatFollowIt() {
        String ahead = backUp(1000);
        backUp(1);
        String recent = backUp(20);
        String newest = backUp(30);

        assertThat(new BackupPruning(repository, new CopyProgress(1 << 30, _ -> {}))
                        .keep(1, Instant.ofEpochSecond(10))
                        .kept())
                .containsExactly(ahead, recent, newest);
    }

    @Test
    void theLastSoundBackupStaysWhileTheNextHasADamagedPack() {
        SavedObject shared = pack(1, "shared");
        backUp(List.of(shared, pack(1, "small")));
        SavedObject merged = pack(1, "merged");
        backUp(List.of(shared, merged));
        String file =
                repository.packs(1).require(ObjectParts.version(merged)).pack().name() + ".0";
        storage.put(file, "MERGED".getBytes(UTF_8));
        Set<String> before = Set.copyOf(storage.list("packs/").keySet());

        assertThatThrownBy(this::prune).hasMessageContainingAll("is damaged", file);

        assertThat(repository.backups()).hasSize(2).allMatch(Backup::isFinished);
        assertThat(storage.list("packs/").keySet()).isEqualTo(before);
    }

    @Test
    void andAlsoOnceThatPackHasBeenDeletedAndTheLossRecorded() {
        backUp(List.of(pack(1, "small")));
        String sound = repository.backups().getLast().name();
        backUp(List.of(SavedObject.newBuilder().setKey("merged").build()));
        String incomplete = backUp(1, "merged");

        assertThat(prune()).containsExactly(sound, incomplete);
    }

    @Test
    void aPruneReadsNoPackThatTheRemovedBackupHadToo() {
        SavedObject shared = pack(1, "shared");
        backUp(List.of(shared));
        backUp(List.of(shared));
        storage.put(repository.packs(1).all().getFirst().name() + ".0", "SHARED".getBytes(UTF_8));

        assertThat(prune()).hasSize(1);
    }

    /** Release 0.5.0's command knows no families. */
    @Test
    void aSplitShardsObjectsAreAlsoFoundAndKeptUnderItsOwnNumber() {
        Backup backup = repository.newBackup(Instant.EPOCH, List.of());
        backup.writeObjects(1, 0, List.of(pack(1, "stayed")));
        backup.writeObjects(2, 0, List.of(pack(2, "moved", "dead")));
        backup.writeAccess(List.of(), Instant.EPOCH);
        BackupManifest.Builder manifest = BackupManifest.newBuilder();
        manifest.addShardsBuilder().setNumber(1).setObjectFiles(1);
        manifest.addShardsBuilder()
                .setNumber(2)
                .setObjectFiles(1)
                .getOriginBuilder()
                .setFamily(1);
        backup.finish(manifest.build());

        assertThat(prune()).containsExactly(backup.name());

        assertThat(new Verification(repository, new CopyProgress(1 << 30, _ -> {}))
                        .judge(backup)
                        .state())
                .isEqualTo("verified");
        assertThat(repository.packs(2).all())
                .map(pack -> pack.part(0).toStringUtf8())
                .containsExactly("moved");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aFullPlaceFirstLosesThePacksThatNoBackupNeeds(int theirShard) {
        SavedObject kept = pack(1, "kept", "beside");
        pack(theirShard, "dead");
        backUp(List.of(kept));

        pruneWithRoomFor(2);

        assertOnlyPacked(List.of(kept));
    }

    @Test
    void eachRewrittenPackMakesRoomForTheNext() {
        List<SavedObject> kept = IntStream.range(0, 6)
                .mapToObj(number -> pack(1, "kept" + number, "beside" + number))
                .toList();
        backUp(kept);

        pruneWithRoomFor(10);

        assertOnlyPacked(kept);
    }

    @Test
    void aPruneThatCanWriteNoByteStillLocksThePlace() throws IOException, InterruptedException {
        SavedObject kept = pack(1, "kept");
        pack(1, "dead");
        backUp(List.of(kept));

        Process process = new ProcessBuilder(
                        System.getProperty("java.home") + "/bin/java",
                        "-cp",
                        System.getProperty("java.class.path"),
                        PruneAndLeaveALock.class.getName(),
                        storage.location())
                .redirectErrorStream(true)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);

        assertThat(process.waitFor()).as(output).isZero();
        assertOnlyPacked(List.of(kept));
        assertThat(storage.list("locks/").values()).containsExactly(0L);
        assertThatThrownBy(() -> repository.lock(RepositoryLock.Purpose.BACKUP))
                .hasMessageContaining("a prune is using");
    }

    interface PruneAndLeaveALock {
        static void main(String[] arguments) throws IOException, InterruptedException {
            Repository place = Repository.open(new DirectoryStorage(Path.of(arguments[0])));
            // This unpacks Zstandard's library, which the limit would prevent.
            var _ = place.choose(Optional.empty()).manifest();
            Process limit = new ProcessBuilder(
                            "prlimit",
                            "--fsize=0",
                            "--pid=" + ProcessHandle.current().pid())
                    .start();
            assertThat(limit.waitFor()).isZero();
            new BackupPruning(place, new CopyProgress(1 << 30, _ -> {})).keep(1, Instant.MAX);
            var _ = place.lock(RepositoryLock.Purpose.PRUNE);
        }
    }

    /** Returns the first object. */
    private SavedObject pack(int shard, String... keys) {
        List<SavedObject> objects = Stream.of(keys)
                .map(key -> SavedObject.newBuilder()
                        .setKey(key)
                        .setSize(key.length())
                        .setCrc32C(ObjectParts.checksum(ByteString.copyFromUtf8(key)))
                        .build())
                .toList();
        repository.packs(shard).write(objects, _ -> ByteString.copyFromUtf8(String.join("", keys)));
        return objects.getFirst();
    }

    private void pruneWithRoomFor(int packs) {
        Repository whole = repository;
        InvocationHandler full = (_, method, arguments) -> {
            synchronized (whole) {
                if (method.getName().equals("put")
                        && !arguments[0].toString().startsWith("locks/")
                        && whole.packs(1).all().size() + whole.packs(2).all().size() >= packs) {
                    throw new UncheckedIOException(new IOException("No space left on device"));
                }
                return method.invoke(storage, arguments);
            }
        };
        repository = Repository.openFor("ours", Reflection.newProxy(FileStorage.class, full));
        prune();
    }

    private void assertOnlyPacked(List<SavedObject> objects) {
        assertThat(storage.list("packs/")).hasSize(2 * objects.size());
        assertThat(repository.packs(1).all())
                .map(pack -> pack.part(0).toStringUtf8())
                .containsExactlyInAnyOrderElementsOf(
                        objects.stream().map(SavedObject::getKey).toList());
    }

    private void backUp(List<SavedObject> objects) {
        Backup backup = repository.newBackup(Instant.EPOCH, repository.backups());
        backup.writeObjects(1, 0, objects);
        backup.writeAccess(List.of(), Instant.EPOCH);
        BackupManifest.Builder manifest = BackupManifest.newBuilder();
        manifest.addShardsBuilder().setNumber(1).setObjectFiles(1);
        backup.finish(manifest.build());
    }

    private String backUp(int second, String... lostKeys) {
        Instant moment = Instant.ofEpochSecond(second);
        Backup backup = repository.newBackup(moment, repository.backups());
        BackupManifest.Builder manifest = BackupManifest.newBuilder().setMomentMs(moment.toEpochMilli());
        List.of(lostKeys).forEach(key -> manifest.addLostBuilder().setKey(key));
        backup.writeAccess(List.of(), moment);
        backup.finish(manifest.build());
        return backup.name();
    }

    private List<String> prune() {
        return new BackupPruning(repository, new CopyProgress(1 << 30, _ -> {}))
                .keep(1, Instant.MAX)
                .kept();
    }
}

package io.tallyhouse.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.repository.DirectoryStorage;
import io.tallyhouse.backup.repository.FileStorage;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.backup.wire.BackupManifest;
import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.model.KnownBug;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationHandler;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
    void aFullPlaceFirstLosesThePacksThatNoBackupNeeds() {
        List<SavedObject> objects = Stream.of("kept", "beside", "dead")
                .map(key -> SavedObject.newBuilder()
                        .setKey(key)
                        .setSize(1)
                        .setCrc32C(ObjectParts.checksum(ByteString.copyFromUtf8("x")))
                        .build())
                .toList();
        repository.packs(1).write(objects.subList(0, 2), _ -> ByteString.copyFromUtf8("xx"));
        repository.packs(1).write(objects.subList(2, 3), _ -> ByteString.copyFromUtf8("x"));
        Backup backup = repository.newBackup(Instant.EPOCH, List.of());
        backup.writeObjects(1, 0, objects.subList(0, 1));
        backup.writeAccess(List.of(), Instant.EPOCH);
        BackupManifest.Builder manifest = BackupManifest.newBuilder();
        manifest.addShardsBuilder().setNumber(1).setObjectFiles(1);
        backup.finish(manifest.build());
        Repository whole = repository;
        InvocationHandler full = (_, method, arguments) -> {
            if (method.getName().equals("put")
                    && !arguments[0].toString().startsWith("locks/")
                    && whole.packs(1).all().size() > 1) {
                throw new UncheckedIOException(new IOException("No space left on device"));
            }
            return method.invoke(storage, arguments);
        };
        repository = Repository.openFor("ours", Reflection.newProxy(FileStorage.class, full));

        KnownBug.stillFails("No space left", this::prune);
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

package io.tallyhouse.tests.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.primitives.Bytes;
import io.tallyhouse.backup.ClusterRestore;
import io.tallyhouse.backup.ClusterSteps;
import io.tallyhouse.backup.CopyProgress;
import io.tallyhouse.backup.repository.DirectoryStorage;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.tests.client.CommandRun;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A backup of a cluster that has lost files, and what can be restored from it. */
class RestoreFaultsIT {
    @RegisterExtension
    final TestCluster source = BackupCase.cluster(1, 2);

    @RegisterExtension
    final TestCluster target = BackupCase.cluster(1, 2);

    @TempDir
    Path backups;

    @Test
    void allThatIsSoundComesBackEvenIfTheRestoreDiesAtItsEnd() throws Exception {
        Tenant tenant = source.client().tenant(source.newTenant());
        BackupCase.uncompacted(tenant, "fine").append(Clicks.rows(1));
        Table hurt = BackupCase.uncompacted(tenant, "hurt");
        Clicks.uploadAndCommit(hurt, Clicks.rows(-1, -2));
        PartialRestoreIT.deletePosition(hurt, hurt.files().paths().getFirst(), 0);
        Clicks.uploadAndCommit(hurt, Clicks.rows(-3));
        Clicks.postPackedAndBuffered(source, hurt);
        hurt.append(BackupCase.noise(9_000));
        damage("packs", "file_path".getBytes(UTF_8));
        damage("packs", Clicks.parquet(5));
        damage("files", "PAR1".getBytes(UTF_8));

        CommandRun.of("backup --to", backups, "--dir", source.directory()).failsWith(1, "has lost 3 objects");

        CommandRun run = CommandRun.of(
                "restore --as again --tenant", tenant.name(), "--from", backups, "--dir", source.directory());
        assertThat(run.exitCode()).as(run.err()).isEqualTo(1);
        JsonNode report = RestJson.read(run.out().getBytes(UTF_8));
        // The pack's files, the large one, the delete file and its data file.
        assertThat(report.required("lost-objects")).hasSize(128 + 3);
        Tenant again = source.client()
                .tenant(RestJson.as(
                        TenantCredentials.class, report.required("credentials").get(0)));
        assertThat(Clicks.readIds(again.table(BackupCase.name("fine")))).containsExactly(1L);
        assertThat(Clicks.readIds(again.table(BackupCase.name("hurt")))).containsExactlyInAnyOrder(-3L, 128L, 129L);

        assertThatThrownBy(this::restoreAndDieBeforeReporting).hasMessage("killed");
        assertThat(restoreWhole().json().required("tenants").asInt()).isEqualTo(1);
        restoreWhole().failsWith(1, "this cluster has tenants");
    }

    @Test
    void aSecondRunIsNoSuccessIfTenantsHaveBeenLetInSinceTheFirst() {
        String tenant = source.client().tenant(source.newTenant()).name();
        CommandRun.of("backup --to", backups, "--dir", source.directory()).json();
        assertThatThrownBy(this::restoreAndDieBeforeReporting).hasMessage("killed");
        target.admin().resume(tenant);
        target.admin().suspend(tenant);

        restoreWhole().failsWith(1, "may have changed since");
    }

    private void restoreAndDieBeforeReporting() {
        Repository place = Repository.open(new DirectoryStorage(backups));
        new ClusterRestore(
                        new ClusterSteps(target.admin()),
                        place,
                        place.choose(Optional.empty()),
                        new CopyProgress(1 << 30, _ -> {}))
                .run(true, _ -> {
                    throw new IllegalStateException("killed");
                });
    }

    private CommandRun restoreWhole() {
        return CommandRun.of("restore --from", backups, "--dir", target.directory());
    }

    /** Flips a bit where these bytes first lie in each file of a part of the store. */
    private void damage(String part, byte[] wanted) throws IOException {
        for (Path file : BackupCase.filesUnder(
                source.nodes().getFirst().disk().resolve("store").resolve(part))) {
            int offset = Bytes.indexOf(Files.readAllBytes(file), wanted);
            if (offset >= 0) {
                try (RandomAccessFile open = new RandomAccessFile(file.toFile(), "rw")) {
                    open.seek(offset);
                    open.write(wanted[0] ^ 1);
                }
            }
        }
    }
}

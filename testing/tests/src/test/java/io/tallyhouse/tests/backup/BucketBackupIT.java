package io.tallyhouse.tests.backup;

import static io.tallyhouse.tests.backup.BackupCase.assertSound;
import static io.tallyhouse.tests.backup.BackupCase.name;
import static io.tallyhouse.tests.backup.BackupCase.noise;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.client.Table;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.store.bucket.LoopbackBucket;
import io.tallyhouse.tests.client.CommandRun;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Backups in a real S3 server on loopback. */
class BucketBackupIT {
    private static final String PLACE = "s3://bucket/of/warehouse";

    @RegisterExtension
    static final TestCluster SOURCE = BackupCase.cluster(1, 2);

    @RegisterExtension
    static final TestCluster TARGET = BackupCase.cluster(1, 2);

    @AutoClose
    private final LoopbackBucket bucket = new LoopbackBucket();

    @Test
    void backupsInABucketAreMadePrunedVerifiedAndRestored() {
        TenantCredentials credentials = SOURCE.newTenant();
        Table table = Clicks.create(SOURCE.client().tenant(credentials), "clicks");
        table.append(noise(9_000));
        backUp(PLACE).json();
        Clicks.uploadAndCommit(table, Clicks.rows(-1));
        assertThat(backUp(PLACE + "/").json().required("copied-objects").asLong())
                .isEqualTo(1);

        assertThat(run("backup list --from", PLACE).lines()).hasSize(2);
        assertThat(run("backup prune --keep 1 --from", PLACE).json().required("removed"))
                .hasSize(1);
        assertThat(run("backup verify --from", PLACE).lines())
                .singleElement()
                .asString()
                .contains("verified");
        run("restore --resume --from " + PLACE + " --dir", TARGET.directory()).json();

        assertThat(Clicks.readIds(TARGET.client().tenant(credentials).table(name("clicks"))))
                .hasSize(9_001);
        assertSound(TARGET);
    }

    @Test
    void aMissingBucketOrAWrongKeyIsReportedAtTheStart() {
        backUp("s3://absent/x").failsWith(1, "cannot read s3://absent/x/tallyhouse-backups");
        backUp("gs://backups").failsWith(1, "is neither a directory nor of the form s3://bucket/prefix");
        System.setProperty(LoopbackBucket.SECRET, "wrong");
        backUp(PLACE).failsWith(1, "403");
    }

    private CommandRun backUp(String place) {
        return run("backup --to " + place + " --dir", SOURCE.directory());
    }

    private CommandRun run(String words, Object last) {
        return CommandRun.of(words, last, "--endpoint", bucket.endpoint(), "--region", "us-east-1");
    }
}

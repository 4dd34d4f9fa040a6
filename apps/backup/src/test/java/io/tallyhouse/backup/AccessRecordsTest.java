package io.tallyhouse.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import io.tallyhouse.backup.repository.DirectoryStorage;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.catalog.protocol.home.CredentialRow;
import io.tallyhouse.catalog.protocol.home.TenantAccess;
import io.tallyhouse.model.upgrade.Level;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessRecordsTest {
    @Test
    void aClusterGetsNoCredentialWhoseTermsItWouldPassOver(@TempDir Path place) {
        Repository repository = Repository.openFor("ours", new DirectoryStorage(place));
        List<String> said = new ArrayList<>();
        AccessRecords records = new AccessRecords(
                repository, repository.newBackup(Instant.EPOCH, List.of()), new CopyProgress(1 << 30, said::add));
        TenantAccess.Builder tenant = TenantAccess.newBuilder().setName("acme");
        tenant.getKeyringBuilder().addCredentialsBuilder().setName("plain");
        tenant.getKeyringBuilder().addCredentialsBuilder().setName("contractor").setExpiresAtMs(1);
        tenant.getKeyringBuilder()
                .addCredentialsBuilder()
                .setName("people")
                .getTrustBuilder()
                .setIssuer("x");

        assertThat(records.enforceableAt(Level.SIX, tenant.build())).isEqualTo(tenant.build());
        assertThat(records.enforceableAt(Level.FIVE, tenant.build())
                        .getKeyring()
                        .getCredentialsList())
                .map(CredentialRow::getName)
                .containsExactly("plain");
        assertThat(String.join("\n", said)).contains("contractor of tenant acme", "people of tenant acme");
    }

    @Test
    void restoresKnowEveryTermOfACredential() {
        assertThat(CredentialRow.getDescriptor().getFields())
                .map(FieldDescriptor::getName)
                .as("AccessRecords and CredentialCopy must say what becomes of a new one")
                .containsExactlyInAnyOrder(
                        "name", "role", "secret", "previous", "first_serial", "grants", "expires_at_ms", "trust");
    }
}

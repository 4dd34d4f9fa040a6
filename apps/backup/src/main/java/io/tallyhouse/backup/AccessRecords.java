package io.tallyhouse.backup;

import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.repository.DamagedBackupException;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.catalog.protocol.home.CredentialRow;
import io.tallyhouse.catalog.protocol.home.TenantAccess;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.model.upgrade.Gate;
import java.util.List;
import java.util.stream.Stream;

/** What the backups from one onwards say of the tenants' access. A restore grants no more than the newest of them. */
record AccessRecords(Repository repository, Backup restored, CopyProgress progress) {
    /** Even an unfinished backup knows of revocations, since it saves them first. */
    Backup newest() {
        return newestFirst().findFirst().orElseThrow();
    }

    /** The last record from before the tenant was deleted, if it was. */
    TenantAccess lastOf(int tenant) {
        return newestFirst()
                .flatMap(backup -> backup.access().stream())
                .filter(record -> record.getTenant() == tenant && !record.getDeleted())
                .findFirst()
                .orElseThrow();
    }

    /** A newer backup may be of a later level than the cluster, which would pass over the terms that it does not know. */
    TenantAccess enforceableAt(Gate level, TenantAccess tenant) {
        TenantAccess.Builder kept = tenant.toBuilder();
        kept.getKeyringBuilder().clearCredentials();
        for (CredentialRow credential : tenant.getKeyring().getCredentialsList()) {
            if (credential.getUnknownFields().isEmpty()
                    && changesNeededBy(credential).allMatch(level::has)) {
                kept.getKeyringBuilder().addCredentials(credential);
            } else {
                progress.say("The credential %s of tenant %s was left out: this cluster cannot enforce its terms"
                        .formatted(credential.getName(), tenant.getName()));
            }
        }
        return kept.build();
    }

    private static Stream<Change> changesNeededBy(CredentialRow credential) {
        return Stream.concat(
                credential.getExpiresAtMs() == 0 ? Stream.empty() : Stream.of(Change.CREDENTIAL_TERMS),
                credential.hasTrust() ? Stream.of(Change.TRUSTS) : Stream.empty());
    }

    private Stream<Backup> newestFirst() {
        List<Backup> later = repository.backups().reversed().stream()
                .filter(backup -> backup.name().compareTo(restored.name()) > 0)
                .toList();
        return Stream.concat(later.stream().filter(this::hasSoundRecord), Stream.of(restored));
    }

    private boolean hasSoundRecord(Backup later) {
        try {
            if (later.hasAccess() || later.isFinished()) {
                later.access();
                return true;
            }
        } catch (DamagedBackupException damage) {
            progress.say("Revocations that only backup %s records are lost, since %s"
                    .formatted(later.name(), damage.getMessage()));
        }
        return false;
    }
}

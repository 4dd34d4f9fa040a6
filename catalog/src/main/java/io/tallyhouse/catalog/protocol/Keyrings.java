package io.tallyhouse.catalog.protocol;

import io.tallyhouse.catalog.protocol.home.CredentialRow;
import io.tallyhouse.catalog.protocol.home.KeyringOrBuilder;
import io.tallyhouse.catalog.protocol.home.ProviderTrust;
import io.tallyhouse.catalog.protocol.home.SecretRow;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Reads the secrets of a tenant's credentials. */
public final class Keyrings {

    private Keyrings() {}

    public static Stream<SecretRow> secrets(CredentialRow credential) {
        return credential.hasPrevious()
                ? Stream.of(credential.getSecret(), credential.getPrevious())
                : Stream.of(credential.getSecret());
    }

    public static LongStream serials(KeyringOrBuilder keyring) {
        return keyring.getCredentialsList().stream().flatMap(Keyrings::secrets).mapToLong(SecretRow::getSerial);
    }

    public static boolean hasExpired(CredentialRow credential, long nowMs) {
        return credential.getExpiresAtMs() != 0 && credential.getExpiresAtMs() <= nowMs;
    }

    /** What a provider's group gives, as its tenant wrote it: a role for the whole tenant, or grants. */
    public static List<String> privileges(ProviderTrust.Group group) {
        return group.getGrantsCount() == 0 ? List.of(group.getRole()) : group.getGrantsList();
    }
}

package io.tallyhouse.backup;

import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.Keyrings;
import io.tallyhouse.catalog.protocol.home.CredentialRow;
import io.tallyhouse.catalog.protocol.home.Keyring;
import io.tallyhouse.catalog.protocol.home.ProviderTrust;
import io.tallyhouse.client.Access;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.access.TenantRole;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Gives a restored tenant the credentials of a keyring, with new secrets, and names each that it leaves out.
 *
 * @param stillInForce a trust has no secret to renew, so it is set only on proof that nobody has ended it since the backups
 */
record CredentialCopy(Access access, Predicate<Access.Provider> stillInForce, CopyProgress progress) {
    private static final Set<Failure> REFUSALS =
            Set.of(Failure.CONFLICT, Failure.INVALID, Failure.TOO_LARGE, Failure.UNSUPPORTED);

    /** @param first the new tenant's only credential so far, which is an admin */
    List<TenantCredentials> copy(Keyring backedUp, Keyring newest, TenantCredentials first) {
        backedUp.getCredentialsList().stream()
                .map(CredentialRow::getName)
                .filter(name -> find(newest, name).isEmpty())
                .forEach(name -> leaveOut(name, "a later backup records that it has ended"));
        List<TenantCredentials> made = new ArrayList<>();
        Optional<CredentialRow> firstsTerms = find(newest, Client.FIRST).filter(credential -> !credential.hasTrust());
        if (firstsTerms
                .flatMap(terms -> unlessRefused(terms, () -> narrowFirst(terms)))
                .isPresent()) {
            made.add(first);
        } else {
            access.revoke(Client.FIRST);
        }
        for (CredentialRow credential : newest.getCredentialsList()) {
            if (credential.hasTrust()) {
                trust(credential);
            } else if (!credential.getName().equals(Client.FIRST)) {
                unlessRefused(credential, () -> create(credential)).ifPresent(made::add);
            }
        }
        return made;
    }

    private String narrowFirst(CredentialRow terms) {
        if (TenantRole.named(terms.getRole()) != TenantRole.ADMIN || terms.getExpiresAtMs() != 0) {
            var _ = access.alter(
                    Client.FIRST,
                    new Access.Terms(
                            terms.getRole(),
                            terms.getGrantsCount() == 0 ? null : terms.getGrantsList(),
                            null,
                            terms.getExpiresAtMs()));
        }
        return Client.FIRST;
    }

    private TenantCredentials create(CredentialRow credential) {
        return access.create(
                credential.getName(),
                TenantRole.named(credential.getRole()),
                credential.getExpiresAtMs(),
                credential.getGrantsList().toArray(String[]::new));
    }

    private void trust(CredentialRow credential) {
        ProviderTrust trust = credential.getTrust();
        Access.Provider provider = new Access.Provider(
                trust.getIssuer(),
                trust.getAudience(),
                trust.getGroupsList().stream()
                        .collect(Collectors.toMap(ProviderTrust.Group::getName, Keyrings::privileges)));
        if (stillInForce.test(provider)) {
            unlessRefused(credential, () -> access.trust(credential.getName(), provider))
                    .ifPresent(set -> progress.say("The people of %s can sign in with the client id %s"
                            .formatted(provider.issuer(), set.clientId())));
        } else {
            leaveOut(
                    credential.getName(),
                    "this cluster cannot show that the tenant still trusts %s for the audience %s and the groups %s"
                            .formatted(provider.issuer(), provider.audience(), provider.groups()));
        }
    }

    /** A name or a grant that an earlier release accepted may be refused now, and that must not cost the tenant its data. */
    private <T> Optional<T> unlessRefused(CredentialRow credential, Supplier<T> request) {
        try {
            return Optional.of(request.get());
        } catch (RequestException refusal) {
            if (!REFUSALS.contains(refusal.failure())) {
                throw refusal;
            }
            leaveOut(credential.getName(), String.valueOf(refusal.getMessage()));
            return Optional.empty();
        }
    }

    private void leaveOut(String credential, String reason) {
        progress.say("The credential %s was left out: %s".formatted(credential, reason));
    }

    private static Optional<CredentialRow> find(Keyring keyring, String name) {
        return keyring.getCredentialsList().stream()
                .filter(credential -> credential.getName().equals(name))
                .findAny();
    }
}

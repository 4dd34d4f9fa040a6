package io.tallyhouse.catalog.machine.home;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.rows.ShardLevel;
import io.tallyhouse.catalog.protocol.AuditEntries;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.Keyrings;
import io.tallyhouse.catalog.protocol.TenantRefusals;
import io.tallyhouse.catalog.protocol.home.Account;
import io.tallyhouse.catalog.protocol.home.AuditEntry;
import io.tallyhouse.catalog.protocol.home.CredentialChange;
import io.tallyhouse.catalog.protocol.home.CredentialRow;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.Keyring;
import io.tallyhouse.catalog.protocol.home.RestoredKeyring;
import io.tallyhouse.catalog.protocol.home.SecretRow;
import io.tallyhouse.catalog.protocol.home.Suspension;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.time.Instant;
import java.util.OptionalInt;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** A tenant's credentials and its suspension. They share one row, so one read answers for all of its tokens. */
public final class KeyringRows {
    public static final int MAX_CREDENTIALS = 100;

    private KeyringRows() {}

    /** The keyring, the account and the limits. A tenant that is absent or deleted has no credentials. */
    public static HomeReply describe(int tenant, LogPosition position, Rows rows) {
        HomeReply account = AccountRows.describe(tenant, rows);
        return account.getAccount().getDeleted()
                ? account.toBuilder()
                        .setKeyring(Keyring.newBuilder().setLastSerial(Long.MAX_VALUE))
                        .build()
                : account.toBuilder()
                        .setKeyring(current(tenant, position, rows))
                        .addAllLimits(LimitRows.inForce(tenant, account, rows))
                        .build();
    }

    /** Gives the first credential this secret alone, and makes it anew if it was revoked. */
    static void resetFirst(HomeCommand command, ByteString sha256, LogPosition position, WritableRows rows) {
        Keyring.Builder keyring = current(command.getTenant(), position, rows);
        CredentialRow.Builder made = newCredential(command, keyring, sha256, position)
                .setName(Client.FIRST)
                .setRole(TenantRole.ADMIN.key());
        find(keyring, Client.FIRST).ifPresent(index -> {
            CredentialRow before = keyring.getCredentials(index);
            made.setFirstSerial(before.getFirstSerial());
            if (ShardLevel.of(rows).has(Change.LASTING_FIRST_TERMS)) {
                made.setRole(before.getRole())
                        .addAllGrants(before.getGrantsList())
                        .setExpiresAtMs(before.getExpiresAtMs());
            }
            keyring.removeCredentials(index);
        });
        keyring.addCredentials(made);
        save(command, keyring, AuditRows.admin("reset-credential", Client.FIRST), position, rows);
    }

    public static HomeReply create(HomeCommand command, LogPosition position, WritableRows rows) {
        CredentialChange change = command.getCreateCredential();
        Keyring.Builder keyring = toChange(command, position, rows);
        requireFuture(change, position);
        OptionalInt namesake = find(keyring, change.getName());
        long firstSerial = 0;
        if (change.hasTrust()
                && namesake.isPresent()
                && keyring.getCredentials(namesake.getAsInt()).hasTrust()) {
            CredentialRow replaced = keyring.getCredentials(namesake.getAsInt());
            // Pins and queries belong to a first serial.
            if (!ShardLevel.of(rows).has(Change.TRUSTS_BEGIN_ANEW)
                    && replaced.getTrust().getIssuer().equals(change.getTrust().getIssuer())) {
                firstSerial = replaced.getFirstSerial();
            }
            keyring.removeCredentials(namesake.getAsInt());
        } else if (namesake.isPresent()) {
            throw Failure.ALREADY_EXISTS.because("the credential " + change.getName() + " already exists");
        }
        if (keyring.getCredentialsCount() >= MAX_CREDENTIALS) {
            throw Failure.FORBIDDEN.because("a tenant has at most " + MAX_CREDENTIALS + " credentials");
        }
        CredentialRow.Builder draft = newCredential(command, keyring, change.getSecretSha256(), position)
                .setName(change.getName())
                .setRole(change.getRole())
                .addAllGrants(change.getGrantsList())
                .setExpiresAtMs(change.getExpiresAtMs());
        if (change.hasTrust()) {
            draft.setTrust(change.getTrust()).setFirstSerial(firstSerial == 0 ? draft.getFirstSerial() : firstSerial);
        }
        CredentialRow made = draft.build();
        save(
                command,
                keyring.addCredentials(made),
                AuditRows.admin("create-credential", change.getName()).setDetail(terms(made)),
                position,
                rows);
        return issued(made, change);
    }

    /** Tokens carry a role and grants, so a change of those gives the same secrets new serials, which ends the tokens. */
    public static HomeReply alter(HomeCommand command, LogPosition position, WritableRows rows) {
        CredentialChange change = command.getAlterCredential();
        Keyring.Builder keyring = toChange(command, position, rows);
        requireFuture(change, position);
        CredentialRow.Builder credential = keyring.getCredentialsBuilder(requireWithSecret(keyring, change.getName()));
        CredentialRow before = credential.build();
        if (!change.getRole().isEmpty()) {
            credential.setRole(change.getRole());
        }
        if (change.getReplacesGrants()) {
            credential.clearGrants().addAllGrants(change.getGrantsList());
        }
        Grants.parse(credential.getGrantsList()).requireWithin(TenantRole.named(credential.getRole()));
        if (!credential.build().equals(before)) {
            credential.getSecretBuilder().setSerial(nextSerial(command, keyring, position));
            if (credential.hasPrevious()) {
                credential.getPreviousBuilder().setSerial(nextSerial(command, keyring, position));
            }
        }
        if (change.hasExpiresAtMs()) {
            credential.setExpiresAtMs(change.getExpiresAtMs());
        }
        CredentialRow after = credential.build();
        save(
                command,
                keyring,
                AuditRows.admin("alter-credential", change.getName()).setDetail(terms(after)),
                position,
                rows);
        return HomeReply.newBuilder().setCredential(after).build();
    }

    private static String terms(CredentialRow credential) {
        StringJoiner terms = new StringJoiner(", ").add("role " + credential.getRole());
        credential.getGrantsList().forEach(terms::add);
        if (credential.getExpiresAtMs() != 0) {
            terms.add("expires " + Instant.ofEpochMilli(credential.getExpiresAtMs()));
        }
        if (credential.hasTrust()) {
            terms.add("trusts " + credential.getTrust().getIssuer());
            credential
                    .getTrust()
                    .getGroupsList()
                    .forEach(group -> terms.add(group.getName() + "=" + Keyrings.privileges(group)));
        }
        return terms.toString();
    }

    private static void requireFuture(CredentialChange change, LogPosition position) {
        if (change.getExpiresAtMs() != 0 && change.getExpiresAtMs() <= position.wallTimeMs()) {
            throw Failure.INVALID.because(
                    "the expiry %s has passed".formatted(Instant.ofEpochMilli(change.getExpiresAtMs())));
        }
    }

    private static int requireWithSecret(Keyring.Builder keyring, String name) {
        int index = require(keyring, name);
        if (keyring.getCredentials(index).hasTrust()) {
            throw Failure.INVALID.because(
                    "%s trusts a provider, and has no secret; set the trust again to change it".formatted(name));
        }
        return index;
    }

    /** A secret that an earlier rotation left in its overlap ends now. */
    public static HomeReply rotate(HomeCommand command, LogPosition position, WritableRows rows) {
        CredentialChange change = command.getRotateCredential();
        Keyring.Builder keyring = toChange(command, position, rows);
        CredentialRow.Builder credential = keyring.getCredentialsBuilder(requireWithSecret(keyring, change.getName()));
        credential.clearPrevious();
        if (change.getOverlapMs() > 0) {
            credential.setPrevious(
                    credential.getSecret().toBuilder().setEndsAtMs(position.wallTimeMs() + change.getOverlapMs()));
        }
        credential.setSecret(newSecret(command, keyring, change.getSecretSha256(), position));
        save(
                command,
                keyring,
                AuditRows.admin("rotate-credential", change.getName())
                        .setDetail("overlap " + change.getOverlapMs() + " ms"),
                position,
                rows);
        return issued(credential.build(), change);
    }

    public static HomeReply revoke(HomeCommand command, LogPosition position, WritableRows rows) {
        String name = command.getRevokeCredential().getName();
        Keyring.Builder keyring = toChange(command, position, rows);
        keyring.removeCredentials(require(keyring, name));
        save(command, keyring, AuditRows.admin("revoke-credential", name), position, rows);
        return HomeReply.getDefaultInstance();
    }

    public static HomeReply installSuspension(HomeCommand command, LogPosition position, WritableRows rows) {
        Suspension offered = command.getInstallSuspension();
        Keyring.Builder keyring = current(command.getTenant(), position, rows);
        Suspension present = keyring.getSuspension();
        boolean deleted = AccountRows.get(command.getTenant(), rows)
                .filter(Account::getDeleted)
                .isPresent();
        if (!deleted && offered.getVersion() > present.getVersion() && !DoubtedAccess.isOutdated(offered, present)) {
            save(
                    command,
                    keyring.setSuspension(offered.toBuilder().setRebuild(present.getRebuild())),
                    AuditRows.admin(offered.getSuspended() ? "suspend" : AuditEntries.RESUME, ""),
                    position,
                    rows);
        }
        return HomeReply.getDefaultInstance();
    }

    /** The suspension gets a version above the registry's, so the review that follows a restore takes it there. */
    public static HomeReply restore(HomeCommand command, LogPosition position, WritableRows rows) {
        AccountRows.requireLive(command.getTenant(), rows);
        RestoredKeyring restored = command.getRestoreKeyring();
        Keyring.Builder keyring = restored.getKeyring().toBuilder().clearHomeShard();
        Suspension.Builder suspension = renewSuspension(keyring, restored.getSuspend(), rows);
        save(
                command,
                keyring,
                AuditRows.admin(AuditEntries.RESTORE, "").setDetail(suspension.getSuspended() ? "suspended" : ""),
                position,
                rows);
        return HomeReply.getDefaultInstance();
    }

    static Suspension.Builder renewSuspension(Keyring.Builder keyring, boolean suspend, Rows rows) {
        Suspension.Builder suspension = keyring.getSuspensionBuilder();
        return suspension
                .setSuspended(suspension.getSuspended() || suspend)
                .setVersion(HomeRows.idFloor(rows).next(suspension.getVersion()));
    }

    /** Those of all the tenant's credentials. */
    public static Stream<Grants.Entry> grants(int tenant, Rows rows) {
        return HomeRows.get(rows, HomeKeys.keyring(tenant), Keyring.parser()).stream()
                .flatMap(keyring -> keyring.getCredentialsList().stream())
                .flatMap(credential -> Grants.parse(credential.getGrantsList()).entries().stream());
    }

    /** Other nodes honour a revoked admin a little longer, and it must not use that time to make itself a new secret. */
    private static Keyring.Builder toChange(HomeCommand command, LogPosition position, Rows rows) {
        AccountRows.requireLive(command.getTenant(), rows);
        Keyring.Builder keyring = current(command.getTenant(), position, rows);
        if (command.getActorSerial() != 0) {
            if (Keyrings.serials(keyring).noneMatch(serial -> serial == command.getActorSerial())) {
                throw TenantRefusals.revoked();
            }
            if (keyring.getSuspension().getSuspended()) {
                throw TenantRefusals.suspended();
            }
        }
        return keyring;
    }

    static Keyring.Builder current(int tenant, LogPosition position, Rows rows) {
        Keyring.Builder keyring = HomeRows.get(rows, HomeKeys.keyring(tenant), Keyring.parser())
                .map(Keyring::toBuilder)
                .orElseGet(Keyring::newBuilder);
        for (int index = keyring.getCredentialsCount() - 1; index >= 0; index--) {
            if (Keyrings.hasExpired(keyring.getCredentials(index), position.wallTimeMs())) {
                keyring.removeCredentials(index);
            }
        }
        for (CredentialRow.Builder credential : keyring.getCredentialsBuilderList()) {
            if (credential.getPrevious().getEndsAtMs() <= position.wallTimeMs()) {
                credential.clearPrevious();
            }
        }
        return keyring.setLastSerial(
                Math.max(keyring.getLastSerial(), HomeRows.idFloor(rows).value()));
    }

    private static CredentialRow.Builder newCredential(
            HomeCommand command, Keyring.Builder keyring, ByteString sha256, LogPosition position) {
        SecretRow secret = newSecret(command, keyring, sha256, position);
        // An earlier release's tokens, pins and queries have none, and must still match their credential.
        return CredentialRow.newBuilder()
                .setSecret(secret)
                .setFirstSerial(command.getRules() < CommandRules.RELEASE_0_5 ? 0 : secret.getSerial());
    }

    /** Serials follow the clock and skip at random, so that a catalog restored from a backup does not issue one again. */
    private static long nextSerial(HomeCommand command, Keyring.Builder keyring, LogPosition position) {
        return keyring.setLastSerial(
                        Math.max(keyring.getLastSerial() + 1, position.wallTimeMs()) + command.getSerialSkip())
                .getLastSerial();
    }

    private static SecretRow newSecret(
            HomeCommand command, Keyring.Builder keyring, ByteString sha256, LogPosition position) {
        return SecretRow.newBuilder()
                .setSerial(nextSerial(command, keyring, position))
                .setSha256(sha256)
                .setMadeAtMs(position.wallTimeMs())
                .build();
    }

    private static HomeReply issued(CredentialRow credential, CredentialChange change) {
        return HomeReply.newBuilder()
                .setCredential(credential)
                .setSecretSeed(change.getSecretSeed())
                .build();
    }

    private static int require(Keyring.Builder keyring, String name) {
        return find(keyring, name).orElseThrow(() -> Failure.NOT_FOUND.because("there is no credential " + name));
    }

    private static OptionalInt find(Keyring.Builder keyring, String name) {
        return IntStream.range(0, keyring.getCredentialsCount())
                .filter(index ->
                        keyring.getCredentialsOrBuilder(index).getName().equals(name))
                .findAny();
    }

    static void save(
            HomeCommand command,
            Keyring.Builder keyring,
            AuditEntry.Builder act,
            LogPosition position,
            WritableRows rows) {
        rows.put(HomeKeys.keyring(command.getTenant()), keyring.build().toByteArray());
        AuditRows.add(command, act, position, rows);
    }
}

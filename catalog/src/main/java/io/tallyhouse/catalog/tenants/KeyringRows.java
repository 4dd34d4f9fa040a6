package io.tallyhouse.catalog.tenants;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.CommandRules;
import io.tallyhouse.catalog.home.HomeKeys;
import io.tallyhouse.catalog.home.HomeRows;
import io.tallyhouse.catalog.home.proto.Account;
import io.tallyhouse.catalog.home.proto.AuditEntry;
import io.tallyhouse.catalog.home.proto.CredentialChange;
import io.tallyhouse.catalog.home.proto.CredentialRow;
import io.tallyhouse.catalog.home.proto.HomeCommand;
import io.tallyhouse.catalog.home.proto.HomeReply;
import io.tallyhouse.catalog.home.proto.Keyring;
import io.tallyhouse.catalog.home.proto.KeyringOrBuilder;
import io.tallyhouse.catalog.home.proto.RestoredKeyring;
import io.tallyhouse.catalog.home.proto.SecretRow;
import io.tallyhouse.catalog.home.proto.Suspension;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** A tenant's credentials and its suspension. They share one row, so one read answers for all of its tokens. */
public final class KeyringRows {
    public static final String RESTORE = "restore-from-backup";
    public static final String RESUME = "resume";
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
            made.setFirstSerial(keyring.getCredentials(index).getFirstSerial());
            keyring.removeCredentials(index);
        });
        keyring.addCredentials(made);
        save(command, keyring, AuditRows.admin("reset-credential", Client.FIRST), position, rows);
    }

    public static HomeReply create(HomeCommand command, LogPosition position, WritableRows rows) {
        CredentialChange change = command.getCreateCredential();
        Keyring.Builder keyring = toChange(command, position, rows);
        if (find(keyring, change.getName()).isPresent()) {
            throw Failure.ALREADY_EXISTS.because("the credential " + change.getName() + " already exists");
        }
        if (keyring.getCredentialsCount() >= MAX_CREDENTIALS) {
            throw Failure.FORBIDDEN.because("a tenant has at most " + MAX_CREDENTIALS + " credentials");
        }
        CredentialRow made = newCredential(command, keyring, change.getSecretSha256(), position)
                .setName(change.getName())
                .setRole(change.getRole())
                .addAllGrants(change.getGrantsList())
                .build();
        String grants =
                change.getGrantsList().stream().map(grant -> ", " + grant).collect(Collectors.joining());
        save(
                command,
                keyring.addCredentials(made),
                AuditRows.admin("create-credential", change.getName()).setDetail("role " + change.getRole() + grants),
                position,
                rows);
        return issued(made, change);
    }

    /** A secret that an earlier rotation left in its overlap ends now. */
    public static HomeReply rotate(HomeCommand command, LogPosition position, WritableRows rows) {
        CredentialChange change = command.getRotateCredential();
        Keyring.Builder keyring = toChange(command, position, rows);
        CredentialRow.Builder credential = keyring.getCredentialsBuilder(require(keyring, change.getName()));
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
                    AuditRows.admin(offered.getSuspended() ? "suspend" : RESUME, ""),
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
                AuditRows.admin(RESTORE, "").setDetail(suspension.getSuspended() ? "suspended" : ""),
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

    static Stream<SecretRow> secrets(CredentialRow credential) {
        return credential.hasPrevious()
                ? Stream.of(credential.getSecret(), credential.getPrevious())
                : Stream.of(credential.getSecret());
    }

    static LongStream serials(KeyringOrBuilder keyring) {
        return keyring.getCredentialsList().stream()
                .flatMap(KeyringRows::secrets)
                .mapToLong(SecretRow::getSerial);
    }

    /** Other nodes honour a revoked admin a little longer, and it must not use that time to make itself a new secret. */
    private static Keyring.Builder toChange(HomeCommand command, LogPosition position, Rows rows) {
        AccountRows.requireLive(command.getTenant(), rows);
        Keyring.Builder keyring = current(command.getTenant(), position, rows);
        if (command.getActorSerial() != 0) {
            if (serials(keyring).noneMatch(serial -> serial == command.getActorSerial())) {
                throw TenantPermits.revoked();
            }
            if (keyring.getSuspension().getSuspended()) {
                throw TenantPermits.suspended();
            }
        }
        return keyring;
    }

    static Keyring.Builder current(int tenant, LogPosition position, Rows rows) {
        Keyring.Builder keyring = HomeRows.get(rows, HomeKeys.keyring(tenant), Keyring.parser())
                .map(Keyring::toBuilder)
                .orElseGet(Keyring::newBuilder);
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
    private static SecretRow newSecret(
            HomeCommand command, Keyring.Builder keyring, ByteString sha256, LogPosition position) {
        keyring.setLastSerial(Math.max(keyring.getLastSerial() + 1, position.wallTimeMs()) + command.getSerialSkip());
        return SecretRow.newBuilder()
                .setSerial(keyring.getLastSerial())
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

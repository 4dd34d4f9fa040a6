package io.tallyhouse.catalog.home;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.catalog.client.tenants.KeyringLease;
import io.tallyhouse.catalog.client.tenants.Reach;
import io.tallyhouse.catalog.protocol.HomeSettings;
import io.tallyhouse.catalog.protocol.home.CredentialRow;
import io.tallyhouse.catalog.protocol.home.Keyring;
import io.tallyhouse.catalog.protocol.home.SecretRow;
import io.tallyhouse.catalog.protocol.home.Suspension;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.runtime.Settings;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class KeyringLeaseTest {
    private static final long OLD = 1;
    private static final long NEW = 2;

    private final AtomicLong wallMs = new AtomicLong();
    private final AtomicLong monotonicMs = new AtomicLong();
    private final AtomicInteger reads = new AtomicInteger();
    private volatile Supplier<Keyring> home = () -> keyring(OLD);
    private volatile Keyring remembered = Keyring.getDefaultInstance();
    private volatile List<Keyring> peers = List.of();
    private final KeyringLease lease = start();

    private KeyringLease start() {
        return new KeyringLease(
                () -> {
                    reads.incrementAndGet();
                    return home.get();
                },
                () -> peers,
                remembered,
                news -> remembered = news,
                Settings.DEFAULTS.get(HomeSettings.ACCESS_LEASE),
                () -> Instant.ofEpochMilli(wallMs.get()),
                () -> monotonicMs.get() * 1_000_000);
    }

    @Test
    void aRestartInAnOutageStopsThePinsOfARevokedSecretAndNoOthers() {
        home = () -> keyring(NEW);
        lease.distrust(Reach.TENANT);
        lease.confirm(NEW);

        KeyringLease restarted = restartInAnOutage();

        MemoryHome.assertFails(Failure.UNAVAILABLE, () -> restarted.confirmForPin(OLD));
        restarted.confirmForPin(NEW);
        restarted.confirmForPin(NEW + 1);
        MemoryHome.assertFails(Failure.UNAVAILABLE, () -> restarted.confirm(NEW));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSecretThatWasRefusedOnAFirstReadingStaysRefusedAfterARestart(boolean readForAnother) {
        home = () -> keyring(NEW);
        if (readForAnother) {
            lease.confirm(NEW);
            assertThat(remembered).isEqualTo(Keyring.getDefaultInstance());
        }
        MemoryHome.assertFails(Failure.UNAUTHENTICATED, () -> lease.confirm(OLD));

        KeyringLease restarted = restartInAnOutage();

        MemoryHome.assertFails(Failure.UNAVAILABLE, () -> restarted.confirmForPin(OLD));
        restarted.confirmForPin(NEW);
    }

    @Test
    void soDoesATenantThatWasSuspended() {
        home = () -> keyring(OLD).toBuilder()
                .setSuspension(Suspension.newBuilder().setSuspended(true))
                .build();
        MemoryHome.assertFails(Failure.FORBIDDEN, () -> lease.confirm(OLD));

        KeyringLease restarted = restartInAnOutage();

        MemoryHome.assertFails(Failure.UNAVAILABLE, () -> restarted.confirmForPin(OLD));
    }

    @Test
    void aSecretThatCameAndWentBetweenTwoReadingsIsRememberedAsEnded() {
        lease.confirm(OLD);
        home = () -> keyring(OLD).toBuilder().setLastSerial(NEW).build();
        pass(60_000);
        lease.confirm(OLD);

        KeyringLease restarted = restartInAnOutage();

        MemoryHome.assertFails(Failure.UNAVAILABLE, () -> restarted.confirmForPin(NEW));
        restarted.confirmForPin(OLD);
    }

    @Test
    void aNodeThatNeverHeardOfARevocationStopsItsPinsInAnOutage() {
        lease.confirm(OLD);
        home = () -> keyring(NEW);
        pass(120_000);

        KeyringLease restarted = restartInAnOutage();

        restarted.confirmForPin(NEW);
        KnownBug.stillFails(
                "Expecting code to raise a throwable",
                () -> MemoryHome.assertFails(Failure.UNAVAILABLE, () -> restarted.confirmForPin(OLD)));
    }

    @Test
    void itDoesIfAPeerHasHeard() {
        peers = List.of(Keyring.getDefaultInstance(), keyring(OLD), keyring(NEW));
        KeyringLease restarted = restartInAnOutage();

        IntStream.range(0, 2)
                .forEach(_ -> MemoryHome.assertFails(Failure.UNAVAILABLE, () -> restarted.confirmForPin(OLD)));
        restarted.confirmForPin(NEW);
    }

    @Test
    void ofThePeersSuspensionsTheLatestCounts() {
        peers = List.of(withSuspension(true, 1), withSuspension(false, 2));
        restartInAnOutage().confirmForPin(OLD);

        peers = List.of(withSuspension(true, 3), withSuspension(false, 2));
        MemoryHome.assertFails(Failure.UNAVAILABLE, () -> restartInAnOutage().confirmForPin(OLD));
    }

    @Test
    void aLeaseInUseCostsNoReadAndIsRenewedInTheBackground() {
        IntStream.range(0, 1000).forEach(_ -> lease.confirm(OLD));
        assertThat(reads).hasValue(1);

        home = () -> keyring(NEW);
        pass(16_000);

        assertThat(lease.isConfirmed(OLD)).isTrue();
        await().until(() -> !lease.isConfirmed(OLD));
        MemoryHome.assertFails(Failure.UNAUTHENTICATED, () -> lease.screen(OLD));
        assertThat(reads).hasValue(2);
    }

    @Test
    void aSecretThatIsNewerThanTheLeaseWorksAtOnce() {
        lease.confirm(OLD);
        home = () -> keyring(NEW);

        lease.screen(NEW);
        lease.confirm(NEW);

        assertThat(lease.isConfirmed(NEW)).isTrue();
    }

    @ParameterizedTest
    @CsvSource({"1,1", "-1000,1", "1,0"})
    void aNodeThatIsCutOffStopsWithinAMinuteThoughAClockGoesBackOrSleeps(long wallRate, long monotonicRate) {
        lease.confirm(OLD);
        home = () -> {
            throw Failure.UNAVAILABLE.because("no leader");
        };
        pass(35_000);
        lease.confirm(OLD);

        wallMs.addAndGet(20_000 * wallRate);
        monotonicMs.addAndGet(20_000 * monotonicRate);

        MemoryHome.assertFails(Failure.UNAVAILABLE, () -> lease.confirm(OLD));
    }

    @Test
    void aPinnedQueryKeepsItsAccessWhileTheHomeShardHasNoLeader() {
        lease.confirm(OLD);
        home = () -> {
            throw Failure.UNAVAILABLE.because("no leader");
        };
        pass(60_000);

        IntStream.range(0, 100).forEach(_ -> lease.confirmForPin(OLD));
        assertThat(reads).hasValue(2);

        home = () -> keyring(NEW);
        pass(1000);
        await().untilAsserted(() -> MemoryHome.assertFails(Failure.UNAUTHENTICATED, () -> lease.confirmForPin(OLD)));
    }

    @Test
    void tenSecondsAfterItsLastFailedReadANodeAsksBeforeItServesAPin() {
        KeyringLease cutOff = restartInAnOutage();
        cutOff.confirmForPin(OLD);

        home = () -> keyring(NEW);
        pass(10_000);

        MemoryHome.assertFails(Failure.UNAUTHENTICATED, () -> cutOff.confirmForPin(OLD));
    }

    @Test
    void anOutageGivesNoPinBackToASecretThatThisNodeRevoked() {
        lease.confirm(OLD);
        home = () -> {
            throw Failure.UNAVAILABLE.because("no leader");
        };

        lease.distrust(Reach.TENANT);
        pass(60_000);

        MemoryHome.assertFails(Failure.UNAVAILABLE, () -> lease.confirmForPin(OLD));
    }

    @Test
    void anOutageGivesNoPinBackToATenantThatWasSuspended() {
        home = () -> keyring(OLD).toBuilder()
                .setSuspension(Suspension.newBuilder().setSuspended(true))
                .build();
        MemoryHome.assertFails(Failure.FORBIDDEN, () -> lease.confirmForPin(OLD));
        home = () -> {
            throw Failure.UNAVAILABLE.because("no leader");
        };

        pass(60_000);

        IntStream.range(0, 2).forEach(_ -> MemoryHome.assertFails(Failure.UNAVAILABLE, () -> lease.confirmForPin(OLD)));
    }

    @Test
    void aDeletionThatARebuildHasUndoneIsForgotten() {
        home = () -> Keyring.newBuilder().setLastSerial(Long.MAX_VALUE).build();
        MemoryHome.assertFails(Failure.UNAUTHENTICATED, () -> lease.confirm(OLD));
        home = () -> keyring(OLD);

        pass(60_000);

        lease.screen(OLD);
        lease.confirm(OLD);
        assertThat(lease.isConfirmed(OLD)).isTrue();
    }

    @Test
    void anAnswerThatWasHeldUpForAMinuteAllowsNothing() {
        home = () -> {
            pass(60_000);
            return keyring(OLD);
        };

        MemoryHome.assertFails(Failure.UNAVAILABLE, () -> lease.confirm(OLD));
        assertThat(lease.isConfirmed(OLD)).isFalse();
    }

    @Test
    void aReadFromBeforeAChangeOnThisNodeIsNotTrustedAfterIt() {
        home = () -> {
            lease.distrust(Reach.TENANT);
            return keyring(OLD);
        };
        lease.confirm(OLD);
        home = () -> keyring(NEW);

        MemoryHome.assertFails(Failure.UNAUTHENTICATED, () -> lease.confirm(OLD));
    }

    @Test
    void aSuspensionIsRefusedCheaplyAndItsEndIsSeenInSeconds() {
        home = () -> keyring(OLD).toBuilder()
                .setSuspension(Suspension.newBuilder().setSuspended(true))
                .build();
        IntStream.range(0, 100).forEach(_ -> MemoryHome.assertFails(Failure.FORBIDDEN, () -> lease.confirm(OLD)));
        assertThat(reads).hasValue(1);

        home = () -> keyring(OLD);
        pass(2000);

        lease.screen(OLD);
        lease.confirm(OLD);
    }

    private KeyringLease restartInAnOutage() {
        home = () -> {
            throw Failure.UNAVAILABLE.because("no leader");
        };
        return start();
    }

    private void pass(long ms) {
        wallMs.addAndGet(ms);
        monotonicMs.addAndGet(ms);
    }

    private static Keyring withSuspension(boolean suspended, long version) {
        return keyring(OLD).toBuilder()
                .setSuspension(Suspension.newBuilder().setSuspended(suspended).setVersion(version))
                .build();
    }

    private static Keyring keyring(long serial) {
        return Keyring.newBuilder()
                .setLastSerial(serial)
                .addCredentials(CredentialRow.newBuilder()
                        .setSecret(SecretRow.newBuilder().setSerial(serial)))
                .build();
    }
}

package io.tallyhouse.catalog.home;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.catalog.client.HomeBackups;
import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.names.Doubts;
import io.tallyhouse.catalog.client.tenants.KeyringMemory;
import io.tallyhouse.catalog.client.tenants.TenantPermits;
import io.tallyhouse.catalog.client.tenants.Tenants;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.ShardSection;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.Keyring;
import io.tallyhouse.catalog.protocol.home.Registration;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.Permit;
import io.tallyhouse.model.access.SecretId;
import io.tallyhouse.runtime.Settings;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TenantIdsTest {
    /** Until new tenants are taken, once an old copy is back. */
    private static final Duration WAIT = Duration.ofSeconds(51);

    private record MapMemory(Map<Integer, Keyring> kept) implements KeyringMemory {
        @Override
        public Keyring recall(int tenant) {
            return kept.getOrDefault(tenant, Keyring.getDefaultInstance());
        }

        @Override
        public Set<Integer> tenants() {
            return kept.keySet();
        }

        @Override
        public void keep(int tenant, Keyring keyring) {
            kept.put(tenant, keyring);
        }
    }

    private final MemoryHome cluster = new MemoryHome(2);
    private final Doubts doubts = new Doubts(cluster.home.review().names().shards());

    /** A container that crashes again and again has a new {@code /dev/shm} each time. */
    @Test
    void rebootsDoNotUseThemUpAndEachStillSkipsSome() {
        reboot(25_000);
        cluster.home.review().runIfWanted();
        int before = cluster.newTenant("before").id();

        reboot(1);
        cluster.home.review().runIfWanted();

        assertThat(cluster.newTenant("after").id()).isGreaterThan(before + 1_000);
    }

    /** The backup has lost a reboot's skip, and its own start makes the same one. */
    @Test
    void aShortSkipIssuesNoIdUntilTheReviewHasPassedTheLivingTenants() {
        reboot(2_000);
        Runnable restore = cluster.groups.saveBackup(HomeShards.REGISTRY);
        reboot(1);
        cluster.home.review().runIfWanted();
        int living = IntStream.range(0, 9)
                .mapToObj(each -> cluster.newTenant("late" + each))
                .filter(tenant -> tenant.homeShard() != HomeShards.REGISTRY)
                .findFirst()
                .orElseThrow()
                .id();
        restore.run();
        reboot(1);

        MemoryHome.assertFails(Failure.UNAVAILABLE, () -> cluster.newTenant("next"));
        cluster.home.review().runIfWanted();
        assertThat(cluster.newTenant("next").id()).isGreaterThan(living);
    }

    /** An earlier rebuild has put the ids ahead of the clock, which therefore cannot tell the two apart. */
    @ParameterizedTest
    @ValueSource(ints = {1, 27, 28, 24 * 100, 24 * 1000})
    void aCopyOfAnyAgeThatIsBroughtBackTwiceIssuesNoIdAgain(int hoursOld) {
        rebuildAfter(Duration.ofDays(2));
        Duration wait = hoursOld > 27 ? WAIT : Duration.ZERO;
        Runnable bringBack = saveAndLaterWait(wait);
        cluster.groups.advance(Duration.ofHours(hoursOld));
        bringBack.run();
        int lost = cluster.newTenant("lost").id();
        cluster.groups.advance(Duration.ofMinutes(1).minus(wait));

        bringBack.run();

        assertThat(cluster.newTenant("next").id()).isGreaterThan(lost);
    }

    /** A negative age means that the clock is behind the copy. */
    @ParameterizedTest
    @ValueSource(ints = {30, -1})
    void evenIfMoreTenantsThanSecondsCameBetweenTheTwo(int hoursOld) {
        rebuildAfter(Duration.ofDays(2));
        Instant copiedAt = cluster.groups.clock().instant().minus(Duration.ofHours(hoursOld));
        Runnable bringBack = cluster.groups.saveForRebuild(
                HomeShards.REGISTRY,
                () -> Duration.between(copiedAt, cluster.groups.clock().instant()));
        bringBack.run();
        cluster.groups.advance(WAIT);
        List<Integer> lost = new ArrayList<>();
        for (int each = 0; each < 200; each++) {
            try {
                lost.add(cluster.newTenant("quick" + lost.size()).id());
            } catch (RequestException refusal) {
                assertThat(refusal.failure()).isEqualTo(Failure.UNAVAILABLE);
                cluster.groups.advance(Duration.ofMillis(100));
            }
        }

        bringBack.run();
        cluster.groups.advance(WAIT);

        assertThat(lost).hasSizeGreaterThan(60);
        assertThat(cluster.newTenant("next").id()).isGreaterThan(lost.getLast());
    }

    /** Tokens and storage keys both rest on a permit. In an outage they need none, but reach only a pin's table. */
    @Test
    void aLostTenantsSecretDoesNotFitTheOneThatGetsItsId() {
        Runnable bringBack = saveWithAClockThatRepeats();
        Tenants tenants = cluster.node(() -> 1).tenants();
        bringBack.run();
        cluster.groups.advance(WAIT);
        Client lost = tenants.create("lost", "secret");
        Permit permit = permits().of(lost.secretId());
        permit.confirm();

        bringBack.run();
        MemoryHome.assertFails(Failure.UNAVAILABLE, () -> tenants.create("next", "secret"));
        cluster.groups.advance(WAIT);
        Client next = tenants.create("next", "secret");

        assertThat(next.tenant().id()).isEqualTo(lost.tenant().id());
        MemoryHome.assertFails(Failure.UNAUTHENTICATED, permit::confirm);
    }

    /** So the pins and storage keys that the lost one had name no table of the next. */
    @Test
    void theTwoShareNoTableIds() {
        Runnable bringBack = saveWithAClockThatRepeats();
        List<TableId> tables = new ArrayList<>();
        for (int round = 0; round < 2; round++) {
            bringBack.run();
            cluster.groups.advance(WAIT);
            TenantAccount tenant =
                    cluster.node(() -> 1).tenants().create("again", "secret").tenant();
            cluster.home.namespaces().create(tenant, MemoryHome.NAMESPACE, Map.of(), Optional.empty());
            tables.add(
                    cluster.names.stage(tenant, MemoryHome.name("t"), _ -> MemoryHome.definition(1), Optional.empty()));
        }

        assertThat(tables.getLast().tenant()).isEqualTo(tables.getFirst().tenant());
        assertThat(tables.getLast().serial()).isNotEqualTo(tables.getFirst().serial());
    }

    @Test
    void norIfTheClockIsBehindTheCopy() {
        Runnable bringBack = cluster.groups.saveForRebuild(HomeShards.REGISTRY, () -> Duration.ofHours(-1));
        Tenants tenants = cluster.node(() -> 1).tenants();
        bringBack.run();
        review();
        MemoryHome.assertFails(Failure.UNAVAILABLE, () -> tenants.create("next", "secret"));
        cluster.groups.advance(WAIT);
        assertThat(tenants.create("next", "secret").tenant().name()).isEqualTo("next");
    }

    /** Its home has kept it, so the two would share their tables. */
    @Test
    void anOldCopyIssuesNoIdUntilTheReviewHasPassedTheLivingTenants() {
        Runnable bringBack = saveWithAClockThatRepeats();
        bringBack.run();
        review();
        cluster.groups.advance(WAIT);
        int living = IntStream.range(0, 50)
                .mapToObj(each -> cluster.newTenant("quick" + each))
                .filter(tenant -> tenant.homeShard() != HomeShards.REGISTRY)
                .toList()
                .getLast()
                .id();
        bringBack.run();
        new HomeBackups(cluster.groups).askForReview();
        cluster.groups.advance(WAIT);

        MemoryHome.assertFails(Failure.UNAVAILABLE, () -> cluster.newTenant("next"));
        review();
        assertThat(cluster.newTenant("next").id()).isGreaterThan(living);
    }

    @Test
    void aLostTenantsTokenDoesNotLockOutOneThatHasItsIdInAnotherHome() {
        Client next = cluster.node(() -> 1).tenants().create("next", "secret");
        TenantPermits permits = permits();
        Permit lost = permits.of(new SecretId(2, next.tenant().id(), next.secretSerial()));
        MemoryHome.assertFails(Failure.UNAUTHENTICATED, lost::confirm);
        permits.of(next.secretId()).confirm();
        MemoryHome.assertFails(Failure.UNAUTHENTICATED, lost::confirm);
    }

    @Test
    void aRegistrationThatAnEarlierReleaseLoggedAfterARebuildKeepsItsId() throws IOException {
        int first = registerAsAnEarlierRelease("first", Duration.ofDays(2));

        assertThat(registerAsAnEarlierRelease("second", Duration.ofDays(30))).isEqualTo(first + 10_000_001);
    }

    @Test
    void aHundredRebuildsDoNotUseThemUpWhateverTheClockSays() {
        for (int count = 0; count < 100; count++) {
            rebuildAfter(Duration.ofDays(2 * 365));
        }

        assertThat(cluster.newTenant("last").id()).isLessThan(Integer.MAX_VALUE - 100_000_000);
    }

    private int registerAsAnEarlierRelease(String name, Duration gap) throws IOException {
        rebuildAfter(gap);
        HomeCommand command = HomeCommand.newBuilder()
                .setRegister(Registration.newBuilder().setName(name).setHomeShard(HomeShards.REGISTRY))
                .build();
        return HomeReply.parseFrom(cluster.groups
                        .propose(HomeShards.REGISTRY, ShardSection.HOME.address(command.toByteString()))
                        .join())
                .getRegistrations(0)
                .getTenant();
    }

    private void rebuildAfter(Duration gap) {
        Runnable rebuild = saveAndLaterWait(WAIT);
        cluster.groups.advance(gap);
        rebuild.run();
    }

    private Runnable saveWithAClockThatRepeats() {
        rebuildAfter(Duration.ofDays(2));
        return cluster.groups.saveForRebuild(HomeShards.REGISTRY, () -> Duration.ofHours(30));
    }

    private Runnable saveAndLaterWait(Duration wait) {
        Runnable rebuild = cluster.groups.saveForRebuild(HomeShards.REGISTRY);
        return () -> {
            rebuild.run();
            cluster.groups.advance(wait);
        };
    }

    private TenantPermits permits() {
        return new TenantPermits(
                cluster.home.tenants(),
                new MapMemory(new ConcurrentHashMap<>()),
                Settings.DEFAULTS,
                cluster.groups.clock(),
                () -> 0);
    }

    private void review() {
        new HomeBackups(cluster.groups).askForReview();
        cluster.home.review().runIfWanted();
    }

    private void reboot(int times) {
        for (int count = 0; count < times; count++) {
            doubts.raise(false);
            doubts.skipTenantIdsOnce();
        }
    }
}

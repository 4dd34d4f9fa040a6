package io.tallyhouse.catalog.machine.home;

import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.HomeSettings;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.TenantRefusals;
import io.tallyhouse.catalog.protocol.home.Chore;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.Listing;
import io.tallyhouse.catalog.protocol.home.Registration;
import io.tallyhouse.catalog.protocol.home.Suspension;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.access.NewTenants;
import io.tallyhouse.replication.IdFloor;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** The registry, which keeps tenants' names unique and issues their ids. Only operators' requests reach it. */
public final class RegistryRows {
    private static final long FIRST_RELEASE_SECONDS =
            Instant.parse("2026-01-01T00:00:00Z").getEpochSecond();
    /** These bounds leave room in a tenant id's 31 bits for a hundred rebuilds, whatever the clock says. */
    private static final long MOST_SECONDS = 1_000_000_000;

    private static final long MOST_SKIPPED = 10_000_000;
    private static final long LEAST_SKIPPED = 100_000;
    private static final long MOST_TENANTS_PER_SECOND = 100;
    private static final long MOST_SECONDS_BEHIND = 1_000_000;
    private static final long FAR_AHEAD = 100_000_000;
    private static final long SKIPPED_WHEN_FAR_AHEAD = 1_000;

    /** Apart from the last id, since a registration in an earlier release's log must get the id that it got then. */
    private static final byte[] FLOOR = HomeKeys.append(HomeKeys.lastTenant(), "floor");

    private static final byte[] UNSURE_AT = HomeKeys.append(HomeKeys.lastTenant(), "unsure");

    private static final byte[] UNPASSED = HomeKeys.append(HomeKeys.lastTenant(), "unpassed");

    private static final byte[] PACED_TO = HomeKeys.append(HomeKeys.lastTenant(), "paced");

    private RegistryRows() {}

    /** Tenant ids are too short for an {@link IdFloor}, but follow the clock for the same reason, at one a second. */
    public static void skipTenantIds(Duration gap, LogPosition position, WritableRows rows) {
        long countedSeconds = Math.clamp(gap.toSeconds(), 0, (MOST_SKIPPED - LEAST_SKIPPED) / MOST_TENANTS_PER_SECOND);
        long count = LEAST_SKIPPED + countedSeconds * MOST_TENANTS_PER_SECOND;
        // Ids that are ahead of the clock keep their lead, or two rebuilds from one old copy would skip to the same
        // one.
        long now = byClock(position.wallTimeMs());
        long then = byClock(position.wallTimeMs() - Math.max(0, gap.toSeconds() - countedSeconds) * 1000);
        // The group's time stands still while the clock is behind it, but the gap goes on.
        long behind = gap.isNegative() ? Math.floorMod(gap.toSeconds(), MOST_SECONDS_BEHIND) : 0;
        putId(FLOOR, Math.max(passedTenant(rows) + now - then, now) + count + behind, rows);
        putId(HomeKeys.lastTenant(), Math.max(lastTenant(rows), now) + count, rows);
        if (gap.isNegative() || gap.toSeconds() > countedSeconds) {
            rows.put(UNPASSED, new byte[] {1});
            rows.put(UNSURE_AT, Longs.toByteArray(position.logTimeMs()));
            rows.put(PACED_TO, Longs.toByteArray(position.logTimeMs()));
        }
    }

    /** If the same copy is brought back again, its skip is longer by one id a second, so no more may have been issued. */
    private static void keepPace(LogPosition position, WritableRows rows) {
        byte[] stored = rows.get(PACED_TO);
        if (stored != null) {
            long dueMs = Longs.fromByteArray(stored) + 1000;
            if (dueMs > position.logTimeMs()) {
                throw NewTenants.mustWait("a second each after such a copy has been brought back");
            }
            rows.put(PACED_TO, Longs.toByteArray(dueMs));
        }
    }

    /** After a skip that may have fallen short, until no node can have a lease on a lost tenant's keyring. */
    public static boolean lostSecretsLinger(LogPosition position, Rows rows) {
        byte[] stored = rows.get(UNSURE_AT);
        return stored != null
                && position.logTimeMs() - Longs.fromByteArray(stored) <= HomeSettings.LONGEST_LEASE_SECONDS * 1000L;
    }

    /** After such a skip, until the review has passed the ids of the tenants that only their homes remember. */
    public static boolean mayRepeatALivingId(Rows rows) {
        return rows.get(UNPASSED) != null;
    }

    /** Nothing bounds the number of reboots, so they skip less once the ids are far ahead of the clock. */
    public static void skipTenantIdsAfterAReboot(LogPosition position, WritableRows rows) {
        long now = byClock(position.wallTimeMs());
        long count = skipsAreShort(position, rows) ? SKIPPED_WHEN_FAR_AHEAD : LEAST_SKIPPED;
        putId(HomeKeys.lastTenant(), Math.max(passedTenant(rows), now) + count, rows);
    }

    public static boolean skipsAreShort(LogPosition position, Rows rows) {
        return passedTenant(rows) - byClock(position.wallTimeMs()) > FAR_AHEAD;
    }

    private static long byClock(long wallTimeMs) {
        return Math.clamp(wallTimeMs / 1000 - FIRST_RELEASE_SECONDS, 0, MOST_SECONDS);
    }

    public static HomeReply passTenantId(int issued, WritableRows rows) {
        rows.delete(UNPASSED);
        putId(HomeKeys.lastTenant(), Math.max(lastTenant(rows), issued), rows);
        return HomeReply.getDefaultInstance();
    }

    /** Registers a tenant that a rebuild has lost, and makes both of its rows agree on whether it is suspended. */
    public static HomeReply reinstate(Registration atHome, LogPosition position, WritableRows rows) {
        Registration.Builder found = get(atHome.getName(), rows).orElse(atHome).toBuilder();
        if (found.getTenant() != atHome.getTenant()) {
            // Another tenant has the name. Under this one, the operator can at least see and delete it.
            return reinstate(
                    atHome.toBuilder().setName(atHome.getName() + "-recovered").build(), position, rows);
        }
        if (DoubtedAccess.isOutdated(found.getSuspension(), atHome.getSuspension())) {
            found.getSuspensionBuilder()
                    .setSuspended(true)
                    .setRebuild(atHome.getSuspension().getRebuild());
        }
        if (found.getSuspension().getVersion() > atHome.getSuspension().getVersion()) {
            ChoreRows.add(Chore.newBuilder().setSpreadSuspension(found), 0, position, rows);
        } else {
            found.setSuspension(atHome.getSuspension());
        }
        return put(found, rows);
    }

    /** Starts a tenant, or takes over from a create that was cut short or whose reply was lost. */
    public static HomeReply register(HomeCommand command, LogPosition position, WritableRows rows) {
        Registration wanted = command.getRegister();
        Optional<Registration> existing = get(wanted.getName(), rows);
        if (existing.isEmpty()) {
            boolean isOfAnEarlierRelease = command.getSerialSkip() == 0;
            int last = isOfAnEarlierRelease ? lastTenant(rows) : passedTenant(rows);
            if (last == Integer.MAX_VALUE) {
                throw Failure.FORBIDDEN.because("the cluster has used all tenant ids");
            }
            if (command.getRules() >= CommandRules.RELEASE_0_5) {
                keepPace(position, rows);
            }
            int tenant = last + 1;
            putId(HomeKeys.lastTenant(), tenant, rows);
            return put(wanted.toBuilder().setTenant(tenant).setGeneration(1), rows);
        }
        Registration found = existing.get();
        boolean resent = wanted.getSecretSha256().equals(found.getSecretSha256());
        if (found.getState() == Registration.State.DELETING) {
            throw Failure.ALREADY_EXISTS.because("tenant " + found.getName() + " is still being deleted");
        }
        if (found.getState() == Registration.State.ACTIVE && !resent) {
            throw Failure.ALREADY_EXISTS.because("tenant " + found.getName() + " already exists");
        }
        return put(withSecret(found, wanted, rows), rows);
    }

    public static HomeReply replaceSecret(Registration wanted, WritableRows rows) {
        return put(withSecret(TenantRefusals.notDeleting(require(wanted.getName(), rows)), wanted, rows), rows);
    }

    /** Lets a secret be handed out, unless another has been set since. */
    public static HomeReply activate(Registration registered, WritableRows rows) {
        Registration found = TenantRefusals.notDeleting(require(registered.getName(), rows));
        if (found.getTenant() != registered.getTenant() || found.getGeneration() != registered.getGeneration()) {
            throw Failure.CONFLICT.because("another request has just set the secret of tenant " + found.getName());
        }
        return put(found.toBuilder().setState(Registration.State.ACTIVE), rows);
    }

    /** A command that has a tenant's id spares any other that has taken its name. */
    public static HomeReply startDeletion(HomeCommand command, LogPosition position, WritableRows rows) {
        Registration found = require(command.getStartDeletion(), rows);
        if (command.getTenant() != 0 && command.getTenant() != found.getTenant()) {
            throw Failure.NOT_FOUND.because("another tenant has the name " + found.getName());
        }
        if (found.getState() != Registration.State.DELETING) {
            ChoreRows.add(Chore.newBuilder().setDeleteTenant(found), 0, position, rows);
        }
        return put(found.toBuilder().setState(Registration.State.DELETING), rows);
    }

    /** The chore takes it to the tenant's home even if the request dies first. */
    public static HomeReply suspend(Registration wanted, LogPosition position, WritableRows rows) {
        Registration.Builder found = TenantRefusals.notDeleting(require(wanted.getName(), rows)).toBuilder();
        Suspension present = found.getSuspension();
        long leastVersion = wanted.getSuspension().getVersion();
        if (present.getSuspended() != wanted.getSuspension().getSuspended()
                || present.getVersion() < leastVersion
                || present.getRebuild() != wanted.getSuspension().getRebuild()) {
            found.setSuspension(wanted.getSuspension().toBuilder()
                    .setVersion(Math.max(leastVersion, HomeRows.idFloor(rows).next(present.getVersion()))));
            ChoreRows.add(Chore.newBuilder().setSpreadSuspension(found), ChoreRows.LEASE_MS, position, rows);
        }
        return put(found, rows);
    }

    public static HomeReply unregister(Registration gone, WritableRows rows) {
        if (get(gone.getName(), rows)
                .filter(found -> found.getTenant() == gone.getTenant())
                .isPresent()) {
            rows.delete(key(gone.getName()));
            LimitRows.forget(gone.getTenant(), rows);
        }
        return HomeReply.getDefaultInstance();
    }

    public static HomeReply describe(String name, Rows rows) {
        return HomeReply.newBuilder().addRegistrations(require(name, rows)).build();
    }

    public static HomeReply list(Listing listing, Rows rows) {
        HomeReply.Builder reply = HomeReply.newBuilder();
        boolean more = HomeRows.page(
                rows,
                HomeKeys.registrations(),
                listing,
                (name, value) ->
                        reply.addNames(name).addRegistrations(StoredMessages.parse(Registration.parser(), value)));
        return reply.setMore(more).build();
    }

    private static int lastTenant(Rows rows) {
        return getId(HomeKeys.lastTenant(), rows);
    }

    private static int passedTenant(Rows rows) {
        return Math.max(lastTenant(rows), getId(FLOOR, rows));
    }

    private static int getId(byte[] key, Rows rows) {
        byte[] stored = rows.get(key);
        return stored == null ? 0 : Ints.fromByteArray(stored);
    }

    private static void putId(byte[] key, long id, WritableRows rows) {
        rows.put(key, Ints.toByteArray(Ints.saturatedCast(id)));
    }

    private static Registration.Builder withSecret(Registration found, Registration wanted, Rows rows) {
        long passed = Math.max(found.getGeneration(), wanted.getGeneration());
        return found.getSecretSha256().equals(wanted.getSecretSha256())
                ? found.toBuilder()
                : found.toBuilder()
                        .setSecretSha256(wanted.getSecretSha256())
                        .setGeneration(HomeRows.idFloor(rows).next(passed));
    }

    static Registration require(String name, Rows rows) {
        return get(name, rows).orElseThrow(() -> Failure.NOT_FOUND.because("there is no tenant " + name));
    }

    private static Optional<Registration> get(String name, Rows rows) {
        return HomeRows.get(rows, key(name), Registration.parser());
    }

    private static HomeReply put(Registration.Builder changed, WritableRows rows) {
        Registration registration = changed.build();
        rows.put(key(registration.getName()), registration.toByteArray());
        return HomeReply.newBuilder().addRegistrations(registration).build();
    }

    private static byte[] key(String name) {
        return HomeKeys.append(HomeKeys.registrations(), name);
    }
}

package io.tallyhouse.catalog.client.names;

import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.catalog.client.names.NamespaceWalk.Entry;
import io.tallyhouse.catalog.protocol.Actor;
import io.tallyhouse.catalog.protocol.NameRules;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.Cascade;
import io.tallyhouse.catalog.protocol.home.CascadeStep;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.NamespaceChange;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.upgrade.Change;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drops a namespace with all that is in it, or else nothing. The home shard closes it to new names, each table promises not to stop
 * its drop, and only then is any dropped. See journal/design/cascades.md.
 */
public record Cascades(Settler settler, Names names) {
    private static final Logger LOG = LoggerFactory.getLogger(Cascades.class);
    private static final int AT_ONCE = 16;

    /** The sweeper has other chores. */
    private static final int PAGES_PER_TURN = 2;

    private static final Set<Failure> ALREADY_GONE =
            Set.of(Failure.NO_SUCH_TABLE, Failure.NO_SUCH_VIEW, Failure.NO_SUCH_NAMESPACE);

    /**
     * @param unchangedSince by table, as for {@link Names#drop}
     * @param kept as there
     */
    public void drop(
            TenantAccount tenant,
            List<String> levels,
            Map<TableId, Long> unchangedSince,
            Duration kept,
            Optional<RequestKey> key) {
        NameRules.checkNamespace(levels);
        settler.shards().groups().require(Change.WHOLE_CASCADES);
        Cascade.Builder wanted = Cascade.newBuilder().addAllLevels(levels);
        HomeCommand keyed =
                HomeShards.command(tenant, key, "cascade", wanted.build()).build();
        wanted.setId(settler.shards().random().nextLong()).setKeptMs(kept.toMillis());
        Cascade cascade = propose(
                        tenant, keyed.toBuilder(), CascadeStep.newBuilder().setBegin(wanted))
                .getCascade();
        if (cascade.getState() == Cascade.State.OPEN) {
            cascade = decide(tenant, keyed, cascade, unchangedSince);
        }
        if (cascade.getState() != Cascade.State.ORDERED) {
            throw Failure.UNAVAILABLE.because("the cascade was interrupted before it had dropped anything");
        }
        try {
            var _ = dropAll(tenant, cascade, Long.MAX_VALUE, true);
        } catch (RequestException failure) {
            throw Failure.UNKNOWN.because("the cascade will be finished later: " + failure.getMessage(), failure);
        }
    }

    /** Takes a turn at one whose request has gone. Returns whether it has ended. */
    public boolean sweep(TenantAccount tenant, long id) {
        HomeReply reply = step(tenant, CascadeStep.newBuilder().setId(id).setTakeOver(true));
        if (!reply.hasCascade()) {
            return !reply.getMore();
        }
        if (reply.getCascade().getState() == Cascade.State.ORDERED) {
            return dropAll(tenant, reply.getCascade(), PAGES_PER_TURN, false);
        }
        releaseAll(tenant, reply.getCascade());
        return true;
    }

    private Cascade decide(
            TenantAccount tenant, HomeCommand keyed, Cascade cascade, Map<TableId, Long> unchangedSince) {
        HomeCommand.Builder command = keyed.toBuilder();
        CascadeStep.Builder step = CascadeStep.newBuilder().setId(cascade.getId());
        CascadeStep.Decision.Builder decision = step.getDecideBuilder();
        try {
            forEachTable(tenant, cascade, table -> {
                Long since = unchangedSince.get(table);
                settler.lifecycle()
                        .promiseDrop(
                                table, cascade.getId(), since == null ? OptionalLong.empty() : OptionalLong.of(since));
            });
        } catch (RequestException refusal) {
            boolean isFinal = refusal.failure() == Failure.FORBIDDEN || refusal.failure() == Failure.CONFLICT;
            decision.setFailure((isFinal ? refusal.failure() : Failure.UNAVAILABLE).name())
                    .setMessage(refusal.getMessage());
            if (!isFinal) {
                command.clearKey();
            }
        }
        try {
            return propose(tenant, command, step).getCascade();
        } finally {
            if (!decision.getFailure().isEmpty()) {
                releaseIfGivenUp(tenant, cascade);
            }
        }
    }

    /** A failure here is left to the sweeper. */
    private void releaseIfGivenUp(TenantAccount tenant, Cascade cascade) {
        try {
            if (renew(tenant, cascade).getCascade().getState() == Cascade.State.GIVEN_UP) {
                releaseAll(tenant, cascade);
            }
        } catch (RequestException failure) {
            LOG.debug("a cascade's tables are not yet released: {}", failure.getMessage());
        }
    }

    private void releaseAll(TenantAccount tenant, Cascade cascade) {
        forEachTable(tenant, cascade, table -> settler.lifecycle().releaseFromDrop(table, cascade.getId()));
        step(tenant, CascadeStep.newBuilder().setId(cascade.getId()).setEnd(true));
    }

    private void forEachTable(TenantAccount tenant, Cascade cascade, Consumer<TableId> work) {
        NamespaceWalk walk = new NamespaceWalk(settler, tenant);
        walk.namespaces(cascade.getLevelsList())
                .flatMap(namespace -> walk.entries(namespace, Kind.TABLE))
                .takeWhile(_ -> renew(tenant, cascade).hasCascade())
                .forEach(page -> sideBySide(page, entry -> work.accept(entry.id())));
    }

    private boolean dropAll(TenantAccount tenant, Cascade cascade, long maxPages, boolean keepsLease) {
        NamespaceWalk walk = new NamespaceWalk(settler, tenant);
        CascadeStep.Builder step = CascadeStep.newBuilder().setId(cascade.getId());
        long pages = 0;
        for (List<String> namespace : walk.namespaces(cascade.getLevelsList()).toList()) {
            for (Kind kind : Kind.values()) {
                for (Iterator<List<Entry>> each = walk.entries(namespace, kind).iterator(); each.hasNext(); pages++) {
                    List<Entry> page = each.next();
                    // Asked after the listing, which might otherwise be of a later namespace of this name.
                    HomeReply present = step(tenant, keepsLease ? step.setRenew(true) : step.setTakeOver(true));
                    if (!present.hasCascade() || pages == maxPages) {
                        return false;
                    }
                    sideBySide(page, entry -> drop(tenant, entry, Duration.ofMillis(cascade.getKeptMs())));
                }
            }
            step.setDropNamespace(NamespaceChange.newBuilder().addAllLevels(namespace));
            unlessGone(() -> settler.unblocked(tenant.homeShard(), () -> step(tenant, step)), Failure.NOT_EMPTY);
        }
        step(tenant, step.setEnd(true));
        return true;
    }

    /** A table can have been protected only if an outage has outlasted its promise. It then stays, as its owner was told. */
    private void drop(TenantAccount tenant, Entry entry, Duration kept) {
        unlessGone(
                () -> names.drop(
                        tenant,
                        entry.kind(),
                        entry.name(),
                        Optional.of(entry.id()),
                        OptionalLong.empty(),
                        entry.kind() == Kind.TABLE ? kept : Duration.ZERO,
                        Optional.empty()),
                Failure.FORBIDDEN);
    }

    private static void sideBySide(List<Entry> page, Consumer<Entry> work) {
        Actor actor = Actor.current();
        page.stream()
                .gather(Gatherers.mapConcurrent(
                        AT_ONCE,
                        entry -> actor.doing(() -> {
                            unlessGone(() -> work.accept(entry), Failure.NO_SUCH_TABLE);
                            return entry;
                        })))
                .forEach(_ -> {});
    }

    private static void unlessGone(Runnable work, Failure alsoTolerated) {
        try {
            work.run();
        } catch (RequestException refusal) {
            if (!ALREADY_GONE.contains(refusal.failure()) && refusal.failure() != alsoTolerated) {
                throw refusal;
            }
        }
    }

    private HomeReply renew(TenantAccount tenant, Cascade cascade) {
        return step(tenant, CascadeStep.newBuilder().setId(cascade.getId()).setRenew(true));
    }

    private HomeReply step(TenantAccount tenant, CascadeStep.Builder step) {
        return propose(tenant, HomeCommand.newBuilder().setTenant(tenant.id()), step);
    }

    private HomeReply propose(TenantAccount tenant, HomeCommand.Builder command, CascadeStep.Builder step) {
        return settler.shards().propose(tenant.homeShard(), command.setCascade(step));
    }
}

package io.tallyhouse.catalog.machine.home;

import io.tallyhouse.catalog.protocol.NameRules;
import io.tallyhouse.catalog.protocol.home.Cascade;
import io.tallyhouse.catalog.protocol.home.CascadeStep;
import io.tallyhouse.catalog.protocol.home.CascadesRow;
import io.tallyhouse.catalog.protocol.home.Chore;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * The namespaces that are being dropped with all that is in them. No name may enter or leave one meanwhile, except by a drop.
 * One command decides the outcome, and a chore sees it through. See journal/design/cascades.md.
 */
final class CascadeRows {
    private static final long LEASE_MS = Duration.ofSeconds(30).toMillis();
    private static final int MAX_AT_ONCE = 64;
    private static final String IN_THE_WAY = "a cascade is in the way: ";

    private final HomeCommand command;
    private final LogPosition position;
    private final WritableRows rows;
    private final List<Cascade> all;

    CascadeRows(HomeCommand command, LogPosition position, WritableRows rows) {
        this.command = command;
        this.position = position;
        this.rows = rows;
        this.all = new ArrayList<>(stored(command.getTenant(), rows));
    }

    static void requireNoneOver(int tenant, List<String> namespace, Rows rows) {
        for (Cascade cascade : stored(tenant, rows)) {
            if (isWithin(namespace, cascade.getLevelsList())) {
                throw mustWait("namespace %s is being dropped".formatted(NameRules.dotted(cascade.getLevelsList())));
            }
        }
    }

    /** Such a refusal is no request's final answer. */
    static boolean isWait(RequestException refusal) {
        return refusal.failure() == Failure.UNAVAILABLE && refusal.getMessage().startsWith(IN_THE_WAY);
    }

    HomeReply apply() {
        CascadeStep step = command.getCascade();
        if (step.hasBegin()) {
            return begin(step.getBegin());
        }
        Cascade cascade = all.stream()
                .filter(each -> each.getId() == step.getId())
                .findAny()
                .orElse(null);
        if (cascade == null) {
            return HomeReply.getDefaultInstance();
        }
        return switch (step.getStepCase()) {
            case RENEW -> save(cascade.toBuilder().setLeaseEndMs(position.logTimeMs() + LEASE_MS));
            case DECIDE -> decide(cascade, step.getDecide());
            case TAKE_OVER -> takeOver(cascade);
            case DROP_NAMESPACE ->
                HomeMachine.changeNamespace(
                        command, "drop", step.getDropNamespace(), NamespaceRows::drop, position, rows);
            case END -> end(cascade);
            case BEGIN, STEP_NOT_SET -> throw new IllegalStateException("unknown step of a cascade");
        };
    }

    private HomeReply begin(Cascade wanted) {
        String key = command.getKey().getKey();
        for (Cascade other : all) {
            if (command.hasKey()
                    && other.getKey().equals(key)
                    && other.getLevelsList().equals(wanted.getLevelsList())) {
                return HomeReply.newBuilder().setCascade(other).build();
            }
        }
        requireNoneOver(command.getTenant(), wanted.getLevelsList(), rows);
        NamespaceRows.require(command.getTenant(), wanted.getLevelsList(), rows);
        if (all.size() >= MAX_AT_ONCE
                || all.stream().anyMatch(other -> isWithin(other.getLevelsList(), wanted.getLevelsList()))) {
            throw mustWait("other namespaces are being dropped");
        }
        Chore.Builder chore = Chore.newBuilder().setTenant(command.getTenant()).setFinishCascade(wanted.getId());
        ChoreRows.add(chore, LEASE_MS, position, rows);
        return save(wanted.toBuilder().setKey(key).setLeaseEndMs(position.logTimeMs() + LEASE_MS));
    }

    /** With a key, the outcome is the answer to every copy of the request. */
    private HomeReply decide(Cascade cascade, CascadeStep.Decision decision) {
        if (cascade.getState() != Cascade.State.OPEN) {
            return HomeReply.newBuilder().setCascade(cascade).build();
        }
        Cascade.State state = decision.getFailure().isEmpty() ? Cascade.State.ORDERED : Cascade.State.GIVEN_UP;
        HomeReply reply = save(cascade.toBuilder().setState(state)).toBuilder()
                .setFailure(decision.getFailure())
                .setMessage(decision.getMessage())
                .build();
        return KeyRows.remember(command, reply, position, rows);
    }

    private HomeReply takeOver(Cascade cascade) {
        if (position.logTimeMs() < cascade.getLeaseEndMs()) {
            return HomeReply.newBuilder().setMore(true).build();
        }
        return save(cascade.toBuilder()
                .setState(cascade.getState() == Cascade.State.OPEN ? Cascade.State.GIVEN_UP : cascade.getState()));
    }

    private HomeReply end(Cascade cascade) {
        all.remove(cascade);
        store();
        return HomeReply.getDefaultInstance();
    }

    private HomeReply save(Cascade.Builder cascade) {
        all.removeIf(other -> other.getId() == cascade.getId());
        all.add(cascade.build());
        store();
        return HomeReply.newBuilder().setCascade(cascade).build();
    }

    private void store() {
        byte[] key = HomeKeys.cascades(command.getTenant());
        if (all.isEmpty()) {
            rows.delete(key);
        } else {
            rows.put(key, CascadesRow.newBuilder().addAllCascades(all).build().toByteArray());
        }
    }

    private static List<Cascade> stored(int tenant, Rows rows) {
        return HomeRows.get(rows, HomeKeys.cascades(tenant), CascadesRow.parser())
                .map(CascadesRow::getCascadesList)
                .orElse(List.of());
    }

    private static boolean isWithin(List<String> namespace, List<String> top) {
        return namespace.size() >= top.size()
                && namespace.subList(0, top.size()).equals(top);
    }

    private static RequestException mustWait(String reason) {
        return Failure.UNAVAILABLE.because(IN_THE_WAY + reason);
    }
}

package io.tallyhouse.catalog.machine.home;

import io.tallyhouse.catalog.protocol.NameRules;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.TableHandles;
import io.tallyhouse.catalog.protocol.home.Account;
import io.tallyhouse.catalog.protocol.home.AuditEntry;
import io.tallyhouse.catalog.protocol.home.Chore;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.Listing;
import io.tallyhouse.catalog.protocol.home.NameBinding;
import io.tallyhouse.catalog.protocol.home.NameChange;
import io.tallyhouse.catalog.protocol.home.NameLookup;
import io.tallyhouse.catalog.protocol.home.NameRow;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.util.Optional;

/** The home shard's half of create, rename and drop: reserving names before the change, and settling them after. */
public final class NameRows {
    private NameRows() {}

    /** Refuses the change, or replies with what blocks it, or with the table that has its old name, if any. */
    public static HomeReply check(NameChange change, Rows rows) {
        int tenant = change.getTenant();
        AccountRows.requireLive(tenant, rows);
        HomeReply.Builder reply = HomeReply.newBuilder();
        if (change.hasFrom()) {
            NameRow source = get(tenant, change.getIsView(), change.getFrom(), rows)
                    .orElseThrow(() -> NameRules.missing(change.getFrom(), change.getIsView()));
            if (source.hasPending()) {
                return blockedBy(source.getPending());
            }
            if (change.hasMeant() && !change.getMeant().equals(source.getTable())) {
                throw NameRules.missing(change.getFrom(), change.getIsView());
            }
            reply.setTable(source.getTable());
        }
        if (change.hasTo()) {
            CascadeRows.requireNoneOver(tenant, change.getTo().getNamespaceList(), rows);
            if (change.hasFrom()) {
                CascadeRows.requireNoneOver(tenant, change.getFrom().getNamespaceList(), rows);
            }
            NamespaceRows.require(tenant, change.getTo().getNamespaceList(), rows);
            for (boolean view : new boolean[] {false, true}) {
                Optional<NameRow> holder = get(tenant, view, change.getTo(), rows);
                if (holder.filter(NameRow::hasPending).isPresent()) {
                    return blockedBy(holder.get().getPending());
                } else if (holder.isPresent()) {
                    throw taken(change, view);
                }
            }
        }
        return reply.build();
    }

    /** Reserves nothing if it names no table, if it is blocked, or if the old name has passed to another table. */
    public static HomeReply reserve(HomeCommand command, LogPosition position, WritableRows rows) {
        NameChange wanted = command.getReserve();
        HomeReply checked = check(wanted, rows);
        if (!wanted.hasTable()
                || checked.hasBlocker()
                || (wanted.hasFrom() && !checked.getTable().equals(wanted.getTable()))) {
            return checked;
        }
        NameChange.Builder numbered =
                wanted.toBuilder().setActor(command.getActor()).setId(ChoreRows.id(ChoreRows.LEASE_MS, position));
        KeptDrops.limit(numbered, rows);
        NameChange change = (command.hasKey() ? numbered.setKey(command.getKey()) : numbered).build();
        NameRow row = NameRow.newBuilder()
                .setTable(change.getTable())
                .setPending(change)
                .build();
        if (change.hasFrom()) {
            rows.put(key(change, change.getFrom()), row.toByteArray());
            KeyRows.rememberFormerTable(command, position, rows);
        }
        if (change.hasTo()) {
            rows.put(key(change, change.getTo()), row.toByteArray());
        }
        KeyRows.start(change, rows);
        RenameRows.reserved(change, rows);
        ChoreRows.add(settling(change), ChoreRows.LEASE_MS, position, rows);
        return HomeReply.newBuilder().setReserved(change).build();
    }

    /** Only the first settlement of a change counts: a later one may have judged by what has happened since. */
    public static HomeReply settle(HomeCommand command, LogPosition position, WritableRows rows) {
        NameChange change = command.getSettle().getChange();
        boolean applied = command.getSettle().getApplied();
        if (isPending(change, rows)) {
            if (change.hasFrom()) {
                settleName(change, change.getFrom(), !applied, rows);
            }
            if (change.hasTo()) {
                settleName(change, change.getTo(), applied, rows);
            }
            if (applied && change.hasFrom() != change.hasTo()) {
                AccountRows.countNamedTables(
                        change.getTenant(), change.getTable().getShard(), change.hasTo() ? 1 : -1, rows);
            }
            if (applied && change.getDrops()) {
                DropRows.dropped(change.getTenant(), change.getTable().getSerial(), position, rows);
                KeptDrops.dropped(change, position, rows);
            } else if (applied && !change.hasFrom()) {
                DropRows.named(change.getTenant(), change.getTable().getSerial(), rows);
            }
            if (applied) {
                AuditRows.add(change.getTenant(), act(change), position, rows);
            }
            RenameRows.settled(change, applied, position, rows);
            KeyRows.settle(command, position, rows);
            ChoreRows.cancel(settling(change), change.getId(), rows);
        }
        return HomeReply.getDefaultInstance();
    }

    /** Replies with the table that has the name, if any, or with the change that may yet move it. */
    public static HomeReply bind(HomeCommand command, LogPosition position, WritableRows rows) {
        NameBinding binding = command.getBind();
        AccountRows.requireLive(command.getTenant(), rows);
        Optional<NameRow> holder = get(command.getTenant(), false, binding.getName(), rows);
        if (binding.hasRefusedBy()) {
            return RefusedPostRows.keep(command, holder, position, rows);
        }
        if (holder.isPresent()) {
            HomeReply reply = holder.get().hasPending()
                    ? blockedBy(holder.get().getPending())
                    : HomeReply.newBuilder().setTable(holder.get().getTable()).build();
            return KeyRows.remember(command, reply, position, rows);
        }
        if (!binding.getFailure().isEmpty()) {
            KeyRows.rememberRefusal(command, position, rows);
        }
        return HomeReply.getDefaultInstance();
    }

    public static boolean isPending(NameChange change, Rows rows) {
        TableName name = change.hasTo() ? change.getTo() : change.getFrom();
        return AccountRows.get(change.getTenant(), rows)
                        .filter(Account::getDeleted)
                        .isEmpty()
                && get(change.getTenant(), change.getIsView(), name, rows)
                        .filter(row -> row.getPending().getId().equals(change.getId()))
                        .isPresent();
    }

    public static HomeReply find(int tenant, NameLookup lookup, Rows rows) {
        AccountRows.requireLive(tenant, rows);
        HomeReply.Builder reply = HomeReply.newBuilder();
        get(tenant, lookup.getIsView(), lookup.getName(), rows).ifPresent(reply::addNameRows);
        return reply.build();
    }

    public static HomeReply list(int tenant, Listing listing, Rows rows) {
        NamespaceRows.require(tenant, listing.getNamespaceList(), rows);
        HomeReply.Builder reply = HomeReply.newBuilder();
        boolean more = HomeRows.page(
                rows,
                HomeKeys.namesIn(tenant, listing.getViews(), listing.getNamespaceList()),
                listing,
                (name, value) -> reply.addNames(name).addNameRows(StoredMessages.parse(NameRow.parser(), value)));
        return reply.setMore(more).build();
    }

    static HomeReply blockedBy(NameChange pending) {
        return HomeReply.newBuilder().setBlocker(pending).build();
    }

    private static Chore.Builder settling(NameChange change) {
        return Chore.newBuilder().setTenant(change.getTenant()).setSettle(change);
    }

    private static AuditEntry.Builder act(NameChange change) {
        String kind = change.getIsView() ? "view" : "table";
        AuditEntry.Builder act = change.hasFrom()
                ? AuditRows.ddl((change.hasTo() ? "rename-" : "drop-") + kind, NameRules.dotted(change.getFrom()))
                : AuditRows.ddl("create-" + kind, NameRules.dotted(change.getTo()));
        String uuid = TableHandles.id(change.getTenant(), change.getTable()).toString();
        return act.setActor(change.getActor())
                .setDetail(
                        change.hasFrom() && change.hasTo() ? uuid + " to " + NameRules.dotted(change.getTo()) : uuid);
    }

    private static void settleName(NameChange change, TableName name, boolean held, WritableRows rows) {
        if (held) {
            rows.put(
                    key(change, name),
                    NameRow.newBuilder().setTable(change.getTable()).build().toByteArray());
        } else {
            rows.delete(key(change, name));
        }
    }

    /** In the words that Iceberg's own catalogs use, which some clients match. */
    private static RequestException taken(NameChange change, boolean byView) {
        String holder = byView ? "View" : "Table";
        String name = NameRules.dotted(change.getTo());
        if (change.hasFrom()) {
            return Failure.ALREADY_EXISTS.because("Cannot rename %s to %s. %s already exists"
                    .formatted(NameRules.dotted(change.getFrom()), name, holder));
        }
        String other = byView == change.getIsView() ? "" : " with same name";
        return Failure.ALREADY_EXISTS.because(holder + other + " already exists: " + name);
    }

    private static Optional<NameRow> get(int tenant, boolean view, TableName name, Rows rows) {
        return HomeRows.get(rows, HomeKeys.name(tenant, view, name), NameRow.parser());
    }

    private static byte[] key(NameChange change, TableName name) {
        return HomeKeys.name(change.getTenant(), change.getIsView(), name);
    }
}

package io.tallyhouse.catalog.machine.home;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.home.Chore;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.Listing;
import io.tallyhouse.catalog.protocol.home.NameChange;
import io.tallyhouse.catalog.protocol.home.NameRow;
import io.tallyhouse.catalog.protocol.home.NamespaceRow;
import io.tallyhouse.catalog.protocol.home.TableHandle;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Each namespace's pending and recent renames. With them, every page of a listing shows a table under the name that it
 * had at the first page, so one that moves between pages is neither missed nor repeated.
 */
public final class RenameRows {
    private static final long KEPT_MS = Duration.ofHours(1).toMillis();
    private static final int MOST_PER_LISTING = 10_000;

    private RenameRows() {}

    static void reserved(NameChange change, WritableRows rows) {
        if (isRename(change)) {
            rows.put(pendingKey(change), change.toByteArray());
        }
    }

    static void settled(NameChange change, boolean applied, LogPosition position, WritableRows rows) {
        if (!isRename(change)) {
            return;
        }
        rows.delete(pendingKey(change));
        if (applied) {
            rows.put(settledKey(change, position.index()), change.toByteArray());
            ChoreRows.add(Chore.newBuilder().setForgetRename(change), KEPT_MS, position, rows);
        }
    }

    /** The chore has the log index of the settlement. */
    public static void forget(Chore chore, WritableRows rows) {
        NameChange change = chore.getForgetRename();
        long index = chore.getId().getLogIndex();
        rows.delete(settledKey(change, index));
        byte[] namespace =
                HomeKeys.namespace(change.getTenant(), change.getFrom().getNamespaceList());
        HomeRows.get(rows, namespace, NamespaceRow.parser())
                .ifPresent(row -> rows.put(
                        namespace,
                        row.toBuilder().setForgottenRenameIndex(index).build().toByteArray()));
    }

    public static HomeReply list(int tenant, Listing listing, LogPosition position, Rows rows) {
        HomeReply present = NameRows.list(tenant, listing, rows);
        if (listing.getAsOfIndex() != 0) {
            return withFormerNames(present, listing, formerNames(tenant, listing, rows))
                    .setAsOfIndex(listing.getAsOfIndex())
                    .build();
        }
        byte[] pending = HomeKeys.pendingRenames(tenant, listing.getViews(), listing.getNamespaceList());
        return withFormerNames(present, listing, Map.of())
                .setAsOfIndex(position.index())
                .addAllPendingRenames(renames(pending, 0, rows))
                .build();
    }

    private static Map<TableHandle, String> formerNames(int tenant, Listing listing, Rows rows) {
        long forgotten =
                NamespaceRows.require(tenant, listing.getNamespaceList(), rows).getForgottenRenameIndex();
        List<NameChange> renames = renames(
                HomeKeys.settledRenames(tenant, listing.getViews(), listing.getNamespaceList()),
                listing.getAsOfIndex() + 1,
                rows);
        if (forgotten > listing.getAsOfIndex() || renames.size() > MOST_PER_LISTING) {
            throw Failure.EXPIRED.because(
                    "the renames since this listing began are too old or too many; begin it again");
        }
        Map<TableHandle, String> names = new HashMap<>();
        renames.forEach(
                rename -> names.putIfAbsent(rename.getTable(), rename.getFrom().getName()));
        return names;
    }

    /** A rename counts only once it is settled. */
    private static HomeReply.Builder withFormerNames(
            HomeReply present, Listing listing, Map<TableHandle, String> formerNames) {
        NavigableMap<String, NameRow> page = new TreeMap<>(HomeRows.KEY_ORDER);
        for (int i = 0; i < present.getNamesCount(); i++) {
            NameRow row = present.getNameRows(i);
            NameChange pending = row.getPending();
            if (formerNames.containsKey(row.getTable())) {
                continue;
            }
            if (isRename(pending) && pending.getFrom().getNamespaceList().equals(listing.getNamespaceList())) {
                page.put(
                        pending.getFrom().getName(),
                        row.toBuilder().clearPending().build());
            } else {
                page.put(present.getNames(i), row);
            }
        }
        formerNames.forEach((table, name) ->
                page.put(name, NameRow.newBuilder().setTable(table).build()));
        if (listing.getOnlyCount() > 0) {
            page.keySet().retainAll(listing.getOnlyList());
        }
        page.headMap(listing.getAfter(), true).clear();
        HomeReply.Builder reply = HomeReply.newBuilder();
        if (present.getMore()) {
            reply.setMore(true).setResumeAfter(present.getNamesList().getLast());
            page.tailMap(reply.getResumeAfter(), false).clear();
        }
        while (page.size() > HomeRows.pageSize(listing)) {
            page.pollLastEntry();
            reply.setMore(true).setResumeAfter(page.lastKey());
        }
        return reply.addAllNames(page.keySet()).addAllNameRows(page.values());
    }

    private static List<NameChange> renames(byte[] prefix, long from, Rows rows) {
        List<NameChange> renames = new ArrayList<>();
        try (Rows.Cursor cursor = rows.scan(numbered(prefix, from), numbered(prefix, Long.MAX_VALUE))) {
            for (; cursor.valid() && renames.size() <= MOST_PER_LISTING; cursor.next()) {
                renames.add(StoredMessages.parse(NameChange.parser(), cursor.value()));
            }
        }
        return renames;
    }

    private static boolean isRename(NameChange change) {
        return change.hasFrom() && change.hasTo();
    }

    private static byte[] pendingKey(NameChange change) {
        return numbered(
                HomeKeys.pendingRenames(
                        change.getTenant(), change.getIsView(), change.getFrom().getNamespaceList()),
                change.getTable().getSerial());
    }

    /** One log entry may settle the renames of many tables. */
    private static byte[] settledKey(NameChange change, long logIndex) {
        byte[] renames = HomeKeys.settledRenames(
                change.getTenant(), change.getIsView(), change.getFrom().getNamespaceList());
        return numbered(numbered(renames, logIndex), change.getTable().getSerial());
    }

    private static byte[] numbered(byte[] prefix, long number) {
        return Bytes.concat(prefix, Longs.toByteArray(number));
    }
}

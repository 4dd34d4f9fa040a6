package io.tallyhouse.catalog.machine.home;

import com.google.common.primitives.Bytes;
import io.tallyhouse.catalog.protocol.RefusedPosts;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeReply;
import io.tallyhouse.catalog.protocol.home.KeyRow;
import io.tallyhouse.catalog.protocol.home.NameRow;
import io.tallyhouse.catalog.protocol.home.RefusedPostLookup;
import io.tallyhouse.catalog.protocol.home.TableHandle;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;

/** The refusals of posts by name. They are request keys, ordered by the name and then by the table that refused. */
public final class RefusedPostRows {

    private RefusedPostRows() {}

    /** Replies with the table if it still has the name. If not, a copy may already have landed in the next one. */
    static HomeReply keep(HomeCommand command, Optional<NameRow> holder, LogPosition position, WritableRows rows) {
        TableHandle refuser = command.getBind().getRefusedBy();
        boolean hasName =
                holder.map(NameRow::getTable).orElse(RefusedPosts.NO_TABLE).equals(refuser);
        // A pending change may yet leave the name to no table.
        if (holder.filter(NameRow::hasPending).isPresent() && (hasName || refuser.equals(RefusedPosts.NO_TABLE))) {
            return NameRows.blockedBy(holder.get().getPending());
        }
        if (!hasName) {
            return HomeReply.getDefaultInstance();
        }
        KeyRows.rememberRefusal(command, position, rows);
        return HomeReply.newBuilder().setTable(refuser).build();
    }

    /** It seeks once for each table that has had the name, however many posts those refused. */
    public static HomeReply find(int tenant, RefusedPostLookup lookup, Rows rows) {
        byte[] own = HomeKeys.requestKey(tenant, RefusedPosts.tablePrefix(lookup));
        byte[] from = HomeKeys.requestKey(tenant, lookup.getNamePrefix());
        byte[] end = HomeKeys.endOfNames(from);
        HomeReply.Builder reply = HomeReply.newBuilder();
        while (true) {
            byte[] table;
            try (Rows.Cursor cursor = rows.scan(from, end)) {
                if (!cursor.valid()) {
                    return reply.build();
                }
                table = Arrays.copyOf(cursor.key(), own.length);
            }
            if (!Arrays.equals(table, own)) {
                byte[] key = Bytes.concat(table, lookup.getPost().getBytes(StandardCharsets.UTF_8));
                Optional<KeyRow> refused = HomeRows.get(rows, key, KeyRow.parser());
                if (refused.isPresent()) {
                    return refused.get().getReply();
                }
                reply.setMore(true);
            }
            from = HomeKeys.endOfNames(table);
        }
    }
}

package io.tallyhouse.catalog.names;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.tallyhouse.catalog.home.HomeKeys;
import io.tallyhouse.catalog.home.HomeRows;
import io.tallyhouse.catalog.home.proto.HomeCommand;
import io.tallyhouse.catalog.home.proto.HomeReply;
import io.tallyhouse.catalog.home.proto.KeyRow;
import io.tallyhouse.catalog.home.proto.NameRow;
import io.tallyhouse.catalog.home.proto.RefusedPostLookup;
import io.tallyhouse.catalog.home.proto.TableHandle;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.WritableRows;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;

/** The refusals of posts by name. They are request keys, ordered by the name and then by the table that refused. */
public final class RefusedPostRows {
    /** Stands for the time in which no table has the name. */
    static final TableHandle NO_TABLE = TableHandle.newBuilder().setSerial(-1).build();

    private RefusedPostRows() {}

    /** No header can hold a line break, so no client's key starts like this. */
    static RefusedPostLookup lookup(TableName name, long serial, String post) {
        return RefusedPostLookup.newBuilder()
                .setNamePrefix("\nrefused/" + Hashing.sha256().hashBytes(name.toByteArray()))
                .setSerial(serial)
                .setPost(post)
                .build();
    }

    static String requestKey(RefusedPostLookup lookup) {
        return tablePrefix(lookup) + lookup.getPost();
    }

    /** Replies with the table if it still has the name. If not, a copy may already have landed in the next one. */
    static HomeReply keep(HomeCommand command, Optional<NameRow> holder, LogPosition position, WritableRows rows) {
        TableHandle refuser = command.getBind().getRefusedBy();
        boolean hasName = holder.map(NameRow::getTable).orElse(NO_TABLE).equals(refuser);
        // A pending change may yet leave the name to no table.
        if (holder.filter(NameRow::hasPending).isPresent() && (hasName || refuser.equals(NO_TABLE))) {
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
        byte[] own = HomeKeys.requestKey(tenant, tablePrefix(lookup));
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

    private static String tablePrefix(RefusedPostLookup lookup) {
        return lookup.getNamePrefix() + HexFormat.of().toHexDigits(lookup.getSerial());
    }
}

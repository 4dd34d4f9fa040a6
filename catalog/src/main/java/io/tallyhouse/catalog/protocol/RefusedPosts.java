package io.tallyhouse.catalog.protocol;

import com.google.common.hash.Hashing;
import io.tallyhouse.catalog.protocol.home.RefusedPostLookup;
import io.tallyhouse.catalog.protocol.home.TableHandle;
import io.tallyhouse.model.catalog.TableName;
import java.util.HexFormat;

/** The request keys under which a home shard keeps the refusals of posts by name. */
public final class RefusedPosts {
    /** Stands for the time in which no table has the name. */
    public static final TableHandle NO_TABLE =
            TableHandle.newBuilder().setSerial(-1).build();

    private RefusedPosts() {}

    /** No header can hold a line break, so no client's key starts like this. */
    public static RefusedPostLookup lookup(TableName name, long serial, String post) {
        return RefusedPostLookup.newBuilder()
                .setNamePrefix("\nrefused/" + Hashing.sha256().hashBytes(name.toByteArray()))
                .setSerial(serial)
                .setPost(post)
                .build();
    }

    public static String requestKey(RefusedPostLookup lookup) {
        return tablePrefix(lookup) + lookup.getPost();
    }

    public static String tablePrefix(RefusedPostLookup lookup) {
        return lookup.getNamePrefix() + HexFormat.of().toHexDigits(lookup.getSerial());
    }
}

package io.tallyhouse.catalog.machine.home;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableSortedSet;
import com.google.protobuf.Parser;
import io.tallyhouse.catalog.protocol.Page;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.home.Listing;
import io.tallyhouse.replication.IdFloor;
import io.tallyhouse.replication.Rows;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Optional;
import java.util.function.BiConsumer;

/** Typed reads of a home shard's rows. */
public final class HomeRows {
    public static final Comparator<String> KEY_ORDER =
            Comparator.comparing(name -> name.getBytes(UTF_8), Arrays::compareUnsigned);

    private HomeRows() {}

    public static <T> Optional<T> get(Rows rows, byte[] key, Parser<T> parser) {
        byte[] value = rows.get(key);
        return value == null ? Optional.empty() : Optional.of(StoredMessages.parse(parser, value));
    }

    /**
     * Visits one page of the names under a prefix.
     *
     * @return whether more follow
     */
    public static boolean page(Rows rows, byte[] prefix, Listing listing, BiConsumer<String, byte[]> visitor) {
        if (listing.getOnlyCount() > 0) {
            return lookUp(rows, prefix, listing, visitor);
        }
        byte[] from = HomeKeys.append(prefix, listing.getAfter() + '\0');
        try (Rows.Cursor cursor = rows.scan(from, HomeKeys.endOfNames(prefix))) {
            int limit = pageSize(listing);
            for (int count = 0; count < limit && cursor.valid(); count++) {
                byte[] key = cursor.key();
                visitor.accept(new String(key, prefix.length, key.length - prefix.length, UTF_8), cursor.value());
                cursor.next();
            }
            return cursor.valid();
        }
    }

    /** Filtering a scan would cost more, and its pages would end at hidden names. */
    private static boolean lookUp(Rows rows, byte[] prefix, Listing listing, BiConsumer<String, byte[]> visitor) {
        int left = pageSize(listing);
        for (String name :
                ImmutableSortedSet.copyOf(KEY_ORDER, listing.getOnlyList()).tailSet(listing.getAfter(), false)) {
            byte[] value = rows.get(HomeKeys.append(prefix, name));
            if (value != null) {
                if (left-- == 0) {
                    return true;
                }
                visitor.accept(name, value);
            }
        }
        return false;
    }

    public static int pageSize(Listing listing) {
        return Math.clamp(listing.getLimit(), 1, Page.MAX_ITEMS);
    }

    /** The value of the first name under a prefix. */
    public static Optional<byte[]> first(Rows rows, byte[] prefix) {
        try (Rows.Cursor cursor = rows.scan(prefix, HomeKeys.endOfNames(prefix))) {
            return cursor.valid() ? Optional.of(cursor.value()) : Optional.empty();
        }
    }

    public static IdFloor idFloor(Rows rows) {
        return IdFloor.of(rows.get(HomeKeys.idFloor()));
    }
}

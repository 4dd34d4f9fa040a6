package io.tallyhouse.model;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.UUID;

/** A sender that gets no answer to its submission can still name the query, since the id follows from the request key. */
public final class QueryIds {
    private QueryIds() {}

    /**
     * A UUIDv7 of the key's date.
     *
     * @param ending a COMMIT or ROLLBACK, which the ledger knows by another key than its sender's; otherwise empty
     */
    public static UUID of(UUID key, String transaction, String ending) {
        UUID hash = UUID.nameUUIDFromBytes(
                String.join("\n", "query", key.toString(), transaction, ending).getBytes(UTF_8));
        return new UUID(
                (key.getMostSignificantBits() & ~0xFFFL) | (hash.getMostSignificantBits() & 0xFFF),
                hash.getLeastSignificantBits());
    }
}

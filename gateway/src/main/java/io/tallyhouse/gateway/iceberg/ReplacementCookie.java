package io.tallyhouse.gateway.iceberg;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.netty.handler.codec.http.cookie.Cookie;
import io.netty.handler.codec.http.cookie.ServerCookieDecoder;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import java.util.Optional;

/**
 * Has a client carry the snapshot that its replacement loaded to the commit, which may reach another node and does not
 * say it. Iceberg's Java client begins a replacement by asking whether a view has the name, so the load after that is the
 * one that counts. It grants nothing: a wrong value can only get its own sender's replacement refused, or go unchecked.
 */
public final class ReplacementCookie {
    /** Tables share this many cookies, so that a client's requests stay small. */
    private static final int SLOTS = 16;

    private static final int LIFE_SECONDS = 3600;

    private final Request request;
    private final String name;
    private final String tablePrefix;

    public ReplacementCookie(Request request) {
        HashCode table =
                Hashing.farmHashFingerprint64().hashBytes(request.tableName().toByteArray());
        this.request = request;
        this.name = "tallyhouse-load-" + Math.floorMod(table.asInt(), SLOTS);
        this.tablePrefix = table + ".";
    }

    public Response awaitLoad(Response noSuchView) {
        return set(noSuchView, "");
    }

    Response noteLoad(Response load, long snapshotId) {
        return value().filter(String::isEmpty).isPresent() ? set(load, Long.toString(snapshotId)) : load;
    }

    Optional<Long> loadedSnapshotId() {
        return value().map(Longs::tryParse).filter(id -> id >= 0);
    }

    private Optional<String> value() {
        return ServerCookieDecoder.STRICT.decodeAll(request.header("Cookie").orElse("")).stream()
                .filter(cookie -> cookie.name().equals(name))
                .map(Cookie::value)
                .filter(value -> value.startsWith(tablePrefix))
                .map(value -> value.substring(tablePrefix.length()))
                .findFirst();
    }

    private Response set(Response response, String value) {
        return response.header(
                "Set-Cookie", "%s=%s%s; Path=/; Max-Age=%d".formatted(name, tablePrefix, value, LIFE_SECONDS));
    }
}

package io.tallyhouse.gateway.iceberg;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.netty.handler.codec.http.cookie.Cookie;
import io.netty.handler.codec.http.cookie.ServerCookieDecoder;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.iceberg.compat.PlainRetry;
import java.util.List;

/**
 * Has a client carry one table's {@link PlainRetry} to any node. It grants nothing that a header could not ask for. Each part is
 * a cookie of its own, so a late reply overwrites only what it changed.
 */
record RetryCookie(String name, PlainRetry state) {
    private static final int LIFE_SECONDS = 600;
    private static final String LOADED = ".loaded";

    static RetryCookie of(Request request) {
        String name = "tallyhouse-retry-"
                + Hashing.farmHashFingerprint64().hashBytes(request.tableName().toByteArray());
        List<Cookie> sent =
                ServerCookieDecoder.STRICT.decodeAll(request.header("Cookie").orElse(""));
        return new RetryCookie(name, new PlainRetry(idIn(sent, name), idIn(sent, name + LOADED)));
    }

    Response set(Response response, PlainRetry next) {
        update(response, name, state.refusedId(), next.refusedId());
        update(response, name + LOADED, state.loadedForId(), next.loadedForId());
        return response;
    }

    private static long idIn(List<Cookie> cookies, String name) {
        return cookies.stream()
                .filter(cookie -> cookie.name().equals(name))
                .findFirst()
                .map(cookie -> Longs.tryParse(cookie.value()))
                .orElse(0L);
    }

    private static void update(Response response, String name, long sentId, long nextId) {
        if (nextId != sentId) {
            response.cookie("%s=%d; Path=/; Max-Age=%d".formatted(name, nextId, nextId == 0 ? 0 : LIFE_SECONDS));
        }
    }
}

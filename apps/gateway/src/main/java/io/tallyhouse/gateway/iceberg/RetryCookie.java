package io.tallyhouse.gateway.iceberg;

import com.google.common.base.Enums;
import com.google.common.hash.Hashing;
import io.netty.handler.codec.http.cookie.ServerCookieDecoder;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.iceberg.compat.PlainRetry;

/** Has a client carry one table's {@link PlainRetry} to any node. It grants nothing that a header could not ask for. */
record RetryCookie(String name, PlainRetry state) {
    private static final int LIFE_SECONDS = 600;

    static RetryCookie of(Request request) {
        String name = "tallyhouse-retry-"
                + Hashing.farmHashFingerprint64().hashBytes(request.tableName().toByteArray());
        return new RetryCookie(
                name,
                ServerCookieDecoder.STRICT.decodeAll(request.header("Cookie").orElse("")).stream()
                        .filter(cookie -> cookie.name().equals(name))
                        .findFirst()
                        .flatMap(cookie -> Enums.getIfPresent(PlainRetry.class, cookie.value())
                                .toJavaUtil())
                        .orElse(PlainRetry.OFF));
    }

    Response set(Response response, PlainRetry next) {
        return next == state
                ? response
                : response.cookie(
                        "%s=%s; Path=/; Max-Age=%d".formatted(name, next, next == PlainRetry.OFF ? 0 : LIFE_SECONDS));
    }
}

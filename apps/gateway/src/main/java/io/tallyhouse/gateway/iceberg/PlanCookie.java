package io.tallyhouse.gateway.iceberg;

import com.google.common.hash.Hashing;
import io.netty.handler.codec.http.cookie.Cookie;
import io.netty.handler.codec.http.cookie.ServerCookieDecoder;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.model.TableId;
import java.util.List;
import java.util.Optional;

/**
 * A request for a plan gives only a name, which may have passed to another table since the load. So a client gets plans of
 * one table for each name, and carries that table's id. A cookie never lapses, as the client may still have the table.
 * It grants nothing.
 */
record PlanCookie(String prefixOfName, List<String> sent) {
    private static final String PREFIX = "tallyhouse-plan-";

    /** Keeps these cookies to under 2.5 KB. */
    private static final int MAX_TABLES = 32;

    static PlanCookie of(Request request) {
        return new PlanCookie(
                PREFIX
                        + Hashing.farmHashFingerprint64()
                                .hashBytes(request.tableName().toByteArray()) + "-",
                ServerCookieDecoder.STRICT.decodeAll(request.header("Cookie").orElse("")).stream()
                        .map(Cookie::name)
                        .filter(name -> name.startsWith(PREFIX))
                        .toList());
    }

    /** Empty unless there is just one. Two loads at once may have found different tables. */
    Optional<String> loadedUuid() {
        return uuids().size() == 1 ? Optional.of(uuids().getFirst()) : Optional.empty();
    }

    boolean admits(TableId table) {
        return uuids().isEmpty() ? sent.size() < MAX_TABLES : uuids().equals(List.of(table.toString()));
    }

    void noteLoad(Response load, TableId table) {
        if (uuids().isEmpty() && admits(table)) {
            load.cookie(prefixOfName + table + "=1; Path=/");
        }
    }

    private List<String> uuids() {
        return sent.stream()
                .filter(name -> name.startsWith(prefixOfName))
                .map(name -> name.substring(prefixOfName.length()))
                .toList();
    }
}

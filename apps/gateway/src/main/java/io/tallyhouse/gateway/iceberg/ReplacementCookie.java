package io.tallyhouse.gateway.iceberg;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.netty.handler.codec.http.cookie.ServerCookieDecoder;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Has a client carry the snapshot that its replacement loaded to the commit, which may reach another node and does not
 * say it. Iceberg's Java client begins a replacement by asking whether a view has the name. That opens a slot for the table,
 * and the oldest load counts until a replacement has ended and another begins. It grants nothing: a wrong value can only get
 * its own sender's replacement refused, or go unchecked.
 *
 * <p>A slot is a cookie that names its table. Each noted load is a cookie of its own, so a late reply overwrites nothing.
 */
public final class ReplacementCookie {
    /** Tables share this many, so that a client's requests stay small. */
    private static final int SLOTS = 32;

    private static final int LIFE_SECONDS = 3600;

    /** A slot's number follows it, and for a load, a dot and its snapshot. */
    private static final String PREFIX = "tallyhouse-load-";

    private static final String ENDED = ".ended";

    /** The slot is open, and a replacement began in it while an earlier one had loaded the table and not ended. */
    private static final String SHARED = ".shared";

    private final Map<String, String> cookies = new HashMap<>();
    private final String table;
    private final int firstSlot;

    public ReplacementCookie(Request request) {
        HashCode hash =
                Hashing.farmHashFingerprint64().hashBytes(request.tableName().toByteArray());
        this.table = hash.toString();
        this.firstSlot = Math.floorMod(hash.asInt(), SLOTS);
        ServerCookieDecoder.STRICT.decodeAll(request.header("Cookie").orElse("")).stream()
                .filter(cookie -> cookie.name().startsWith(PREFIX))
                .forEach(cookie -> cookies.put(cookie.name(), cookie.value()));
    }

    public Response awaitLoad(Response noSuchView) {
        String slot = ownSlot()
                .or(() -> findSlot(value -> value.isEmpty() || value.endsWith(ENDED)))
                .orElse(PREFIX + firstSlot);
        Optional<Long> running = oldestLoad().filter(_ -> isOpen(slot));
        running.ifPresent(id -> set(noSuchView, slot + "." + id, table, LIFE_SECONDS));
        if (!isOpen(slot)) {
            List<String> outdated = cookies.keySet().stream()
                    .filter(name -> name.startsWith(slot + ".") || isOwnLoad(name))
                    .toList();
            outdated.forEach(name -> set(noSuchView, name, "", 0));
        }
        return set(noSuchView, slot, running.isPresent() ? table + SHARED : table, LIFE_SECONDS);
    }

    /** A noted snapshot that is newer than this one was of an earlier table with the name. */
    Response noteLoad(Response load, long snapshotId) {
        return ownSlot()
                .filter(slot -> isOpen(slot)
                        && oldestLoad().filter(id -> id <= snapshotId).isEmpty())
                .map(slot -> set(load, slot + "." + snapshotId, table, LIFE_SECONDS))
                .orElse(load);
    }

    /**
     * The loads stay, since the client sends a refused commit again, and may have another under way. A shared slot ends only when it
     * lapses, since nothing tells a replacement that still runs from one that was abandoned.
     */
    Response noteEnd(Response answer) {
        return ownSlot()
                .filter(slot -> !isShared(slot))
                .map(slot -> set(answer, slot, table + ENDED, LIFE_SECONDS))
                .orElse(answer);
    }

    /** If another table may have taken its slot, any row may be one that it has not seen. */
    Optional<Long> loadedSnapshotId() {
        return oldestLoad().or(() -> cookies.containsKey(PREFIX + firstSlot) ? Optional.of(0L) : Optional.empty());
    }

    private Optional<Long> oldestLoad() {
        return cookies.keySet().stream()
                .filter(this::isOwnLoad)
                .map(name -> Longs.tryParse(name.substring(name.indexOf('.') + 1)))
                .filter(Objects::nonNull)
                .filter(id -> id >= 0)
                .min(Long::compare);
    }

    private boolean isOwnLoad(String name) {
        return name.contains(".") && table.equals(cookies.get(name));
    }

    private boolean isOpen(String slot) {
        return table.equals(cookies.get(slot)) || isShared(slot);
    }

    private boolean isShared(String slot) {
        return (table + SHARED).equals(cookies.get(slot));
    }

    private Optional<String> ownSlot() {
        return findSlot(value -> value.startsWith(table));
    }

    private Optional<String> findSlot(Predicate<String> byValue) {
        return IntStream.range(0, SLOTS)
                .mapToObj(step -> PREFIX + (firstSlot + step) % SLOTS)
                .filter(slot -> byValue.test(cookies.getOrDefault(slot, "")))
                .findFirst();
    }

    private static Response set(Response response, String name, String value, int lifeSeconds) {
        return response.cookie("%s=%s; Path=/; Max-Age=%d".formatted(name, value, lifeSeconds));
    }
}

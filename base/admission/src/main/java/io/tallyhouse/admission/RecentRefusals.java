package io.tallyhouse.admission;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.admission.proto.Refusal;
import io.tallyhouse.admission.proto.RefusalList;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.function.Supplier;

/** Each tenant's latest failed requests. A node keeps its own, and sends them only when someone asks. */
public final class RecentRefusals {
    static final int KEPT = 20;
    private static final int MAX_TEXT_CHARS = 300;
    private static final int MAX_BYTES = 16 << 20;
    private static final int OVERHEAD_BYTES = 200;
    private static final Duration LIFETIME = Duration.ofDays(1);
    private static final Duration PEER_PATIENCE = Duration.ofMillis(500);

    private final Cache<Integer, List<Refusal>> byTenant = Caffeine.newBuilder()
            .executor(Runnable::run)
            .expireAfterWrite(LIFETIME)
            .maximumWeight(MAX_BYTES)
            .<Integer, List<Refusal>>weigher((_, kept) -> kept.stream()
                    .mapToInt(refusal -> OVERHEAD_BYTES + 2 * refusal.getSerializedSize())
                    .sum())
            .build();
    private final Accounts accounts;
    private volatile IntFunction<List<CompletableFuture<RefusalList>>> askPeers = _ -> List.of();

    RecentRefusals(Accounts accounts) {
        this.accounts = accounts;
    }

    /** Random, since a counter would tell a tenant how busy the others are. */
    public static String newRequestId() {
        return HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    }

    /** Call for each reply of 400 or above whose tenant is proven. The query, which can hold a signature, is dropped. */
    public void note(int tenant, String requestId, String method, String uri, int status, String cause) {
        if (status == 429 || status == 503) {
            accounts.of(tenant).countRefusal();
        }
        int question = uri.indexOf('?');
        Refusal refusal = Refusal.newBuilder()
                .setRequestId(requestId)
                .setAtMs(System.currentTimeMillis())
                .setRequest(cut(method + " " + (question < 0 ? uri : uri.substring(0, question))))
                .setStatus(status)
                .setCause(cut(cause))
                .setCount(1)
                .build();
        byTenant.asMap().merge(tenant, List.of(refusal), (kept, _) -> with(kept, refusal));
    }

    /** Newest first, from all nodes that answer soon. It blocks. */
    public List<Refusal> recent(int tenant) {
        List<Refusal> all = new ArrayList<>(here(tenant));
        askPeers.apply(tenant).forEach(reply -> all.addAll(reply.join().getRefusalsList()));
        all.sort(Comparator.comparingLong(Refusal::getAtMs));
        List<Refusal> merged = List.of();
        for (Refusal refusal : all) {
            merged = with(merged, refusal);
        }
        return merged.reversed();
    }

    void share(Transport transport, Supplier<Collection<String>> peers) {
        transport.onCall(Service.USAGE, (_, request) -> {
            RefusalList.Builder reply = parse(request).toBuilder();
            return CompletableFuture.completedFuture(
                    reply.addAllRefusals(here(reply.getTenant())).build().toByteString());
        });
        askPeers = tenant -> {
            ByteString request =
                    RefusalList.newBuilder().setTenant(tenant).build().toByteString();
            return peers.get().stream()
                    .map(peer -> transport
                            .call(peer, Service.USAGE, request, PEER_PATIENCE)
                            .thenApply(RecentRefusals::parse)
                            .exceptionally(_ -> RefusalList.getDefaultInstance()))
                    .toList();
        };
    }

    private List<Refusal> here(int tenant) {
        return Objects.requireNonNullElse(byTenant.getIfPresent(tenant), List.of());
    }

    /** Repeats share an entry, and the commonest status makes room, so a flood of one kind does not hide another. */
    private static List<Refusal> with(List<Refusal> oldestFirst, Refusal latest) {
        List<Refusal> kept = new ArrayList<>(oldestFirst.size() + 1);
        long count = latest.getCount();
        for (Refusal earlier : oldestFirst) {
            if (earlier.getStatus() == latest.getStatus() && earlier.getCause().equals(latest.getCause())) {
                count += earlier.getCount();
            } else {
                kept.add(earlier);
            }
        }
        kept.add(latest.toBuilder().setCount(count).build());
        if (kept.size() > KEPT) {
            Map<Integer, Long> entries = kept.stream().collect(groupingBy(Refusal::getStatus, counting()));
            kept.remove(kept.stream()
                    .max(Comparator.comparing(refusal -> entries.getOrDefault(refusal.getStatus(), 0L)))
                    .orElseThrow());
        }
        return kept;
    }

    private static String cut(String text) {
        return Ascii.truncate(text, MAX_TEXT_CHARS, "...");
    }

    private static RefusalList parse(ByteString message) {
        try {
            return RefusalList.parseFrom(message);
        } catch (InvalidProtocolBufferException malformed) {
            throw new IllegalArgumentException(malformed);
        }
    }
}

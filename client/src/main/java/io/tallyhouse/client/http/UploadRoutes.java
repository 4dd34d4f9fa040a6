package io.tallyhouse.client.http;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.store.HeldGroups;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Learns from the replies to uploads which keys each S3 front holds, and sends later uploads to a holder. */
public final class UploadRoutes {
    /** A front that is passed over cannot say that it has gained groups. */
    private static final Duration MEMORY = Duration.ofMinutes(1);

    private final Cache<String, HeldGroups> heldByAuthority =
            CacheBuilder.newBuilder().expireAfterWrite(MEMORY).build();

    /** One at random of those that may hold the location's key, or of all if none does. */
    public URI frontFor(List<URI> fronts, String location) {
        int keyHash = HeldGroups.hashOf(location.substring(TableId.BUCKET_URI.length()));
        List<URI> likely = new ArrayList<>();
        for (URI front : fronts) {
            HeldGroups held = heldByAuthority.getIfPresent(front.getRawAuthority());
            if (held == null || held.holds(keyHash)) {
                likely.add(front);
            }
        }
        List<URI> choices = likely.isEmpty() ? fronts : likely;
        return choices.get(ThreadLocalRandom.current().nextInt(choices.size()));
    }

    /** @param header the value of {@link HeldGroups#HEADER} in a reply from {@code front} */
    public void learn(URI front, String header) {
        HeldGroups.parse(header).ifPresent(held -> heldByAuthority.put(front.getRawAuthority(), held));
    }
}

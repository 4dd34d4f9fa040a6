package io.tallyhouse.client.http;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.store.HomeGroups;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Learns from the replies to uploads which keys each S3 front is the home of, and sends later uploads there. */
public final class UploadRoutes {
    /** A front that is passed over cannot say that it has gained groups. */
    private static final Duration MEMORY = Duration.ofMinutes(1);

    private final Cache<String, HomeGroups> homesByAuthority =
            CacheBuilder.newBuilder().expireAfterWrite(MEMORY).build();

    /** One at random of those that may be the home of the location's key, or else of those that are the home of any. A slow node is the home of none. */
    public URI frontFor(List<URI> fronts, String location) {
        int keyHash = HomeGroups.hashOf(location.substring(TableId.BUCKET_URI.length()));
        List<URI> likely = new ArrayList<>();
        List<URI> others = new ArrayList<>();
        for (URI front : fronts) {
            HomeGroups home = homesByAuthority.getIfPresent(front.getRawAuthority());
            if (home == null || home.has(keyHash)) {
                likely.add(front);
            } else if (!home.isEmpty()) {
                others.add(front);
            }
        }
        List<URI> choices = !likely.isEmpty() ? likely : others.isEmpty() ? fronts : others;
        return choices.get(ThreadLocalRandom.current().nextInt(choices.size()));
    }

    /** @param header the value of {@link HomeGroups#HEADER} in a reply from {@code front} */
    public void learn(URI front, String header) {
        HomeGroups.parse(header).ifPresent(home -> homesByAuthority.put(front.getRawAuthority(), home));
    }
}

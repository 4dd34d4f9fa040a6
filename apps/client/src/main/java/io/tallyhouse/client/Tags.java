package io.tallyhouse.client;

import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.Rest;
import io.tallyhouse.client.http.RoutePath;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** A table's named snapshots. A tag keeps its snapshot readable until it is dropped. */
public final class Tags {
    private final Rest rest;
    private final RoutePath route;

    Tags(Rest rest, RoutePath route) {
        this.rest = rest;
        this.route = route;
    }

    /** Snapshot ids by name. */
    public SortedMap<String, Long> list() {
        SortedMap<String, Long> tags = new TreeMap<>();
        rest.get(route)
                .required("tags")
                .forEach(tag -> tags.put(
                        tag.required("name").asText(),
                        tag.required("snapshot-id").asLong()));
        return tags;
    }

    /** Moves the tag if it exists. */
    public void create(String name, long snapshotId) {
        rest.send("PUT", route.to(name), Map.of("snapshot-id", snapshotId), Resend.WITH_KEY);
    }

    /** It is {@code ALREADY_EXISTS} if the tag keeps another snapshot. */
    public void createIfAbsent(String name, long snapshotId) {
        rest.send("PUT", route.to(name), Map.of("snapshot-id", snapshotId, "keep-existing", true), Resend.WITH_KEY);
    }

    public void drop(String name) {
        rest.send("DELETE", route.to(name), null, Resend.WITH_KEY);
    }
}

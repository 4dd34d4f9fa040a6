package io.tallyhouse.store;

import com.google.common.base.Strings;
import io.tallyhouse.runtime.ErasureTime;
import io.tallyhouse.runtime.Setting;
import io.tallyhouse.store.bucket.BucketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Optional;

/** The options of the object store. */
public final class StoreSettings {
    public static final Setting<Duration> REQUEST_TIMEOUT = Setting.millis(
            "store.request-timeout-ms", 5_000, "How long a store call waits without progress for a majority of nodes");
    public static final Setting<Duration> ABSENCE = Setting.millis(
            "store.absence-ms",
            1_500,
            "How long a node is down before it is recorded as out; 6 times that if it only hangs");
    public static final Setting<Duration> RELAY_GAP = Setting.millis(
            "store.relay-gap-ms", 2, "The time between a node's sends of small uploads, unless many are waiting");
    public static final Setting<Long> RESERVED_BYTES =
            Setting.bytes("store.reserved-bytes", 1L << 30, "Free disk space below which a node takes no new objects");
    public static final Setting<Long> LOG_BYTES =
            Setting.bytes("store.log-bytes", 128L << 20, "The size of the redo log, which a restart replays up to");
    public static final Setting<Duration> SYNC_SPACING = Setting.millis(
            "store.sync-spacing-ms", 1, "The time between a busy store's syncs, unless many uploads are waiting");
    public static final Setting<Duration> MAINTENANCE_INTERVAL = Setting.millis(
            "store.maintenance-interval-ms", 500, "The pause between rounds of repair, purging and compaction");
    public static final Setting<Long> REPAIR_RATE = Setting.bytes(
            "store.repair-bytes-per-second",
            100L << 20,
            "How fast a node fetches missing or damaged copies. Unless it is set, a node with time to spare goes faster");
    public static final Setting<Integer> MOVE_RATE = Setting.count(
            "store.move-objects-per-second", 5_000, "How fast a node takes on, or drops, objects of groups that move");

    public static final Setting<Long> SCRUB_RATE = Setting.bytes(
            "store.scrub-bytes-per-second",
            16L << 20,
            "How fast a node reads its copies to look for damage. Unless it is set, a node with time to spare goes faster");
    public static final Setting<Duration> SCRUB_INTERVAL = Setting.seconds(
            "store.scrub-interval-seconds", 86_400, "The pause between the end of one scrub and the next");

    public static final Setting<Duration> ERASE = ErasureTime.LIMIT;

    public static final Setting<Optional<BucketAddress>> BUCKET = new Setting<>(
            "store.bucket.url",
            "",
            "Where large objects go once they are old enough, as s3://bucket/prefix. Without it they stay on the nodes",
            text -> Optional.ofNullable(Strings.emptyToNull(text)).map(BucketAddress::parse));

    public static final Setting<Optional<URI>> BUCKET_ENDPOINT = new Setting<>(
            "store.bucket.endpoint",
            "",
            "The URL of the bucket's server, if that is not Amazon's",
            text -> Optional.ofNullable(Strings.emptyToNull(text))
                    .map(URI::create)
                    .map(BucketAddress::requireEndpoint));

    public static final Setting<Duration> BUCKET_AFTER = new Setting<>(
            "store.bucket.after-seconds",
            "3600",
            "The age at which a large object goes to the bucket. A node whose disk is nearly full does not wait",
            text -> Duration.ofSeconds(Integer.toUnsignedLong(Integer.parseUnsignedInt(text))));

    public static final Setting<Instant> BUCKET_GIVEN_UP = new Setting<>(
            "store.bucket.give-up-before",
            Instant.EPOCH.toString(),
            "Objects that a rebuild or vouch may have lost track of are deleted only if this time was set after that event. Those that release 0.4.0 wrote after this time stay",
            StoreSettings::time);

    public static final Setting<String> BUCKET_TAKE_OVER = new Setting<>(
            "store.bucket.take-over",
            "",
            "The code from a node's log with which copied or rebuilt directories become the owners of the bucket's files. It works once",
            String::strip);

    public static final List<Setting<?>> ALL = List.of(
            BUCKET,
            BUCKET_ENDPOINT,
            BUCKET_AFTER,
            BUCKET_GIVEN_UP,
            BUCKET_TAKE_OVER,
            REQUEST_TIMEOUT,
            ABSENCE,
            RELAY_GAP,
            RESERVED_BYTES,
            LOG_BYTES,
            SYNC_SPACING,
            MAINTENANCE_INTERVAL,
            REPAIR_RATE,
            MOVE_RATE,
            SCRUB_RATE,
            SCRUB_INTERVAL,
            ERASE);

    private StoreSettings() {}

    private static Instant time(String text) {
        try {
            return Instant.parse(text);
        } catch (DateTimeParseException problem) {
            throw new IllegalArgumentException("expected a time such as 2027-01-31T12:00:00Z", problem);
        }
    }
}

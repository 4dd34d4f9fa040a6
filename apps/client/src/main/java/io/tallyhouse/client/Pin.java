package io.tallyhouse.client;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.client.http.Renewing;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.Rest;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.data.parquet.Records;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.NameHistory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.io.CloseableIterable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one snapshot readable through expiry, compaction, rename and drop. It renews its lease until it is closed, for
 * as long as the server allows: a day by default.
 */
public final class Pin implements AutoCloseable {
    static final Duration FIRST_LEASE = Duration.ofSeconds(45);

    private static final long LONGEST_RETRY_MS = 2000;
    private static final Logger LOG = LoggerFactory.getLogger(Pin.class);

    private final Rest rest;
    private final String id;
    private final RoutePath route;
    private final long snapshotId;
    private final Duration lease;
    private final Storage storage;
    private final CountDownLatch closed = new CountDownLatch(1);
    private volatile long renewedAtNanos = System.nanoTime();

    private Pin(Rest rest, RoutePath tenant, JsonNode reply, Duration lease) {
        this.rest = rest;
        this.id = reply.required("pin-id").asText();
        this.route = tenant.to("pins", id);
        this.snapshotId = reply.required("snapshot-id").asLong();
        this.lease = lease;
        StorageKeys first = StorageKeys.parse(reply);
        this.storage = new Storage(
                rest.nodes(), new Renewing<>(first, () -> StorageKeys.parse(renew()), StorageKeys::remainingLife));
    }

    static Pin start(Rest rest, RoutePath tenant, JsonNode reply, Duration lease) {
        Pin pin = new Pin(rest, tenant, reply, lease);
        if (lease.compareTo(FIRST_LEASE) > 0) {
            pin.renew();
        }
        Thread.ofVirtual().name("pin-" + pin.id).start(pin::keepAlive);
        return pin;
    }

    public String id() {
        return id;
    }

    public long snapshotId() {
        return snapshotId;
    }

    /** False once it is closed or known to have ended, and while its last renewal is older than its lease. */
    public boolean isHeld() {
        return closed.getCount() > 0 && System.nanoTime() - renewedAtNanos < lease.toNanos();
    }

    /** True only if the cluster says that it still holds, since someone else may have ended it since the last renewal. */
    public boolean confirmHeld() {
        return isHeld() && tryToRenew();
    }

    public FileListing files() {
        return files(Expressions.alwaysTrue());
    }

    public FileListing files(Expression filter) {
        return new FileListing(rest, route.to("files"), filter);
    }

    /** For reading with the columns that the snapshot had, as SQL does, so also with those that were dropped since. */
    public FileListing filesAsWritten(Function<Schema, Expression> filter) {
        JsonNode layout = rest.send(
                "POST",
                route.to("renew"),
                Map.of("lease-seconds", lease.toSeconds(), "with-layout", true),
                Resend.FREELY);
        Schema schema = SchemaParser.fromJson(layout.required("schema"));
        return FileListing.by(schema, nameHistory(layout), rest, route.to("files"), filter.apply(schema));
    }

    /** @param layout a pin's reply, with its layout */
    public static NameHistory nameHistory(JsonNode layout) {
        try {
            return NameHistory.parseFrom(layout.required("name-history").binaryValue());
        } catch (IOException malformed) {
            throw new UncheckedIOException(malformed);
        }
    }

    public CloseableIterable<Record> rows() {
        return rows(Expressions.alwaysTrue());
    }

    /** The rows that match and have not been deleted, read a file at a time. */
    public CloseableIterable<Record> rows(Expression filter) {
        return new SnapshotRows<>(files(filter), filter, storage, _ -> true, Records::fromRow);
    }

    /**
     * As {@link #rows}, in the form that {@link io.tallyhouse.data.parquet.RowWriter} takes.
     *
     * @param takes is asked about each data file just before it would be read, so that threads can share a listing
     */
    public CloseableIterable<StructLike> storedRows(
            FileListing listing, Expression filter, Predicate<ListedFile> takes) {
        return new SnapshotRows<>(listing, filter, storage, takes, (_, row) -> row);
    }

    /** Reads the snapshot's files, also after a drop. */
    public Storage storage() {
        return storage;
    }

    /** Never fails: a pin that cannot be released ends with its lease. */
    @Override
    public void close() {
        closed.countDown();
        try {
            rest.send("DELETE", route, null, Resend.FREELY);
        } catch (RequestException failed) {
            LOG.warn("Pin {} was not released, and ends with its lease: {}", id, failed.getMessage());
        }
    }

    private JsonNode renew() {
        long askedAtNanos = System.nanoTime();
        JsonNode reply =
                rest.send("POST", route.to("renew"), Map.of("lease-seconds", lease.toSeconds()), Resend.FREELY);
        renewedAtNanos = askedAtNanos;
        return reply;
    }

    /** A third of the lease apart, and soon again after a failure, so that any moment of the lease can save it. */
    private void keepAlive() {
        long pauseMs = lease.toMillis() / 3;
        try {
            while (!closed.await(pauseMs, TimeUnit.MILLISECONDS)
                    && !rest.nodes().isClosed()) {
                pauseMs = tryToRenew() ? lease.toMillis() / 3 : Math.min(lease.toMillis() / 30, LONGEST_RETRY_MS);
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean tryToRenew() {
        try {
            renew();
            return true;
        } catch (RequestException failed) {
            if (closed.getCount() > 0) {
                LOG.warn("Pin {} was not renewed: {}", id, failed.getMessage());
            }
            boolean mayPass = switch (failed.failure()) {
                case UNAVAILABLE -> true;
                // As while a tenant is suspended.
                case UNAUTHENTICATED, FORBIDDEN -> isHeld();
                default -> false;
            };
            if (!mayPass) {
                closed.countDown();
            }
            return false;
        }
    }
}

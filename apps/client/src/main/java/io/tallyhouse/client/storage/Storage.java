package io.tallyhouse.client.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Suppliers;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import io.tallyhouse.client.http.Exchange;
import io.tallyhouse.client.http.Nodes;
import io.tallyhouse.client.http.Renewing;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.store.BucketException;
import io.tallyhouse.model.store.HomeGroups;
import io.tallyhouse.model.store.RangedInputStream;
import io.tallyhouse.model.store.UploadReceipts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.SeekableInputStream;

/**
 * The objects under one table's location, through any node's S3 front. Locations are whole {@code s3://} paths. Each is
 * written once; writing the same bytes again succeeds, which is what makes an upload safe to resend.
 */
public final class Storage {
    private static final Pattern ERROR_MESSAGE = Pattern.compile("<Message>([^<]*)");
    /** Parquet's reader seeks to the end, to the footer and back, which would be three requests. */
    private static final int FETCHED_WHOLE_BYTES = 1 << 20;

    /** A few megabytes at most. A file whose receipt is lost costs its commit a look-up. */
    private static final int MAX_RECEIPTS = 4_096;

    /** One node may be alone in not reaching the bucket. */
    private static final int MAX_BUCKET_TRIES = 3;

    private final SequencedMap<String, String> receipts = new LinkedHashMap<>();
    private final Nodes nodes;
    private final Renewing<StorageKeys> keys;

    public Storage(Nodes nodes, Renewing<StorageKeys> keys) {
        this.nodes = nodes;
        this.keys = keys;
    }

    /** Valid credentials, for another S3 client. */
    public StorageKeys keys() {
        return keys.get();
    }

    public void put(String location, byte[] content) {
        put(location, BodyPublishers.ofByteArray(content), Hashing.crc32c().hashBytes(content));
    }

    public void put(String location, Path file) throws IOException {
        put(location, BodyPublishers.ofFile(file), MoreFiles.asByteSource(file).hash(Hashing.crc32c()));
    }

    /** The receipt for a recent upload through this object. It is given once, so a stale one fails no second commit. */
    public synchronized Optional<String> takeReceipt(String location) {
        return Optional.ofNullable(receipts.remove(location));
    }

    public long sizeBytes(String location) {
        return send("HEAD", location, Map.of(), BodyPublishers.noBody(), 0)
                .headers()
                .firstValueAsLong("Content-Length")
                .orElseThrow();
    }

    /** Reads in ranges, each from any node, so it outlives the node that it began on. */
    public InputFile open(String location, long sizeBytes) {
        if (sizeBytes > FETCHED_WHOLE_BYTES) {
            return new RemoteFile(location, sizeBytes, (offset, length) -> read(location, offset, length));
        }
        Supplier<byte[]> whole = Suppliers.memoize(() -> read(location, 0, (int) sizeBytes));
        return new RemoteFile(
                location,
                sizeBytes,
                (offset, length) -> Arrays.copyOfRange(
                        whole.get(), (int) offset, Math.min((int) offset + length, whole.get().length)));
    }

    /** With it, the store refuses content that was damaged on its way. */
    public static Map<String, String> checksumHeader(HashCode crc32c) {
        return Map.of("x-amz-checksum-crc32c", Base64.getEncoder().encodeToString(Ints.toByteArray(crc32c.asInt())));
    }

    private void put(String location, BodyPublisher content, HashCode crc32c) {
        HttpResponse<byte[]> reply = send("PUT", location, checksumHeader(crc32c), content, content.contentLength());
        reply.headers().firstValue(UploadReceipts.HEADER).ifPresent(receipt -> keepReceipt(location, receipt));
        reply.headers()
                .firstValue(HomeGroups.HEADER)
                .ifPresent(home -> nodes.uploadRoutes().learn(reply.uri(), home));
    }

    private synchronized void keepReceipt(String location, String receipt) {
        receipts.put(location, receipt);
        if (receipts.size() > MAX_RECEIPTS) {
            receipts.pollFirstEntry();
        }
    }

    public byte[] read(String location, long offset, int length) {
        return send("GET", location, Map.of("Range", range(offset, length)), BodyPublishers.noBody(), length)
                .body();
    }

    /** For a caller that has better things to do than wait for the cluster's bucket, once no node can reach that. */
    public byte[] readHurriedly(String location, long offset, int length) {
        Map<String, String> headers = Map.of("Range", range(offset, length), BucketException.HURRY_HEADER, "true");
        return send("GET", location, headers, BodyPublishers.noBody(), length).body();
    }

    private static String range(long offset, int length) {
        return "bytes=" + offset + "-" + (offset + length - 1);
    }

    /** An outage can hold a request up until its credentials have run out. */
    private HttpResponse<byte[]> send(
            String method, String location, Map<String, String> headers, BodyPublisher body, long bytes) {
        for (boolean renewed = false; ; renewed = true) {
            StorageKeys current = keys.get();
            try {
                return send(current, method, location, headers, body, bytes);
            } catch (RequestException refused) {
                if (refused.failure() == Failure.UNAVAILABLE || refused.failure() == Failure.UNKNOWN) {
                    // The nodes that the keys name may have been replaced.
                    keys.renewSoon();
                }
                Instant expiry = current.credentials().expiresAt();
                if (refused.failure() != Failure.INVALID
                        || nodes.clock().instant().isBefore(expiry)) {
                    throw refused;
                }
                if (renewed) {
                    throw Failure.EXPIRED.because(location + ": the credentials ran out at " + expiry, refused);
                }
                keys.discard(current);
            }
        }
    }

    private HttpResponse<byte[]> send(
            StorageKeys current,
            String method,
            String location,
            Map<String, String> headers,
            BodyPublisher body,
            long bytes) {
        if (!location.startsWith(TableId.BUCKET_URI)) {
            throw Failure.INVALID.because(location + " is not under " + TableId.BUCKET_URI);
        }
        RoutePath route = RoutePath.ROOT.to(location.substring("s3://".length()).split("/", -1));
        AtomicInteger bucketTries =
                new AtomicInteger(Math.min(current.endpoints().size(), MAX_BUCKET_TRIES));
        Exchange exchange = new Exchange(
                Resend.FREELY,
                Exchange.timeToMove(bytes),
                method.equals("PUT") && bytes <= Exchange.BRIEF_BYTES,
                method.equals("PUT") ? nodes.uploadRoutes().frontFor(current.endpoints(), location) : null,
                endpoint -> {
                    URI object = URI.create(endpoint + route.path());
                    HttpRequest.Builder request = HttpRequest.newBuilder(object).method(method, body);
                    current.sign(method, object, headers, nodes.clock()).forEach((name, values) -> {
                        if (!name.equals("Host")) {
                            request.header(name, values.getFirst());
                        }
                    });
                    return request.build();
                },
                reply -> {
                    RequestException refusal = refusal(location, reply);
                    if (new String(reply.body(), UTF_8).contains("<Code>" + BucketException.ERROR_CODE)
                            && bucketTries.decrementAndGet() == 0) {
                        throw refusal;
                    }
                    return refusal;
                });
        return nodes.send(current.endpoints(), exchange);
    }

    private static RequestException refusal(String location, HttpResponse<byte[]> reply) {
        Failure failure = switch (reply.statusCode()) {
            case 403 -> Failure.FORBIDDEN;
            case 404 -> Failure.NOT_FOUND;
            case 409 -> Failure.ALREADY_EXISTS;
            case 429, 503 -> Failure.UNAVAILABLE;
            default -> reply.statusCode() < 500 ? Failure.INVALID : Failure.UNKNOWN;
        };
        Matcher message = ERROR_MESSAGE.matcher(new String(reply.body(), UTF_8));
        return failure.because(location + ": " + (message.find() ? message.group(1) : "status " + reply.statusCode()));
    }

    /** A file that is fetched in ranges. */
    public record RemoteFile(String location, long getLength, RangedInputStream.Ranges ranges) implements InputFile {
        @Override
        public SeekableInputStream newStream() {
            return new RangedInputStream(location, getLength, ranges);
        }

        @Override
        public boolean exists() {
            return true;
        }
    }
}

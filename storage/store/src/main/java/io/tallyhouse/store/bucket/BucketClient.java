package io.tallyhouse.store.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.io.BaseEncoding;
import com.google.common.util.concurrent.RateLimiter;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.membership.ClusterIdentity;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.store.BucketException;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.store.StoreSettings;
import io.tallyhouse.store.disk.Blocks;
import io.tallyhouse.store.format.Read;
import java.io.Closeable;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.SdkSystemSetting;
import software.amazon.awssdk.core.exception.ApiCallAttemptTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.NoSuchUploadException;
import software.amazon.awssdk.services.s3.model.S3Object;

/** The requests to this cluster's part of the bucket. Each failure is {@code UNAVAILABLE}, and is logged here. */
public final class BucketClient implements Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(BucketClient.class);

    /** A read keeps its connection for as long as its own client takes, so the pool must not be what limits them. */
    private static final int MAX_CONNECTIONS = 10_000;

    private static final Duration UPLOAD_SILENCE = Duration.ofMinutes(1);
    /** A socket's timeout bounds no write, and no answer that trickles. */
    private static final Duration ATTEMPT_LIMIT = Duration.ofMinutes(1);

    private static final Duration BRIEF_LIMIT = Duration.ofMillis(250);
    /** Brief requests do not renew it, or a bucket that is merely slow would seem down for good. */
    private static final Duration OUTAGE_MEMORY = Duration.ofSeconds(30);

    private static final long SLOW_BYTES_PER_SECOND = 1 << 20;
    private static final long SLOWEST_BYTES_PER_SECOND = 16 << 10;
    private static final String PROBE = "probe";
    private static final int ATTEMPTS = 2;
    private static final int WITNESSES = 8;
    private static final int REMEMBERED_DAMAGES = 10_000;
    private static final double WARNINGS_PER_SECOND = 0.1;
    private static final long LEAST_PART_BLOCKS = 512;
    private static final long MAX_PARTS = 10_000;
    private static final String KEY_METADATA = "key";
    private static final String OWNED_METADATA = "owned";

    /**
     * @param key of the object that this is a copy of; empty in one that no node wrote
     * @param byOwner false if release 0.4.0 wrote it, which goes on writing after a takeover
     */
    record Found(long framedSize, String key, Instant storedAt, boolean byOwner) {}

    /** The framed blocks of part of an object. */
    @FunctionalInterface
    interface Source {
        InputStream open(long firstBlock, long endBlock);
    }

    private final BucketAddress address;
    private final Supplier<ClusterIdentity> identity;
    private final Duration attemptLimit;
    private final S3Client reads;
    private final S3Client chores;
    private final Counter failures;
    private final RateLimiter warnings = RateLimiter.create(WARNINGS_PER_SECOND);
    private final Cache<CopyName, Read> damagedRanges =
            CacheBuilder.newBuilder().maximumSize(REMEMBERED_DAMAGES).build();
    private final Cache<CopyName, Long> throttledSince = CacheBuilder.newBuilder()
            .maximumSize(REMEMBERED_DAMAGES)
            .expireAfterAccess(Duration.ofMinutes(5))
            .build();
    /** Halved whenever both attempts at a request run out of time, so that a slow link still gets its uploads through. */
    private final AtomicLong slowBytesPerSecond;

    private volatile BooleanSupplier isOwner = () -> false;
    private volatile @Nullable Long vainWaitNanos;

    public BucketClient(
            BucketAddress address, Supplier<ClusterIdentity> identity, Settings settings, MeterRegistry meters) {
        this(address, identity, settings, meters, ATTEMPT_LIMIT, SLOW_BYTES_PER_SECOND);
    }

    BucketClient(
            BucketAddress address,
            Supplier<ClusterIdentity> identity,
            Settings settings,
            MeterRegistry meters,
            Duration attemptLimit,
            long slowBytesPerSecond) {
        this.address = address;
        this.attemptLimit = attemptLimit;
        this.slowBytesPerSecond = new AtomicLong(slowBytesPerSecond);
        this.identity = identity;
        this.failures = meters.counter("store.bucket.failures");
        Optional<URI> endpoint = settings.get(StoreSettings.BUCKET_ENDPOINT);
        this.reads = client(endpoint, settings.get(StoreSettings.REQUEST_TIMEOUT));
        this.chores = client(endpoint, UPLOAD_SILENCE);
    }

    /** No copy is made, deleted or aborted without this. */
    public void allowChangesIf(BooleanSupplier owner) {
        isOwner = owner;
    }

    public BucketAddress address() {
        return address;
    }

    String urlOf(Object name) {
        return "s3://" + address.bucket() + "/" + keyOf(name);
    }

    /** Without the right to list, S3 answers 403 for an object that is absent. */
    void requireListable() {
        call(() -> reads.listObjectsV2(request ->
                request.bucket(address.bucket()).prefix(address.prefix()).maxKeys(1)));
    }

    void requireWritable() {
        writeMark(PROBE, "");
        remove(PROBE);
    }

    Optional<Found> find(Object name) {
        return call(() -> {
            try {
                HeadObjectResponse head = reads.headObject(
                        request -> request.bucket(address.bucket()).key(keyOf(name)));
                // A proxy may change the case of a header's name, and the SDK keeps it.
                String key = head.metadata().entrySet().stream()
                        .filter(entry -> entry.getKey().equalsIgnoreCase(KEY_METADATA))
                        .map(Map.Entry::getValue)
                        .findAny()
                        .orElse("");
                return Optional.of(new Found(
                        head.contentLength(),
                        BaseEncoding.base64Url().canDecode(key)
                                ? new String(BaseEncoding.base64Url().decode(key), UTF_8)
                                : "",
                        Objects.requireNonNullElse(head.lastModified(), Instant.MAX),
                        head.metadata().keySet().stream().anyMatch(OWNED_METADATA::equalsIgnoreCase)));
            } catch (NoSuchKeyException absent) {
                return Optional.empty();
            }
        });
    }

    ResponseInputStream<?> open(CopyName name, long from, long to, boolean brief) {
        ResponseInputStream<?> response = call(() -> reads.getObject(request -> {
            request.bucket(address.bucket()).key(keyOf(name)).range("bytes=" + from + "-" + (to - 1));
            if (brief) {
                request.overrideConfiguration(call -> call.apiCallTimeout(BRIEF_LIMIT));
            }
        }));
        vainWaitNanos = null;
        return response;
    }

    Duration timeToMove(long bytes) {
        return attemptLimit.plusSeconds(bytes / slowBytesPerSecond.get());
    }

    /** The bucket's keys of a few other objects. Copies sort before marks. */
    List<String> otherThan(CopyName name) {
        return call(() -> reads.listObjectsV2(request ->
                        request.bucket(address.bucket()).prefix(keyOf("")).maxKeys(WITNESSES)))
                .contents()
                .stream()
                .map(S3Object::key)
                .filter(key -> !key.equals(keyOf(name)) && !key.endsWith("/"))
                .toList();
    }

    boolean canRead(String bucketKey) {
        try {
            call(() -> reads.getObjectAsBytes(request -> {
                request.bucket(address.bucket()).key(bucketKey);
                // A mark is empty, and so has no range.
                nameOf(bucketKey).ifPresent(_ -> request.range("bytes=0-0"));
            }));
            return true;
        } catch (RequestException _) {
            return false;
        }
    }

    void noteVainWait(RequestException failure) {
        boolean unreachable = Throwables.getCausalChain(failure).stream()
                .anyMatch(cause -> cause instanceof SdkException && !(cause instanceof NoSuchKeyException));
        if (unreachable && !Thread.currentThread().isInterrupted()) {
            vainWaitNanos = System.nanoTime();
        }
    }

    /** Whether a read has lately failed for all its time, and none has succeeded since. */
    boolean seemsDown() {
        Long nanos = vainWaitNanos;
        return nanos != null && System.nanoTime() - nanos < OUTAGE_MEMORY.toNanos();
    }

    Optional<String> readMark(String name) {
        return find(name).map(Found::key);
    }

    List<String> marksUnder(String prefix) {
        return call(() ->
                reads
                        .listObjectsV2Paginator(
                                request -> request.bucket(address.bucket()).prefix(keyOf(prefix)))
                        .contents()
                        .stream()
                        .map(object -> object.key().substring(keyOf("").length()))
                        .filter(name -> !name.endsWith("/"))
                        .toList());
    }

    boolean hasCopies() {
        return call(() ->
                reads
                        .listObjectsV2Paginator(
                                request -> request.bucket(address.bucket()).prefix(keyOf("")))
                        .contents()
                        .stream()
                        .anyMatch(object -> nameOf(object.key()).isPresent()));
    }

    /** A mark is empty, so that whatever has a size in the bucket is data. Its text lies where a copy's key does. */
    void writeMark(String name, String text) {
        call(() -> reads.putObject(
                request -> request.bucket(address.bucket()).key(keyOf(name)).metadata(metadataWith(text)),
                RequestBody.empty()));
    }

    void upload(CopyName name, String key, long size, Source source) {
        requireOwner();
        Map<String, String> metadata = new HashMap<>(metadataWith(key));
        metadata.put(OWNED_METADATA, "true");
        long blocks = Blocks.count(size);
        long partBlocks = Math.max(LEAST_PART_BLOCKS, Math.ceilDiv(blocks, MAX_PARTS));
        AwsRequestOverrideConfiguration bounded = AwsRequestOverrideConfiguration.builder()
                .apiCallAttemptTimeout(timeToMove(Math.min(blocks, partBlocks) * Blocks.BLOCK_BYTES))
                .build();
        if (blocks <= partBlocks) {
            call(() -> chores.putObject(
                    request -> request.bucket(address.bucket())
                            .key(keyOf(name))
                            .metadata(metadata)
                            .overrideConfiguration(bounded),
                    body(source, size, 0, blocks)));
            return;
        }
        String upload = call(() -> chores.createMultipartUpload(request ->
                        request.bucket(address.bucket()).key(keyOf(name)).metadata(metadata)))
                .uploadId();
        try {
            List<CompletedPart> parts = new ArrayList<>();
            for (long first = 0; first < blocks; first += partBlocks) {
                int number = parts.size() + 1;
                RequestBody body = body(source, size, first, Math.min(blocks, first + partBlocks));
                String tag = call(() -> chores.uploadPart(
                                request -> request.bucket(address.bucket())
                                        .key(keyOf(name))
                                        .uploadId(upload)
                                        .partNumber(number)
                                        .overrideConfiguration(bounded),
                                body))
                        .eTag();
                parts.add(CompletedPart.builder().partNumber(number).eTag(tag).build());
            }
            call(() -> chores.completeMultipartUpload(request -> request.bucket(address.bucket())
                    .key(keyOf(name))
                    .uploadId(upload)
                    .multipartUpload(whole -> whole.parts(parts))
                    .overrideConfiguration(bounded)));
        } catch (RequestException failure) {
            try {
                abort(keyOf(name), upload);
            } catch (RequestException leftToTheCollector) {
                failure.addSuppressed(leftToTheCollector);
            }
            throw failure;
        }
    }

    void delete(CopyName name) {
        requireOwner();
        remove(name);
    }

    /** Those of a placement group's copies that pass the test. Objects of other names are not ours. */
    List<CopyName> list(int group, Predicate<CopyName> wanted) {
        return call(() -> chores
                .listObjectsV2Paginator(
                        request -> request.bucket(address.bucket()).prefix(keyOf(group + "/")))
                .contents()
                .stream()
                .flatMap(object -> nameOf(object.key()).stream())
                .filter(wanted)
                .toList());
    }

    /** The parts of an upload that never ended show in no listing of objects. */
    void abortUploads(int group, Predicate<CopyName> unwanted) {
        abortUploadsUnder(group + "/", name -> name.group() == group && unwanted.test(name));
    }

    /** MinIO lists uploads only by their whole names. */
    void abortUploads(CopyName name) {
        abortUploadsUnder(name.toString(), name::equals);
    }

    private void abortUploadsUnder(String prefix, Predicate<CopyName> unwanted) {
        call(() -> chores
                        .listMultipartUploadsPaginator(
                                request -> request.bucket(address.bucket()).prefix(keyOf(prefix)))
                        .uploads()
                        .stream()
                        .filter(upload -> nameOf(upload.key()).filter(unwanted).isPresent())
                        .toList())
                .forEach(upload -> abort(upload.key(), upload.uploadId()));
    }

    private void abort(String bucketKey, String upload) {
        requireOwner();
        call(() -> {
            try {
                return chores.abortMultipartUpload(request ->
                        request.bucket(address.bucket()).key(bucketKey).uploadId(upload));
            } catch (NoSuchUploadException abortedByAnotherHolder) {
                return upload;
            }
        });
    }

    private void remove(Object name) {
        call(() ->
                reads.deleteObject(request -> request.bucket(address.bucket()).key(keyOf(name))));
    }

    private void requireOwner() {
        if (!isOwner.getAsBoolean()) {
            throw Failure.UNAVAILABLE.because("this cluster has not shown that the files in the bucket are its own");
        }
    }

    RequestException failure(Exception problem) {
        return failure(
                problem instanceof NoSuchKeyException ? "has lost this one" : "cannot be used for now",
                String.valueOf(problem.getMessage()),
                problem);
    }

    /** Where this node's reads have last met damage in each copy, or failed for all their time. */
    Map<CopyName, Read> damagedRanges() {
        return damagedRanges.asMap();
    }

    /** When the checks of each copy began to fail, in nanoseconds. */
    Map<CopyName, Long> throttledSince() {
        return throttledSince.asMap();
    }

    RequestException damage(CopyName name) {
        return failure("gave damaged bytes", urlOf(name) + " is damaged", null);
    }

    /** Also ends the requests that are under way. */
    @Override
    public void close() {
        reads.close();
        chores.close();
    }

    private RequestException failure(String trouble, String detail, @Nullable Exception problem) {
        failures.increment();
        if (warnings.tryAcquire()) {
            LOG.warn("A request to the bucket {} failed: {}", address, detail);
        }
        return BucketException.unavailable("the bucket that keeps older files " + trouble, detail, problem);
    }

    private String keyOf(Object name) {
        if (!identity.get().isKnown()) {
            throw Failure.UNAVAILABLE.because("the cluster has no id yet");
        }
        return address.prefix() + identity.get().id() + "/" + name;
    }

    private Optional<CopyName> nameOf(String bucketKey) {
        String own = keyOf("");
        return bucketKey.startsWith(own) ? CopyName.parse(bucketKey.substring(own.length())) : Optional.empty();
    }

    /** A client that has been closed throws either of the last two. */
    private <T> T call(Supplier<T> request) {
        try {
            return request.get();
        } catch (SdkException | UncheckedIOException | IllegalStateException | RejectedExecutionException problem) {
            if (problem instanceof ApiCallAttemptTimeoutException) {
                slowBytesPerSecond.updateAndGet(pace -> Math.max(pace / 2, SLOWEST_BYTES_PER_SECOND));
            }
            throw failure(problem);
        }
    }

    private static Map<String, String> metadataWith(String key) {
        return key.isEmpty()
                ? Map.of()
                : Map.of(KEY_METADATA, BaseEncoding.base64Url().encode(key.getBytes(UTF_8)));
    }

    private static RequestBody body(Source source, long size, long firstBlock, long endBlock) {
        long bytes = Math.min(size, endBlock * Blocks.BLOCK_BYTES) - firstBlock * Blocks.BLOCK_BYTES;
        return RequestBody.fromContentProvider(
                () -> source.open(firstBlock, endBlock), Blocks.framedSize(bytes), "application/octet-stream");
    }

    private S3Client client(Optional<URI> endpoint, Duration silence) {
        try {
            return BucketAddress.client(endpoint, SdkSystemSetting.AWS_REGION.getStringValue())
                    .httpClientBuilder(Apache5HttpClient.builder()
                            .maxConnections(MAX_CONNECTIONS)
                            .socketTimeout(silence))
                    .overrideConfiguration(client -> client.apiCallAttemptTimeout(attemptLimit)
                            .retryStrategy(retries -> retries.maxAttempts(ATTEMPTS)))
                    .build();
        } catch (SdkException problem) {
            throw new IllegalArgumentException(
                    "cannot use the bucket %s: %s".formatted(address, problem.getMessage()), problem);
        }
    }
}

package io.tallyhouse.backup.repository;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.tallyhouse.model.Failure;
import io.tallyhouse.store.bucket.BucketAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.ApiCallTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.exception.SdkServiceException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.MetadataDirective;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.utils.Md5Utils;

/** Backups under a prefix of an S3 bucket. The SDK finds the keys, in its usual places. */
public final class BucketStorage implements FileStorage {
    /** A socket's timeout bounds no write, and no answer that trickles. */
    private static final Duration FIRST_LIMIT = Duration.ofMinutes(1);
    /** Each has twice the time of the one before, so that a slow link still gets its files through. */
    private static final int TRIES = 3;

    private static final long SLOW_BYTES_PER_SECOND = 1 << 20;

    private static final Duration THROTTLING_PATIENCE = Duration.ofMinutes(5);
    /** The command copies what a node gives up on. */
    private static final Duration NODES_THROTTLING_PATIENCE = Duration.ofSeconds(30);

    private static final Set<Integer> PASSING_STATUSES = Set.of(429, 500, 502, 503, 504);
    private static final Duration FIRST_PAUSE = Duration.ofMillis(250);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(10);

    private final Duration firstLimit;
    private final Duration patience;
    private final S3Client s3;
    private final String bucket;
    private final String prefix;

    /** @param endpoint of a server other than Amazon's, to which the region is us-east-1 unless one is given */
    public BucketStorage(String location, Optional<URI> endpoint, Optional<String> region) {
        this(location, endpoint, region, FIRST_LIMIT);
    }

    BucketStorage(String location, Optional<URI> endpoint, Optional<String> region, Duration firstLimit) {
        this.firstLimit = firstLimit;
        patience = THROTTLING_PATIENCE;
        BucketAddress address = addressOf(location);
        bucket = address.bucket();
        prefix = address.prefix();
        try {
            s3 = call(
                    "reach", "", 0, _ -> BucketAddress.client(endpoint, region).build());
        } catch (IllegalArgumentException malformed) {
            throw Failure.INVALID.because(String.valueOf(malformed.getMessage()), malformed);
        }
    }

    private BucketStorage(BucketStorage sharing, BucketAddress address) {
        firstLimit = sharing.firstLimit;
        patience = NODES_THROTTLING_PATIENCE;
        s3 = sharing.s3;
        bucket = address.bucket();
        prefix = address.prefix();
    }

    /** Another place on the same server. It shares this one's connections, so do not close it. */
    public BucketStorage beside(String location) {
        return new BucketStorage(this, addressOf(location));
    }

    /** The server copies the object at that {@code s3://} URL, without its metadata. */
    void copy(String url, String name, long bytes) {
        String from = addressOf(url).bucket();
        String key = url.substring(("s3://" + from + "/").length());
        call(
                "write",
                name,
                bytes,
                limit -> s3.copyObject(request -> request.overrideConfiguration(limit)
                        .sourceBucket(from)
                        .sourceKey(key)
                        .destinationBucket(bucket)
                        .destinationKey(prefix + name)
                        .metadataDirective(MetadataDirective.REPLACE)));
    }

    @Override
    public void put(String name, byte[] content) {
        // A bucket with Object Lock refuses an upload that has no checksum, and every server knows this one.
        String md5 = Md5Utils.md5AsBase64(content);
        call(
                "write",
                name,
                content.length,
                limit -> s3.putObject(
                        request -> request.overrideConfiguration(limit)
                                .bucket(bucket)
                                .key(prefix + name)
                                .contentMD5(md5),
                        RequestBody.fromBytes(content)));
    }

    @Override
    public Optional<byte[]> get(String name) {
        return get(name, 0, null);
    }

    @Override
    public Optional<byte[]> get(String name, long offset, int length) {
        return get(name, length, range(offset, length));
    }

    private Optional<byte[]> get(String name, int knownBytes, @Nullable String range) {
        return call("read", name, knownBytes, limit -> {
            try {
                return Optional.of(s3.getObjectAsBytes(request -> request.overrideConfiguration(limit)
                                .bucket(bucket)
                                .key(prefix + name)
                                .range(range))
                        .asByteArrayUnsafe());
            } catch (NoSuchKeyException absent) {
                return Optional.empty();
            }
        });
    }

    /** @param tag changes when the object is replaced */
    public record Version(long sizeBytes, String tag) {}

    public Optional<Version> find(String name) {
        return call("read", name, 0, limit -> {
            try {
                HeadObjectResponse head = s3.headObject(request ->
                        request.overrideConfiguration(limit).bucket(bucket).key(prefix + name));
                return Optional.of(new Version(head.contentLength(), head.eTag()));
            } catch (NoSuchKeyException absent) {
                return Optional.empty();
            }
        });
    }

    /** Fails if the object is no longer that version. */
    public byte[] read(String name, Version version, long offset, int length) {
        return call(
                "read",
                name,
                length,
                limit -> s3.getObjectAsBytes(request -> request.overrideConfiguration(limit)
                                .bucket(bucket)
                                .key(prefix + name)
                                .ifMatch(version.tag())
                                .range(range(offset, length)))
                        .asByteArrayUnsafe());
    }

    @Override
    public NavigableMap<String, Long> list(String directory) {
        return call("list", directory, 0, limit -> {
            NavigableMap<String, Long> sizes = new TreeMap<>();
            s3.listObjectsV2Paginator(request ->
                            request.overrideConfiguration(limit).bucket(bucket).prefix(prefix + directory))
                    .contents()
                    .forEach(object -> sizes.put(object.key().substring(prefix.length()), object.size()));
            return sizes;
        });
    }

    @Override
    public void delete(String name) {
        call(
                "delete",
                name,
                0,
                limit -> s3.deleteObject(request ->
                        request.overrideConfiguration(limit).bucket(bucket).key(prefix + name)));
    }

    @Override
    public String location() {
        return "s3://" + bucket + "/" + prefix;
    }

    @Override
    public void close() {
        s3.close();
    }

    private static boolean mayPass(SdkException problem) {
        return problem instanceof SdkServiceException answer && PASSING_STATUSES.contains(answer.statusCode());
    }

    private static String range(long offset, int length) {
        return "bytes=" + offset + "-" + (offset + length - 1);
    }

    private static BucketAddress addressOf(String location) {
        try {
            return BucketAddress.parse(location);
        } catch (IllegalArgumentException malformed) {
            throw Failure.INVALID.because(
                    location + " is neither a directory nor of the form s3://bucket/prefix", malformed);
        }
    }

    /** Every request here is safe to repeat. The limit covers the SDK's own retries too. */
    private <T> T call(String verb, String name, long bytes, Function<AwsRequestOverrideConfiguration, T> request) {
        Duration limit = firstLimit.plusSeconds(bytes / SLOW_BYTES_PER_SECOND);
        Stopwatch waited = Stopwatch.createStarted();
        int timeouts = 0;
        for (Duration pause = FIRST_PAUSE; ; pause = Comparators.min(pause.multipliedBy(2), LONGEST_PAUSE)) {
            try {
                return request.apply(AwsRequestOverrideConfiguration.builder()
                        .apiCallTimeout(limit)
                        .build());
            } catch (SdkException problem) {
                if (problem instanceof ApiCallTimeoutException && ++timeouts < TRIES) {
                    limit = limit.multipliedBy(2);
                } else if (mayPass(problem)
                        && waited.elapsed().compareTo(patience) < 0
                        && !Thread.currentThread().isInterrupted()) {
                    LockSupport.parkNanos(pause.toNanos());
                } else {
                    throw new UncheckedIOException(new IOException(
                            "cannot %s %s%s: %s".formatted(verb, location(), name, problem.getMessage()), problem));
                }
            }
        }
    }
}

package io.tallyhouse.backup.repository;

import io.tallyhouse.model.Failure;
import io.tallyhouse.store.bucket.BucketAddress;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;

/** Backups under a prefix of an S3 bucket. The SDK finds the keys, in its usual places. */
public final class BucketStorage implements FileStorage {
    private final S3Client s3;
    private final String bucket;
    private final String prefix;

    /** @param endpoint of a server other than Amazon's, to which the region is us-east-1 unless one is given */
    public BucketStorage(String location, Optional<URI> endpoint, Optional<String> region) {
        BucketAddress address;
        try {
            address = BucketAddress.parse(location);
        } catch (IllegalArgumentException malformed) {
            throw Failure.INVALID.because(
                    location + " is neither a directory nor of the form s3://bucket/prefix", malformed);
        }
        bucket = address.bucket();
        prefix = address.prefix();
        try {
            s3 = call("reach", "", BucketAddress.client(endpoint, region)::build);
        } catch (IllegalArgumentException malformed) {
            throw Failure.INVALID.because(String.valueOf(malformed.getMessage()), malformed);
        }
    }

    @Override
    public void put(String name, byte[] content) {
        call(
                "write",
                name,
                () -> s3.putObject(
                        request -> request.bucket(bucket).key(prefix + name), RequestBody.fromBytes(content)));
    }

    @Override
    public Optional<byte[]> get(String name) {
        return call("read", name, () -> {
            try {
                return Optional.of(
                        s3.getObjectAsBytes(request -> request.bucket(bucket).key(prefix + name))
                                .asByteArrayUnsafe());
            } catch (NoSuchKeyException absent) {
                return Optional.empty();
            }
        });
    }

    /** @param tag changes when the object is replaced */
    public record Version(long sizeBytes, String tag) {}

    public Optional<Version> find(String name) {
        return call("read", name, () -> {
            try {
                HeadObjectResponse head =
                        s3.headObject(request -> request.bucket(bucket).key(prefix + name));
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
                () -> s3.getObjectAsBytes(request -> request.bucket(bucket)
                                .key(prefix + name)
                                .ifMatch(version.tag())
                                .range("bytes=" + offset + "-" + (offset + length - 1)))
                        .asByteArrayUnsafe());
    }

    @Override
    public NavigableMap<String, Long> list(String directory) {
        return call("list", directory, () -> {
            NavigableMap<String, Long> sizes = new TreeMap<>();
            s3.listObjectsV2Paginator(request -> request.bucket(bucket).prefix(prefix + directory))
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
                () -> s3.deleteObject(request -> request.bucket(bucket).key(prefix + name)));
    }

    @Override
    public String location() {
        return "s3://" + bucket + "/" + prefix;
    }

    @Override
    public void close() {
        s3.close();
    }

    private <T> T call(String verb, String name, Supplier<T> request) {
        try {
            return request.get();
        } catch (SdkException problem) {
            throw new UncheckedIOException(new IOException(
                    "cannot %s %s%s: %s".formatted(verb, location(), name, problem.getMessage()), problem));
        }
    }
}

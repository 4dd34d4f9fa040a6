package io.tallyhouse.model.store;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Write-once objects, reachable from any node. Calls block, and fail with a {@link
 * io.tallyhouse.model.RequestException}: {@code UNAVAILABLE} when too few nodes answer to be sure.
 */
public interface ObjectStore {
    /** The longest key in UTF-8 bytes, as in S3. */
    int MAX_KEY_BYTES = 1024;

    /** Where queries' results lie: the only objects that belong to no table. Workers delete and sweep them. */
    String QUERY_RESULTS = "results/";

    /**
     * Streams {@code content} to its end and returns once the object exists. If reading it throws, nothing is stored
     * and the exception reaches the caller, so a stream can verify a checksum at its end.
     *
     * <p>Writing the same bytes to an existing key returns that object, since clients resend after a lost reply.
     * Other bytes fail with {@code ALREADY_EXISTS}, and then no read ever returns them. After {@code UNKNOWN} one may.
     *
     * @param md5 asked once the content has ended, and kept with a new object
     */
    StoredObject put(String key, InputStream content, Supplier<ByteString> md5);

    /** Keeps no MD5, which is slow to compute and matters only to an S3 client that uploads. */
    default StoredObject put(String key, InputStream content) {
        return put(key, content, ByteString::empty);
    }

    /**
     * {@link #put} without blocking, which spares a small object a thread. The caller must not change {@code content}
     * afterwards. The result may complete on a thread that must not block.
     */
    default CompletableFuture<StoredObject> beginPut(String key, byte[] content, ByteString md5) {
        return CompletableFuture.supplyAsync(
                () -> put(key, new ByteArrayInputStream(content), () -> md5), Thread::startVirtualThread);
    }

    /**
     * {@link #put} for a restore: the object gets the write id and time that another cluster gave it, since the restored
     * catalog knows it by those. Nothing may delete the key meanwhile. Content that does not match is {@code INVALID}.
     */
    default StoredObject putBack(StoredObject original, InputStream content) {
        throw Failure.UNSUPPORTED.because("this store cannot be restored into");
    }

    /** The keys that are cheapest to put through this node. It never blocks. */
    default HomeGroups homeGroups() {
        return HomeGroups.ALL;
    }

    /** Whether an upload of this time may be trusted to have outlived lost disks, without a look-up. It never blocks. */
    default boolean hasLostNothingFrom(long writtenAtMs) {
        return true;
    }

    /** One answer a key, in order. An object that is reported is safe to commit. */
    List<Optional<StoredObject>> statAll(List<String> keys);

    default Optional<StoredObject> stat(String key) {
        return statAll(List.of(key)).getFirst();
    }

    /** The same for a reader, which needs one copy and so does not wait for a second to be made. */
    default List<Optional<StoredObject>> findAll(List<String> keys) {
        return statAll(keys);
    }

    default Optional<StoredObject> find(String key) {
        return findAll(List.of(key)).getFirst();
    }

    /** For a reader that wants the bytes next, which may come with the answer. */
    default Optional<FoundObject> findToRead(String key) {
        return find(key).map(FoundObject::stored);
    }

    /** As {@link #findAll} for an audit, which gets nothing for an object whose copies are all known to be damaged or gone. */
    default List<Optional<StoredObject>> findIntact(List<String> keys) {
        return findAll(keys);
    }

    /** Checksummed bytes of exactly this write, from any copy; {@code NOT_FOUND} if it has been deleted. */
    InputStream read(StoredObject object, long offset, long length);

    /** The same, but it does not wait for a bucket that another read has just waited for in vain. */
    default InputStream readHurriedly(StoredObject object, long offset, long length) {
        return read(object, offset, length);
    }

    /** The {@code s3://} URL of this write's checksummed blocks, if they have moved to the bucket. */
    default Optional<String> urlInBucket(StoredObject object) {
        return Optional.empty();
    }

    /** All the bytes of one write, in memory; {@code NOT_FOUND} unless the key holds that write, with that size. */
    default ByteString readWhole(SizedVersion version) {
        StoredObject object = find(version.key())
                .filter(found -> found.writeId() == version.writeId() && found.size() == version.size())
                .orElseThrow(() -> Failure.NOT_FOUND.because("the store does not have " + version.key()));
        try (InputStream content = read(object, 0, object.size())) {
            return ByteString.readFrom(content);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    /**
     * {@link #readWhole} for many small writes, in order and in few messages. It is no check that they exist: a write
     * that has been deleted is still returned by a holder that has yet to hear of that.
     */
    default List<ByteString> readAll(List<SizedVersion> versions) {
        return versions.stream().map(this::readWhole).toList();
    }

    /** Up to {@code limit} objects under {@code prefix} with keys above {@code after}, in UTF-8 byte order. */
    List<StoredObject> list(String prefix, String after, int limit);

    /** Deletes these writes for good. A key that is absent or holds another write is left alone. */
    void deleteAll(List<ObjectVersion> versions);
}

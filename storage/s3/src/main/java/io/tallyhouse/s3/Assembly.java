package io.tallyhouse.s3;

import com.google.common.io.ByteSource;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.s3.payload.TailStream;
import io.tallyhouse.s3.payload.VerifiedStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins an upload's parts into their object. Any node may run it, any number of times, also at once.
 *
 * @param wantsNewKey the request has {@code If-None-Match: *}. Only other bytes fail that, since the same may be a resend's
 */
record Assembly(ObjectStore store, Completion completion, boolean wantsNewKey) {
    private static final Logger LOG = LoggerFactory.getLogger(Assembly.class);

    /** @param tail the object's last bytes, if they passed through */
    record Joined(StoredObject object, ByteString tail) {}

    Joined run() throws IOException {
        List<String> keys = new ArrayList<>();
        completion.parts().forEach(part -> keys.add(part.key()));
        keys.add(completion.key());
        List<Optional<StoredObject>> found = store.findAll(keys);
        if (found.getLast()
                .filter(existing -> existing.size() != completion.size())
                .isPresent()) {
            throw keyTaken();
        }
        List<StoredObject> parts = found.subList(0, completion.parts().size()).stream()
                .flatMap(Optional::stream)
                .toList();
        Joined joined = parts.size() == completion.parts().size() ? join(parts) : earlierResult();
        try {
            store.deleteAll(parts.stream().map(StoredObject::version).toList());
        } catch (RequestException failed) {
            LOG.debug("Left the parts of {} to the orphan sweep: {}", completion.key(), failed.getMessage());
        }
        return joined;
    }

    private Joined join(List<StoredObject> parts) throws IOException {
        try (InputStream content = verified(
                index -> store.read(parts.get(index), 0, parts.get(index).size()))) {
            TailStream watched = new TailStream(content);
            StoredObject object = store.put(completion.key(), watched);
            return new Joined(object, UnsafeByteOperations.unsafeWrap(watched.tail()));
        } catch (RequestException failed) {
            if (failed.failure() == Failure.ALREADY_EXISTS) {
                throw keyTaken();
            }
            if (failed.failure() != Failure.NOT_FOUND) {
                throw failed;
            }
            // A resend of this request has finished first and deleted the parts under us.
            return earlierResult();
        }
    }

    /** Without the parts, the object is ours if its bytes are those that their tags describe. */
    private Joined earlierResult() throws IOException {
        StoredObject object = store.stat(completion.key())
                .orElseThrow(
                        () -> S3Error.INVALID_PART.because("a part was never uploaded, or the upload was aborted"));
        long[] offsets = new long[completion.parts().size() + 1];
        for (int index = 0; index < completion.parts().size(); index++) {
            offsets[index + 1] = offsets[index] + completion.parts().get(index).size();
        }
        if (object.size() != completion.size()) {
            throw keyTaken();
        }
        try (InputStream content =
                verified(index -> store.read(object, offsets[index], offsets[index + 1] - offsets[index]))) {
            content.transferTo(OutputStream.nullOutputStream());
        } catch (S3Exception otherBytes) {
            throw keyTaken();
        }
        return new Joined(object, ByteString.EMPTY);
    }

    private S3Exception keyTaken() {
        return wantsNewKey ? ObjectWrites.keyExists() : S3Exception.keyTaken();
    }

    /** All parts in order, opened one at a time. */
    private InputStream verified(IntFunction<InputStream> openPart) throws IOException {
        List<ByteSource> sources = IntStream.range(0, completion.parts().size())
                .<ByteSource>mapToObj(index -> new ByteSource() {
                    @Override
                    public InputStream openStream() {
                        Completion.Part part = completion.parts().get(index);
                        return new VerifiedStream(openPart.apply(index), part.size(), part.checksums());
                    }
                })
                .toList();
        return new VerifiedStream(ByteSource.concat(sources).openStream(), completion.size(), completion.checksums());
    }
}

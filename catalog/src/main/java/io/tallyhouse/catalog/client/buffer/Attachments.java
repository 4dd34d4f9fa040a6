package io.tallyhouse.catalog.client.buffer;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.protocol.tables.AttachedFile;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Attachment;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.ObjectVersion;
import io.tallyhouse.model.store.StoredObject;
import java.io.InputStream;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A commit's attached files before it lands. To the checks of their footers it is a store that holds just those. */
public final class Attachments implements ObjectStore {
    private final Map<String, AttachedFile> byPath = new HashMap<>();

    public Attachments(Commit commit, RandomGenerator random) {
        for (Attachment each : commit.getAttachmentsList()) {
            byPath.put(
                    each.getPath(),
                    AttachedFile.newBuilder()
                            .setWriteId(random.nextLong() | 1)
                            .setSize(each.getContent().size())
                            .setCrc32C(AttachedReader.checksum(each.getContent()))
                            .setContent(each.getContent())
                            .build());
        }
    }

    /** The same commit with its files in the store instead. It blocks. */
    public static Commit storeAll(TableId table, Commit commit, ObjectStore store) {
        Commit.Builder stored = commit.toBuilder().clearAttachments();
        try {
            commit.getAttachmentsList().stream()
                    .map(file -> store.beginPut(
                            TablePaths.key(table, file.getPath()),
                            file.getContent().toByteArray(),
                            ByteString.EMPTY))
                    .toList()
                    .stream()
                    .map(Futures::await)
                    .forEach(object -> stored.addKnownUploadsBuilder()
                            .setPath(TablePaths.pathOfKey(object.key()))
                            .setWriteId(object.writeId())
                            .setWrittenAtMs(object.writtenAtMs()));
        } catch (RequestException failed) {
            // Whatever became of the file, the commit has not begun.
            throw failed.failure() == Failure.UNKNOWN
                    ? Failure.UNAVAILABLE.because("the file could not be stored", failed)
                    : failed;
        }
        return stored.build();
    }

    public Map<String, AttachedFile> byPath() {
        return byPath;
    }

    @Override
    public List<Optional<StoredObject>> statAll(List<String> keys) {
        return keys.stream()
                .map(key -> file(key)
                        .map(file -> new StoredObject(key, file.getWriteId(), file.getSize(), 0, file.getCrc32C())))
                .toList();
    }

    @Override
    public InputStream read(StoredObject object, long offset, long length) {
        return file(object.key())
                .orElseThrow()
                .getContent()
                .substring((int) offset, (int) (offset + length))
                .newInput();
    }

    @Override
    public StoredObject put(String key, InputStream content, Supplier<ByteString> md5) {
        throw new UnsupportedOperationException();
    }

    @Override
    public List<StoredObject> list(String prefix, String after, int limit) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void deleteAll(List<ObjectVersion> versions) {
        throw new UnsupportedOperationException();
    }

    private Optional<AttachedFile> file(String key) {
        return Optional.ofNullable(byPath.get(TablePaths.pathOfKey(key)));
    }
}

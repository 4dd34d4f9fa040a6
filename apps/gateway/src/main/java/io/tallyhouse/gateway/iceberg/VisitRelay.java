package io.tallyhouse.gateway.iceberg;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.iceberg.IcebergRefusals;
import io.tallyhouse.iceberg.render.ManifestLists;
import io.tallyhouse.iceberg.visit.NotedUpload;
import io.tallyhouse.iceberg.visit.RenderedFile;
import io.tallyhouse.iceberg.visit.RenderedRead;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.store.FoundObject;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.runtime.scheduler.LongWait;
import io.tallyhouse.runtime.scheduler.Scheduler;
import io.tallyhouse.runtime.scheduler.WorkLine;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps an engine's visit on the node that served its load, even if a balancer sends its S3 requests elsewhere. That node has
 * what a list is rendered from, and needs the list and the uploads for the commit. This only saves work, so any node can do
 * without it. See journal/design/engine-visits.md.
 */
public final class VisitRelay implements RenderedObjects {
    private static final String STILL_RENDERING = "another node is still rendering the table's manifest list";
    private static final CompletableFuture<Boolean> NONE_OPEN = CompletableFuture.completedFuture(true);

    private record Read(String node, TableId table, String path, String userAgent) {}

    private final RenderedObjects local;
    private final Transport transport;
    private final Scheduler scheduler;

    /** The other node cannot tell that a client has left, so its next try first waits for the call that is still open. */
    private final Map<Read, CompletableFuture<Boolean>> open = new ConcurrentHashMap<>();

    private VisitRelay(RenderedObjects local, Transport transport, Scheduler scheduler) {
        this.local = local;
        this.transport = transport;
        this.scheduler = scheduler;
    }

    public static RenderedObjects over(Transport transport, RenderedObjects local, Scheduler scheduler) {
        VisitRelay relay = new VisitRelay(local, transport, scheduler);
        transport.onCall(
                Service.ENGINE_VISITS, (_, read) -> relay.serve(StoredMessages.parse(RenderedRead.parser(), read)));
        transport.onMessage(Service.ENGINE_VISITS, (_, bytes) -> {
            NotedUpload upload = StoredMessages.parse(NotedUpload.parser(), bytes);
            local.noteUpload(upload.getKey(), upload.getReceipt(), upload.getContent());
        });
        return relay;
    }

    @Override
    public Optional<FoundObject> resolve(TableId table, String path, String userAgent) {
        return local.resolve(table, path, userAgent);
    }

    @Override
    public RenderedObjects on(String visitNode) {
        return reaches(transport, visitNode) ? new Remote(visitNode) : local;
    }

    static boolean reaches(Transport transport, String otherNode) {
        return !otherNode.isEmpty()
                && !otherNode.equals(transport.self())
                && transport.has(Change.ENGINE_VISITS)
                && transport.isConnected(otherNode);
    }

    /** A large rendering must not be begun twice, so it waits long. A call to a node that has gone silent ends by itself. */
    static CompletableFuture<ByteString> ask(
            Transport transport, String node, TableId table, String path, String userAgent) {
        RenderedRead read = RenderedRead.newBuilder()
                .setTableUuid(table.toString())
                .setPath(path)
                .setUserAgent(userAgent)
                .build();
        return transport.call(node, Service.ENGINE_VISITS, read.toByteString(), LongWait.LONGEST);
    }

    static Optional<FoundObject> await(CompletableFuture<ByteString> asked) {
        ByteString reply = LongWait.on(asked, STILL_RENDERING);
        return Optional.of(StoredMessages.parse(RenderedFile.parser(), reply))
                .filter(file -> !file.getKey().isEmpty())
                .map(VisitRelay::decode);
    }

    /** The caller's job has had its turn, and bounds how many of these there are. */
    private CompletableFuture<ByteString> serve(RenderedRead read) {
        TableId table = TableId.fromUuid(UUID.fromString(read.getTableUuid())).orElseThrow();
        return scheduler.proceed(
                new WorkLine(table.tenant(), WorkLine.RENDERING),
                () -> local.resolve(table, read.getPath(), read.getUserAgent())
                        .map(VisitRelay::encode)
                        .orElse(RenderedFile.getDefaultInstance())
                        .toByteString());
    }

    private static RenderedFile encode(FoundObject found) {
        StoredObject object = found.object();
        RenderedFile.Builder file = RenderedFile.newBuilder()
                .setKey(object.key())
                .setWriteId(object.writeId())
                .setSizeBytes(object.size())
                .setWrittenAtMs(object.writtenAtMs())
                .setCrc32C(object.crc32c());
        Optional.ofNullable(found.bytes()).ifPresent(file::setContent);
        return file.build();
    }

    private static FoundObject decode(RenderedFile file) {
        return new FoundObject(
                new StoredObject(
                        file.getKey(), file.getWriteId(), file.getSizeBytes(), file.getWrittenAtMs(), file.getCrc32C()),
                file.hasContent() ? file.getContent() : null);
    }

    private final class Remote implements RenderedObjects {
        private final String node;

        Remote(String node) {
            this.node = node;
        }

        @Override
        public Optional<FoundObject> resolve(TableId table, String path, String userAgent) {
            if (!ManifestLists.mayBeDerived(path)) {
                return local.resolve(table, path, userAgent);
            }
            Read read = new Read(node, table, path, userAgent);
            // Its answer is from before this request, so that is not passed on.
            LongWait.on(open.getOrDefault(read, NONE_OPEN), STILL_RENDERING);
            CompletableFuture<ByteString> asked = ask(transport, node, table, path, userAgent);
            CompletableFuture<Boolean> ended = asked.handle((_, _) -> true);
            open.put(read, ended);
            var _ = ended.thenRun(() -> open.remove(read, ended));
            try {
                return await(asked);
            } catch (RequestException failure) {
                if (IcebergRefusals.isFinal(failure) || !asked.isDone()) {
                    throw failure;
                }
                return local.resolve(table, path, userAgent);
            }
        }

        @Override
        public void noteUpload(String key, String receipt, ByteString content) {
            NotedUpload upload = NotedUpload.newBuilder()
                    .setKey(key)
                    .setReceipt(receipt)
                    .setContent(content)
                    .build();
            transport.send(node, Service.ENGINE_VISITS, upload.toByteString());
        }
    }
}

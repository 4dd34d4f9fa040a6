package io.tallyhouse.client;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.store.UploadReceipts;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.util.UUIDUtil;

/**
 * A change to a table's files, with the request key that makes it happen at most once. After an unknown outcome, send
 * the same object again: it gets the first answer if there was one. Every method returns a new commit with a new key.
 */
public final class Commit {
    private final List<ContentFile<?>> added;

    /** As they were first sent. A later spec may have other types, or no longer be known. */
    private final Map<Integer, String> described;

    private final ObjectNode fields;
    private final UUID key;
    private volatile boolean inDoubt;

    private Commit(List<? extends ContentFile<?>> added, Map<Integer, String> described, ObjectNode fields, UUID key) {
        this.described = described;
        this.added = List.copyOf(added);
        this.fields = fields;
        this.key = key;
    }

    /** Lands on whatever the head is. The other operations need {@link #onBase} or {@link #readAt}. */
    public static Commit append(List<? extends ContentFile<?>> files) {
        return of(DataOperations.APPEND, files, List.of());
    }

    public static Commit overwrite(List<? extends ContentFile<?>> added, List<String> removedPaths) {
        return of(DataOperations.OVERWRITE, added, removedPaths);
    }

    /** Adds delete files, removes whole files, or both. */
    public static Commit delete(List<? extends ContentFile<?>> deleteFiles, List<String> removedPaths) {
        return of(DataOperations.DELETE, deleteFiles, removedPaths);
    }

    /** The same rows in other files. */
    public static Commit replace(List<? extends ContentFile<?>> added, List<String> removedPaths) {
        return of(DataOperations.REPLACE, added, removedPaths);
    }

    /** Lands only if this snapshot is still the head. */
    public Commit onBase(long snapshotId) {
        return with("base-snapshot-id", snapshotId);
    }

    /** Lands over later commits, unless one removed a file that it needs or added a delete that it would lose. */
    public Commit readAt(long snapshotId) {
        return with("read-snapshot-id", snapshotId);
    }

    /** Lands only if nothing but blind appends and replaces came after this snapshot, and is itself no blind append. */
    public Commit uneditedSince(long snapshotId) {
        return with("unedited-since", snapshotId);
    }

    /** Lands only if no other commit with such a condition came after this snapshot. */
    public Commit unimportedSince(long snapshotId) {
        return with("unimported-since", snapshotId);
    }

    /** Lands only if this is still the table's schema. */
    public Commit onSchema(int schemaId) {
        return with("schema-id", schemaId);
    }

    /** Says that each row which it copies stores its {@code _last_updated_sequence_number}, so that consumers can go on. */
    public Commit keepingRowNumbers() {
        return with("keeps-row-numbers", true);
    }

    public Commit withSummary(Map<String, String> summary) {
        return with("summary", summary);
    }

    /** For a writer that saves its keys, to resend after a crash of its own. Call it last. A refusal then speaks only of this object's sends. */
    public Commit withKey(UUID savedKey) {
        return new Commit(added, described, fields, savedKey);
    }

    public UUID key() {
        return key;
    }

    /** An unknown outcome stays unknown, from call to call, until an answer settles it. */
    long send(LongSupplier call) {
        try {
            long snapshotId = call.getAsLong();
            inDoubt = false;
            return snapshotId;
        } catch (RequestException failed) {
            inDoubt =
                    failed.failure() == Failure.UNKNOWN || (inDoubt && !Resend.WITH_KEY.isSettledBy(failed.failure()));
            throw inDoubt
                    ? Failure.UNKNOWN.because(failed.getMessage() + "; resend with the key " + key, failed)
                    : failed;
        }
    }

    /** The body of the request, with no upload receipts. */
    public ObjectNode toJson(UUID table, IntFunction<PartitionSpec> specs) {
        return toJson(table, specs, _ -> Optional.empty());
    }

    ObjectNode toJson(UUID table, IntFunction<PartitionSpec> specs, Function<String, Optional<String>> receipts) {
        ObjectNode json = fields.deepCopy().put("table-uuid", table.toString()).put("hex-bounds", true);
        ArrayNode files = json.putArray("add-files");
        for (int index = 0; index < added.size(); index++) {
            ContentFile<?> file = added.get(index);
            String text =
                    described.computeIfAbsent(index, _ -> ContentFileParser.toJson(file, specs.apply(file.specId())));
            files.addRawValue(new RawValue(receipts.apply(file.location())
                    .map(receipt -> withReceipt(text, receipt))
                    .orElse(text)));
        }
        return json;
    }

    /** Iceberg's writer gives only a whole object, so the field goes in after its opening brace. */
    private static String withReceipt(String file, String receipt) {
        String quoted = new String(JsonStringEncoder.getInstance().quoteAsString(receipt));
        return "{\"" + UploadReceipts.FIELD + "\":\"" + quoted + "\"," + file.substring(1);
    }

    private static Commit of(String operation, List<? extends ContentFile<?>> added, List<String> removedPaths) {
        ObjectNode fields = RestJson.MAPPER.createObjectNode().put("operation", operation);
        removedPaths.forEach(path -> fields.withArrayProperty("remove-files").add(path));
        return new Commit(added, new ConcurrentHashMap<>(), fields, UUIDUtil.generateUuidV7());
    }

    private Commit with(String name, Object value) {
        return new Commit(
                added,
                described,
                fields.deepCopy().set(name, RestJson.MAPPER.valueToTree(value)),
                UUIDUtil.generateUuidV7());
    }
}

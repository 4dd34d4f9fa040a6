package io.tallyhouse.gateway.writes;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tallyhouse.data.columns.KnownUploads;
import io.tallyhouse.data.columns.Numbering;
import io.tallyhouse.gateway.http.FlatJson;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.routes.FlatFields;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.StoredNumbers;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.Receipt;
import io.tallyhouse.model.store.UploadReceipts;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.iceberg.Schema;

/** Reads the body of a native commit. */
final class CommitJson {
    private static final String BASE = "base-snapshot-id";
    private static final String READ = "read-snapshot-id";
    private static final String UNEDITED = "unedited-since";
    private static final String UNIMPORTED = "unimported-since";
    static final String HEX_BOUNDS = "hex-bounds";
    static final String KEEPS_NUMBERS = "keeps-row-numbers";
    private static final Set<String> FIELDS = Set.of(
            "table-uuid",
            "operation",
            "add-files",
            "remove-files",
            BASE,
            READ,
            UNEDITED,
            UNIMPORTED,
            "schema-id",
            "summary",
            KEEPS_NUMBERS,
            HEX_BOUNDS);

    /** A digest takes as long as its table is wide, and a schema lasts for many commits. */
    private static final LoadingCache<Schema, Long> NUMBERINGS =
            Caffeine.newBuilder().executor(Runnable::run).weakKeys().build(Numbering::of);

    private CommitJson() {}

    static Commit read(
            FlatFields body, TableId table, TableLayout layout, List<RequestKey> keys, UploadReceipts receipts) {
        body.allowing(FIELDS);
        if (body.has(BASE) && body.has(READ)) {
            throw Failure.INVALID.because("give only one of " + BASE + " and " + READ);
        }
        int schemaId = layout.definition().getCurrentSchemaId();
        if (body.has("schema-id") && body.id("schema-id") != schemaId) {
            throw Failure.CONFLICT.because(
                    "schema-id " + body.id("schema-id") + " is not the current one, " + schemaId);
        }
        SnapshotDraft.Builder snapshot = SnapshotDraft.newBuilder().setOperation(operation(body.text("operation")));
        // Even an empty map would be copied with every builder.
        body.textMap("summary").forEach(snapshot::putSummary);
        boolean hasHexBounds = body.flag(HEX_BOUNDS);
        Supplier<Long> numbering = () -> NUMBERINGS.get(layout.schema());
        Commit.Builder commit = Commit.newBuilder()
                .setSchemaId(schemaId)
                .setLayoutVersion(layout.definition().getVersion())
                .setKeepsRowNumbers(body.flag(KEEPS_NUMBERS))
                .addAllKeys(keys);
        FlatJson json = body.json();
        for (int object : body.list("add-files", item -> json.is(item, FlatJson.Kind.OBJECT), "objects")) {
            Scheduler.giveWay();
            FlatFields file = new FlatFields(json, object);
            FileEntry entry;
            try {
                entry = entry(file, table, layout, hasHexBounds);
            } catch (RequestException refusal) {
                throw refusal.failure().because(ofFile(snapshot.getAddCount(), refusal));
            }
            try {
                noteUpload(file, table, layout, entry, receipts, numbering, commit);
            } catch (RequestException refusal) {
                throw refusal.failure().because(ofFile(snapshot.getAddCount(), refusal));
            }
            if (entry.getDataSequenceNumber() != 0 && snapshot.getOperation() != Operation.REPLACE) {
                throw Failure.INVALID.because("only a replace may give its files a data-sequence-number");
            }
            snapshot.addAdd(
                    commit.getKeepsRowNumbers() && entry.getKind() == FileKind.DATA
                            ? entry.toBuilder()
                                    .setStoredNumbers(StoredNumbers.FOR_SOME_ROWS)
                                    .build()
                            : entry);
        }
        for (int uri : body.list("remove-files", json::isText, "strings")) {
            snapshot.addRemove(TablePaths.committable(table, json.text(uri)));
        }
        commit.addSnapshots(snapshot);
        body.optionalCount(BASE).ifPresent(commit::setBaseSnapshotId);
        body.optionalCount(READ).ifPresent(commit::setReadSnapshotId);
        body.optionalCount(UNEDITED).ifPresent(commit::setUneditedSince);
        body.optionalCount(UNIMPORTED).ifPresent(commit::setUnimportedSince);
        return commit.build();
    }

    private static String ofFile(int index, RequestException refusal) {
        return "add-files[" + index + "]: " + refusal.getMessage();
    }

    private static FileEntry entry(FlatFields file, TableId table, TableLayout layout, boolean hasHexBounds) {
        FileEntry entry = Request.validated(
                "value",
                () -> FileEntries.of(
                        table, layout, new PostedFile(file, layout), new PostedMetrics(file, layout, hasHexBounds)));
        PostedBounds.checkOrder(entry, layout);
        return file.has("data-sequence-number")
                ? entry.toBuilder()
                        .setDataSequenceNumber(file.count("data-sequence-number"))
                        .build()
                : entry;
    }

    /**
     * Notes nothing if the commit must ask the store, for the file or for its footer. A bad receipt gets no final refusal, since a
     * copy of the commit with a sound one may land.
     */
    private static void noteUpload(
            FlatFields file,
            TableId table,
            TableLayout layout,
            FileEntry entry,
            UploadReceipts receipts,
            Supplier<Long> numbering,
            Commit.Builder commit) {
        if (!file.has(UploadReceipts.FIELD)) {
            return;
        }
        Receipt receipt = receipts.verify(TablePaths.key(table, entry.getPath()), file.text(UploadReceipts.FIELD));
        if (receipt.getSizeBytes() != entry.getSizeBytes()) {
            throw Failure.FORBIDDEN.because("the %s gives a size of %d bytes, not %d"
                    .formatted(UploadReceipts.FIELD, receipt.getSizeBytes(), entry.getSizeBytes()));
        }
        KnownUploads.of(entry, receipt, layout, numbering)
                .ifPresentOrElse(
                        commit::addKnownUploads,
                        () -> KnownUploads.ofOtherColumns(entry, receipt, layout)
                                .ifPresent(commit::addUploadsOfOtherColumns));
    }

    private static Operation operation(String name) {
        return switch (name) {
            case "append" -> Operation.APPEND;
            case "overwrite" -> Operation.OVERWRITE;
            case "delete" -> Operation.DELETE;
            case "replace" -> Operation.REPLACE;
            default -> throw Failure.INVALID.because("the operation must be append, overwrite, delete or replace");
        };
    }
}

package io.tallyhouse.iceberg.commit;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.tallyhouse.data.columns.KnownUploads;
import io.tallyhouse.data.columns.Numbering;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.KnownUpload;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.UploadReceipts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * What the engines that loaded from this node have stored, so that their commits need not ask the store: each file's receipt,
 * and the bytes of small manifests and lists. An object is written once and a commit keeps no manifest, so it does not matter
 * whether the store still has one. The shard judges a receipt's age, as it does a native writer's.
 */
public final class RecentUploads {
    private final NoteBox<ByteString> contents;
    private final NoteBox<String> receipts;

    public RecentUploads(Duration life, LongSupplier nanos, long cacheBytes) {
        contents = new NoteBox<>(3 * cacheBytes / 4, life, nanos, ByteString::size);
        receipts = new NoteBox<>(cacheBytes / 4, life, nanos, String::length);
    }

    public void note(String key, String receipt, ByteString content) {
        if (content.isEmpty()) {
            receipts.put(key, receipt);
        } else {
            contents.put(key, content);
        }
    }

    Optional<ByteString> takeContent(String key) {
        return contents.take(key);
    }

    /** Those of the added files whose receipts spare the commit a look at the store. */
    List<KnownUpload> knownAmong(TableId table, List<SnapshotDraft> drafts, TableLayout layout) {
        Supplier<Long> numbering = Suppliers.memoize(() -> Numbering.of(layout.schema()));
        List<KnownUpload> known = new ArrayList<>();
        for (SnapshotDraft draft : drafts) {
            for (FileEntry file : draft.getAddList()) {
                receipts.take(TablePaths.key(table, file.getPath()))
                        .flatMap(receipt ->
                                KnownUploads.of(file, UploadReceipts.statementOf(receipt), layout, numbering))
                        .ifPresent(known::add);
            }
        }
        return known;
    }
}

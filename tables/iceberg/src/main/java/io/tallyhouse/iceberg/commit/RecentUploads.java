package io.tallyhouse.iceberg.commit;

import com.google.common.base.Suppliers;
import com.google.common.cache.Cache;
import com.google.protobuf.ByteString;
import io.tallyhouse.data.columns.KnownUploads;
import io.tallyhouse.data.columns.Numbering;
import io.tallyhouse.iceberg.metadata.RecentlyUsed;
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
    private static final int OVERHEAD_BYTES = 200;

    private final Cache<String, ByteString> contents;
    private final Cache<String, String> receipts;

    public RecentUploads(Duration life, LongSupplier nanos, long cacheBytes) {
        contents = RecentlyUsed.cache(
                3 * cacheBytes / 4,
                life,
                nanos,
                (String key, ByteString content) -> OVERHEAD_BYTES + key.length() + content.size());
        receipts = RecentlyUsed.cache(
                cacheBytes / 4,
                life,
                nanos,
                (String key, String receipt) -> OVERHEAD_BYTES + key.length() + receipt.length());
    }

    public void note(String key, String receipt, ByteString content) {
        if (content.isEmpty()) {
            receipts.put(key, receipt);
        } else {
            contents.put(key, content);
        }
    }

    Optional<ByteString> takeContent(String key) {
        return Optional.ofNullable(contents.asMap().remove(key));
    }

    /** Those of the added files whose receipts spare the commit a look at the store. */
    List<KnownUpload> knownAmong(TableId table, List<SnapshotDraft> drafts, TableLayout layout) {
        Supplier<Long> numbering = Suppliers.memoize(() -> Numbering.of(layout.schema()));
        List<KnownUpload> known = new ArrayList<>();
        for (SnapshotDraft draft : drafts) {
            for (FileEntry file : draft.getAddList()) {
                String receipt = receipts.asMap().remove(TablePaths.key(table, file.getPath()));
                if (receipt != null) {
                    KnownUploads.of(file, UploadReceipts.statementOf(receipt), layout, numbering)
                            .ifPresent(known::add);
                }
            }
        }
        return known;
    }
}

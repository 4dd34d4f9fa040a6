package io.tallyhouse.catalog.client.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.MultimapBuilder;
import io.tallyhouse.catalog.client.commit.PassedFooters.FileShape;
import io.tallyhouse.catalog.protocol.tables.FileChanges.Addition;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.Steps;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.KnownUpload;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.Tables;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Spares the footers of files whose columns are not just their table's, as when that is sparse or keeps changing. Their
 * receipts confirm their statistics and tell which have the same schema, so one footer speaks for all of those.
 */
record SampledFooters(Tables tables, StoreChecks store, ColumnChecks columns, PassedFooters passed) {
    private record Upload(FileEntry file, KnownUpload receipt) {}

    /** The same commit, with those files among its known uploads. The shard refuses it if its layout is out of date. */
    CompletableFuture<Commit> withMoreKnown(TableId table, Commit commit, Steps steps) {
        TableLayout layout = tables.cachedLayout(table).orElse(null);
        if (layout == null || !ColumnChecks.isWrittenFor(layout, commit)) {
            return completedFuture(commit);
        }
        ListMultimap<FileShape, Upload> byShape = byShape(table, layout, commit);
        // A lone file's own check will leave the same record.
        List<Addition.Builder> samples = byShape.keySet().stream()
                .filter(shape -> byShape.get(shape).size() > 1 && !passed.contains(shape))
                .map(shape -> Addition.newBuilder()
                        .setFile(byShape.get(shape).getFirst().file()))
                .toList();
        return steps.run(!samples.isEmpty(), () -> {
            check(table, layout, commit, samples);
            Commit.Builder known = commit.toBuilder();
            byShape.keySet().stream()
                    .filter(passed::containsWithOwnIds)
                    .forEach(shape ->
                            known.addAllKnownUploads(Iterables.transform(byShape.get(shape), Upload::receipt)));
            return known.build();
        });
    }

    private void check(TableId table, TableLayout layout, Commit commit, List<Addition.Builder> samples) {
        try {
            columns.check(table, commit, samples, store.completeFiles(table, samples), store.store(), () -> layout);
        } catch (RequestException _) {
            // The commit's own check meets it again, and knows whether a copy has landed.
        }
    }

    private static ListMultimap<FileShape, Upload> byShape(TableId table, TableLayout layout, Commit commit) {
        Map<String, KnownUpload> byPath = HashMap.newHashMap(commit.getUploadsOfOtherColumnsCount());
        commit.getUploadsOfOtherColumnsList().forEach(upload -> byPath.put(upload.getPath(), upload));
        ListMultimap<FileShape, Upload> byShape =
                MultimapBuilder.hashKeys().arrayListValues().build();
        commit.getSnapshotsList().stream()
                .flatMap(snapshot -> snapshot.getAddList().stream())
                .forEach(file -> {
                    KnownUpload upload = byPath.get(file.getPath());
                    if (upload != null) {
                        byShape.put(
                                FileShape.of(table, layout, upload.getSchemaDigest(), file), new Upload(file, upload));
                    }
                });
        return byShape;
    }
}

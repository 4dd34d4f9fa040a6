package io.tallyhouse.model.catalog;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.TableId;
import java.util.List;
import java.util.Optional;

/**
 * Linearizable reads of one table, from any node. Calls block, and fail with a {@link
 * io.tallyhouse.model.RequestException}.
 *
 * <p>A snapshot is <em>readable</em> while it is retained, tagged or pinned. Asking for another gives {@code EXPIRED},
 * or {@code NOT_FOUND} if it is above the head. A pin serves only calls by id: by name, its snapshot has expired.
 */
public interface Tables {
    Head head(TableRef table);

    TableDescription describe(TableRef table);

    /** A past or present version; {@code EXPIRED} once it is gone. */
    Definition definition(TableId table, long version);

    /** Those of the ids that exist. */
    List<DefinitionPart> parts(TableId table, DefinitionPart.Kind kind, List<Integer> ids);

    /** A definition's history of names, which takes reads only if 0.1.0 wrote it. A {@link #layout} always has it. */
    NameHistory names(TableId table, Definition definition);

    /** The parsed schema and specs of a definition at least as new as {@code minVersion}, from a cache if it can. */
    TableLayout layout(TableId table, long minVersion);

    /** Whichever layout this node has at hand, without blocking. */
    Optional<TableLayout> cachedLayout(TableId table);

    /** Retained snapshots above {@code afterId}, oldest first. A page is empty only when there are no more. */
    List<Snapshot> snapshots(TableRef table, long afterId, int limit);

    /** The same page, for a caller that need not parse it. */
    List<ByteString> encodedSnapshots(TableRef table, long afterId, int limit);

    /** A page of the ids of events that count at the head, from this digest on: see {@link Deduplication}. */
    EventIdPage eventIds(TableId table, ByteString from);

    /** The imports on which a snapshot builds, and the restores and the emptying among them: newest first, even if expired. */
    List<Snapshot> imports(TableRef table, long throughId, int limit);

    Snapshot snapshot(TableRef table, long snapshotId);

    /** The snapshot that was current at a wall time; {@code EXPIRED} if it is no longer retained. */
    Snapshot snapshotAt(TableRef table, long timestampMs);

    /** The last commit that a streaming writer made before others took its place in the table's description. */
    Optional<Snapshot> displacedMarker(TableId table, String writerId);

    EncodedFilePage encodedFiles(TableRef table, FileScan scan);

    default FilePage files(TableRef table, FileScan scan) {
        return FilePages.parse(encodedFiles(table, scan));
    }

    FilePage changes(TableId table, ChangeScan scan);

    /** @param read the snapshot that a writer read, and the filter that it read with */
    EditCheck editsAfter(TableRef table, FileScan read);

    TableStatistics statistics(TableRef table);

    /** The rendering of this name with the highest snapshot id that is at most {@code snapshotId} and readable. */
    Optional<Rendering> latestRendering(TableId table, String name, long snapshotId);
}

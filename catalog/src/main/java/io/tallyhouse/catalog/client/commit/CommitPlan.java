package io.tallyhouse.catalog.client.commit;

import io.tallyhouse.catalog.client.buffer.Attachments;
import io.tallyhouse.catalog.client.shard.TableProperties;
import io.tallyhouse.catalog.protocol.Actor;
import io.tallyhouse.catalog.protocol.tables.CommitHeader;
import io.tallyhouse.catalog.protocol.tables.FileChanges;
import io.tallyhouse.catalog.protocol.tables.FileChanges.Addition;
import io.tallyhouse.catalog.protocol.tables.FileChanges.Reference;
import io.tallyhouse.catalog.protocol.tables.FileChanges.Removal;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.catalog.KnownUpload;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.PartitionId;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.SnapshotDraft;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * A commit in the form that the shard lands: a header, and file changes that can be checked in any order. Making one
 * refuses all that is wrong with the commit itself, so the state machine can take it on trust.
 */
final class CommitPlan {
    static final int MAX_FILES = 2_000_000;
    private static final int MAX_SNAPSHOTS = 1_000;
    private static final int MAX_KEYS = 10_000;
    private static final int MAX_KEY_LENGTH = 255;
    private static final int MAX_SUMMARY_BYTES = 64 << 10;

    private final Commit commit;
    private final Map<String, Addition.Builder> additions = new LinkedHashMap<>();
    private final Map<String, Addition.Builder> unchecked = new LinkedHashMap<>();
    private final Map<String, Removal> removals = new LinkedHashMap<>();
    private final Map<String, Reference> references = new LinkedHashMap<>();
    private final CommitHeader.Builder header = CommitHeader.newBuilder().setActor(Actor.currentName());
    private int passedThrough;

    CommitPlan(Commit commit) {
        this.commit = commit;
        checkShape();
        Commit.Builder bare = commit.toBuilder()
                .clearKnownUploads()
                .clearUploadsOfOtherColumns()
                .clearAttachments()
                .clearEventIds()
                .clearCopiedUnderSchemaId();
        for (int step = 0; step < commit.getSnapshotsCount(); step++) {
            plan(step, commit.getSnapshots(step));
            SnapshotDraft draft = commit.getSnapshots(step).toBuilder()
                    .clearAdd()
                    .clearRemove()
                    .build();
            bare.setSnapshots(step, draft);
            if (draft.getSerializedSize() > MAX_SUMMARY_BYTES) {
                throw Failure.TOO_LARGE.because("a snapshot's summary is over 64 KB");
            }
        }
        header.setCommit(bare);
        unchecked.putAll(additions);
        if (commit.hasDefinitionChange()) {
            header.setOptions(TableProperties.options(commit.getDefinitionChange()));
        }
    }

    /** Completes the files that are known to have existed, which is all that a check at index zero claims. */
    void acceptKnownUploads(Predicate<KnownUpload> trusted) {
        for (KnownUpload upload : commit.getKnownUploadsList()) {
            Addition.Builder addition = trusted.test(upload) ? unchecked.remove(upload.getPath()) : null;
            if (addition != null) {
                addition.setWrittenWallMs(upload.getWrittenAtMs())
                        .getFileBuilder()
                        .setWriteId(upload.getWriteId());
            }
        }
    }

    /** Each file will be a known upload, be attached or pass {@link ColumnChecks}, which takes the mark off if it must. */
    void markProved(boolean isAllowed) {
        for (Addition.Builder addition : additions.values()) {
            FileEntry.Builder file = addition.getFileBuilder();
            file.setStatisticsProved(isAllowed && file.getColumnsCount() > 0);
        }
    }

    /** Puts the content of attached files into their additions, and returns those. */
    List<Addition.Builder> attach(Attachments attachments) {
        List<Addition.Builder> attached = new ArrayList<>();
        attachments
                .byPath()
                .forEach((path, file) -> attached.add(
                        Objects.requireNonNull(unchecked.remove(path)).setAttached(file)));
        return attached;
    }

    /** The files to look for in the store, which the caller completes with what it finds. */
    List<Addition.Builder> uncheckedFiles() {
        return List.copyOf(unchecked.values());
    }

    /** Further files of a single snapshot that has none of its own. Only the header takes note of them. */
    List<Addition.Builder> passThrough(List<FileEntry> files) {
        List<Addition.Builder> added = new ArrayList<>();
        files.forEach(file -> added.add(addition(0, passedThrough++, file)));
        return added;
    }

    CommitPlan by(String actor) {
        header.setActor(actor);
        return this;
    }

    CommitHeader header(long checkedAtIndex) {
        return header.setCheckedAtIndex(checkedAtIndex).build();
    }

    /** At least one. */
    List<FileChanges> parts() {
        List<FileChanges> usual = parts(CommitParts.CHANGES);
        return usual.size() > 1
                        && commit.getEventIdsCount() <= CommitParts.EVENT_IDS
                        && commit.getBasisCase() == Commit.BasisCase.BASIS_NOT_SET
                ? CommitParts.joinedIfFew(usual, header.build().getSerializedSize())
                : usual;
    }

    /** For a commit that must be staged while other tenants commit. */
    List<FileChanges> smallParts() {
        return parts(CommitParts.small(
                removals.size(), (long) references.size() + additions.size() + commit.getEventIdsCount()));
    }

    private List<FileChanges> parts(int partChanges) {
        List<FileChanges> all = new ArrayList<>();
        CommitParts parts = new CommitParts(partChanges, all::add);
        removals.values().forEach(parts::add);
        references.values().forEach(parts::add);
        additions.values().forEach(parts::add);
        commit.getEventIdsList().forEach(parts::addEventId);
        all.add(parts.last());
        return all;
    }

    private void checkShape() {
        long files = 0;
        for (SnapshotDraft draft : commit.getSnapshotsList()) {
            files += (long) draft.getAddCount() + draft.getRemoveCount();
        }
        if (files > MAX_FILES || commit.getSnapshotsCount() > MAX_SNAPSHOTS || commit.getKeysCount() > MAX_KEYS) {
            throw Failure.TOO_LARGE.because("a commit has at most %d files, %d snapshots and %d keys"
                    .formatted(MAX_FILES, MAX_SNAPSHOTS, MAX_KEYS));
        }
        require(commit.getBaseSnapshotId() >= 0 && commit.getReadSnapshotId() >= 0, "a snapshot id cannot be negative");
        require(
                commit.getSnapshotsCount() <= 1 || commit.hasBaseSnapshotId(),
                "several snapshots need a base snapshot");
        require(
                !commit.hasDefinitionChange() || commit.hasDefinitionVersion(),
                "a change of definition needs the version that it changes");
        for (RequestKey key : commit.getKeysList()) {
            require(
                    !key.getKey().isEmpty() && key.getKey().length() <= MAX_KEY_LENGTH,
                    "a request key has 1 to 255 characters");
        }
    }

    private void plan(int step, SnapshotDraft draft) {
        checkOperation(draft);
        for (String path : draft.getRemoveList()) {
            Addition.Builder earlier = additions.get(path);
            if (earlier != null && !earlier.hasRemovedInStep()) {
                earlier.setRemovedInStep(step);
            } else if (earlier != null
                    || removals.put(
                                    path,
                                    Removal.newBuilder()
                                            .setPath(path)
                                            .setStep(step)
                                            .build())
                            != null) {
                throw Failure.INVALID.because("file '%s' is removed twice".formatted(path));
            }
        }
        for (int ordinal = 0; ordinal < draft.getAddCount(); ordinal++) {
            FileEntry file = draft.getAdd(ordinal);
            if (additions.put(file.getPath(), addition(step, ordinal, file)) != null) {
                throw Failure.INVALID.because("file '%s' is added twice".formatted(file.getPath()));
            }
        }
        // An engine that rewrites delete files under a strict base may carry along ones that no longer apply.
        if (!(commit.hasBaseSnapshotId() && draft.getOperation() == Operation.REPLACE)) {
            draft.getAddList().forEach(this::planReference);
        }
    }

    private Addition.Builder addition(int step, int ordinal, FileEntry file) {
        Addition.Builder addition = Addition.newBuilder().setStep(step).setFile(file);
        addition.getFileBuilder()
                .setOrdinal(ordinal)
                .setDataSequenceNumber(sequenceNumber(commit.getSnapshots(step), file));
        if (!header.getAddedSpecsList().contains(file.getSpecId())) {
            header.addAddedSpecs(file.getSpecId());
        }
        if (file.getKind() == FileKind.DATA && !header.getAddedDataSpecsList().contains(file.getSpecId())) {
            header.addAddedDataSpecs(file.getSpecId());
        }
        return addition;
    }

    private void planReference(FileEntry deletes) {
        String path = deletes.getReferencedPath();
        if (!path.isEmpty() && !additions.containsKey(path)) {
            PartitionId.Builder partition =
                    PartitionId.newBuilder().setSpecId(deletes.getSpecId()).setPartition(deletes.getPartition());
            references.put(
                    path,
                    Reference.newBuilder().setPath(path).setPartition(partition).build());
        }
    }

    private void checkOperation(SnapshotDraft draft) {
        int dataFiles = 0;
        for (FileEntry file : draft.getAddList()) {
            dataFiles += file.getKind() == FileKind.DATA ? 1 : 0;
        }
        if (draft.getOperation() == Operation.APPEND) {
            require(dataFiles == draft.getAddCount() && draft.getRemoveCount() == 0, "an append only adds data files");
        } else {
            require(
                    commit.getBasisCase() != Commit.BasisCase.BASIS_NOT_SET,
                    "only an append may have neither base-snapshot-id nor read-snapshot-id");
        }
        require(
                draft.getOperation() != Operation.DELETE || dataFiles == 0,
                "a delete cannot add data files; that is an overwrite");
    }

    /** The output of a replace keeps the sequence number that it read at, so later equality deletes still apply. */
    private long sequenceNumber(SnapshotDraft draft, FileEntry file) {
        long given = file.getDataSequenceNumber();
        if (draft.getOperation() != Operation.REPLACE) {
            return given;
        }
        require(
                given != 0 || file.getKind() != FileKind.EQUALITY_DELETES,
                "a replace cannot add equality deletes, which would then reach newer rows");
        if (!commit.hasReadSnapshotId()) {
            return given;
        }
        require(given <= commit.getReadSnapshotId(), "a replace cannot add files newer than the snapshot that it read");
        return given == 0 ? commit.getReadSnapshotId() : given;
    }

    private static void require(boolean condition, String rule) {
        if (!condition) {
            throw Failure.INVALID.because(rule);
        }
    }
}

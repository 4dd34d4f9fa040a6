package io.tallyhouse.iceberg.commit;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.tallyhouse.iceberg.compat.EngineProfile;
import io.tallyhouse.iceberg.compat.SparkGuards;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.Summaries;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.DataOperations;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.MetadataUpdate.AddSnapshot;
import org.apache.iceberg.MetadataUpdate.AssignUUID;
import org.apache.iceberg.MetadataUpdate.RemoveSnapshotRef;
import org.apache.iceberg.MetadataUpdate.SetCurrentSchema;
import org.apache.iceberg.MetadataUpdate.SetDefaultPartitionSpec;
import org.apache.iceberg.MetadataUpdate.SetDefaultSortOrder;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirement.AssertCurrentSchemaID;
import org.apache.iceberg.UpdateRequirement.AssertRefSnapshotID;
import org.apache.iceberg.UpdateRequirement.AssertTableDoesNotExist;
import org.apache.iceberg.UpdateRequirement.AssertTableUUID;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;

/**
 * An engine's commit, with what can be told about it without looking at the table.
 *
 * @param loadedId the snapshot at which the sender's last replacement of the table began, if that is known
 */
public record CommitRequest(
        List<UpdateRequirement> requirements,
        List<MetadataUpdate> updates,
        List<RequestKey> keys,
        Optional<Long> loadedId,
        EngineProfile sender) {
    private static final int MAX_UPDATES = 100_000;
    private static final int MAX_SNAPSHOTS = 100;

    public CommitRequest(List<UpdateRequirement> requirements, List<MetadataUpdate> updates, List<RequestKey> keys) {
        this(requirements, updates, keys, Optional.empty(), EngineProfile.PLAIN);
    }

    /**
     * Only Java sends a request key. So a commit also gets one from its last snapshot's id and manifest list, and the
     * one that completes a staged table from that fact.
     */
    public static CommitRequest of(UpdateTableRequest parsed, Optional<RequestKey> key) {
        CommitRequest request = new CommitRequest(parsed.requirements(), parsed.updates(), List.of());
        List<AddSnapshot> added = request.updates(AddSnapshot.class);
        if (parsed.updates().size() > MAX_UPDATES || added.size() > MAX_SNAPSHOTS) {
            throw Failure.TOO_LARGE.because(
                    "a commit has at most %d updates and %d snapshots".formatted(MAX_UPDATES, MAX_SNAPSHOTS));
        }
        List<RequestKey> keys = new ArrayList<>(key.stream().toList());
        if (!added.isEmpty()) {
            org.apache.iceberg.Snapshot last = added.getLast().snapshot();
            keys.add(key("iceberg-snapshot/" + last.snapshotId(), String.valueOf(last.manifestListLocation())));
        } else if (request.createsTable()) {
            keys.add(key("iceberg-create", UpdateTableRequestParser.toJson(parsed)));
        }
        return new CommitRequest(parsed.requirements(), parsed.updates(), List.copyOf(keys));
    }

    public CommitRequest afterLoading(Optional<Long> snapshotId) {
        return new CommitRequest(requirements, updates, keys, snapshotId, sender);
    }

    public CommitRequest from(EngineProfile engine) {
        return new CommitRequest(requirements, updates, keys, loadedId, engine);
    }

    public CommitRequest with(SparkGuards sendersGuards) {
        return from(sender.with(sendersGuards));
    }

    public SparkGuards guards() {
        return sender.guards();
    }

    /** Whether it has a dynamic overwrite. */
    public boolean replacesPartitions() {
        return !snapshotsWith(SnapshotSummary.REPLACE_PARTITIONS_PROP).isEmpty();
    }

    /** Whether it has a delete or an overwrite that is not of Spark's SQL. */
    public boolean removesOutsideSpark() {
        return snapshotsBySpark().isEmpty()
                && updates(AddSnapshot.class).stream()
                        .map(added -> added.snapshot().operation())
                        .anyMatch(operation ->
                                DataOperations.DELETE.equals(operation) || DataOperations.OVERWRITE.equals(operation));
    }

    public List<org.apache.iceberg.Snapshot> snapshotsBySpark() {
        return snapshotsWith("spark.app.id");
    }

    public List<org.apache.iceberg.Snapshot> snapshotsByTrino() {
        return snapshotsWith("trino_query_id");
    }

    private List<org.apache.iceberg.Snapshot> snapshotsWith(String summaryKey) {
        return updates(AddSnapshot.class).stream()
                .map(AddSnapshot::snapshot)
                .filter(snapshot ->
                        snapshot.summary() != null && snapshot.summary().containsKey(summaryKey))
                .toList();
    }

    public boolean createsTable() {
        return requires(AssertTableDoesNotExist.class);
    }

    /** The UUID of the table that the client means, if it says. */
    public Optional<String> tableUuid() {
        return createsTable()
                ? updates(AssignUUID.class).stream().map(AssignUUID::uuid).findFirst()
                : requirements(AssertTableUUID.class).stream()
                        .map(AssertTableUUID::uuid)
                        .findFirst();
    }

    /** With no "main" to remove, a replacement shows only in setting everything while asking nothing of the schema. */
    boolean setsWholeDefinition() {
        return has(SetCurrentSchema.class)
                && has(SetDefaultPartitionSpec.class)
                && has(SetDefaultSortOrder.class)
                && (!requires(AssertCurrentSchemaID.class) || saysWhetherItDiscards());
    }

    /** Only SQL's replacements do, so they need no other sign. */
    private boolean saysWhetherItDiscards() {
        return updates(AddSnapshot.class).stream()
                .map(added -> added.snapshot().summary())
                .anyMatch(summary -> summary != null && summary.containsKey(Summaries.DISCARDS_LATER_ROWS));
    }

    boolean addsSnapshotOn(long shownParentId) {
        List<AddSnapshot> added = updates(AddSnapshot.class);
        return !added.isEmpty()
                && Long.valueOf(shownParentId)
                        .equals(added.getFirst().snapshot().parentId());
    }

    boolean assertsMain() {
        return requirements(AssertRefSnapshotID.class).stream()
                .anyMatch(ref -> ref.refName().equals(SnapshotRef.MAIN_BRANCH));
    }

    /** A create-or-replace, as against a first append whose client asserts too little. */
    public boolean replacesAnyHead() {
        boolean removesMain = updates(RemoveSnapshotRef.class).stream()
                .anyMatch(ref -> ref.name().equals(SnapshotRef.MAIN_BRANCH));
        return !createsTable() && !assertsMain() && (removesMain || setsWholeDefinition());
    }

    /** A replacement that asks to discard even the rows that its sender has not seen. */
    boolean discardsLaterRows() {
        return replacesAnyHead()
                && updates(AddSnapshot.class).stream()
                        .map(added -> added.snapshot().summary())
                        .anyMatch(summary ->
                                summary != null && "true".equals(summary.get(Summaries.DISCARDS_LATER_ROWS)));
    }

    boolean requires(Class<? extends UpdateRequirement> type) {
        return !requirements(type).isEmpty();
    }

    boolean has(Class<? extends MetadataUpdate> type) {
        return updates.stream().anyMatch(type::isInstance);
    }

    <T extends UpdateRequirement> List<T> requirements(Class<T> type) {
        return requirements.stream().filter(type::isInstance).map(type::cast).toList();
    }

    public <T extends MetadataUpdate> List<T> updates(Class<T> type) {
        return updates.stream().filter(type::isInstance).map(type::cast).toList();
    }

    private static RequestKey key(String name, String content) {
        return RequestKey.newBuilder()
                .setKey(name)
                .setFingerprint(Hashing.farmHashFingerprint64()
                        .hashString(content, UTF_8)
                        .asLong())
                .build();
    }
}

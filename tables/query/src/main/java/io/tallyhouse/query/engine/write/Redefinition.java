package io.tallyhouse.query.engine.write;

import com.google.common.collect.Maps;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.data.columns.TypeChanges;
import io.tallyhouse.model.catalog.Summaries;
import io.tallyhouse.query.engine.Change;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.transaction.SqlTransaction;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.requests.UpdateTableRequest;

/** Gives a table its definition and its rows at once, which only Iceberg's form of commit can do. */
public final class Redefinition {
    private final Tenant tenant;
    private final TableIdentifier name;
    private final Draft draft;
    private final boolean creates;

    /** The properties that the statement sets. */
    private final Set<String> properties;

    private Redefinition(Tenant tenant, TableIdentifier name, Draft draft, boolean creates, Set<String> properties) {
        this.tenant = tenant;
        this.name = name;
        this.draft = draft;
        this.creates = creates;
        this.properties = properties;
    }

    /** The table has no name until the commit. If there is none, the catalog drops it. */
    public static Redefinition stage(Tenant tenant, TableIdentifier name, NewTable wanted) {
        Draft staged = new Draft(tenant.rest()
                .send(
                        "POST",
                        tenant.route(name.namespace()).to("tables"),
                        wanted.request(name).stageCreate().build(),
                        Resend.FREELY));
        return new Redefinition(tenant, name, staged, true, wanted.properties().keySet());
    }

    static Redefinition replace(Tenant tenant, TableIdentifier name, NewTable wanted) {
        Draft draft = Draft.load(tenant, name);
        setAsideRetypedSources(draft, wanted);
        TableMetadata base = draft.current();
        Map<String, String> properties = new HashMap<>(base.properties());
        properties.putAll(wanted.properties());
        draft.commit(
                base,
                base.buildReplacement(
                        wanted.schema(), wanted.spec(), SortOrder.unsorted(), base.location(), properties));
        return new Redefinition(tenant, name, draft, false, wanted.properties().keySet());
    }

    /** All but the columns' types stays as it is. */
    public static Redefinition retype(Tenant tenant, TableIdentifier name, UnaryOperator<Schema> change) {
        Draft draft = Draft.load(tenant, name);
        TableMetadata base = draft.current();
        draft.commit(
                base,
                base.buildReplacement(
                        change.apply(base.schema()),
                        base.spec(),
                        base.sortOrder(),
                        base.location(),
                        base.properties()));
        return new Redefinition(tenant, name, draft, false, Set.of());
    }

    /**
     * A replacement keeps the id of each column whose name stays. One that changes type and is then partitioned by needs
     * a new id, or no restore could bring its old type back, since a table keeps all its specs. So it is renamed first.
     */
    private static void setAsideRetypedSources(Draft draft, NewTable wanted) {
        Schema present = draft.base().schema();
        Set<Integer> partitioned = draft.base().specs().stream()
                .flatMap(spec -> spec.fields().stream())
                .map(PartitionField::sourceId)
                .collect(Collectors.toSet());
        List<String> retyped = wanted.spec().fields().stream()
                .map(field -> wanted.schema().findColumnName(field.sourceId()))
                .distinct()
                .filter(path -> present.findField(path) != null
                        && !partitioned.contains(present.findField(path).fieldId())
                        && !TypeChanges.canRead(
                                present.findType(path), wanted.schema().findType(path)))
                .toList();
        if (!retyped.isEmpty()) {
            UpdateSchema rename = draft.table().updateSchema();
            retyped.forEach(path -> rename.renameColumn(path, UUID.randomUUID().toString()));
            draft.commit(draft.base(), draft.base().updateSchema(rename.apply()));
        }
    }

    public Destination destination() {
        return Destination.of(draft.current());
    }

    /** Whether what it would replace has this snapshot's rows and columns. */
    public boolean replaces(PinnedTable read) {
        return draft.base().lastSequenceNumber() == read.snapshotId()
                && draft.base().schema().sameSchema(read.schema());
    }

    /**
     * Call it once.
     *
     * @param onlyOverBase whether a commit that lands first makes this one fail. If not, its rows are replaced too
     */
    public Change.Builder commit(
            List<DataFile> files, boolean onlyOverBase, UUID queryId, Map<String, String> summary) {
        AppendFiles append = draft.table().newFastAppend();
        files.forEach(append::appendFile);
        summary.forEach(append::set);
        append.set(Summaries.DISCARDS_LATER_ROWS, Boolean.toString(!onlyOverBase))
                .set(SqlTransaction.QUERY_ID, queryId.toString())
                .commit();
        upload(draft.current().currentSnapshot());
        List<MetadataUpdate> updates = new ArrayList<>(draft.current().changes());
        if (creates) {
            updates.addFirst(new MetadataUpdate.AssignUUID(draft.base().uuid()));
        } else {
            setWholeDefinition(updates);
            // Iceberg sets every property again, and adds the defaults of a new table.
            updates.replaceAll(update -> update instanceof MetadataUpdate.SetProperties set
                    ? new MetadataUpdate.SetProperties(Maps.filterKeys(set.updated(), properties::contains))
                    : update);
        }
        List<UpdateRequirement> requirements = new ArrayList<>(
                creates
                        ? UpdateRequirements.forCreateTable(updates)
                        : UpdateRequirements.forReplaceTable(draft.base(), updates));
        Snapshot head = draft.base().currentSnapshot();
        if (!creates) {
            requirements.add(
                    new UpdateRequirement.AssertCurrentSchemaID(draft.base().currentSchemaId()));
        }
        if (onlyOverBase) {
            requirements.add(
                    new UpdateRequirement.AssertDefaultSpecID(draft.base().defaultSpecId()));
            requirements.add(
                    new UpdateRequirement.AssertDefaultSortOrderID(draft.base().defaultSortOrderId()));
            requirements.add(new UpdateRequirement.AssertRefSnapshotID(
                    SnapshotRef.MAIN_BRANCH, head == null ? null : head.snapshotId()));
        }
        return StatementCommits.post(tenant.route(name), new UpdateTableRequest(requirements, updates))
                .setStoredBody(destination().forLargeBody())
                .setWritesRows(!creates)
                .setRows(TableWriter.rowsIn(files));
    }

    /** Iceberg leaves out what is as wanted already, but that may have changed by the time of the commit. */
    private void setWholeDefinition(List<MetadataUpdate> updates) {
        TableMetadata wanted = draft.current();
        for (MetadataUpdate setting : List.of(
                new MetadataUpdate.SetCurrentSchema(wanted.currentSchemaId()),
                new MetadataUpdate.SetDefaultPartitionSpec(wanted.defaultSpecId()),
                new MetadataUpdate.SetDefaultSortOrder(wanted.defaultSortOrderId()))) {
            if (updates.stream().noneMatch(setting.getClass()::isInstance)) {
                updates.addFirst(setting);
            }
        }
    }

    private void upload(Snapshot snapshot) {
        Storage storage = StatementCommits.storage(tenant, draft.base().uuid());
        List<String> locations = new ArrayList<>(List.of(snapshot.manifestListLocation()));
        snapshot.allManifests(draft.io()).forEach(manifest -> locations.add(manifest.path()));
        for (String location : locations) {
            try (InputStream content = draft.io().newInputFile(location).newStream()) {
                storage.put(location, content.readAllBytes());
            } catch (IOException impossible) {
                throw new UncheckedIOException(impossible);
            }
        }
    }
}

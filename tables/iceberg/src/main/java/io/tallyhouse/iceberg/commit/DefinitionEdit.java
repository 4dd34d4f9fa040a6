package io.tallyhouse.iceberg.commit;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.tallyhouse.data.columns.NameHistories;
import io.tallyhouse.data.columns.TypeChanges;
import io.tallyhouse.iceberg.metadata.TableListing;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.NameHistory;
import io.tallyhouse.model.catalog.TableLayout;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.iceberg.CoreInternals;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.MetadataUpdate.AddPartitionSpec;
import org.apache.iceberg.MetadataUpdate.AddSchema;
import org.apache.iceberg.MetadataUpdate.AddSortOrder;
import org.apache.iceberg.MetadataUpdate.RemoveProperties;
import org.apache.iceberg.MetadataUpdate.SetCurrentSchema;
import org.apache.iceberg.MetadataUpdate.SetDefaultPartitionSpec;
import org.apache.iceberg.MetadataUpdate.SetDefaultSortOrder;
import org.apache.iceberg.MetadataUpdate.SetProperties;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

/** A commit's changes to schemas, specs, sort orders and properties, made by Iceberg's builder and then checked. */
final class DefinitionEdit {

    private final TableListing listing;
    private final CommitRequest request;
    private final TableMetadata base;
    private final TableMetadata next;

    DefinitionEdit(TableListing listing, TableMetadata base, CommitRequest request) {
        this.listing = listing;
        this.request = request;
        this.base = base;
        // The commit that completes a staged table repeats its whole definition.
        TableMetadata.Builder builder = request.createsTable()
                ? TableMetadata.buildFromEmpty().setLocation(base.location())
                : TableMetadata.buildFrom(base);
        request.updates(AddSchema.class).forEach(added -> DefinitionLimits.check(added.schema()));
        List<MetadataUpdate> updates =
                request.createsTable() ? request.updates() : LastAdded.resolved(request.updates(), base);
        updates.stream().filter(DefinitionEdit::makes).forEach(update -> update.applyTo(builder));
        next = builder.build();
        DefinitionLimits.check(next);
        DefinitionLimits.checkPartitionIds(base, next);
    }

    static boolean makes(MetadataUpdate update) {
        return switch (update) {
            case AddSchema _,
                    SetCurrentSchema _,
                    AddPartitionSpec _,
                    SetDefaultPartitionSpec _,
                    AddSortOrder _,
                    SetDefaultSortOrder _,
                    SetProperties _,
                    RemoveProperties _ -> true;
            default -> false;
        };
    }

    /** @param startsAfresh none of the table's present files will be read under the new schema */
    void applyTo(DefinitionChange.Builder change, TableLayout layout, boolean startsAfresh) {
        Definition.Builder definition = change.getNextBuilder();
        int highestUsedId = Math.max(
                definition.getView().getHighestUsedColumnId(), base.schema().highestFieldId());
        if (!startsAfresh) {
            SchemaEvolution.check(base.schema(), next.schema(), highestUsedId);
        }
        if (next.currentSchemaId() != base.currentSchemaId()) {
            definition
                    .getViewBuilder()
                    .setHighestUsedColumnId(
                            Math.max(highestUsedId, next.schema().highestFieldId()));
            layout.specs()
                    .values()
                    .forEach(spec -> TypeChanges.followSources(spec, next.schema(), definition.getViewBuilder()));
        }
        if (TypeChanges.changesAType(base.schema(), next.schema())) {
            Definitions.raiseEdition(listing.definition(), definition.getViewBuilder());
            change.setWidensColumn(!startsAfresh);
        }
        addParts(change, listing.schemas(), next.schemas().stream().map(Definitions::part));
        addParts(change, listing.specs(), next.specs().stream().map(Definitions::part));
        addParts(change, listing.sortOrders(), next.sortOrders().stream().map(Definitions::part));

        // The newest schema and spec stay listed, since clients number the next one after them.
        Set<Integer> schemaIds = new TreeSet<>(definition.getSchemaIdsList());
        schemaIds.addAll(
                Sets.difference(next.schemasById().keySet(), listing.schemas().keySet()));
        Set<Integer> specIds =
                Sets.union(listing.specs().keySet(), next.specsById().keySet());
        definition
                .setCurrentSchemaId(next.currentSchemaId())
                .setDefaultSpecId(next.defaultSpecId())
                .setDefaultSortOrderId(next.defaultSortOrderId())
                .setLastColumnId(Math.max(base.lastColumnId(), next.lastColumnId()))
                .setLastPartitionId(Math.max(base.lastAssignedPartitionId(), next.lastAssignedPartitionId()))
                .clearSchemaIds()
                .addAllSchemaIds(Definitions.listedSchemas(schemaIds, next.currentSchemaId()))
                .clearSpecIds()
                .addAllSpecIds(new TreeSet<>(specIds))
                .clearSortOrderIds()
                .addAllSortOrderIds(new TreeSet<>(Sets.union(
                        listing.sortOrders().keySet(), next.sortOrdersById().keySet())))
                .clearProperties()
                .putAllProperties(
                        Maps.filterKeys(next.properties(), key -> !TableProperties.FORMAT_VERSION.equals(key)));
    }

    /** @param neverHadFiles the table is at snapshot zero, and stays there */
    void applyNamesTo(Definition.Builder definition, boolean neverHadFiles, boolean replaces) {
        if (!request.has(AddSchema.class) && !request.has(SetCurrentSchema.class)) {
            NameEdit.alone(definition, next.schema());
            return;
        }
        NameHistory names = NameHistories.moved(definition.getNames(), base.schema(), next.schema());
        if (replaces) {
            names = NameHistories.replaced(names, base.schema(), next.schema());
        }
        definition.setNames(neverHadFiles ? NameHistories.withPresentKeepers(names, next.schema()) : names);
        NameEdit.withSchema(definition, next.schema());
    }

    /** The id that a schema got here, which is not the client's if another commit added a schema meanwhile. */
    int schemaIdOf(int clientsId) {
        return request.updates(AddSchema.class).stream()
                .filter(added -> added.schema().schemaId() == clientsId)
                .flatMap(added -> next.schemas().stream().filter(added.schema()::sameSchema))
                .map(Schema::schemaId)
                .findFirst()
                .orElse(clientsId);
    }

    /** The client's manifests name specs by its own ids, so those must be the ids that they got here. */
    void requireClientsSpecIds() {
        for (AddPartitionSpec added : request.updates(AddPartitionSpec.class)) {
            PartitionSpec stored = next.spec(added.spec().specId());
            if (stored == null || !stored.compatibleWith(CoreInternals.bindUnchecked(added.spec(), next.schema()))) {
                throw Failure.CONFLICT.because("Requirement failed: partition specs were added concurrently");
            }
        }
    }

    private void addParts(DefinitionChange.Builder change, Map<Integer, String> stored, Stream<DefinitionPart> parts) {
        parts.forEach(part -> {
            String json = stored.get(part.getId());
            if (json == null) {
                change.addAddedParts(part);
            } else if (request.createsTable() && !json.equals(part.getJson())) {
                throw Failure.INVALID.because("the commit does not start from the definition that was staged");
            }
        });
    }
}

package io.tallyhouse.iceberg.commit;

import io.tallyhouse.iceberg.compat.VoidSpecs;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Definition;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.MetadataUpdate.RemovePartitionSpecs;
import org.apache.iceberg.MetadataUpdate.RemoveSchemas;
import org.apache.iceberg.TableMetadata;

/** A client's removal of schemas and specs that nothing uses. The newest stay, since clients number from them. */
final class Unlisting {
    private Unlisting() {}

    /** @param current the manifests of the current snapshot, which are read only if a spec is removed */
    static void applyTo(
            Definition.Builder definition,
            CommitRequest request,
            Supplier<TableMetadata> base,
            Supplier<List<ManifestFile>> current) {
        for (RemoveSchemas removal : request.updates(RemoveSchemas.class)) {
            if (removal.schemaIds().contains(definition.getCurrentSchemaId())) {
                throw Failure.INVALID.because("Cannot remove the current schema");
            }
            List<Integer> kept = without(definition.getSchemaIdsList(), removal.schemaIds());
            definition.clearSchemaIds().addAllSchemaIds(kept);
        }
        for (RemovePartitionSpecs removal : request.updates(RemovePartitionSpecs.class)) {
            if (removal.specIds().contains(definition.getDefaultSpecId())) {
                throw Failure.INVALID.because("Cannot remove the default partition spec");
            }
            Set<Integer> removed = new HashSet<>(removal.specIds());
            if (request.guards().coverManifests()) {
                base.get().specs().stream()
                        .filter(spec -> VoidSpecs.hasCopyInUse(spec, removal.specIds()))
                        .forEach(spec -> removed.remove(spec.specId()));
            }
            for (ManifestFile manifest : current.get()) {
                if (removed.contains(manifest.partitionSpecId())) {
                    throw Failure.CONFLICT.because("partition spec " + manifest.partitionSpecId() + " is still in use");
                }
            }
            List<Integer> kept = without(definition.getSpecIdsList(), removed);
            definition.clearSpecIds().addAllSpecIds(kept);
        }
    }

    private static List<Integer> without(List<Integer> ids, Set<Integer> removed) {
        int newest = Collections.max(ids);
        return ids.stream().filter(id -> id == newest || !removed.contains(id)).toList();
    }
}

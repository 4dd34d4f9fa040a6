package io.tallyhouse.iceberg.compat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.tallyhouse.iceberg.avro.ManifestInput;
import io.tallyhouse.iceberg.render.ManifestList;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Partitions;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.FoundObject;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.model.store.TableFileIO;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.CoreInternals;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.InputFile;

/**
 * Spark 4.1 with Iceberg 1.12 deletes a whole null partition of {@code a} for {@code a <> 7}. So a guarded list is served with
 * each manifest of null partitions under one of the {@link VoidSpecs}, in which the same values say nothing about the rows.
 * Only the list says so: the manifests, and the list that later ones build on, keep the true spec.
 *
 * @param unstored finds a manifest by its path, unless it is in the store
 */
public record NullPartitionLists(
        ObjectStore store, TableId table, TableLayout layout, Function<String, Optional<FoundObject>> unstored) {
    /**
     * Ends the name under which a relisted manifest is served. A job that planned under a void spec does not check for deletes
     * under the true one. So if the manifest has gone back to its true spec, the job must not find it by name, and then fails.
     */
    private static final String ALIAS = ".void.avro";

    /** The path or location of the manifest that this one stands for, or else itself. */
    public static String original(String path) {
        return path.endsWith(".avro" + ALIAS) && path.contains(RenderedObjects.DIRECTORY)
                ? path.substring(0, path.length() - ALIAS.length())
                : path;
    }

    /** Undoes the relisting in a list that a client has written. */
    public static ManifestFile original(ManifestFile listed) {
        int specId = VoidSpecs.originalId(listed.partitionSpecId());
        return specId == listed.partitionSpecId()
                ? listed
                : CoreInternals.underSpec(listed, original(listed.path()), specId);
    }

    /** A bit for each null among the values, but for those of fields that are void anyway. */
    static long nullFields(PartitionSpec spec, ByteString partition) {
        return Partitions.nullFields(partition) & realFields(spec);
    }

    /**
     * Whether files with these null fields are shown under a void spec. Under a wholly void one, the partition's equality
     * deletes would apply to the whole table.
     */
    private static boolean canRelist(PartitionSpec spec, long nullFields, BooleanSupplier hasEqualityDeletes) {
        return nullFields != 0
                && spec.fields().size() <= VoidSpecs.MAX_FIELDS
                && !(nullFields == realFields(spec) && hasEqualityDeletes.getAsBoolean());
    }

    /** Empty if the list can be served as it is. */
    public Optional<List<ManifestFile>> relisted(ManifestList list) {
        record Group(int specId, long nullFields) {}
        Map<Group, List<ManifestFile>> groups = list.manifests().stream()
                .filter(NullPartitionLists::mayHaveNulls)
                .collect(Collectors.groupingBy(
                        manifest -> new Group(manifest.partitionSpecId(), ManifestList.nullFields(manifest))));
        Map<String, ManifestFile> moved = new HashMap<>();
        groups.forEach((group, manifests) -> {
            PartitionSpec spec = layout.spec(group.specId());
            long nulls = group.nullFields() & realFields(spec);
            BooleanSupplier hasEqualityDeletes =
                    () -> manifests.stream().anyMatch(manifest -> hasEqualityDeletes(manifest, spec));
            if (canRelist(spec, nulls, hasEqualityDeletes)) {
                int voidId = VoidSpecs.id(spec.specId(), (int) nulls);
                manifests.forEach(manifest ->
                        moved.put(manifest.path(), CoreInternals.underSpec(manifest, manifest.path() + ALIAS, voidId)));
            }
        });
        return moved.isEmpty()
                ? Optional.empty()
                : Optional.of(
                        Lists.transform(list.manifests(), manifest -> moved.getOrDefault(manifest.path(), manifest)));
    }

    private boolean hasEqualityDeletes(ManifestFile manifest, PartitionSpec spec) {
        if (manifest.content() == ManifestContent.DATA) {
            return false;
        }
        InputFile content = unstored.apply(
                        manifest.path().substring(TablePaths.uri(table, "").length()))
                .map(FoundObject::bytes)
                .<InputFile>map(bytes -> new InMemoryInputFile(manifest.path(), bytes.toByteArray()))
                .orElseGet(() -> new TableFileIO(store, table)
                        .newInputFile(manifest.path())
                        .fetchedIfSmall());
        Set<FileContent> kinds = EnumSet.noneOf(FileContent.class);
        ManifestInput.ofOwnFiles()
                .forEachLive(
                        manifest, content, spec, entry -> kinds.add(entry.file().content()));
        return kinds.contains(FileContent.EQUALITY_DELETES);
    }

    private static boolean mayHaveNulls(ManifestFile manifest) {
        return manifest.partitions() == null
                || manifest.partitions().stream().anyMatch(ManifestFile.PartitionFieldSummary::containsNull);
    }

    private static long realFields(PartitionSpec spec) {
        return IntStream.range(0, spec.fields().size())
                .filter(position -> !spec.fields().get(position).transform().isVoid())
                .mapToLong(position -> 1L << position)
                .sum();
    }
}

package io.tallyhouse.data.columns;

import static org.apache.iceberg.TableProperties.DEFAULT_NAME_MAPPING;

import io.tallyhouse.data.columns.NameIndex.Name;
import io.tallyhouse.data.columns.NameIndex.Place;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.NameHistory;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;

/** How the names that a table remembers follow its definition. Adding columns changes nothing in them. */
public final class NameHistories {
    /** Past this, the columns that were dropped longest ago are forgotten. */
    private static final int MAX_FORMER_BYTES = 512 << 10;

    private static final int MAX_REPLACED_IDS = 10_000;

    private NameHistories() {}

    /** The history that goes with another schema of the table: its next one, or an old snapshot's. */
    public static NameHistory moved(NameHistory history, Schema from, Schema to) {
        NameIndex names = new NameIndex(from, history);
        names.addAll(to);
        boolean hasUnfitSchema = history.getHasUnfitSchema() || !TypeChanges.canReadFiles(from, to);
        return names.beside(
                to,
                withReplaced(history, history.getReplacedIdsList().stream(), to)
                        .setHasUnfitSchema(hasUnfitSchema)
                        .build());
    }

    /** Notes that the move between these schemas was a replacement of the table. */
    public static NameHistory replaced(NameHistory history, Schema from, Schema to) {
        return withReplaced(
                        history,
                        Stream.concat(
                                from.idToName().keySet().stream().sorted(), history.getReplacedIdsList().stream()),
                        to)
                .build();
    }

    private static NameHistory.Builder withReplaced(NameHistory history, Stream<Integer> latestFirst, Schema present) {
        return history.toBuilder()
                .clearReplacedIds()
                .addAllReplacedIds(latestFirst
                        .filter(id -> present.findField(id) == null)
                        .limit(MAX_REPLACED_IDS)
                        .toList());
    }

    /** Whether no file may be committed before its footer has been compared with this history and its schema. */
    public static boolean guardsNewFiles(NameHistory history) {
        return history.getReusesNames() || history.getHasUnfitSchema() || history.getReplacedIdsCount() > 0;
    }

    /** For a table that has never had a file, in which no name has meant anything yet. */
    public static NameHistory withPresentKeepers(NameHistory history, Schema schema) {
        NameIndex names = new NameIndex(schema, history);
        NameIndex.in(schema).forEach(names::makeKeeper);
        return names.beside(schema, history);
    }

    /**
     * Takes in the names of a mapping that came with a schema, but lets it take none from its keeper. Engines send one
     * with each change, in which a name has passed to its newest column.
     */
    public static NameHistory withAliases(NameHistory history, Schema schema, String mapping) {
        NameIndex names = new NameIndex(schema, history);
        for (Name name : NameMappings.parse(mapping)) {
            if (names.keeper(name.place()) == null && isInPlace(names, name)) {
                names.makeKeeper(name);
            }
        }
        return names.beside(schema, history);
    }

    /** Takes in a mapping that was set by itself, and so on purpose. Names that it leaves out keep their meaning. */
    public static NameHistory withMapping(NameHistory history, Schema schema, String mapping) {
        NameIndex names = new NameIndex(schema, history);
        for (Name name : NameMappings.parse(mapping)) {
            boolean mayHaveHadIt = names.contains(name)
                    || (history.hasPartlyKnownThroughId() && name.id() <= history.getPartlyKnownThroughId());
            if (!mayHaveHadIt && !isInPlace(names, name)) {
                throw refusal(name, "which the table does not have in that place");
            }
            if (!mayHaveHadIt && names.keeper(name.place()) != null) {
                throw refusal(name, "but it is the name of field " + names.keeper(name.place()));
            }
            names.makeKeeper(name);
        }
        return names.beside(schema, history.toBuilder().clearAwaitsMapping().build());
    }

    /** The history to store. Refuses one that cannot be brought within the limits. */
    public static NameHistory bounded(NameHistory history, Schema schema) {
        NameHistory.Builder kept = history.toBuilder().clearFormer();
        int excessBytes = history.getSerializedSize() - MAX_FORMER_BYTES;
        for (NameHistory.Former former : history.getFormerList()) {
            if (excessBytes > 0 && schema.findField(former.getId()) == null) {
                excessBytes -= former.getSerializedSize();
                kept.setPartlyKnownThroughId(Math.max(kept.getPartlyKnownThroughId(), former.getId()));
            } else {
                kept.addFormer(former);
            }
        }
        if (excessBytes > 0) {
            throw Failure.TOO_LARGE.because("the former names of a table's columns may take 512 KiB");
        }
        var _ = NameMappings.of(schema, kept.build());
        return kept.build();
    }

    /**
     * Works out the history of a definition that 0.1.0 wrote, which has none.
     *
     * @param listed the schemas that it lists, oldest first
     * @param topLevel the last id of each name that a top-level column has had
     */
    public static NameHistory recovered(
            Definition definition, Schema schema, List<Schema> listed, Map<String, Integer> topLevel) {
        NameIndex names = new NameIndex(new Schema(), NameHistory.getDefaultInstance());
        listed.forEach(names::addAll);
        topLevel.forEach((text, id) -> {
            Name name = new Name(new Place(NameIndex.ROOT, text), id);
            if (names.keeper(name.place()) == null) {
                names.makeKeeper(name);
            }
        });
        NameHistory.Builder history = NameHistory.newBuilder();
        if (listed.size() <= Collections.max(definition.getSchemaIdsList())) {
            history.setPartlyKnownThroughId(definition.getLastColumnId());
        }
        List<Name> mapped = storedMapping(definition);
        mapped.forEach(names::makeKeeper);
        // Files may have been committed under either meaning of a name, and nothing says which.
        boolean isInDoubt = history.hasPartlyKnownThroughId() || anyNameChangedHands(listed);
        return names.beside(
                schema, history.setAwaitsMapping(mapped.isEmpty() && isInDoubt).build());
    }

    private static List<Name> storedMapping(Definition definition) {
        try {
            return NameMappings.parse(definition.getPropertiesOrDefault(DEFAULT_NAME_MAPPING, "[]"));
        } catch (RequestException malformed) {
            // 0.1.0 stored any JSON, and the table must still open.
            return List.of();
        }
    }

    private static boolean anyNameChangedHands(List<Schema> schemas) {
        Set<Name> names = new HashSet<>();
        schemas.forEach(schema -> names.addAll(NameIndex.in(schema)));
        return names.stream().map(Name::place).distinct().count() < names.size();
    }

    private static boolean isInPlace(NameIndex names, Name name) {
        return names.of(name.id()).stream()
                .anyMatch(known -> known.place().parent() == name.place().parent());
    }

    private static RequestException refusal(Name name, String problem) {
        return Failure.INVALID.because("the name mapping gives '%s' to field %d, %s"
                .formatted(name.place().name(), name.id(), problem));
    }
}

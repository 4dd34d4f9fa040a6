package io.tallyhouse.data.columns;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.tallyhouse.model.catalog.NameHistory;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/**
 * Every name that each of a table's columns has or has had. Of the columns that have had one name, one is its
 * <em>keeper</em>: the column that the name means in a file without field ids. That is the first to have had it, unless
 * a name mapping has said otherwise, so that no change of schema alters what such a file holds.
 */
final class NameIndex {
    /** The parent of a top-level column. */
    static final int ROOT = -1;

    record Place(int parent, String name) {
        /** The same for names that differ in case, or only by Iceberg's escaping of them in files. */
        Place folded() {
            return new Place(parent, EscapedNames.folded(name));
        }
    }

    record Name(Place place, int id) {}

    /** Those that went out of use longest ago come first. */
    private final SequencedSet<Name> all = new LinkedHashSet<>();

    private final Map<Place, Integer> keepers = new LinkedHashMap<>();
    private final ListMultimap<Place, Name> byFoldedPlace = ArrayListMultimap.create();
    private final ListMultimap<Integer, Name> byId = ArrayListMultimap.create();

    NameIndex(Schema schema, NameHistory history) {
        for (NameHistory.Former former : history.getFormerList()) {
            Name name = new Name(new Place(former.getParentId(), former.getName()), former.getId());
            add(name);
            if (former.getIsKeeper()) {
                keepers.put(name.place(), name.id());
            }
        }
        addAll(schema);
    }

    static Set<Name> in(Schema schema) {
        Set<Name> names = new LinkedHashSet<>();
        collect(ROOT, schema.asStruct(), names);
        return names;
    }

    void addAll(Schema schema) {
        for (Name name : in(schema)) {
            add(name);
            keepers.putIfAbsent(name.place(), name.id());
        }
    }

    void makeKeeper(Name name) {
        add(name);
        keepers.put(name.place(), name.id());
    }

    @Nullable
    Integer keeper(Place place) {
        return keepers.get(place);
    }

    List<Name> kept() {
        return all.stream().filter(this::isKeeper).toList();
    }

    boolean contains(Name name) {
        return all.contains(name);
    }

    /** In any case. */
    List<Name> like(Place place) {
        return byFoldedPlace.get(place.folded());
    }

    List<Name> of(int id) {
        return byId.get(id);
    }

    /** Whether the name's keeper has given it up, and another of the present columns has it, in any case. */
    boolean isReused(Place place, Collection<Name> present) {
        Integer keeper = keepers.get(place);
        return keeper != null
                && !present.contains(new Name(place, keeper))
                && like(place).stream().anyMatch(other -> other.id() != keeper && present.contains(other));
    }

    /** What a reader needs besides the schema. */
    NameHistory beside(Schema schema, NameHistory before) {
        Set<Name> present = in(schema);
        List<NameHistory.Former> former = new ArrayList<>();
        boolean reusesNames = false;
        for (Name name : all) {
            if (!present.contains(name)) {
                reusesNames |= isReused(name.place(), present);
                former.add(NameHistory.Former.newBuilder()
                        .setParentId(name.place().parent())
                        .setName(name.place().name())
                        .setId(name.id())
                        .setIsKeeper(isKeeper(name))
                        .build());
            }
        }
        return before.toBuilder()
                .clearFormer()
                .addAllFormer(former)
                .setReusesNames(reusesNames)
                .build();
    }

    private boolean isKeeper(Name name) {
        return Integer.valueOf(name.id()).equals(keepers.get(name.place()));
    }

    private void add(Name name) {
        if (all.add(name)) {
            byFoldedPlace.put(name.place().folded(), name);
            byId.put(name.id(), name);
        }
    }

    private static void collect(int parent, Type type, Set<Name> names) {
        if (type.isNestedType()) {
            for (NestedField field : type.asNestedType().fields()) {
                names.add(new Name(new Place(parent, field.name()), field.fieldId()));
                collect(field.fieldId(), field.type(), names);
            }
        }
    }
}

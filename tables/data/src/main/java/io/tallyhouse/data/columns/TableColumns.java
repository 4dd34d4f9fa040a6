package io.tallyhouse.data.columns;

import static org.apache.iceberg.TableProperties.DEFAULT_NAME_MAPPING;

import io.tallyhouse.data.columns.NameIndex.Name;
import io.tallyhouse.data.columns.NameIndex.Place;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.NameHistory;
import io.tallyhouse.model.catalog.RowNumbers;
import io.tallyhouse.model.catalog.TableLayout;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Type;
import org.apache.parquet.schema.MessageType;
import org.jspecify.annotations.Nullable;

/**
 * Decides which of a file's columns is which of the table's, or refuses the file. A field id decides, unless the table's
 * names show that the file was numbered for another table. Without one, the name's {@link NameIndex keeper} does.
 */
public final class TableColumns {
    private final Schema schema;
    private final NameHistory history;
    private final NameIndex names;
    private final Set<Name> present;

    private TableColumns(Schema schema, NameHistory history) {
        this.schema = schema;
        this.history = history;
        this.names = new NameIndex(schema, history);
        this.present = NameIndex.in(schema);
    }

    public static TableColumns of(TableLayout layout) {
        return of(layout.schema(), layout.definition().getNames());
    }

    public static TableColumns of(Schema schema, NameHistory history) {
        return new TableColumns(schema, history);
    }

    /** For columns that never change, such as those of position deletes. */
    public static TableColumns of(Schema schema) {
        return of(schema, NameHistory.getDefaultInstance());
    }

    /**
     * The same columns with the table's field ids, also those of dropped columns. One that the table has never had gets
     * no id. Throws {@code UNSUPPORTED} if reading the file might lose a value or show it under another column.
     *
     * @param file names it in a refusal
     */
    public StoredColumn identify(StoredColumn root, String file) {
        StoredColumn identified = new Reading(file, Failure.UNSUPPORTED).identify(root, NameIndex.ROOT);
        if (identified.children().stream().allMatch(column -> column.id() == null)) {
            throw refusal(file, "it has no field ids, and none of its columns has a name of the table's");
        }
        return identified;
    }

    /** Empty where {@link #identify} throws. */
    public Optional<StoredColumn> identifyIfReadable(StoredColumn root) {
        try {
            return Optional.of(identify(root, "a file"));
        } catch (RequestException _) {
            return Optional.empty();
        }
    }

    /** For a file that is being committed. Throws {@code INVALID} if its ids are another table's, since engines would trust them. */
    public void requireOwnIds(StoredColumn root, String file) {
        try {
            var _ = new Reading(file, Failure.INVALID).identify(root, NameIndex.ROOT);
        } catch (RequestException refusal) {
            if (refusal.failure() == Failure.INVALID) {
                throw refusal;
            }
        }
    }

    public MessageType identify(MessageType columns, String file) {
        return ParquetColumns.withIds(columns, root -> identify(root, file));
    }

    /** For a file from elsewhere. A column that has the exact name of one of the schema's gets that one's id. */
    public static MessageType identifyByName(MessageType columns, Schema schema) {
        return ParquetColumns.withIds(columns, root -> byName(root, null, schema.asStruct()));
    }

    private static StoredColumn byName(StoredColumn column, @Nullable Integer id, Type type) {
        List<StoredColumn> children = new ArrayList<>();
        for (int position = 0;
                type.isNestedType() && position < column.children().size();
                position++) {
            StoredColumn child = column.children().get(position);
            String name = column.nameOfChild(position);
            type.asNestedType().fields().stream()
                    .filter(field -> field.name().equals(name))
                    .forEach(field -> children.add(byName(child, field.fieldId(), field.type())));
        }
        return new StoredColumn(column.name(), id, column.type(), children, column.node());
    }

    /**
     * For a file that is being committed. Throws {@code INVALID} if it has no id for a name that has passed from one
     * column to another: its writer may mean the new column, and every reader would take it for the old one.
     */
    public void requireNoReusedName(StoredColumn root, String file) {
        requireNoReusedName(root, NameIndex.ROOT, file);
    }

    private void requireNoReusedName(StoredColumn group, int parent, String file) {
        for (int position = 0; position < group.children().size(); position++) {
            StoredColumn column = group.children().get(position);
            Place place = new Place(parent, group.nameOfChild(position));
            if (column.id() == null && names.isReused(place, present)) {
                throw Failure.INVALID.because(
                        ("file '%s' has no field id for '%s', which in such files means the earlier column of that name"
                                        + " (field %d); write the file with field ids")
                                .formatted(file, place.name(), names.keeper(place)));
            }
            Integer id = column.id() == null ? names.keeper(place) : column.id();
            if (id != null) {
                requireNoReusedName(column, id, file);
            }
        }
    }

    private static RequestException refusal(String file, String reason) {
        return Failure.UNSUPPORTED.because("cannot read %s: %s".formatted(file, reason));
    }

    private final class Reading {
        private final String file;
        private final Failure ifMisnumbered;

        Reading(String file, Failure ifMisnumbered) {
            this.file = file;
            this.ifMisnumbered = ifMisnumbered;
        }

        StoredColumn identify(StoredColumn group, int groupId) {
            List<StoredColumn> children = new ArrayList<>();
            Map<Integer, String> found = new HashMap<>();
            for (int position = 0; position < group.children().size(); position++) {
                StoredColumn column = group.children().get(position);
                Place place = new Place(groupId, group.nameOfChild(position));
                Integer id = group.type().equals(StoredColumn.STRUCT) ? ofField(column, place) : ofPart(column, place);
                String twin = id == null ? null : found.put(id, column.name());
                if (twin != null) {
                    throw refusal(
                            file, "its columns '%s' and '%s' are both field %d".formatted(twin, column.name(), id));
                }
                StoredColumn numbered =
                        new StoredColumn(column.name(), id, column.type(), column.children(), column.node());
                // What the table has never had is not read, whatever is inside it.
                children.add(id == null || names.of(id).isEmpty() ? numbered : identify(numbered, id));
            }
            children.stream()
                    .filter(column -> column.id() == null)
                    .forEach(column -> requireNotMisspelled(new Place(groupId, column.name()), found.keySet()));
            return new StoredColumn(group.name(), group.id(), group.type(), List.copyOf(children), group.node());
        }

        private @Nullable Integer ofField(StoredColumn column, Place place) {
            Integer id = column.id();
            if (id != null) {
                requireOwnId(place, id);
                return id;
            }
            if (history.getAwaitsMapping()) {
                throw refusal(
                        file,
                        "its column '%s' has no field id; set the table property %s"
                                .formatted(place.name(), DEFAULT_NAME_MAPPING));
            }
            return names.keeper(place);
        }

        /** Its position says which part of a list or map it is, whatever id it has. */
        private @Nullable Integer ofPart(StoredColumn column, Place place) {
            Integer id = column.id();
            Integer keeper = names.keeper(place);
            return keeper == null || (id != null && names.contains(new Name(place, id))) ? id : keeper;
        }

        private void requireOwnId(Place place, int id) {
            if (id == RowNumbers.FIELD_ID || names.contains(new Name(place, id))) {
                return;
            }
            List<Name> own = names.of(id);
            if (!own.isEmpty() && own.stream().noneMatch(name -> name.place().parent() == place.parent())) {
                throw misnumbered(place, id, "which the table has in another place");
            }
            if (history.hasPartlyKnownThroughId() && id <= history.getPartlyKnownThroughId()) {
                return;
            }
            List<Name> alike = names.like(place);
            List<Name> same = alike.stream()
                    .filter(name -> EscapedNames.of(name.place().name()).equals(EscapedNames.of(place.name())))
                    .toList();
            List<Name> holders = same.isEmpty() ? alike : same;
            if (!holders.isEmpty() && holders.stream().noneMatch(name -> name.id() == id)) {
                throw misnumbered(
                        place,
                        id,
                        "but in the table that name is field %d"
                                .formatted(holders.getLast().id()));
            }
        }

        private RequestException misnumbered(Place place, int id, String evidence) {
            return ifMisnumbered.because(
                    "cannot read %s: its column '%s' has the field id %d, %s; the file was written for another table"
                            .formatted(file, place.name(), id, evidence));
        }

        /** Other engines would read null there, so this is settled in the mapping, which they share. */
        private void requireNotMisspelled(Place place, Set<Integer> found) {
            for (Name name : names.like(place)) {
                if (!found.contains(name.id()) && schema.findField(name.id()) != null) {
                    throw refusal(
                            file,
                            ("its column '%s' has no field id, and the table's is spelled '%s'; if they are the same, add"
                                            + " that spelling to field %d in the table property %s")
                                    .formatted(place.name(), name.place().name(), name.id(), DEFAULT_NAME_MAPPING));
                }
            }
        }
    }
}

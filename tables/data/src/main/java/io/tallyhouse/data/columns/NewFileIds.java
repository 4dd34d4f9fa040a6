package io.tallyhouse.data.columns;

import io.tallyhouse.data.columns.NameIndex.Name;
import io.tallyhouse.data.columns.NameIndex.Place;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.NameHistory;
import io.tallyhouse.model.catalog.RowNumbers;
import java.util.HashSet;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;

/** What a commit asks of a file's field ids, beyond what {@link TableColumns} needs to read it. Refusals are {@code INVALID}. */
public final class NewFileIds {
    private final NameHistory history;
    private final NameIndex names;
    private final Set<Name> present;
    private final Set<Integer> replacedIds;

    public NewFileIds(Schema schema, NameHistory history) {
        this.history = history;
        this.replacedIds = new HashSet<>(history.getReplacedIdsList());
        this.names = new NameIndex(schema, history);
        this.present = NameIndex.in(schema);
    }

    /** In a file that has any id, Iceberg's Java reader gives null for a column without one, and a rewrite stores that. */
    public static void requireAllOrNone(StoredColumn root, String file) {
        if (descendants(root).anyMatch(column -> column.id() != null)) {
            descendants(root).filter(column -> column.id() == null).findFirst().ifPresent(column -> {
                throw Failure.INVALID.because(
                        "file '%s' has field ids, but none for '%s'; give every column its id, or give none"
                                .formatted(file, column.name()));
            });
        }
    }

    /** A write that a drop overtook could as well have come first, but not one that a replacement overtook. */
    public void requireNoneReplaced(StoredColumn root, String file) {
        requireNoneReplaced(root, NameIndex.ROOT, "file '%s'".formatted(file));
    }

    private void requireNoneReplaced(StoredColumn group, int parent, String subject) {
        for (int position = 0; position < group.children().size(); position++) {
            StoredColumn column = group.children().get(position);
            Place place = new Place(parent, group.nameOfChild(position));
            Integer id = column.id() == null ? names.keeper(place) : column.id();
            if (column.id() == null && names.like(place).stream().noneMatch(present::contains)) {
                // Its writer may mean any column that has had the name.
                names.like(place).forEach(former -> requireNotReplaced(former.id(), column.name(), subject));
            }
            if (id != null) {
                requireNotReplaced(id, column.name(), subject);
                requireNoneReplaced(column, id, subject);
            }
        }
    }

    public void requireNotReplaced(int id, String column, String subject) {
        if (replacedIds.contains(id)) {
            throw Failure.INVALID.because(
                    "%s has the column '%s', which went when the table was replaced; write its rows again with the table's present columns"
                            .formatted(subject, column));
        }
    }

    /** A rebuild forgets the columns that lost commits added, and then issues their ids again. */
    public void requireKnown(StoredColumn root, String file) {
        requireKnown(root, NameIndex.ROOT, file);
    }

    private void requireKnown(StoredColumn group, int parent, String file) {
        for (int position = 0; position < group.children().size(); position++) {
            StoredColumn column = group.children().get(position);
            Integer id = column.id();
            // The rows' numbers have an id that no table issues.
            if (id == null || id == RowNumbers.FIELD_ID) {
                continue;
            }
            boolean mayBeForgotten = history.hasPartlyKnownThroughId() && id <= history.getPartlyKnownThroughId();
            Stream<Name> alike = names.like(new Place(parent, group.nameOfChild(position))).stream();
            if (!mayBeForgotten && alike.noneMatch(name -> name.id() == id)) {
                throw Failure.INVALID.because(
                        ("file '%s' has the column '%s' as field %d, which the table has not had since the catalog was"
                                        + " rebuilt; write its rows again with the table's present columns")
                                .formatted(file, column.name(), id));
            }
            requireKnown(column, id, file);
        }
    }

    private static Stream<StoredColumn> descendants(StoredColumn group) {
        return group.children().stream().flatMap(column -> Stream.concat(Stream.of(column), descendants(column)));
    }
}

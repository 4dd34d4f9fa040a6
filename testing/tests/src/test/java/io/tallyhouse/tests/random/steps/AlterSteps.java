package io.tallyhouse.tests.random.steps;

import static com.google.common.base.Preconditions.checkState;
import static java.util.stream.Collectors.toSet;

import io.tallyhouse.tests.random.draw.Dice;
import io.tallyhouse.tests.random.draw.SchemaDraws;
import io.tallyhouse.tests.random.forms.JavaForms;
import io.tallyhouse.tests.random.forms.SqlForms;
import io.tallyhouse.tests.random.model.Column;
import io.tallyhouse.tests.random.model.Field;
import io.tallyhouse.tests.random.model.Kind;
import io.tallyhouse.tests.random.model.SpecField;
import io.tallyhouse.tests.random.model.Transform;
import io.tallyhouse.tests.random.model.Type;
import io.tallyhouse.tests.random.subject.Subject;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.iceberg.UpdateSchema;

/** Changes of the schema, at any depth, and of the partition spec, through SQL or Iceberg's own builders. */
final class AlterSteps {
    private final Subject subject;
    private final Dice dice;
    private final SchemaDraws schemas;

    /** The key of the first field that had each name. */
    private final Map<String, Integer> firstOwners = new TreeMap<>();

    /** SQL names a partition field after its column, and Iceberg lets no other column take that name. */
    private final Set<String> partitionNames = new HashSet<>();

    AlterSteps(Subject subject, Dice dice, SchemaDraws schemas) {
        this.subject = subject;
        this.dice = dice;
        this.schemas = schemas;
        rememberNames();
    }

    boolean hasSecondHandName() {
        return named().anyMatch(column ->
                firstOwners.get(column.field().name()) != column.field().key());
    }

    void add() {
        add(pick(structs()).filter(_ -> dice.oneIn(2)).map(Column::path).orElse(List.of()));
    }

    /** A struct keeps none of the fields that its files store, and must still be null only where it was. */
    void renewStruct() {
        pick(structs()).ifPresent(struct -> {
            add(struct.path());
            for (Field old : struct.type().fields()) {
                subject.contents().column(old.key()).filter(this::canDrop).ifPresent(this::drop);
            }
        });
    }

    private void add(List<Field> parent) {
        Field field = schemas.optionalField(freeName());
        Column added =
                new Column(Stream.concat(parent.stream(), Stream.of(field)).toList());
        alter(
                "add column",
                Optional.of("ADD COLUMN %s %s".formatted(SqlForms.name(added), SqlForms.type(field.type())))
                        .filter(_ -> SqlForms.canDeclare(field.type())),
                added + " " + field.type(),
                update -> update.addColumn(
                        parent.isEmpty() ? null : new Column(parent).toString(),
                        field.name(),
                        JavaForms.type(field.type())),
                subject.schema()
                        .edit(
                                parent,
                                fields -> Stream.concat(fields.stream(), Stream.of(field))
                                        .toList()));
    }

    void drop() {
        pick(named().filter(this::canDrop)).ifPresent(this::drop);
    }

    /** The source of an earlier spec may go, as may the key of an equality delete. */
    private boolean canDrop(Column column) {
        return siblings(column).size() > (column.isTopLevel() ? 2 : 1)
                && subject.spec().stream().noneMatch(field -> field.source().isOrIsInside(column.field()));
    }

    private void drop(Column column) {
        alter(
                "drop column",
                Optional.of("DROP COLUMN " + SqlForms.name(column)),
                column.toString(),
                update -> update.deleteColumn(column.toString()),
                replacing(column, List.of()));
    }

    void rename() {
        String name = freeName();
        pick(named())
                .ifPresent(column -> alter(
                        "rename column",
                        Optional.of("RENAME COLUMN %s TO %s".formatted(SqlForms.name(column), SqlForms.name(name))),
                        column + " to " + name,
                        update -> update.renameColumn(column.toString(), name),
                        replacing(column, List.of(column.field().withName(name)))));
    }

    void widen() {
        pick(subject.schema().columns().stream()
                        .filter(column -> !column.field().name().equals("key") && SchemaDraws.canWiden(column.type())))
                .ifPresent(column -> {
                    Type wider = schemas.wider(column.type());
                    alter(
                            "widen column",
                            Optional.of(
                                    "ALTER COLUMN %s TYPE %s".formatted(SqlForms.name(column), SqlForms.type(wider))),
                            column + " to " + wider,
                            update -> update.updateColumn(
                                    column.toString(), JavaForms.type(wider).asPrimitiveType()),
                            replacing(column, List.of(column.field().withType(wider))));
                });
    }

    void makeOptional() {
        pick(named().filter(column -> column.field().required()))
                .ifPresent(column -> alter(
                        "make column optional",
                        Optional.of("ALTER COLUMN %s DROP NOT NULL".formatted(SqlForms.name(column))),
                        column.toString(),
                        update -> update.makeColumnOptional(column.toString()),
                        replacing(column, List.of(column.field().asOptional()))));
    }

    void move() {
        pick(named())
                .ifPresent(column -> alter(
                        "move column first",
                        Optional.empty(),
                        column.toString(),
                        update -> update.moveFirst(column.toString()),
                        subject.schema()
                                .edit(
                                        column.parent(),
                                        fields -> Stream.concat(Stream.of(column.field()), fields.stream())
                                                .distinct()
                                                .toList())));
    }

    void repartition() {
        List<SpecField> spec = schemas.spec(subject.schema());
        List<SpecField> old = subject.spec();
        boolean bySql = dice.oneIn(2)
                && spec.stream()
                        .allMatch(field -> field.transform().name() != Transform.Name.VOID
                                && !partitionNames.contains(
                                        field.source().field().name()));
        subject.note("partition by %s%s", spec, bySql ? ", in SQL" : "");
        if (bySql) {
            subject.sql("ALTER TABLE $t SET PARTITIONED BY " + SqlForms.spec(spec));
        } else {
            subject.table().updateSpec(update -> {
                old.stream()
                        .filter(field -> !spec.contains(field))
                        .forEach(field -> update.removeField(JavaForms.term(field)));
                spec.stream()
                        .filter(field -> !old.contains(field))
                        .forEach(field -> update.addField("by_" + schemas.name(), JavaForms.term(field)));
            });
        }
        subject.table().head();
        checkState(Set.copyOf(subject.spec()).equals(Set.copyOf(spec)), "the spec has become %s", subject.spec());
        if (bySql) {
            spec.forEach(field -> partitionNames.add(field.source().field().name()));
        }
        subject.tally().count("step: change spec");
    }

    private void alter(String name, Optional<String> clause, String what, Consumer<UpdateSchema> change, Type after) {
        boolean bySql = dice.oneIn(2) && clause.isPresent();
        subject.note("%s %s%s", name, what, bySql ? ", in SQL" : "");
        if (bySql) {
            subject.sql("ALTER TABLE $t " + clause.get());
        } else {
            subject.table().updateSchema(change);
        }
        subject.table().head();
        subject.becomes(subject.contents().withSchema(after));
        subject.tally().count("step: " + name);
        rememberNames();
    }

    /** Often one that a dropped or renamed field had. */
    private String freeName() {
        Set<String> taken = named().map(column -> column.field().name()).collect(toSet());
        List<String> former = firstOwners.keySet().stream()
                .filter(name -> !taken.contains(name) && !partitionNames.contains(name))
                .toList();
        return former.isEmpty() || dice.oneIn(3) ? schemas.name() : dice.pick(former);
    }

    void rememberNames() {
        named().map(Column::field).forEach(field -> firstOwners.putIfAbsent(field.name(), field.key()));
    }

    /** The fields of the table and of its structs, but for the id. */
    private Stream<Column> named() {
        return subject.schema().columns().stream()
                .filter(column -> column.isTopLevel()
                        ? !column.equals(Column.ID)
                        : column.parent().getLast().type().kind() == Kind.STRUCT);
    }

    private Stream<Column> structs() {
        return subject.schema().columns().stream().filter(column -> column.kind() == Kind.STRUCT);
    }

    private List<Field> siblings(Column column) {
        return (column.isTopLevel()
                        ? subject.schema()
                        : column.parent().getLast().type())
                .fields();
    }

    private Type replacing(Column column, List<Field> replacement) {
        return subject.schema()
                .edit(
                        column.parent(),
                        fields -> fields.stream()
                                .flatMap(
                                        field -> field.equals(column.field()) ? replacement.stream() : Stream.of(field))
                                .toList());
    }

    private Optional<Column> pick(Stream<Column> columns) {
        return dice.some(1, columns.toList()).stream().findAny();
    }
}

package io.tallyhouse.tests.random.steps;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.tests.random.draw.RowDraws;
import io.tallyhouse.tests.random.draw.SchemaDraws;
import io.tallyhouse.tests.random.forms.JavaForms;
import io.tallyhouse.tests.random.forms.JsonForms;
import io.tallyhouse.tests.random.forms.SqlForms;
import io.tallyhouse.tests.random.model.Field;
import io.tallyhouse.tests.random.model.Row;
import io.tallyhouse.tests.random.model.Times;
import io.tallyhouse.tests.random.model.Type;
import io.tallyhouse.tests.random.subject.PyIcebergLimits;
import io.tallyhouse.tests.random.subject.Subject;
import java.util.List;
import java.util.Optional;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.types.Types;

/** New rows, through each writer. */
record Inserts(Subject subject, RowDraws rows, SchemaDraws schemas, AlterSteps alterations) {
    void bySql() {
        if (SqlForms.canWrite(subject.schema())) {
            insert(
                    "SQL insert",
                    batch(SqlForms::canSpell),
                    false,
                    batch -> subject.sql("INSERT INTO $t " + SqlForms.rows(subject.schema(), batch)));
        }
    }

    void byClient() {
        insert(
                "client append",
                batch(JavaForms::canSpell),
                false,
                batch -> subject.table().append(records(subject, batch)));
    }

    void byIngest() {
        insert("ingest", batch(Inserts::isEvent), false, batch -> post(subject.schema(), batch));
    }

    /** The field becomes a column in the same commit. */
    void byIngestWithANewField() {
        Field field = schemas.eventField();
        Type wider = subject.schema()
                .edit(
                        List.of(),
                        fields ->
                                Stream.concat(fields.stream(), Stream.of(field)).toList());
        List<Row> batch = Lists.transform(batch(Inserts::isEvent), row -> row.with(field, row.id() % 2 == 0));
        subject.note("ingest with the new field %s%s", field.name(), subject.show(batch));
        Writes.attempt(
                subject,
                "ingest with a new field",
                Writes.mayBeRefused(subject, batch),
                () -> post(wider, batch),
                subject.contents().withSchema(wider).with(batch));
        alterations.rememberNames();
    }

    void byPyIceberg() {
        if (PyIcebergLimits.canAppend(subject)) {
            inPython("append", false);
        }
    }

    /** A plain Parquet file, without field ids. It is refused if one of its names has meant another column. */
    void byAddingAFile() {
        if (subject.spec().isEmpty()) {
            inPython("add_file", alterations.hasSecondHandName());
        }
    }

    static List<Record> records(Subject subject, List<Row> batch) {
        Types.StructType table = subject.table().schema().asStruct();
        return Lists.transform(batch, row -> JavaForms.record(subject.schema(), table, row));
    }

    private void inPython(String function, boolean mayBeRefused) {
        List<Row> drawn = Lists.transform(
                batch(PyIcebergLimits::canWrite), row -> PyIcebergLimits.withEmpties(subject.schema(), row));
        Optional<String> excuse = PyIcebergLimits.whyNotWrite(subject, drawn);
        try {
            if (excuse.isEmpty()) {
                JsonNode json = json(JsonForms.PYTHON, subject.schema(), drawn);
                insert("PyIceberg " + function, drawn, mayBeRefused, _ -> subject.python(function, json));
            }
        } catch (RuntimeException crash) {
            excuse = Optional.of(PyIcebergLimits.explain(crash).orElseThrow(() -> crash));
        }
        excuse.ifPresent(why -> {
            subject.note("  left out: %s", why);
            subject.tally().count("writes left out for PyIceberg: " + why);
        });
    }

    private void insert(String name, List<Row> batch, boolean mayBeRefused, Consumer<List<Row>> write) {
        subject.note("%s%s", name, subject.show(batch));
        Writes.attempt(
                subject,
                name,
                mayBeRefused || Writes.mayBeRefused(subject, batch),
                () -> write.accept(batch),
                subject.contents().with(batch));
    }

    private List<Row> batch(BiPredicate<Type, Object> writable) {
        return rows.batch(subject.schema(), writable);
    }

    private void post(Type schema, List<Row> batch) {
        subject.table().events().post(json(JsonForms.EVENTS, schema, batch).toString());
    }

    private static JsonNode json(JsonForms form, Type schema, List<Row> batch) {
        return RestJson.MAPPER.createArrayNode().addAll(Lists.transform(batch, row -> form.write(schema, row)));
    }

    /** A year has four digits. */
    private static boolean isEvent(Type type, Object value) {
        if (Times.isDated(type.kind())) {
            int year = Times.date(type.kind(), (Long) value).getYear();
            return year >= 0 && year <= 9999;
        }
        return true;
    }
}

package io.tallyhouse.tests.random.steps;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import io.tallyhouse.tests.random.draw.Dice;
import io.tallyhouse.tests.random.draw.FilterDraws;
import io.tallyhouse.tests.random.draw.RowDraws;
import io.tallyhouse.tests.random.forms.SqlForms;
import io.tallyhouse.tests.random.model.Contents;
import io.tallyhouse.tests.random.model.Field;
import io.tallyhouse.tests.random.model.Logic;
import io.tallyhouse.tests.random.model.ModelFilter;
import io.tallyhouse.tests.random.model.Row;
import io.tallyhouse.tests.random.subject.Subject;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** SQL that changes rows. It writes anew, under the present spec, each file that holds one, or a delete file. */
record SqlSteps(Subject subject, Dice dice, RowDraws rows) {
    void delete() {
        ModelFilter filter = filter();
        run(
                "SQL delete",
                "DELETE FROM $t WHERE " + SqlForms.filter(filter),
                subject.contents().without(subject.contents().rows(Logic.SQL, filter)));
    }

    void update() {
        ModelFilter filter = filter();
        Field field = dice.pick(subject.schema().fields().stream()
                .filter(each -> !each.equals(Field.ID))
                .toList());
        Object value = rows.value(field, SqlForms::canSpell);
        run(
                "SQL update",
                "UPDATE $t SET %s = %s WHERE %s"
                        .formatted(
                                SqlForms.name(field.name()),
                                SqlForms.value(field.type(), value),
                                SqlForms.filter(filter)),
                subject.contents()
                        .with(Lists.transform(
                                subject.contents().rows(Logic.SQL, filter), row -> row.with(field, value))));
    }

    /** New rows, of which the first few take the places of old ones. */
    void merge() {
        List<Row> source = new ArrayList<>(rows.batch(subject.schema(), SqlForms::canSpell));
        List<Row> replaced = dice.some(
                dice.between(0, Math.min(3, source.size())), subject.contents().rows());
        for (int index = 0; index < replaced.size(); index++) {
            source.set(
                    index, source.get(index).with(Field.ID, replaced.get(index).id()));
        }
        List<String> names = Lists.transform(subject.schema().fields(), field -> SqlForms.name(field.name()));
        run(
                "SQL merge",
                "MERGE INTO $t AS t USING (%s) AS s(%s) ON t.id = s.id WHEN MATCHED THEN UPDATE SET %s WHEN NOT MATCHED THEN INSERT VALUES (%s)"
                        .formatted(
                                SqlForms.rows(subject.schema(), source),
                                String.join(", ", names),
                                names.stream()
                                        .map(name -> name + " = s." + name)
                                        .collect(joining(", ")),
                                names.stream().map(name -> "s." + name).collect(joining(", "))),
                subject.contents().with(source));
    }

    private ModelFilter filter() {
        return Stream.generate(new FilterDraws(dice, subject.contents(), subject.spec())::draw)
                .filter(SqlForms::canSpell)
                .findFirst()
                .orElseThrow();
    }

    private void run(String name, String statement, Contents after) {
        if (SqlForms.canWrite(subject.schema())) {
            subject.note("%s", Ascii.truncate(statement, 1000, "..."));
            Writes.attempt(
                    subject, name, Writes.mayBeRefused(subject, after.rows()), () -> subject.sql(statement), after);
        }
    }
}

package io.tallyhouse.tests.random.readers;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import io.tallyhouse.client.Query;
import io.tallyhouse.tests.random.forms.JsonForms;
import io.tallyhouse.tests.random.forms.SqlForms;
import io.tallyhouse.tests.random.model.Field;
import io.tallyhouse.tests.random.model.Logic;
import io.tallyhouse.tests.random.model.ModelFilter;
import io.tallyhouse.tests.random.model.Row;
import io.tallyhouse.tests.random.model.Type;
import io.tallyhouse.tests.random.subject.Subject;
import java.util.List;
import java.util.Optional;

/** @param from names the table as {@code $t} */
record SqlReader(String name, Subject subject, String from, Type schema) implements Reader {
    @Override
    public Logic logic() {
        return Logic.SQL;
    }

    @Override
    public Optional<String> excuse(ModelFilter filter) {
        return Optional.of("SQL has no constant for so early a time").filter(_ -> !SqlForms.canSpell(filter));
    }

    @Override
    public List<Row> rows(ModelFilter filter) {
        Query.Rows result = subject.sql("SELECT * FROM %s WHERE %s".formatted(from, SqlForms.filter(filter)))
                .rows();
        List<String> names = Lists.transform(result.columns(), Query.Column::name);
        checkState(names.equals(Lists.transform(schema.fields(), Field::name)), "the columns are %s", names);
        return result.rows()
                .map(row -> Row.of(schema, field -> JsonForms.read(field.type(), row.get(names.indexOf(field.name())))))
                .toList();
    }
}

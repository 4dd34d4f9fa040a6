package io.tallyhouse.tests.random.subject;

import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.tests.random.forms.JsonForms;
import io.tallyhouse.tests.random.model.Column;
import io.tallyhouse.tests.random.model.Contents;
import io.tallyhouse.tests.random.model.Field;
import io.tallyhouse.tests.random.model.ModelFilter;
import io.tallyhouse.tests.random.model.Row;
import io.tallyhouse.tests.random.model.SpecField;
import io.tallyhouse.tests.random.model.Transform;
import io.tallyhouse.tests.random.model.Type;
import io.tallyhouse.tests.random.model.Values;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** One real table, the model of it, and the account of what was done to both. */
public final class Subject {
    private static final Duration PATIENCE = Duration.ofSeconds(30);

    private final Tenant tenant;
    private final Table table;
    private final PyIcebergProcess pyIceberg;
    private final StepCounts tally;
    private final List<String> account;
    private final FileRowIds files;
    private final SortedMap<Long, Contents> history = new TreeMap<>();
    private final Map<Integer, Field> firstFields = new HashMap<>();
    private Contents contents;

    public Subject(
            Tenant tenant,
            Table table,
            Type schema,
            PyIcebergProcess pyIceberg,
            StepCounts tally,
            List<String> account) {
        this.tenant = tenant;
        this.table = table;
        this.pyIceberg = pyIceberg;
        this.tally = tally;
        this.account = account;
        this.files = new FileRowIds(table);
        this.contents = Contents.empty(schema);
    }

    public Table table() {
        return table;
    }

    public FileRowIds files() {
        return files;
    }

    public StepCounts tally() {
        return tally;
    }

    public Contents contents() {
        return contents;
    }

    public Type schema() {
        return contents.schema();
    }

    /** What some earlier snapshots held, by their ids. */
    public SortedMap<Long, Contents> history() {
        return history;
    }

    public void becomes(Contents changed) {
        contents.schema()
                .columns()
                .forEach(column -> firstFields.putIfAbsent(column.field().key(), column.field()));
        contents = changed;
    }

    /** From before it was widened or made optional. */
    public Field firstField(Column column) {
        return firstFields.getOrDefault(column.field().key(), column.field());
    }

    public void note(String format, Object... values) {
        account.add(format.formatted(values));
    }

    public String show(List<Row> rows) {
        Stream<String> lines = rows.stream().limit(6).map(row -> "\n      " + Values.show(schema(), row));
        return lines.collect(joining()) + (rows.size() > 6 ? "\n      and %d more".formatted(rows.size() - 6) : "");
    }

    /** @param statement names the table as {@code $t} */
    public Query sql(String statement) {
        Query query =
                tenant.queries().submit(statement.replace("$t", table.name().toString()));
        if (!query.status(PATIENCE).hasEnded()) {
            query.cancel();
            throw new IllegalStateException("the statement does not end");
        }
        query.await();
        return query;
    }

    public JsonNode python(String function, JsonNode argument) {
        return pyIceberg.call(function, table.name(), argument);
    }

    public JsonNode post(String route, JsonNode body) {
        return tenant.rest().send("POST", tenant.route(table.name()).to(route), body, Resend.NEVER);
    }

    public FilesReply list(ModelFilter filter) {
        RoutePath files = tenant.route(table.name()).to("files").with("pageSize", 10_000);
        return new FilesReply(tenant.rest()
                .get(filter.equals(ModelFilter.ALL) ? files : files.with("filter", JsonForms.ICEBERG.write(filter))));
    }

    public List<SpecField> spec() {
        return table.spec().fields().stream()
                .map(field -> new SpecField(
                        Transform.parse(field.transform().toString()),
                        column(field.sourceId()).orElseThrow()))
                .toList();
    }

    /** A field of a listed spec, unless its source has been dropped. */
    public Optional<SpecField> partitioning(JsonNode field) {
        return column(field.required("source-id").asInt())
                .map(source -> new SpecField(
                        Transform.parse(field.required("transform").asText()), source));
    }

    /** The column that has one of the table's ids, unless it has been dropped. */
    private Optional<Column> column(int fieldId) {
        String name = table.schema().findColumnName(fieldId);
        return schema().columns().stream()
                .filter(column -> column.toString().equals(name))
                .findAny();
    }
}

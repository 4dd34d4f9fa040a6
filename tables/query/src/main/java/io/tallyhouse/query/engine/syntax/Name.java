package io.tallyhouse.query.engine.syntax;

import com.google.common.base.Splitter;
import io.tallyhouse.model.Failure;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;

/**
 * A dotted name. The catalog tells letter case apart and SQL does not, so a namespace, and then a table in it,
 * is looked for as written and then with its unquoted parts in lower case, which is also how a new one is created.
 */
public record Name(List<String> written, List<String> folded) {
    /** A nested namespace's levels may also be given as one name with dots. */
    public static Namespace namespace(List<String> parts) {
        return Namespace.of(parts.stream()
                .flatMap(Splitter.on('.').omitEmptyStrings()::splitToStream)
                .toArray(String[]::new));
    }

    public String last() {
        return written.getLast();
    }

    public boolean isQualified() {
        return written.size() > 1;
    }

    /** In the order to try them. The last is for a new table. */
    public List<TableIdentifier> spellings(Namespace home, Function<Name, Namespace> namespaces) {
        if (!isQualified() && home.isEmpty()) {
            throw Failure.NO_SUCH_TABLE.because(
                    "give %s a namespace, as in app.%s, or give the query a default one".formatted(this, this));
        }
        Namespace namespace = isQualified() ? namespaces.apply(parent()) : home;
        return Stream.of(last(), folded.getLast())
                .map(table -> TableIdentifier.of(namespace, table))
                .distinct()
                .toList();
    }

    /** The column or field with these parts. Iceberg's own lookup cannot tell a dot in a name from one between two. */
    public Optional<Types.NestedField> fieldIn(Schema schema) {
        Types.NestedField field = null;
        for (int depth = 1; depth <= written.size(); depth++) {
            field = schema.caseInsensitiveFindField(String.join(".", written.subList(0, depth)));
            if (field == null || !field.name().equalsIgnoreCase(written.get(depth - 1))) {
                return Optional.empty();
            }
        }
        return Optional.ofNullable(field);
    }

    /** That field's name as Iceberg's builders take it. */
    public String pathIn(Schema schema) {
        return schema.findColumnName(fieldIn(schema)
                .orElseThrow(() -> Failure.INVALID.because(
                        "there is no column " + written.stream().map(Sql::name).collect(Collectors.joining("."))))
                .fieldId());
    }

    public Name parent() {
        return new Name(written.subList(0, written.size() - 1), folded.subList(0, folded.size() - 1));
    }

    @Override
    public String toString() {
        return String.join(".", written);
    }
}

package io.tallyhouse.query.engine.syntax;

import com.google.common.base.Splitter;
import io.tallyhouse.model.Failure;
import java.util.List;
import java.util.stream.Stream;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * A dotted name. The catalog tells letter case apart and SQL does not, so a name is looked for as written and then
 * with its unquoted parts in lower case, which is also how a new one is created.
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
    public List<TableIdentifier> spellings(Namespace home) {
        if (!isQualified() && home.isEmpty()) {
            throw Failure.NO_SUCH_TABLE.because(
                    "give %s a namespace, as in app.%s, or give the query a default one".formatted(this, this));
        }
        return Stream.of(written, folded)
                .distinct()
                .map(parts -> TableIdentifier.of(
                        isQualified() ? namespace(parts.subList(0, parts.size() - 1)) : home, parts.getLast()))
                .toList();
    }

    @Override
    public String toString() {
        return String.join(".", written);
    }
}

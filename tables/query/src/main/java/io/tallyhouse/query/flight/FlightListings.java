package io.tallyhouse.query.flight;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ObjectArrays;
import io.tallyhouse.client.Query;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.RequestException;
import java.util.List;
import java.util.stream.Stream;
import org.apache.arrow.flight.sql.impl.FlightSql;
import org.apache.arrow.vector.types.pojo.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;

/** The rows of Flight SQL's listings of a tenant's namespaces and tables. */
record FlightListings(Tenant tenant) {
    private static final String TABLE = "TABLE";
    private static final String VIEW = "VIEW";

    static Stream<byte[][]> tableTypes() {
        return Stream.of(row(TABLE), row(VIEW));
    }

    Stream<byte[][]> schemas(FlightSql.CommandGetDbSchemas command) {
        return namespaces(command.hasDbSchemaFilterPattern() ? command.getDbSchemaFilterPattern() : "%")
                .map(namespace -> row(namespace.toString()));
    }

    Stream<byte[][]> tables(FlightSql.CommandGetTables command) {
        LikePattern names =
                new LikePattern(command.hasTableNameFilterPattern() ? command.getTableNameFilterPattern() : "%");
        List<String> types = Stream.of(TABLE, VIEW)
                .filter(type -> command.getTableTypesCount() == 0
                        || command.getTableTypesList().contains(type))
                .toList();
        return namespaces(command.hasDbSchemaFilterPattern() ? command.getDbSchemaFilterPattern() : "%")
                .flatMap(namespace -> types.stream()
                        .flatMap(type -> (type.equals(TABLE) ? tenant.tables(namespace) : tenant.views(namespace))
                                .filter(table -> names.matches(table.name()))
                                .map(table -> {
                                    byte[][] row = row(namespace.toString(), table.name(), type);
                                    return command.getIncludeSchema() ? ObjectArrays.concat(row, columns(table)) : row;
                                })));
    }

    /** The engine is asked, so that these are the types that a query returns. */
    private byte[] columns(TableIdentifier table) {
        Query described = tenant.queries()
                .in(table.namespace().toString())
                .describe("SELECT * FROM \"" + table.name().replace("\"", "\"\"") + "\"");
        try {
            return QueryResults.schema(described, () -> false).serializeAsMessage();
        } catch (RequestException failed) {
            if (described.status().error() == null) {
                throw failed;
            }
            // One view of a dropped table must not hide all the others.
            return new Schema(List.of()).serializeAsMessage();
        }
    }

    private Stream<Namespace> namespaces(String pattern) {
        LikePattern wanted = new LikePattern(pattern);
        return below(Namespace.empty()).filter(namespace -> wanted.matches(namespace.toString()));
    }

    private Stream<Namespace> below(Namespace parent) {
        return tenant.namespaces(parent).flatMap(child -> Stream.concat(Stream.of(child), below(child)));
    }

    private static byte[][] row(String... values) {
        return Stream.of(values).map(value -> value.getBytes(UTF_8)).toArray(byte[][]::new);
    }
}

package io.tallyhouse.cli.tables;

import io.tallyhouse.client.Table;
import io.tallyhouse.model.Failure;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.UpdatePartitionSpec;
import org.apache.iceberg.UpdateProperties;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Option;

/** One kind of change, since each kind is one request and a command should land whole or not at all. */
final class Alterations {
    @ArgGroup(exclusive = false)
    @Nullable
    Columns columns;

    @ArgGroup(exclusive = false)
    @Nullable
    Partitioning partitioning;

    @ArgGroup(exclusive = false)
    @Nullable
    TableProperties properties;

    void applyTo(Table table) {
        if (columns != null) {
            table.updateSchema(columns::applyTo);
        }
        if (partitioning != null) {
            table.updateSpec(partitioning::applyTo);
        }
        if (properties != null) {
            table.updateProperties(properties::applyTo);
        }
    }

    static final class Columns {
        @Option(names = "--add-column", paramLabel = "NAME:TYPE")
        List<String> added = new ArrayList<>();

        @Option(names = "--drop-column", paramLabel = "NAME")
        List<String> dropped = new ArrayList<>();

        @Option(names = "--rename-column", paramLabel = "OLD=NEW")
        Map<String, String> renamed = new LinkedHashMap<>();

        @Option(names = "--widen-column", paramLabel = "NAME=TYPE")
        Map<String, String> widened = new LinkedHashMap<>();

        void applyTo(UpdateSchema update) {
            dropped.forEach(update::deleteColumn);
            widened.forEach((name, type) -> update.updateColumn(name, Types.fromPrimitiveString(type)));
            renamed.forEach(update::renameColumn);
            for (String text : added) {
                NestedField column = ColumnArguments.column(0, text);
                if (column.isRequired()) {
                    throw Failure.INVALID.because("a new column cannot be required, since older rows lack it");
                }
                update.addColumn(null, column.name(), column.type());
            }
        }
    }

    static final class Partitioning {
        @Option(names = "--add-partition", paramLabel = "FIELD", description = "As for `table create`.")
        List<String> added = new ArrayList<>();

        @Option(names = "--drop-partition", paramLabel = "FIELD")
        List<String> dropped = new ArrayList<>();

        void applyTo(UpdatePartitionSpec update) {
            dropped.forEach(field -> update.removeField(ColumnArguments.partitionField(field)));
            added.forEach(field -> update.addField(ColumnArguments.partitionField(field)));
        }
    }

    static final class TableProperties {
        @Option(names = "--property", paramLabel = "KEY=VALUE")
        Map<String, String> set = new LinkedHashMap<>();

        @Option(names = "--drop-property", paramLabel = "KEY")
        List<String> dropped = new ArrayList<>();

        void applyTo(UpdateProperties update) {
            set.forEach(update::set);
            dropped.forEach(update::remove);
        }
    }
}

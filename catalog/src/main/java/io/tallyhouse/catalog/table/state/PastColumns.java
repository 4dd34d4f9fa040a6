package io.tallyhouse.catalog.table.state;

import com.google.common.collect.Iterables;
import io.tallyhouse.catalog.table.proto.ColumnNames;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;

/** The names that a table's columns have had. They outlast old schemas, so that ingest revives no dropped column. */
final class PastColumns {
    /** Past this, the names that went out of use longest ago are forgotten. */
    private static final int MAX_FORMER_BYTES = 512 << 10;

    private PastColumns() {}

    static ColumnNames read(TableView table) {
        return Objects.requireNonNullElse(
                table.find(table.key(RowKind.COLUMN_NAMES), ColumnNames.parser()), ColumnNames.getDefaultInstance());
    }

    static void add(TableEdit table, ColumnNames present) {
        if (present.getColumnsCount() == 0) {
            return;
        }
        SequencedMap<String, ColumnNames.Column> all = new LinkedHashMap<>();
        for (ColumnNames.Column column : Iterables.concat(read(table).getColumnsList(), present.getColumnsList())) {
            all.putLast(column.getName(), column);
        }
        long formerBytes = all.values().stream()
                .limit(Math.max(0, all.size() - present.getColumnsCount()))
                .mapToLong(ColumnNames.Column::getSerializedSize)
                .sum();
        while (formerBytes > MAX_FORMER_BYTES) {
            formerBytes -= all.pollFirstEntry().getValue().getSerializedSize();
        }
        table.put(
                table.key(RowKind.COLUMN_NAMES),
                ColumnNames.newBuilder().addAllColumns(all.values()).build());
    }
}

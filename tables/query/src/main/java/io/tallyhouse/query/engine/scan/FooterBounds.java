package io.tallyhouse.query.engine.scan;

import io.tallyhouse.data.columns.StoredColumn;

/** Hides a column from DuckDB's Parquet reader where the bounds in a footer would make it skip rows that match. */
final class FooterBounds {
    /** The name of a layout's root, which otherwise has none. */
    private static final String SIGNED = "signed bounds";

    private FooterBounds() {}

    /** Marks a file from an old writer, which found the bounds of text and decimals by comparing signed bytes. */
    static StoredColumn signed(StoredColumn root) {
        return new StoredColumn(SIGNED, root.id(), root.type(), root.children(), root.node());
    }

    static boolean areSigned(StoredColumn root) {
        return root.name().equals(SIGNED);
    }

    /** DuckDB carries bounds through most functions, but not through a lambda. */
    static String hiddenIfSigned(String column, StoredColumn root, int position) {
        return areSigned(root) && !root.children().get(position).type().matches("INTEGER|BIGINT|DATE")
                ? "list_transform([%s], lambda same: same)[1]".formatted(column)
                : column;
    }
}

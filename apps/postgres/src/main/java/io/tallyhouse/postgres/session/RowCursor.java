package io.tallyhouse.postgres.session;

import io.tallyhouse.postgres.types.PgColumn;
import io.tallyhouse.postgres.types.PgType;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a result, read once and forwards. */
interface RowCursor {
    List<PgColumn> columns();

    /** Moves to the next row, if there is one. */
    boolean advance();

    @Nullable
    Object value(int column);

    default void close() {}

    /** Rows that were taken may not have reached the client, so it must get no later ones. */
    default void fail() {
        close();
    }

    static RowCursor ofText(String name, String text) {
        return new RowCursor() {
            private int steps;

            @Override
            public List<PgColumn> columns() {
                return List.of(new PgColumn(name, PgType.TEXT, -1));
            }

            @Override
            public boolean advance() {
                return steps++ == 0;
            }

            @Override
            public Object value(int column) {
                return text;
            }
        };
    }

    /** At most so many of the next rows. Closing it leaves this cursor open. */
    default RowCursor next(long count) {
        RowCursor all = this;
        return new RowCursor() {
            private long steps;

            @Override
            public List<PgColumn> columns() {
                return all.columns();
            }

            @Override
            public boolean advance() {
                return steps++ < count && all.advance();
            }

            @Override
            public @Nullable Object value(int column) {
                return all.value(column);
            }

            @Override
            public void fail() {
                all.fail();
            }
        };
    }
}

package io.tallyhouse.postgres.session;

import io.tallyhouse.postgres.types.PgColumn;
import io.tallyhouse.postgres.types.PgType;
import io.tallyhouse.postgres.wire.FormatCodes;
import io.tallyhouse.postgres.wire.SqlState;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The rows of a result, read once and forwards. */
interface RowCursor {
    int MAX_ROW_BYTES = 64 << 20;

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

    /** The present row, as it is sent. */
    default List<Optional<byte[]>> encoded(FormatCodes formats, ZoneId zone) {
        List<Optional<byte[]>> values = new ArrayList<>();
        long bytes = 0;
        for (PgColumn column : columns()) {
            int index = values.size();
            values.add(Optional.ofNullable(value(index))
                    .map(value -> column.type().encode(value, formats.isBinary(index), zone)));
            bytes += values.getLast().map(value -> value.length).orElse(0);
            if (bytes > MAX_ROW_BYTES) {
                throw SqlState.PROGRAM_LIMIT_EXCEEDED.because("a row takes over %d MiB".formatted(MAX_ROW_BYTES >> 20));
            }
        }
        return values;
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

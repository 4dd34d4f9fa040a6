package io.tallyhouse.postgres.session;

import io.tallyhouse.postgres.copy.CopyCommand;
import io.tallyhouse.postgres.wire.FormatCodes;
import java.util.List;
import java.util.Optional;

/** A statement with its parameters. It runs once, and its rows can then be fetched in parts. A cursor is one too. */
final class Portal {
    /** What running a statement gave. */
    sealed interface Product {}

    record Rows(RowCursor cursor) implements Product {}

    record Done(String tag) implements Product {}

    /** It has yet to be carried out. */
    record Copy(CopyCommand command) implements Product {}

    final PreparedQuery prepared;
    final List<Object> parameters;
    final FormatCodes formats;
    Optional<Product> product = Optional.empty();
    boolean isDescribed;
    /** It outlasts its transaction, if that commits. */
    boolean isHeld;

    /** Of a declared cursor, how many savepoints its connection had made by then. */
    long savepointsBefore;

    private boolean isCommitted;

    Portal(PreparedQuery prepared, List<Object> parameters, FormatCodes formats) {
        this.prepared = prepared;
        this.parameters = parameters;
        this.formats = formats;
    }

    PgStatement statement() {
        return prepared.statement();
    }

    long sizeBytes() {
        return 2L * (statement().sql().length() + parameters.toString().length())
                + 64L * parameters.size()
                + 8L * formats.areBinary().size();
    }

    void close() {
        if (product.orElse(null) instanceof Rows rows) {
            rows.cursor().close();
        }
    }

    /** Notes that a transaction has ended, and says whether this ends with it. */
    boolean endsWith(boolean hasCommitted) {
        isCommitted |= hasCommitted;
        return !isHeld || !isCommitted;
    }
}

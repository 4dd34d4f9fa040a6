package io.tallyhouse.postgres.session;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tallyhouse.postgres.types.ParameterValues;
import io.tallyhouse.postgres.types.PgColumn;
import io.tallyhouse.postgres.types.PgType;
import io.tallyhouse.postgres.wire.BackendWriter;
import io.tallyhouse.postgres.wire.FrontendMessage;
import io.tallyhouse.postgres.wire.SqlState;
import io.tallyhouse.query.engine.syntax.Placeholders;
import io.tallyhouse.query.engine.syntax.PostgresTypeNames;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** A parsed statement, with the types of its parameters. */
final class PreparedQuery {
    private static final Set<Integer> OPEN_TYPES = Set.of(0, 705);

    /** A column with no alias is named after its expression, which has the parameters' values in it. */
    private static final Pattern EXPRESSION = Pattern.compile("['(\\[]|^NULL$|^[-\\d.]+$");

    private final PgStatement statement;
    private final List<PgType> types = new ArrayList<>();

    /** The parameters whose types the client did not state. */
    private final BitSet open = new BitSet();

    /** A digest, since the columns can take far more memory than the statement is charged for. */
    private Optional<HashCode> told = Optional.empty();

    /** One that has no parameters. */
    PreparedQuery(PgStatement statement) {
        this.statement = statement;
    }

    /** A parameter whose type the client leaves open has the one that the statement casts it to, or else is text. */
    static PreparedQuery of(FrontendMessage.Parse parse) {
        List<String> statements = PgStatement.inScript(parse.sql());
        if (statements.size() > 1) {
            throw SqlState.SYNTAX_ERROR.because("a prepared statement cannot hold several statements");
        }
        Placeholders places = Placeholders.in(PostgresTypeNames.respelled(statements.getFirst()));
        List<PgType> types = new ArrayList<>();
        BitSet open = new BitSet();
        for (String cast : places.casts()) {
            int oid = types.size() < parse.types().size() ? parse.types().get(types.size()) : 0;
            open.set(types.size(), OPEN_TYPES.contains(oid));
            types.add(OPEN_TYPES.contains(oid) ? PgType.named(cast) : PgType.withOid(oid));
        }
        PreparedQuery prepared = new PreparedQuery(PgStatement.of(places.withFirstCasts(open::get)));
        prepared.types.addAll(types);
        prepared.open.or(open);
        return prepared;
    }

    PgStatement statement() {
        return statement;
    }

    List<PgType> types() {
        return types;
    }

    /** @param isFromJdbc whether the client is the driver that leaves a date's type open, and no string's */
    List<Object> values(FrontendMessage.Bind bind, boolean isFromJdbc) {
        if (bind.values().size() != types.size()) {
            throw SqlState.PROTOCOL_VIOLATION.because("the statement takes %d parameter(s), but was given %d"
                    .formatted(types.size(), bind.values().size()));
        }
        bind.formats().requireFit(types.size());
        List<Object> values = new ArrayList<>();
        for (PgType type : types) {
            Object value = ParameterValues.of(
                    type, bind.formats().isBinary(values.size()), bind.values().get(values.size()));
            value = open.get(values.size()) ? ParameterValues.fittingAnyList(type, value) : value;
            values.add(
                    isFromJdbc && type.equals(PgType.TEXT) && value instanceof String text
                            ? ParameterValues.withMidnight(text)
                            : value);
        }
        return values;
    }

    void describedAs(List<PgColumn> columns) {
        told = Optional.of(described(columns));
    }

    /** A client that does not ask again reads the rows by the names and types that it was last told. */
    void requireAsDescribed(List<PgColumn> columns) {
        if (told.isPresent() && !told.get().equals(described(columns))) {
            throw SqlState.FEATURE_NOT_SUPPORTED.because(BackendWriter.STALE_PLAN);
        }
    }

    private HashCode described(List<PgColumn> columns) {
        Hasher digest = Hashing.sha256().newHasher();
        for (PgColumn column : columns) {
            String name = !types.isEmpty() && EXPRESSION.matcher(column.name()).find() ? "" : column.name();
            digest.putInt(column.type().oid()).putInt(name.length()).putUnencodedChars(name);
        }
        return digest.hash();
    }
}

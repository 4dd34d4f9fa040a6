package io.tallyhouse.postgres.session;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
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

    private static final Pattern PADDED_INTEGER = Pattern.compile("[+0]\\d+");

    private final PgStatement statement;
    private final List<PgType> types = new ArrayList<>();

    /** The parameters whose types the client did not state. */
    private final BitSet open = new BitSet();

    /** Those of them whose type, if any, comes from a cast after their first place. */
    private final BitSet castLater = new BitSet();

    private final BitSet operands = new BitSet();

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
        prepared.castLater.or(places.bareAtFirst());
        prepared.castLater.and(open);
        prepared.operands.or(places.bareOperands());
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
            boolean isBinary = bind.formats().isBinary(values.size());
            Optional<ByteString> sent = bind.values().get(values.size());
            boolean isText = !isBinary && sent.isPresent() && keepsItsSpelling(values.size(), sent.get());
            Object value = ParameterValues.of(isText ? PgType.TEXT : type, isBinary, sent);
            value = open.get(values.size()) ? ParameterValues.fittingAnyList(type, value) : value;
            values.add(
                    isFromJdbc && type.equals(PgType.TEXT) && value instanceof String text
                            ? ParameterValues.withMidnight(text)
                            : value);
        }
        return values;
    }

    /** As a number, {@code 007} would lose its zeros. As text, a fraction would be rounded to the type of a column that it meets. */
    private boolean keepsItsSpelling(int index, ByteString sent) {
        return castLater.get(index)
                && !types.get(index).isArray()
                && (!operands.get(index)
                        || PADDED_INTEGER.matcher(sent.toStringUtf8()).matches());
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

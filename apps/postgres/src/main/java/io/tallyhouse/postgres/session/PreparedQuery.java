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
import io.tallyhouse.query.engine.syntax.PostgresConstants;
import io.tallyhouse.query.engine.syntax.PostgresTypeNames;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A parsed statement, with the types of its parameters. */
final class PreparedQuery {
    private static final Set<Integer> OPEN_TYPES = Set.of(0, 705);

    /** A column with no alias is named after its expression, which has the parameters' values in it. */
    private static final Pattern EXPRESSION = Pattern.compile("['(\\[]|^NULL$|^[-\\d.]+$");

    private static final Pattern PADDED_INTEGER = Pattern.compile("[+0]\\d+");

    private static final Pattern SHORT_INTEGER = Pattern.compile("-?(0|[1-9]\\d{0,17})");
    private static final int MAX_ARRAY_BYTES = 2 << 20;

    /** What a parameter in ANY or ALL is taken for. */
    private static final PgType LIST_OF_ANY_TYPE = PgType.named("VARCHAR[]");

    private final PgStatement statement;
    private final List<PgType> types = new ArrayList<>();

    /** The parameters whose types the client did not state. */
    private final BitSet open = new BitSet();

    /** Those of them whose type, if any, comes from a cast after their first place. */
    private final BitSet castLater = new BitSet();

    private final BitSet operands = new BitSet();

    /** The parameters with no type at all, until the client is told that they are text. */
    private final BitSet untyped = new BitSet();

    /** Those that have several places. */
    private final BitSet repeated = new BitSet();

    /** The types that the client was told for parameters that had none. */
    private final Map<Integer, PgType> found = new HashMap<>();

    /** Digests, since the columns can take far more memory than the statement is charged for. */
    private record Told(HashCode whole, HashCode butForExpressions) {}

    /** The way to describe the statement with the values that it was last described with. */
    private record FormerValues(Supplier<List<PgColumn>> columns, PortMemory.Reservation memory) {}

    private Optional<Told> told = Optional.empty();
    private Optional<FormerValues> formerValues = Optional.empty();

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
        BitSet untyped = new BitSet();
        for (String cast : places.casts()) {
            int oid = types.size() < parse.types().size() ? parse.types().get(types.size()) : 0;
            open.set(types.size(), OPEN_TYPES.contains(oid));
            untyped.set(types.size(), OPEN_TYPES.contains(oid) && cast.isEmpty());
            types.add(OPEN_TYPES.contains(oid) ? PgType.named(cast) : PgType.withOid(oid));
        }
        PreparedQuery prepared = new PreparedQuery(PgStatement.of(places.withFirstCasts(open::get)));
        prepared.types.addAll(types);
        prepared.open.or(open);
        prepared.castLater.or(places.bareAtFirst());
        prepared.castLater.and(open);
        prepared.untyped.or(untyped);
        prepared.untyped.and(places.bareAtFirst());
        prepared.operands.or(places.bareOperands());
        BitSet seen = new BitSet();
        for (int index : places.indexes()) {
            prepared.repeated.set(index, seen.get(index));
            seen.set(index);
        }
        return prepared;
    }

    PgStatement statement() {
        return statement;
    }

    List<PgType> types() {
        return types;
    }

    /** The client may then send binary values of these types. */
    List<PgType> tellTypes(WorkerStatements workers) {
        IntPredicate isList = index -> open.get(index) && types.get(index).equals(LIST_OF_ANY_TYPE);
        IntPredicate isOpen = index -> !found.containsKey(index) && (untyped.get(index) || isList.test(index));
        if (IntStream.range(0, types.size()).anyMatch(isOpen)) {
            ParameterTypes.of(statement.sql(), types, isOpen, workers)
                    .forEach((index, scalar) -> found.put(index, new PgType(scalar, isList.test(index))));
        }
        untyped.clear();
        return IntStream.range(0, types.size())
                .mapToObj(index -> found.getOrDefault(index, types.get(index)))
                .toList();
    }

    List<Object> values(FrontendMessage.Bind bind) {
        if (bind.values().size() != types.size()) {
            throw SqlState.PROTOCOL_VIOLATION.because("the statement takes %d parameter(s), but was given %d"
                    .formatted(types.size(), bind.values().size()));
        }
        bind.formats().requireFit(types.size());
        requireShortArrays(bind);
        List<Object> values = new ArrayList<>();
        for (PgType type : types) {
            boolean isBinary = bind.formats().isBinary(values.size());
            Optional<ByteString> sent = bind.values().get(values.size());
            boolean isText = !isBinary && sent.isPresent() && keepsItsSpelling(values.size(), sent.get());
            boolean mayBeBytes = isBinary && sent.isPresent() && untyped.get(values.size());
            PgType sentAs = isText ? PgType.TEXT : mayBeBytes ? ParameterValues.typeOfBinary(sent.get()) : type;
            PgType told = found.get(values.size());
            if (told != null && (sent.isEmpty() || isBinary || takesToldType(values.size(), told, sent.get()))) {
                sentAs = told;
            }
            Object value = ParameterValues.of(sentAs, isBinary, sent);
            values.add(open.get(values.size()) ? ParameterValues.fittingAnyList(sentAs, value) : value);
        }
        return values;
    }

    /** Each element becomes an object, and no statement has room for so many anyway. */
    private void requireShortArrays(FrontendMessage.Bind bind) {
        long bytes = IntStream.range(0, types.size())
                .filter(index -> types.get(index).isArray())
                .mapToLong(
                        index -> bind.values().get(index).map(ByteString::size).orElse(0))
                .sum();
        if (bytes > MAX_ARRAY_BYTES) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.because("a statement's arrays have at most 2 MiB");
        }
    }

    /**
     * Text stands for the type of each place. That serves in the place which gave the type, but others may need the type itself, as
     * {@code $1 + INTERVAL '1 day'} does. Text that the type would cut stays text.
     */
    private boolean takesToldType(int index, PgType told, ByteString sent) {
        String text = sent.toStringUtf8();
        return !told.isArray()
                && switch (told.scalar()) {
                    case BYTEA -> text.startsWith("\\x");
                    case INT2, INT4, INT8 ->
                        repeated.get(index) && SHORT_INTEGER.matcher(text).matches();
                    case NUMERIC ->
                        repeated.get(index)
                                && PostgresConstants.NUMBER.matcher(text).matches();
                    default -> repeated.get(index);
                };
    }

    /** As a number, {@code 007} would lose its zeros. As text, a fraction would be rounded to the type of a column that it meets. */
    private boolean keepsItsSpelling(int index, ByteString sent) {
        return castLater.get(index)
                && !types.get(index).isArray()
                && (!operands.get(index)
                        || PADDED_INTEGER.matcher(sent.toStringUtf8()).matches());
    }

    void describedAs(List<PgColumn> columns, Supplier<List<PgColumn>> again, Supplier<PortMemory.Reservation> memory) {
        forgetValues();
        Told now = told(columns);
        if (!now.whole().equals(now.butForExpressions())) {
            formerValues = Optional.of(new FormerValues(again, memory.get()));
        }
        told = Optional.of(now);
    }

    void forgetValues() {
        formerValues.ifPresent(former -> former.memory().close());
        formerValues = Optional.empty();
    }

    /**
     * A client that does not ask again reads the rows by the names and types that it was last told. A table's column can have a
     * name like an expression's, so only the former values show whether it is they that changed such a name.
     */
    void requireAsDescribed(List<PgColumn> columns) {
        Told now = told(columns);
        Told before = told.orElse(now);
        boolean isAsTold = now.equals(before)
                || (now.butForExpressions().equals(before.butForExpressions())
                        && formerValues
                                .filter(former -> told(former.columns().get()).equals(before))
                                .isPresent());
        if (!isAsTold) {
            throw SqlState.FEATURE_NOT_SUPPORTED.because(BackendWriter.STALE_PLAN);
        }
    }

    private Told told(List<PgColumn> columns) {
        return new Told(digest(columns, false), digest(columns, !types.isEmpty()));
    }

    private static HashCode digest(List<PgColumn> columns, boolean skipsExpressions) {
        Hasher digest = Hashing.sha256().newHasher();
        for (PgColumn column : columns) {
            String name = skipsExpressions && EXPRESSION.matcher(column.name()).find() ? "" : column.name();
            digest.putInt(column.type().oid()).putInt(name.length()).putUnencodedChars(name);
        }
        return digest.hash();
    }
}

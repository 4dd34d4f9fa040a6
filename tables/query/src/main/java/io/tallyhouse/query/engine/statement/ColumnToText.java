package io.tallyhouse.query.engine.statement;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import io.tallyhouse.data.columns.DeclaredTypes;
import io.tallyhouse.data.columns.TypeChanges;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.WriterPause;
import io.tallyhouse.query.engine.Change;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.scan.ScanTask;
import io.tallyhouse.query.engine.scan.TableFile;
import io.tallyhouse.query.engine.syntax.Name;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.write.Destination;
import io.tallyhouse.query.engine.write.Draft;
import io.tallyhouse.query.engine.write.Redefinition;
import io.tallyhouse.query.engine.write.TableWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Turns a column into text while others write. No reader can take a stored number for text, so one commit replaces every
 * file. Each pass converts what has come since the last, and writers wait only for the final one.
 */
final class ColumnToText {
    private static final Duration SHORT_PASS = Duration.ofMillis(500);
    private static final Duration COMMIT_TIME = Duration.ofSeconds(1);
    private static final int MAX_UNPAUSED_PASSES = 6;
    /** Each takes one of the few pins that may reserve a table's files. */
    private static final int MAX_PASSES = 14;

    /** @param sources each data file that was read, with its delete files */
    private record Converted(Set<Set<UUID>> sources, Destination form, List<DataFile> files) {}

    private final StatementContext session;
    private final TableIdentifier name;
    private final NestedField column;
    private final List<Converted> converted = new ArrayList<>();
    private Duration pause = Duration.ZERO;
    private Duration lastPass = Duration.ZERO;
    private int passes;

    private ColumnToText(StatementContext session, TableIdentifier name, NestedField column) {
        this.session = session;
        this.name = name;
        this.column = column;
    }

    /** Empty unless the rest of this ALTER TABLE gives the type VARCHAR to a plain column that is not stored as text. */
    static Optional<StatementPlan.Write> plan(StatementContext session, TableIdentifier name, SqlTokens tokens) {
        if (!tokens.accept("ALTER")) {
            return Optional.empty();
        }
        tokens.accept("COLUMN");
        tokens.accept("IF EXISTS");
        Name named = tokens.name();
        if (!(tokens.accept("SET DATA TYPE") || tokens.accept("TYPE"))
                || !session.described(tokens.until()).equals("VARCHAR")) {
            return Optional.empty();
        }
        return Sources.ifPresent(() -> Draft.load(session.tenant(), name).current())
                .flatMap(table -> named.fieldIn(table.schema())
                        .filter(field -> table.schema().columns().contains(field)
                                && field.type().isPrimitiveType()
                                && !(field.type() instanceof Types.StringType))
                        .map(field -> {
                            ColumnToText change = new ColumnToText(session, name, field);
                            return new StatementPlan.Write(() -> change.propose(table));
                        }));
    }

    private Change propose(TableMetadata found) {
        session.binding().require(name, Optional.of(found.uuid()), Failure.NO_SUCH_TABLE);
        if (found.specs().stream()
                .anyMatch(spec -> !spec.getFieldsBySourceId(column.fieldId()).isEmpty())) {
            throw Failure.INVALID.because(
                    "%s cannot change type, since the table is or was partitioned by it; copy the rows with CREATE TABLE ... AS SELECT"
                            .formatted(column.name()));
        }
        while (passes < MAX_PASSES) {
            PinnedTable head = catchUp();
            Redefinition replacement = Redefinition.retype(session.tenant(), name, this::withText);
            Destination wanted = replacement.destination();
            if (wanted.tableUuid().equals(found.uuid())
                    && replacement.replaces(head)
                    && converted.stream().allMatch(lot -> fits(lot.form(), wanted))) {
                List<DataFile> files =
                        converted.stream().flatMap(lot -> lot.files().stream()).toList();
                return replacement
                        .commit(files, true, session.statement().id(), Map.of())
                        .build();
            }
        }
        throw Failure.CONFLICT.because(name + " kept changing while its column was being rewritten");
    }

    /** Returns the snapshot of which every row is now converted. */
    private PinnedTable catchUp() {
        if (passes > 0 && (pause.isPositive() || passes >= MAX_UNPAUSED_PASSES || lastPass.compareTo(SHORT_PASS) < 0)) {
            Duration enough = Comparators.max(pause.multipliedBy(2), lastPass.plus(COMMIT_TIME));
            pause = Comparators.min(enough, WriterPause.LONGEST);
        }
        passes++;
        Stopwatch pass = Stopwatch.createStarted();
        PinnedTable head = session.reserveHead(name, pause);
        Schema schema = withText(head.schema());
        Destination form = new Destination(
                head.uuid().toString(),
                head.location(),
                schema,
                head.spec().toUnbound().bind(schema),
                head.properties());
        Map<Set<UUID>, ScanTask> tasks = tasksOf(head);
        converted.removeIf(lot -> !tasks.keySet().containsAll(lot.sources()) || !fits(lot.form(), form));
        converted.forEach(lot -> lot.sources().forEach(tasks::remove));
        if (!tasks.isEmpty()) {
            String view = Sql.hidden("pass" + passes);
            session.scans().declareLoaded(view, head, List.copyOf(tasks.values()));
            // The writer casts each column to its destination's type.
            String rows = "SELECT %s FROM %s".formatted(Sql.list(schema.columns(), this::selected), view);
            converted.add(new Converted(
                    Set.copyOf(tasks.keySet()), form, session.writer().write(rows, form)));
        }
        lastPass = pass.elapsed();
        return head;
    }

    /**
     * A cast would pad 17 to {@code 17.0} in the types that events choose for numbers, and a later post stores {@code 17}.
     * Like JavaScript, this writes a double in full below 1e21, with its shortest digits.
     */
    private String selected(NestedField each) {
        String spelling = switch (column.type()) {
            case Types.FloatType _, Types.DoubleType _ ->
                "CASE WHEN %1$s = trunc(%1$s) AND abs(%1$s) < 1e21 THEN %1$s::VARCHAR::DECIMAL(38, 0)::VARCHAR ELSE %1$s::VARCHAR END";
            case Types.DecimalType wide
            when wide.equals(Types.DecimalType.of(38, 18)) -> "rtrim(rtrim(%1$s::VARCHAR, '0'), '.')";
            default -> "%1$s";
        };
        return (each.fieldId() == column.fieldId() ? spelling + " AS %1$s" : "%1$s").formatted(Sql.name(each.name()));
    }

    private Map<Set<UUID>, ScanTask> tasksOf(PinnedTable head) {
        Map<Set<UUID>, ScanTask> tasks = new LinkedHashMap<>();
        long weight = 0;
        for (ScanTask task : session.scans()
                .declare(Sql.hidden("head" + passes), head, false, false)
                .tasks()) {
            weight += task.data().weight() + task.deletes().size();
            TableWriter.requireRemovable(weight);
            tasks.put(
                    Stream.concat(Stream.of(task.data()), task.deletes().stream())
                            .map(TableFile::id)
                            .collect(Collectors.toUnmodifiableSet()),
                    task);
        }
        return tasks;
    }

    /** Events add columns as they go, which must not cost the work so far. */
    private static boolean fits(Destination written, Destination wanted) {
        return written.spec().equals(wanted.spec())
                && TypeChanges.canReadFiles(written.schema(), wanted.schema())
                && !TypeChanges.changesAType(written.schema(), wanted.schema());
    }

    private Schema withText(Schema present) {
        NestedField now = present.asStruct().field(column.fieldId());
        if (now == null || !now.type().equals(column.type())) {
            throw Failure.CONFLICT.because("column %s changed while it was being rewritten".formatted(column.name()));
        }
        NestedField text = NestedField.from(now)
                .ofType(Types.StringType.get())
                .withDoc(DeclaredTypes.of(now).isPresent() ? DeclaredTypes.remark(now) : now.doc())
                .build();
        return new Schema(
                present.columns().stream()
                        .map(each -> each.equals(now) ? text : each)
                        .toList(),
                present.identifierFieldIds());
    }
}

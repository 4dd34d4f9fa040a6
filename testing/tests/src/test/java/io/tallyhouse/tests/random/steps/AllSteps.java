package io.tallyhouse.tests.random.steps;

import io.tallyhouse.tests.random.draw.Dice;
import io.tallyhouse.tests.random.draw.RowDraws;
import io.tallyhouse.tests.random.draw.SchemaDraws;
import io.tallyhouse.tests.random.model.Contents;
import io.tallyhouse.tests.random.subject.Subject;
import java.util.List;
import java.util.Map;

/** Everything that can happen to a table. A step that does not apply to it does nothing. */
public final class AllSteps {
    /** Compaction waits for its step, so that a seed's files are the same in every run. */
    public static final Map<String, String> PROPERTIES = Map.of(Compaction.ENABLED, "false");

    private final Subject subject;
    private final Dice dice;
    private final AlterSteps alterations;
    private final List<Runnable> inserts;
    private final List<Runnable> changes;
    private final List<Runnable> definitions;

    public AllSteps(Subject subject, Dice dice, SchemaDraws schemas) {
        this.subject = subject;
        this.dice = dice;
        this.alterations = new AlterSteps(subject, dice, schemas);
        RowDraws rows = new RowDraws(dice);
        Inserts insert = new Inserts(subject, rows, schemas, alterations);
        SqlSteps sql = new SqlSteps(subject, dice, rows);
        DeleteSteps delete = new DeleteSteps(subject, dice, rows);
        inserts = List.of(
                insert::bySql,
                insert::bySql,
                insert::byClient,
                insert::byIngest,
                insert::byPyIceberg,
                insert::byAddingAFile);
        // PyIceberg reads no table that has an equality delete, so half of them get none.
        Runnable either = dice.oneIn(2) ? delete::byEquality : delete::byPosition;
        changes = List.of(
                sql::delete,
                sql::update,
                sql::merge,
                delete::byPosition,
                either,
                either,
                either,
                insert::byIngestWithANewField,
                this::restore,
                this::replaceAndRestore);
        definitions = List.of(
                alterations::add,
                alterations::add,
                alterations::drop,
                alterations::drop,
                alterations::rename,
                alterations::rename,
                alterations::widen,
                alterations::widen,
                alterations::makeOptional,
                alterations::move,
                alterations::renewStruct,
                alterations::repartition,
                alterations::repartition);
    }

    public void partition() {
        alterations.repartition();
    }

    public void insert() {
        changeRows(dice.pick(inserts));
    }

    public void any() {
        switch (dice.between(1, 3)) {
            case 1 -> insert();
            case 2 -> changeRows(dice.pick(changes));
            default -> dice.pick(definitions).run();
        }
    }

    public void compact() {
        new Compaction(subject).run();
    }

    private void changeRows(Runnable step) {
        long before = subject.table().head().snapshotId();
        step.run();
        long after = subject.table().head().snapshotId();
        if (after != before) {
            subject.history().put(after, subject.contents());
            subject.note("  made snapshot %d", after);
        }
    }

    /** After a replacement, the old rows come back under their old columns. */
    private void replaceAndRestore() {
        long head = subject.table().head().snapshotId();
        if (!subject.contents().equals(subject.history().get(head))) {
            return;
        }
        subject.note("create or replace with other columns, and restore snapshot %d", head);
        subject.sql("CREATE OR REPLACE TABLE $t WITH ('%s' = 'false') AS SELECT 'x' AS other, -1::BIGINT AS id"
                .formatted(Compaction.ENABLED));
        Writes.attempt(
                subject, "replace and restore", false, () -> subject.table().restore(head), subject.contents());
        // Restoring one of these would now bring back its own columns.
        subject.history().clear();
    }

    /** The old rows come back under the present columns. */
    private void restore() {
        for (long snapshot : dice.some(1, List.copyOf(subject.history().keySet()))) {
            subject.note("restore snapshot %d", snapshot);
            Contents restored = subject.history().get(snapshot).withSchema(subject.schema());
            Writes.attempt(subject, "restore", false, () -> subject.table().restore(snapshot), restored);
        }
    }
}

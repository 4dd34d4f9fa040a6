package io.tallyhouse.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.torture.history.History;
import io.tallyhouse.torture.history.HistoryEvent.DisksFull;
import io.tallyhouse.torture.history.HistoryEvent.Struck;
import io.tallyhouse.torture.history.HistoryEvent.Unexpected;
import io.tallyhouse.torture.history.Span;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoggedErrorsTest {
    @Test
    void aFaultExcusesNoErrorThatComesLongAfterIt(@TempDir Path directory) throws IOException {
        History history = new History();
        Span longAgo = new Span(-LoggedErrors.GRACE_US, -LoggedErrors.GRACE_US);
        history.add(new Struck(longAgo, "DAMAGED_FILES node1"));
        history.add(new DisksFull(longAgo));
        LoggedErrors errors = new LoggedErrors(directory, history);
        Path log = Files.write(directory.resolve("node1.log"), List.of("1 ERROR damaged", "2 ERROR No space left"));
        errors.noteNew();

        Files.write(log, List.of("3 ERROR damaged", "4 ERROR No space left"), StandardOpenOption.APPEND);
        errors.noteNew();

        assertThat(history.all(Unexpected.class).map(Unexpected::detail))
                .containsExactly("node1.log has 3 ERROR damaged", "node1.log has 4 ERROR No space left");
    }

    @Test
    void aMissingUploadIsForgivenOnlyIfASweepCanHaveTakenIt(@TempDir Path directory) throws IOException {
        String statement =
                " WARN A statement must write its files again: file 't/data/00000000-03e8-7000' is missing: it";
        String merge = " WARN A merge must write again what it stored at 1970-01-01T00:00:01Z: file 'm' is missing: it";
        String soon = "1970-01-01T00:00:45.900Z";
        String late = "1970-01-01T00:00:46.100Z";
        Files.write(
                directory.resolve("node1.log"),
                List.of(soon + statement, soon + merge, late + statement, late + merge));
        History history = new History();

        new LoggedErrors(directory, history).noteNew();

        assertThat(history.all(Unexpected.class).map(Unexpected::detail))
                .containsExactly("node1.log has " + soon + statement, "node1.log has " + soon + merge);
    }

    @Test
    void damageIsForgivenOnlyWhereTheRunHasCausedIt(@TempDir Path directory) throws IOException {
        History history = new History();
        history.add(new Struck(history.since(0), "DAMAGED_FILES node1"));
        history.add(new Struck(history.since(0), "KILL node2"));
        Files.write(directory.resolve("node1.log"), List.of("1 ERROR the rows are damaged", "2 ERROR a bug"));
        Files.write(directory.resolve("node2.log"), List.of("3 ERROR the rows are damaged", "4 ERROR No space left"));

        new LoggedErrors(directory, history).noteNew();

        assertThat(history.all(Unexpected.class).map(Unexpected::detail))
                .containsExactlyInAnyOrder(
                        "node1.log has 2 ERROR a bug",
                        "node2.log has 3 ERROR the rows are damaged",
                        "node2.log has 4 ERROR No space left");
    }
}

package io.tallyhouse.torture;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.torture.history.History;
import io.tallyhouse.torture.history.HistoryEvent.Struck;
import io.tallyhouse.torture.history.HistoryEvent.Unexpected;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LoggedErrorsTest {
    @Test
    void damageIsForgivenOnlyWhereTheRunHasCausedIt(@TempDir Path directory) throws IOException {
        History history = new History();
        history.add(new Struck(history.since(0), "DAMAGED_FILES node1"));
        history.add(new Struck(history.since(0), "KILL node2"));
        Files.write(directory.resolve("node1.log"), List.of("1 ERROR the rows are damaged", "2 ERROR a bug"));
        Files.write(directory.resolve("node2.log"), List.of("3 ERROR the rows are damaged", "4 ERROR No space left"));

        Torture.noteLoggedErrors(directory, history);

        assertThat(history.all(Unexpected.class).map(Unexpected::detail))
                .containsExactlyInAnyOrder(
                        "node1.log has 2 ERROR a bug",
                        "node2.log has 3 ERROR the rows are damaged",
                        "node2.log has 4 ERROR No space left");
    }
}

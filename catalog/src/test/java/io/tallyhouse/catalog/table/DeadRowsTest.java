package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.draft;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.catalog.Operation;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Long histories, in which no request may pay for the rows that earlier ones have deleted. */
final class DeadRowsTest {
    private static final int HISTORY = 3_000;

    private final EventsTable table = new EventsTable(EventsTable.keepingLast(10));

    @BeforeEach
    void setBudget() {
        table.memory.groups().setKeyBudget(2_000);
    }

    @Test
    void aDeletedTenantsPinsAreReleased() {
        IntStream.range(0, HISTORY).forEach(each -> appendAndPin(each, 0));
        table.memory.tidy();

        assertThat(table.memory.lifecycle().deleteTenant(1, 1)).isFalse();
        table.collect();

        assertThat(table.storedPaths()).isEmpty();
    }

    @Test
    void aTableIsDroppedAfterItsPinsWereReleased() {
        appendAndPin(0, 0);
        IntStream.range(1, HISTORY)
                .forEach(each -> table.catalog.pins().release(table.id, appendAndPin(each, each % 300)));
        table.memory.tidy();

        table.memory.drop(table.id);
        table.collect();

        assertThat(table.storedPaths()).containsExactly("f0");
    }

    @Test
    void timersFireBeforeThoseOfReleasedPins() {
        table.append(table.data("f"));
        for (int each = 0; each < HISTORY; each++) {
            table.catalog.pins().release(table.id, pin(Duration.ofHours(1)));
            pin(Duration.ofSeconds(1));
            table.memory.advance(Duration.ofMillis(100));
            table.memory.tidy();
        }
    }

    @Test
    void aTableIsListedAfterItsPartitionsWereDeleted() {
        for (int day = 0; day < HISTORY; day++) {
            long head = table.append(table.data("f" + day, day, 0, 0));
            head = table.commitAfterReading(head, draft(Operation.DELETE, List.of(), "f" + day));
            table.memory.advance(Duration.ofSeconds(1));
            table.memory.tidy();
            assertThat(table.paths(head)).isEmpty();
        }
    }

    private long appendAndPin(int file, int day) {
        table.append(table.data("f" + file, day, 0, 0));
        return pin(Duration.ofHours(24));
    }

    private long pin(Duration lease) {
        return table.catalog.pins().pin(table.ref, OptionalLong.empty(), lease).getNumber();
    }
}

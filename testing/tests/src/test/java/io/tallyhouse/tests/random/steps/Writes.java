package io.tallyhouse.tests.random.steps;

import io.tallyhouse.model.RequestException;
import io.tallyhouse.tests.random.model.Contents;
import io.tallyhouse.tests.random.model.Kind;
import io.tallyhouse.tests.random.model.Row;
import io.tallyhouse.tests.random.model.SpecField;
import io.tallyhouse.tests.random.model.Times;
import io.tallyhouse.tests.random.model.Values;
import io.tallyhouse.tests.random.subject.Subject;
import java.util.List;

/** What a table may refuse to store. A write of anything else must land, and a refused one must change nothing. */
final class Writes {
    private Writes() {}

    /** Only the time 24:00:00, and a decimal whose partition needs another digit. */
    static boolean mayBeRefused(Subject subject, List<Row> rows) {
        List<SpecField> spec = subject.spec();
        return rows.stream()
                .anyMatch(row -> Values.any(subject.schema(), row, Times::isEndOfDay)
                        || spec.stream().anyMatch(field -> field.source().kind() == Kind.DECIMAL && !field.fits(row)));
    }

    static void attempt(Subject subject, String name, boolean mayBeRefused, Runnable write, Contents after) {
        try {
            write.run();
        } catch (RequestException refusal) {
            if (!mayBeRefused || refusal.failure().httpStatus() != 400) {
                throw refusal;
            }
            subject.note("  refused: %s", refusal.getMessage());
            subject.tally().count("refused: " + name);
            return;
        }
        subject.becomes(after);
        subject.tally().count("step: " + name);
    }
}

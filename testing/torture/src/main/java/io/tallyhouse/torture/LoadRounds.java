package io.tallyhouse.torture;

import com.google.common.base.Ascii;
import io.tallyhouse.torture.check.Checker;
import io.tallyhouse.torture.check.Violation;
import io.tallyhouse.torture.client.Clients;
import io.tallyhouse.torture.history.History;
import io.tallyhouse.torture.history.HistoryEvent.Sent;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/** The load of a long run moves to new tenants now and then, because a table's record grows with the square of its age. */
final class LoadRounds implements AutoCloseable {
    static final Duration LENGTH = Duration.ofMinutes(5);

    private static final int SHOWN_VIOLATIONS = 5;
    private static final int SHOWN_CHARACTERS = 600;

    private final List<Clients> rounds = new ArrayList<>();
    private final History history;
    private final Supplier<Clients> create;
    private final ObjIntConsumer<Clients> prepare;
    private long beginUs;

    /** @param prepare is also given the round's number */
    LoadRounds(History history, Supplier<Clients> create, ObjIntConsumer<Clients> prepare) {
        this.history = history;
        this.create = create;
        this.prepare = prepare;
    }

    /** The cluster must be well until this returns. */
    void startNext(PrintWriter out) {
        if (!rounds.isEmpty()) {
            current().retire();
            report(history.from(beginUs), out);
        }
        beginUs = history.nowUs();
        rounds.add(create.get());
        prepare.accept(current(), rounds.size() - 1);
        current().start();
    }

    Clients current() {
        return rounds.getLast();
    }

    /** A round that would be under half as long as the others is not begun. */
    boolean isNextDue(long endOfRunUs) {
        long lengthUs = TimeUnit.MICROSECONDS.convert(LENGTH);
        return history.nowUs() - beginUs > lengthUs && endOfRunUs - history.nowUs() > lengthUs / 2;
    }

    /** Ends the load, and reads every round's tables again. */
    void finish() {
        rounds.reversed().forEach(Clients::finish);
    }

    @Override
    public void close() throws IOException {
        for (Clients round : rounds) {
            round.close();
        }
    }

    /** An early word; the verdict is on the whole record. */
    static void report(History round, PrintWriter out) {
        List<Violation> violations = Checker.violations(round);
        out.printf(
                Locale.ROOT,
                "A round of %,d commits has ended with %,d violations%n",
                round.all(Sent.class).count(),
                violations.size());
        violations.stream()
                .limit(SHOWN_VIOLATIONS)
                .forEach(violation ->
                        out.println("    " + Ascii.truncate(violation.toString(), SHOWN_CHARACTERS, "...")));
    }
}

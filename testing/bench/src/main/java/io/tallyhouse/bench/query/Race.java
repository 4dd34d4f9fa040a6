package io.tallyhouse.bench.query;

import com.google.common.math.Quantiles;
import io.tallyhouse.client.Queries;
import io.tallyhouse.client.Query;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Times queries on both sides in turn, from sending a query to holding its last row. */
public record Race(Queries tallyhouse, PlainDuck plain, PrintWriter progress) {
    /** A query may go to any worker, and each has a cache of its own. */
    private static final int WARM_UP_ROUNDS = 2;

    /** @param coldMs in the first round, which starts with no process and empty caches; the others are medians */
    public record Times(String query, double coldMs, double warmMs, double plainMs, boolean sameAnswer) {}

    record Timed(double ms, List<String> rows) {
        static Timed of(Supplier<List<String>> query) {
            long startNanos = System.nanoTime();
            List<String> rows = query.get();
            return new Timed(
                    (System.nanoTime() - startNanos) / 1e6,
                    rows.stream().sorted().toList());
        }
    }

    private record Heat(Timed ours, Timed theirs) {}

    static List<String> rows(Queries queries, String sql) {
        Query query = queries.run(sql);
        return IntStream.range(0, query.await().pages())
                .mapToObj(query::arrowPage)
                .flatMap(page -> ArrowRows.of(page).stream())
                .toList();
    }

    public List<Times> run(List<DataSet.Question> questions, int timedRounds) {
        List<List<Heat>> rounds = new ArrayList<>();
        for (int round = 0; round <= WARM_UP_ROUNDS + timedRounds; round++) {
            boolean isFirst = round == 0;
            rounds.add(questions.stream()
                    .map(question -> heat(question.statements(), isFirst))
                    .toList());
            progress.printf(
                    "Round %d of %d: %,.0f ms, and plain DuckDB %,.0f ms%n",
                    round + 1,
                    1 + WARM_UP_ROUNDS + timedRounds,
                    rounds.getLast().stream().mapToDouble(heat -> heat.ours.ms).sum(),
                    rounds.getLast().stream()
                            .mapToDouble(heat -> heat.theirs.ms)
                            .sum());
        }
        return IntStream.range(0, questions.size())
                .mapToObj(index -> times(
                        questions.get(index).name(),
                        rounds.stream().map(round -> round.get(index)).toList()))
                .toList();
    }

    private Heat heat(List<String> statements, boolean isFirst) {
        for (String view : statements.subList(0, isFirst ? statements.size() - 1 : 0)) {
            tallyhouse.run(view);
            plain.run(view);
        }
        String sql = statements.getLast();
        return new Heat(Timed.of(() -> rows(tallyhouse, sql)), Timed.of(() -> plain.rows(sql)));
    }

    private static Times times(String name, List<Heat> heats) {
        List<Heat> warm = heats.subList(1 + WARM_UP_ROUNDS, heats.size());
        return new Times(
                name,
                heats.getFirst().ours.ms,
                Quantiles.median()
                        .compute(warm.stream().map(heat -> heat.ours.ms).toList()),
                Quantiles.median()
                        .compute(warm.stream().map(heat -> heat.theirs.ms).toList()),
                heats.stream().allMatch(heat -> heat.ours.rows.equals(heat.theirs.rows)));
    }
}

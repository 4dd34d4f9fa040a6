package io.tallyhouse.query.engine.direct;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Comparators;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.catalog.protocol.queries.Job;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.sandbox.Audience;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.sandbox.Sandboxes;
import io.tallyhouse.query.engine.scan.Scans;
import io.tallyhouse.query.engine.statement.Statements;
import java.time.Duration;
import java.util.Optional;
import java.util.function.BiFunction;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers short reads while their senders wait, from what it has kept or in a process that their audience has already. Whatever
 * goes wrong, it only declines. See journal/design/direct-reads.md.
 */
public final class DirectEngine implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DirectEngine.class);
    private static final Duration LONGEST_KEEPING = Duration.ofMinutes(1);
    private static final Duration DECLINED_FOR = Duration.ofSeconds(10);
    private static final int MAX_ANALYSES_BYTES = 64 << 20;
    private static final int MAX_DECLINED_BYTES = 8 << 20;

    private record Key(Audience audience, Job job) {}

    private final BiFunction<Sandbox, Audience, Scans> scans;
    private final BriefRuns runs;
    private final KeptRelations relations;
    private final Cache<Key, Analysis> analyses;
    private final Cache<Key, Boolean> notShort = CacheBuilder.newBuilder()
            .maximumWeight(MAX_DECLINED_BYTES)
            .weigher((Key key, Boolean _) -> 1024 + 2 * key.job().getSql().length())
            .expireAfterWrite(DECLINED_FOR)
            .build();
    private final Counter analysed;
    private final Counter rerun;
    private final Counter reused;
    private final Counter declined;

    /** @param longestStay of a table's rows on the worker, once they have been read */
    public DirectEngine(
            Sandboxes sandboxes,
            BiFunction<Sandbox, Audience, Scans> scans,
            Duration longestStay,
            MeterRegistry metrics) {
        Duration life = Comparators.min(longestStay, LONGEST_KEEPING);
        this.scans = scans;
        this.runs = new BriefRuns(sandboxes);
        this.relations = new KeptRelations(life, longestStay);
        this.analyses = CacheBuilder.newBuilder()
                .maximumWeight(MAX_ANALYSES_BYTES)
                .weigher((Key _, Analysis analysis) -> analysis.sizeBytes())
                .expireAfterWrite(life)
                .build();
        this.analysed = metrics.counter("tallyhouse.sql.direct.reads", "outcome", "analysed");
        this.rerun = metrics.counter("tallyhouse.sql.direct.reads", "outcome", "rerun");
        this.reused = metrics.counter("tallyhouse.sql.direct.reads", "outcome", "reused");
        this.declined = metrics.counter("tallyhouse.sql.direct.reads", "outcome", "declined");
    }

    public Optional<DirectAnswer> read(DirectReader reader, Job job) {
        Key key = new Key(reader.audience(), job);
        Optional<DirectAnswer> answer = Optional.empty();
        try {
            answer = notShort.getIfPresent(key) == null ? read(reader, key) : Optional.empty();
        } catch (NotShort reason) {
            LOG.debug("A read is queued, since {}", reason.getMessage());
            notShort.put(key, true);
        } catch (RequestException failed) {
            LOG.debug("A read is queued, since it failed: {}", failed.failure());
        } catch (RuntimeException failed) {
            LOG.warn("A read is queued, since it failed", failed);
        }
        if (answer.isEmpty()) {
            declined.increment();
        }
        return answer;
    }

    /** Forgets what has had its time. */
    public void sweep() {
        analyses.cleanUp();
        notShort.cleanUp();
        relations.sweep();
    }

    @Override
    public void close() {
        runs.close();
    }

    private Optional<DirectAnswer> read(DirectReader reader, Key key) {
        Lookups lookups = new Lookups(reader, relations);
        Analysis known = analyses.getIfPresent(key);
        if (known != null) {
            lookups.find(known.versions().keySet());
            if (lookups.versions().equals(known.versions())) {
                reused.increment();
                return Optional.of(known.answer().reused());
            }
        } else if (!Statements.isPlainQuery(key.job().getSql())) {
            return Optional.empty();
        }
        Optional<Analysis> valid = Optional.ofNullable(known).filter(analysis -> analysis.holdsFor(lookups.versions()));
        Lookups own = valid.isPresent() ? lookups : new Lookups(reader, relations);
        return runs.run(reader.client().tenant().id(), key.audience(), sandbox -> {
                    try (Scans tables = scans.apply(sandbox, key.audience())) {
                        DirectRun run = new DirectRun(reader, key.job(), own, sandbox, tables);
                        return valid.map(run::again).orElseGet(run::anew);
                    }
                })
                .map(outcome -> {
                    (valid.isPresent() ? rerun : analysed).increment();
                    if (outcome.isReusable()) {
                        analyses.put(key, outcome.analysis());
                    }
                    return outcome.analysis().answer();
                });
    }
}

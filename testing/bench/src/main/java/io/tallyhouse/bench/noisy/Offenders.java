package io.tallyhouse.bench.noisy;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import io.tallyhouse.bench.load.Parallel;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.client.Table;
import io.tallyhouse.model.TableId;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;

/** The tenants that misbehave, ready to begin. Each offence has its own, so that none hides behind another's refusals. */
public final class Offenders {
    private static final double TABLES_PER_SECOND = 100_000 / 3600.0;
    private static final int FLOOD = 100;
    private static final int CALLERS = 256;
    private static final int CONNECTIONS = 10_000;
    private static final int LOITERERS = 4;
    private static final int CROWD = 300;
    private static final int HUGE_COMMITS_PER_MINUTE = 80;
    private static final int HUGE_COMMIT_FILES = 5_000;
    private static final int HUGE_CALLERS = 4;
    private static final int WIDE_COMMITS_PER_SECOND = 20;
    private static final int LOADED_COMMITS_PER_SECOND = 5;
    private static final int LOADS_PER_SECOND = 10;
    private static final int WIDE_COMMIT_FILES = 30;
    private static final int WIDE_COLUMNS = 100;
    private static final int BACKFILLERS = 4;
    private static final int BACKFILL_BYTES = 4_000_000;

    private final double scale;
    private final SSLContext trust;
    private final Offender creator;
    private final Offender flooder;
    private final Offender stormer;
    private final Table stormed;
    private final Loiterers loiterers;

    /** One for each time that an offence starts, since it uses up its files. */
    private final ListMultimap<Offence, BulkTable> bulkTables = ArrayListMultimap.create();

    private final Multiset<Offence> starts = ConcurrentHashMultiset.create();
    private final List<Backfiller> backfillers;
    private final byte[] backfill;
    private final List<Offender> crowd;

    /** @param scale multiplies the numbers of callers, connections, tenants and files, and the flood's rate */
    public Offenders(Target target, double scale, int seconds, List<List<Offence>> stages) {
        this.scale = scale;
        trust = target.trust();
        creator = Offender.create(target);
        flooder = Offender.create(target);
        stormer = Offender.create(target);
        stormed = stormer.prepareTable("stormed", Offender.COLUMNS);
        loiterers =
                new Loiterers(Offender.create(target), stormed.storage().keys().endpoints());
        List<Offence> planned = stages.stream().flatMap(List::stream).toList();
        planned.forEach(
                offence -> prepare(target, offence, seconds).ifPresent(table -> bulkTables.put(offence, table)));
        backfill = Backfiller.events(scaled(BACKFILL_BYTES));
        backfillers = Stream.generate(() -> Backfiller.of(Offender.create(target)))
                .limit(planned.contains(Offence.BACKFILLS) ? BACKFILLERS : 0)
                .toList();
        crowd = Parallel.map(
                "Creating small offenders",
                scaled(CROWD),
                Parallel.callers(),
                target.progress(),
                _ -> Offender.create(target));
    }

    /** The shards of the tables that are attacked. The other offences spread over many. */
    public Set<Integer> shards() {
        return Stream.concat(Stream.of(stormed), bulkTables.values().stream().map(BulkTable::table))
                .map(table -> TableId.fromUuid(table.uuid()).orElseThrow().shard())
                .collect(Collectors.toSet());
    }

    public Noise start(Collection<Offence> offences) {
        Noise noise = new Noise(trust);
        for (Offence offence : offences) {
            switch (offence) {
                case TABLES -> createTables(noise, offence, creator, TABLES_PER_SECOND);
                case TABLE_FLOOD -> createTables(noise, offence, flooder, TABLES_PER_SECOND * FLOOD * scale);
                case CONNECTIONS ->
                    noise.repeat(offence, LOITERERS, () -> loiterers.hold(scaled(CONNECTIONS / LOITERERS), noise));
                case RETRY_STORM -> storm(noise);
                case HUGE -> {
                    BulkTable huge = nextTable(offence);
                    noise.repeat(offence, HUGE_CALLERS, () -> huge.commit(noise));
                    noise.repeat(offence, HUGE_CALLERS, () -> huge.listAll(noise));
                }
                case CROWD -> crowd.forEach(member -> noise.repeat(offence, 1, () -> churn(noise, member)));
                case BACKFILLS -> backfillers.forEach(backfiller -> backfiller.start(noise, backfill));
                case WIDE_COMMITS -> commitWide(noise, offence, WIDE_COMMITS_PER_SECOND);
                case WIDE_LOADS -> {
                    BulkTable wide = commitWide(noise, offence, LOADED_COMMITS_PER_SECOND);
                    noise.repeatAt(LOADS_PER_SECOND, offence, CALLERS, dueNanos -> wide.loadTimed(noise, dueNanos));
                }
            }
        }
        return noise;
    }

    private Optional<BulkTable> prepare(Target target, Offence offence, int seconds) {
        return switch (offence) {
            case HUGE ->
                Optional.of(new BulkTable(
                        target,
                        offence,
                        Math.ceilDiv(HUGE_COMMITS_PER_MINUTE * seconds, 60),
                        scaled(HUGE_COMMIT_FILES),
                        Offender.COLUMNS));
            case WIDE_COMMITS, WIDE_LOADS -> {
                int perSecond = offence == Offence.WIDE_COMMITS ? WIDE_COMMITS_PER_SECOND : LOADED_COMMITS_PER_SECOND;
                yield Optional.of(
                        new BulkTable(target, offence, perSecond * seconds, scaled(WIDE_COMMIT_FILES), WIDE_COLUMNS));
            }
            default -> Optional.empty();
        };
    }

    private BulkTable nextTable(Offence offence) {
        return bulkTables.get(offence).get(starts.add(offence, 1));
    }

    private BulkTable commitWide(Noise noise, Offence offence, int perSecond) {
        BulkTable wide = nextTable(offence);
        noise.repeatAt(perSecond, offence, CALLERS, dueNanos -> wide.commitTimed(noise, dueNanos));
        return wide;
    }

    private void createTables(Noise noise, Offence offence, Offender offender, double perSecond) {
        noise.repeatAt(
                perSecond,
                offence,
                scaled(CALLERS),
                _ -> noise.count(offence.label(), offender.createTable(noise.driver(offence), offender.newName())));
    }

    private void storm(Noise noise) {
        byte[] stale = "{\"table-uuid\":\"%s\",\"operation\":\"append\",\"base-snapshot-id\":7}"
                .formatted(stormed.uuid())
                .getBytes(US_ASCII);
        noise.repeat(
                Offence.RETRY_STORM,
                scaled(CALLERS),
                () -> noise.count(
                        "stale commit",
                        stormer.send(noise.driver(Offence.RETRY_STORM), "POST", "/stormed/commits", stale)));
    }

    private static void churn(Noise noise, Offender member) {
        String name = member.newName();
        if (noise.count("crowd's create", member.createTable(noise.driver(Offence.CROWD), name))
                .isSuccess()) {
            noise.count("crowd's drop", member.send(noise.driver(Offence.CROWD), "DELETE", "/" + name, new byte[0]));
        }
    }

    private int scaled(int full) {
        return (int) Math.ceil(full * scale);
    }
}

package io.tallyhouse.torture;

import com.google.common.base.Throwables;
import io.tallyhouse.bench.faults.Monitor;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.torture.client.Address;
import io.tallyhouse.torture.client.Clients;
import io.tallyhouse.torture.client.OptionalLoad;
import io.tallyhouse.torture.history.History;
import io.tallyhouse.torture.history.HistoryEvent;
import io.tallyhouse.torture.history.HistoryEvent.Sent;
import io.tallyhouse.torture.history.HistoryEvent.Struck;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * One run on a cluster that someone else strikes. It goes in {@linkplain LoadRounds rounds} too, but prepares them all at
 * the start, since the cluster may never be well again before the end.
 */
record Witness(
        List<URI> urls, String adminToken, long seed, Duration length, Set<OptionalLoad> loads, PrintWriter out) {
    private static final Duration POLL = Duration.ofMillis(250);
    /** Under load alone, a follower can lag for a moment. */
    private static final long SHORTEST_FAULT_US = 3_000_000;

    private record Round(History history, Clients clients) {}

    History run() throws IOException, InterruptedException {
        History history = new History();
        List<Round> rounds = new ArrayList<>();
        try (Monitor monitor = new Monitor(adminToken)) {
            monitor.awaitRedundancy(() -> urls);
            prepare(rounds, history);
            out.println("The load is running, so faults may begin");
            try {
                watch(rounds, monitor, history);
                out.println("The load has ended, and so should the faults");
                monitor.awaitRedundancy(() -> urls);
                rounds.forEach(round -> round.clients().finish());
                RecordedAudit.run(urls, adminToken, history, out);
            } catch (IOException | RuntimeException stuck) {
                history.unexpected("the run could not go on: " + Throwables.getStackTraceAsString(stuck));
            }
        } finally {
            for (Round round : rounds) {
                round.clients().close();
            }
        }
        rounds.forEach(round -> round.history().all(HistoryEvent.class).forEach(history::add));
        return history;
    }

    private void prepare(List<Round> rounds, History history) {
        List<Address> nodes = addresses();
        String run = UUID.randomUUID().toString().substring(0, 8);
        for (int number = 0; number < Math.ceilDiv(length.toSeconds(), LoadRounds.LENGTH.toSeconds()); number++) {
            History own = history.another();
            Clients clients = new Clients(nodes, own, loads);
            rounds.add(new Round(own, clients));
            clients.prepare(adminToken, "-" + run + "-" + number, seed + number);
        }
    }

    private List<Address> addresses() {
        try (Tallyhouse house = Tallyhouse.connect(urls)) {
            List<Address> nodes = house.admin(adminToken).cluster().nodes().stream()
                    .filter(node -> urls.contains(node.url()))
                    .map(node -> new Address(node.id(), node.url(), node.s3Url()))
                    .toList();
            if (nodes.size() != urls.size()) {
                throw new IllegalArgumentException("give the nodes' own URLs, as `tallyhouse cluster` shows them");
            }
            return nodes;
        }
    }

    /** The last round's clients are left running, until the cluster has recovered. */
    private void watch(List<Round> rounds, Monitor monitor, History history) throws InterruptedException {
        long beginUs = history.nowUs();
        long roundUs = TimeUnit.MICROSECONDS.convert(length) / rounds.size();
        List<CompletableFuture<Void>> judged = new ArrayList<>();
        for (int number = 0; number < rounds.size(); number++) {
            rounds.get(number).clients().start();
            if (number > 0) {
                Round last = rounds.get(number - 1);
                judged.add(CompletableFuture.runAsync(() -> judge(last), task -> new Thread(task).start()));
            }
            noteTrouble(monitor, history, rounds.get(number), beginUs + (number + 1) * roundUs);
        }
        judged.forEach(CompletableFuture::join);
    }

    /** Faults are known only by their effects, so each stretch of trouble counts as one. */
    private void noteTrouble(Monitor monitor, History history, Round round, long untilUs) throws InterruptedException {
        for (; history.nowUs() < untilUs; Thread.sleep(POLL)) {
            long beginUs = history.nowUs();
            Optional<String> trouble = monitor.trouble(urls);
            if (trouble.isPresent()) {
                while (history.nowUs() < untilUs && monitor.trouble(urls).isPresent()) {
                    Thread.sleep(POLL);
                }
                Struck seen = new Struck(history.since(beginUs), trouble.get());
                if (seen.span().endUs() - beginUs > SHORTEST_FAULT_US) {
                    history.add(seen);
                    Torture.report(seen, round.history().all(Sent.class).count(), out);
                }
            }
        }
    }

    private void judge(Round round) {
        round.clients().retire();
        LoadRounds.report(round.history(), out);
    }
}

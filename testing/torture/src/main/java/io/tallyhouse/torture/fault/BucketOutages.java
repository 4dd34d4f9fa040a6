package io.tallyhouse.torture.fault;

import io.tallyhouse.bench.faults.Network;
import io.tallyhouse.bench.faults.Valve;
import io.tallyhouse.torture.history.History;
import io.tallyhouse.torture.history.HistoryEvent.BucketCut;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Cuts the nodes off from their bucket on a schedule of its own, so that outages overlap the other faults. */
public final class BucketOutages implements AutoCloseable {
    private static final String BUCKET = "bucket";

    private record Cut(String name, String from, String to, Valve.Setting setting) {}

    private static final List<Cut> CUTS = List.of(
            new Cut("down", Network.CLIENTS, BUCKET, Valve.Setting.BREAKING),
            new Cut("late requests", Network.CLIENTS, BUCKET, Valve.Setting.HOLDING),
            new Cut("lost replies", BUCKET, Network.CLIENTS, Valve.Setting.BREAKING),
            new Cut("late replies", BUCKET, Network.CLIENTS, Valve.Setting.HOLDING),
            new Cut("flaky replies", BUCKET, Network.CLIENTS, Valve.Setting.FLAKY));

    private final Network network = new Network();
    private final Thread thread;

    public BucketOutages(History history, long seed) {
        this.thread = Thread.ofVirtual().unstarted(() -> strike(history, new SplittableRandom(seed)));
    }

    /** The settings with which nodes reach this bucket on loopback through a relay, and move files there at once. */
    public Map<String, String> settingsFor(URI bucket) throws IOException {
        return Map.of(
                "store.bucket.url",
                "s3:/" + bucket.getPath(),
                "store.bucket.endpoint",
                network.front(BUCKET, bucket).toString(),
                "store.bucket.after-seconds",
                "0");
    }

    public void start() {
        thread.start();
    }

    /** Leaves the bucket within reach. */
    public void stop() throws InterruptedException {
        thread.interrupt();
        thread.join();
    }

    @Override
    public void close() throws IOException {
        thread.interrupt();
        network.close();
    }

    private void strike(History history, SplittableRandom random) {
        try {
            for (int turn = 0; ; turn++) {
                Thread.sleep(turn == 0 ? 10_000 : random.nextInt(15_000, 45_000));
                Cut cut = CUTS.get(turn % CUTS.size());
                long beginUs = history.nowUs();
                network.set(cut.from(), cut.to(), cut.setting());
                Thread.sleep(random.nextInt(3_000, 15_000));
                network.heal();
                history.add(new BucketCut(history.since(beginUs), cut.name()));
            }
        } catch (InterruptedException stopped) {
            network.heal();
        }
    }
}

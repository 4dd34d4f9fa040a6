package io.tallyhouse.store.agreement;

import io.tallyhouse.runtime.Settings;
import io.tallyhouse.store.CopyReader;
import io.tallyhouse.store.StoreSettings;
import io.tallyhouse.store.Uploader;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import java.util.function.Supplier;

/** The parts with which any node, whether it holds copies or not, works on a key's holders. */
public record Coordinator(
        Supplier<Placement> placements,
        Peers peers,
        InstantSource clock,
        BallotClock ballots,
        Duration timeout,
        CopyReader reader,
        Uploader uploader,
        Proposer proposer,
        WriteRelay relay) {
    public static Coordinator create(
            Transport transport, Supplier<Placement> placements, Settings settings, InstantSource clock) {
        Duration timeout = settings.get(StoreSettings.REQUEST_TIMEOUT);
        BallotClock ballots = new BallotClock(clock);
        Peers peers = new Peers(transport, ballots, timeout);
        CopyReader reader = new CopyReader(placements, peers);
        Uploader uploader = new Uploader(peers, clock);
        Proposer proposer = new Proposer(placements, peers, ballots, timeout, reader, uploader);
        return new Coordinator(
                placements,
                peers,
                clock,
                ballots,
                timeout,
                reader,
                uploader,
                proposer,
                new WriteRelay(
                        peers,
                        settings.get(StoreSettings.RELAY_GAP),
                        transport.threadOf(Service.STORE_WRITES).orElseGet(ForkJoinPool::commonPool)));
    }

    public Placement placement() {
        return placements.get();
    }

    public Set<String> partners() {
        return placement().partnersOf(peers.self());
    }
}

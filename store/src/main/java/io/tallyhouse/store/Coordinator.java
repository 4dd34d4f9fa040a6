package io.tallyhouse.store;

import io.tallyhouse.model.Settings;
import io.tallyhouse.transport.Transport;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Set;
import java.util.function.Supplier;

/** The parts with which any node, whether it holds copies or not, works on a key's holders. */
record Coordinator(
        Supplier<Placement> placements,
        Peers peers,
        InstantSource clock,
        BallotClock ballots,
        Duration timeout,
        CopyReader reader,
        Uploader uploader,
        Proposer proposer,
        RelayedCalls relayedCalls) {
    static Coordinator create(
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
                new RelayedCalls(peers, settings.get(StoreSettings.RELAY_GAP)));
    }

    Placement placement() {
        return placements.get();
    }

    Set<String> partners() {
        return placement().partnersOf(peers.self());
    }
}

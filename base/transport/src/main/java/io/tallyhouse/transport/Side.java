package io.tallyhouse.transport;

import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.upgrade.Level;
import java.util.Map;

/** What a node brings to each of its connections. */
record Side(Credentials credentials, Handlers handlers, Relay relay) {
    /** Its run tells this process from any other that has its id. The cluster and the addresses are empty until known. */
    static final class Credentials {
        final String node;
        final long run;
        final ClusterSecret secret;
        volatile String cluster = "";
        /** What every peer must be able to follow. */
        volatile Level requiredLevel = Level.OLDEST;

        volatile AddressBook addresses = AddressBook.of(Map.of());

        Credentials(String node, long run, ClusterSecret secret) {
            this.node = node;
            this.run = run;
            this.secret = secret;
        }
    }
}

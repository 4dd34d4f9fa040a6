package io.tallyhouse.transport;

import io.tallyhouse.model.ClusterSecret;
import java.time.Duration;

/** What a node brings to each of its connections. Its run tells this process from any other that has its id. */
record Side(String node, long run, ClusterSecret secret, Handlers handlers, Duration gathering) {}

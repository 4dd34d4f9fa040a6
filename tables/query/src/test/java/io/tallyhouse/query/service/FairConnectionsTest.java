package io.tallyhouse.query.service;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import org.junit.jupiter.api.Test;

class FairConnectionsTest {
    @Test
    void anIdleConnectionIsClosedBeforeAnOlderOneAtWork() {
        FairConnections connections = new FairConnections(2);
        List<Channel> channels = List.of(new EmbeddedChannel(), new EmbeddedChannel(), new EmbeddedChannel());
        connections.opened(channels.getFirst());
        connections.beginWork(channels.getFirst());

        channels.subList(1, 3).forEach(connections::opened);

        assertThat(channels).map(Channel::isOpen).containsExactly(true, false, true);
    }
}

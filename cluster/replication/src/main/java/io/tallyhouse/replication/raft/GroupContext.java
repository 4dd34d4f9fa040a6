package io.tallyhouse.replication.raft;

import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.log.GroupLog;
import io.tallyhouse.replication.platform.Loop;
import io.tallyhouse.replication.platform.Platform;
import io.tallyhouse.replication.wire.Member;
import io.tallyhouse.replication.wire.Probe;
import io.tallyhouse.transport.Transport;
import java.time.Duration;

/** What one replica works with. */
public record GroupContext(
        int group,
        long identity,
        StateMachine machine,
        GroupLog log,
        Transport transport,
        Platform platform,
        WallClock wallClock,
        FullDisks disks,
        Rounds rounds,
        Duration leaderTimeout,
        MeterRegistry metrics) {
    public Loop loop() {
        return platform.loop(group);
    }

    public Probe.Builder probe() {
        return Probe.newBuilder().setGroup(group).setGroupIdentity(identity);
    }

    public Member self() {
        return Member.newBuilder()
                .setNode(transport.self())
                .setIncarnation(log.state().getIncarnation())
                .build();
    }
}

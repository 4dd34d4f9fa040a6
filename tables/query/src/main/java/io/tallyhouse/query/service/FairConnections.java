package io.tallyhouse.query.service;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import io.netty.channel.Channel;
import io.tallyhouse.transport.ClientSockets;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;

/**
 * Bounds a SQL port's connections. One too many closes the longest unused connection of whoever holds the most, and all
 * that have not signed in count as one holder. So a flood pushes out only itself.
 */
public final class FairConnections implements ClientSockets.Port {
    private static final String STRANGERS = "";

    private final int max;
    private final Map<Channel, String> holders = new HashMap<>();
    private final Map<String, SequencedSet<Channel>> byHolder = new HashMap<>();

    private final Multiset<Channel> working = HashMultiset.create();

    public FairConnections(int max) {
        this.max = max;
    }

    public synchronized void opened(Channel channel) {
        if (holders.size() >= max) {
            closeOne();
        }
        remember(channel, STRANGERS);
        var _ = channel.closeFuture().addListener(_ -> forget(channel));
    }

    @Override
    public synchronized int mostOfOneHolder() {
        return byHolder.values().stream().mapToInt(SequencedSet::size).max().orElse(0);
    }

    @Override
    public synchronized void closeOne() {
        byHolder.values().stream()
                .max(Comparator.comparingInt(SequencedSet::size))
                .map(most ->
                        Iterables.tryFind(most, each -> !working.contains(each)).or(most.getFirst()))
                .ifPresent(unused -> {
                    forget(unused);
                    var _ = unused.close();
                });
    }

    public synchronized void usedBy(Channel channel, String tenant) {
        if (forget(channel)) {
            remember(channel, tenant);
        }
    }

    /** Until its work ends, it is closed only if all of its holder's connections are at work. */
    public synchronized void beginWork(Channel channel) {
        working.add(channel);
    }

    public synchronized void endWork(Channel channel) {
        working.remove(channel);
        usedBy(channel, holders.getOrDefault(channel, STRANGERS));
    }

    private void remember(Channel channel, String holder) {
        holders.put(channel, holder);
        byHolder.computeIfAbsent(holder, _ -> new LinkedHashSet<>()).add(channel);
    }

    /** False if it was forgotten already. */
    private synchronized boolean forget(Channel channel) {
        String holder = holders.remove(channel);
        byHolder.computeIfPresent(holder, (_, held) -> held.remove(channel) && held.isEmpty() ? null : held);
        return holder != null;
    }
}

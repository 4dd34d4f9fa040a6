package io.tallyhouse.replication.raft;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.replication.wire.LogPoint;
import io.tallyhouse.replication.wire.Origin;
import io.tallyhouse.replication.wire.Reply;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedMap;
import java.util.TreeMap;

/**
 * The replies to the last forwarded commands of the last few terms. Every replica keeps them in memory, so that a new
 * leader can tell a sender what became of a command that the old one left unanswered. Thread-safe.
 */
final class ForwardedReplies {
    static final Reply UNKNOWN =
            LeaderReplies.failure(Failure.UNKNOWN, "the leader did not answer, and may have applied the command");

    private static final int TERMS = 4;
    /** More than a leader has in flight. */
    private static final long BYTES_PER_TERM = 1 << 20;

    private static final int OVERHEAD_BYTES = 512;

    private static final class Term {
        private final SequencedMap<Origin, ByteString> replies = new LinkedHashMap<>();
        private final Map<Long, Long> highestForgottenByRun = new HashMap<>();
        private long bytes;

        void add(Origin origin, ByteString reply) {
            replies.put(origin, reply);
            bytes += reply.size() + OVERHEAD_BYTES;
            while (bytes > BYTES_PER_TERM) {
                Map.Entry<Origin, ByteString> oldest = replies.pollFirstEntry();
                bytes -= oldest.getValue().size() + OVERHEAD_BYTES;
                highestForgottenByRun.merge(
                        oldest.getKey().getRun(), oldest.getKey().getNumber(), Math::max);
            }
        }

        boolean mayHaveForgotten(Origin origin) {
            return origin.getNumber() <= highestForgottenByRun.getOrDefault(origin.getRun(), 0L);
        }
    }

    private final NavigableMap<Integer, Term> terms = new TreeMap<>();
    private final long unseenThrough;

    /** It must be given every entry after that index, in order. */
    ForwardedReplies(long unseenThrough) {
        this.unseenThrough = unseenThrough;
    }

    synchronized void applied(Entry entry, List<ByteString> replies) {
        Term term = terms.computeIfAbsent(entry.getTerm(), _ -> new Term());
        if (terms.size() > TERMS) {
            terms.pollFirstEntry();
        }
        List<Origin> origins = entry.getBatch().getOriginsList();
        for (int at = 0; at < origins.size(); at++) {
            if (origins.get(at).getRun() != 0) {
                term.add(origins.get(at), replies.get(at));
            }
        }
    }

    /** Once an entry of a later term is applied, no more of the command's own term can be. */
    synchronized Reply outcome(Origin origin, LogPoint basis, int presentTerm) {
        Term term = terms.get(basis.getTerm());
        ByteString reply = term == null ? null : term.replies.get(origin);
        if (reply != null) {
            return LeaderReplies.applied(reply);
        }
        if (terms.higherKey(basis.getTerm()) == null) {
            return presentTerm > basis.getTerm() ? LeaderReplies.NOT_LEADER : UNKNOWN;
        }
        return term == null || term.mayHaveForgotten(origin) || basis.getIndex() < unseenThrough
                ? UNKNOWN
                : LeaderReplies.LAPSED;
    }
}

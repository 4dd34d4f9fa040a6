package io.tallyhouse.replication.replica;

import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.replication.wire.Member;
import io.tallyhouse.replication.wire.MemberChange;
import io.tallyhouse.replication.wire.Members;
import io.tallyhouse.replication.wire.Rebuild;
import io.tallyhouse.replication.wire.ReplicaState;
import io.tallyhouse.replication.wire.Standing;
import java.util.List;
import java.util.stream.Stream;

/**
 * A membership that one replica imposes on a group that can elect nobody: itself and a partner, with everyone else out.
 * Its whole log then counts as committed. There are two voters, so that no later commit is on one disk alone.
 */
record Reform(Entry entry, ReplicaState state) {
    /** For the voter of a pair that is left. It is in every majority that can still form, so it loses nothing. */
    static Reform replacingLostVoter(Standing own, ReplicaState state, Hearing heard) {
        Member partner = heard.bestBeside(own.getSelf()).orElseThrow().getSelf();
        List<Member> out = MemberPlan.everyone(own.getEffective())
                .filter(member -> !member.equals(own.getSelf()) && !member.equals(partner))
                .toList();
        Entry entry = entry(own, heard, List.of(own.getSelf(), partner), out).build();
        return new Reform(entry, voted(state.toBuilder(), entry, own.getSelf()));
    }

    /**
     * On an operator's word. The other nodes get places that no incarnation fills, and take them as they would after
     * losing a disk.
     */
    static Reform rebuilding(Standing own, Hearing heard, List<String> nodes, long nowMs, boolean resume) {
        Member self = own.getSelf();
        String partner =
                heard.bestBeside(self).map(other -> other.getSelf().getNode()).orElse(self.getNode());
        List<Member> places = Stream.concat(nodes.stream(), Stream.of(partner))
                .distinct()
                .filter(node -> !node.equals(self.getNode()))
                .map(node -> Member.newBuilder().setNode(node).build())
                .toList();
        Entry entry = entry(
                        own,
                        heard,
                        Stream.concat(
                                        Stream.of(self),
                                        places.stream()
                                                .filter(place -> place.getNode().equals(partner)))
                                .toList(),
                        places.stream()
                                .filter(place -> !place.getNode().equals(partner))
                                .toList())
                .setRebuild(Rebuild.newBuilder()
                        .setGeneration(Math.max(heard.highestGeneration() + 1, nowMs))
                        .setWallTimeMs(nowMs)
                        .setSuspendsAccess(!resume && !heard.provesWhole(own))
                        .setGapMs(nowMs - own.getWallTimeMs()))
                .build();
        return new Reform(
                entry,
                voted(
                        ReplicaState.newBuilder()
                                .setIncarnation(self.getIncarnation())
                                .setHasHistory(true),
                        entry,
                        self));
    }

    private static Entry.Builder entry(Standing own, Hearing heard, List<Member> voters, List<Member> out) {
        long index = own.getLast().getIndex() + 1;
        return Entry.newBuilder()
                .setIndex(index)
                .setTerm(heard.highestTerm() + 1)
                .setChange(MemberChange.newBuilder()
                        .setKind(MemberChange.Kind.PROMOTE)
                        .setMember(voters.getLast())
                        .setMembers(Members.newBuilder()
                                .setIndex(index)
                                .addAllVoters(voters)
                                .addAllLearners(out)
                                .addAllOut(out)));
    }

    private static ReplicaState voted(ReplicaState.Builder state, Entry entry, Member self) {
        return state.setTerm(entry.getTerm()).setVotedFor(self).build();
    }
}

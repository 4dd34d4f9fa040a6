package io.tallyhouse.replication.raft;

import com.google.common.collect.Lists;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.impl.state.RaftState;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.BaseLogEntry;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.report.RaftGroupMembers;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.wire.Applied;
import io.tallyhouse.replication.wire.Batch;
import io.tallyhouse.replication.wire.Entry;
import io.tallyhouse.replication.wire.LogPoint;
import io.tallyhouse.replication.wire.Member;
import io.tallyhouse.replication.wire.MemberChange;
import io.tallyhouse.replication.wire.Members;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;

/** Converts between our stored forms and MicroRaft's. */
final class RaftModels {
    static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

    /**
     * A voter that never answers, and makes an even number odd. MicroRaft would commit on half of an even number, which
     * a candidate with an uncommitted change in its log need not overlap.
     */
    static final RaftEndpoint NOBODY = endpoint(Member.getDefaultInstance());

    /** Whether the member is out rides along through MicroRaft's memberships, and is no part of its identity. */
    private record Endpoint(Member member, boolean out, boolean leaving) implements RaftEndpoint {
        @Override
        public Object getId() {
            return this;
        }

        /** A message's own hash differs from run to run, and with it would the order of MicroRaft's maps. */
        @Override
        public int hashCode() {
            return Long.hashCode(member.getIncarnation());
        }

        @Override
        public boolean equals(Object other) {
            return other instanceof Endpoint that && member.equals(that.member);
        }

        @Override
        public String toString() {
            return member.getNode() + "#" + HexFormat.of().toHexDigits(member.getIncarnation());
        }
    }

    private RaftModels() {}

    static RaftEndpoint endpoint(Member member) {
        return new Endpoint(member, false, false);
    }

    static Member member(RaftEndpoint endpoint) {
        return ((Endpoint) endpoint).member();
    }

    /** Only for an endpoint that is taken from a membership. */
    static boolean isOut(RaftEndpoint endpoint) {
        return ((Endpoint) endpoint).out();
    }

    static Members members(RaftGroupMembers members) {
        return members(members.getLogIndex(), members.getMembers(), members.getVotingMembers());
    }

    static RaftGroupMembersView view(Members members) {
        List<RaftEndpoint> voters = new ArrayList<>(Lists.transform(
                members.getVotersList(),
                voter -> new Endpoint(voter, false, members.getLeavingList().contains(voter))));
        if (voters.size() > 2 && voters.size() % 2 == 0) {
            voters.add(NOBODY);
        }
        return FACTORY.createRaftGroupMembersViewBuilder()
                .setLogIndex(members.getIndex())
                .setMembers(Stream.concat(
                                voters.stream(),
                                members.getLearnersList().stream()
                                        .<RaftEndpoint>map(learner -> new Endpoint(
                                                learner, members.getOutList().contains(learner), false)))
                        .toList())
                .setVotingMembers(voters)
                .build();
    }

    /** The rows are the snapshot; MicroRaft needs only to know where it ends. */
    static SnapshotEntry snapshot(Applied applied) {
        return FACTORY.createSnapshotEntryBuilder()
                .setIndex(applied.getIndex())
                .setTerm(applied.getTerm())
                .setSnapshotChunks(List.of())
                .setGroupMembersView(view(applied.getMembers()))
                .build();
    }

    static LogPoint last(RaftState state) {
        BaseLogEntry last = state.log().lastLogOrSnapshotEntry();
        return LogPoints.of(last.getTerm(), last.getIndex());
    }

    static Entry entry(LogEntry entry) {
        Entry.Builder stored = Entry.newBuilder().setIndex(entry.getIndex()).setTerm(entry.getTerm());
        if (entry.getOperation() instanceof UpdateRaftGroupMembersOp change) {
            return stored.setChange(MemberChange.newBuilder()
                            .setKind(
                                    switch (change.getMode()) {
                                        case ADD_LEARNER -> MemberChange.Kind.ADD_LEARNER;
                                        case ADD_OR_PROMOTE_TO_FOLLOWER -> MemberChange.Kind.PROMOTE;
                                        case REMOVE_MEMBER -> MemberChange.Kind.REMOVE;
                                    })
                            .setMember(member(change.getEndpoint()))
                            .setMembers(members(entry.getIndex(), change.getMembers(), change.getVotingMembers())))
                    .build();
        }
        return stored.setBatch((Batch) entry.getOperation()).build();
    }

    static LogEntry logEntry(Entry entry) {
        return FACTORY.createLogEntryBuilder()
                .setIndex(entry.getIndex())
                .setTerm(entry.getTerm())
                .setOperation(entry.hasChange() ? operation(entry.getChange()) : entry.getBatch())
                .build();
    }

    static boolean removes(Entry entry, RaftEndpoint endpoint) {
        return entry.getChange().getKind() == MemberChange.Kind.REMOVE
                && entry.getChange().getMember().equals(member(endpoint));
    }

    static int sizeBytes(LogEntry entry) {
        return entry.getOperation() instanceof Batch batch ? batch.getSerializedSize() : 0;
    }

    private static MembershipChangeMode mode(MemberChange.Kind kind) {
        return switch (kind) {
            case ADD_LEARNER, PUT_OUT -> MembershipChangeMode.ADD_LEARNER;
            case PROMOTE, GIVE_NOTICE -> MembershipChangeMode.ADD_OR_PROMOTE_TO_FOLLOWER;
            case REMOVE -> MembershipChangeMode.REMOVE_MEMBER;
            case UNRECOGNIZED -> throw Failure.UNSUPPORTED.because("unknown kind of membership change");
        };
    }

    static UpdateRaftGroupMembersOp operation(MemberChange change) {
        RaftGroupMembersView result = view(change.getMembers());
        return FACTORY.createUpdateRaftGroupMembersOpBuilder()
                .setMode(mode(change.getKind()))
                .setEndpoint(endpoint(change.getMember()))
                .setMembers(result.getMembers())
                .setVotingMembers(result.getVotingMembers())
                .build();
    }

    private static Members members(long index, Collection<RaftEndpoint> all, Collection<RaftEndpoint> voters) {
        Members.Builder members = Members.newBuilder().setIndex(index);
        for (RaftEndpoint endpoint : all) {
            if (!voters.contains(endpoint)) {
                members.addLearners(member(endpoint));
                if (((Endpoint) endpoint).out()) {
                    members.addOut(member(endpoint));
                }
            } else if (!endpoint.equals(NOBODY)) {
                members.addVoters(member(endpoint));
                if (((Endpoint) endpoint).leaving()) {
                    members.addLeaving(member(endpoint));
                }
            }
        }
        return members.build();
    }
}

package io.tallyhouse.replication.replica;

import io.tallyhouse.replication.wire.Member;
import io.tallyhouse.replication.wire.Members;
import io.tallyhouse.replication.wire.Standing;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Decides whether a replica without rows may start from nothing. */
final class ReplicaBootstrap {
    private ReplicaBootstrap() {}

    static boolean mayFound(Standing own, List<String> nodes) {
        return !own.getHasHistory()
                && Collections.min(nodes).equals(own.getSelf().getNode());
    }

    /**
     * Only the first node by name founds a group, so there is one list of founders, and only once every other node
     * has said that it never held the group. The rest take that list if it names their present incarnation.
     */
    static Optional<Members> founders(Standing own, List<String> nodes, List<Standing> answers) {
        if (own.getHasHistory()) {
            return Optional.empty();
        }
        if (answers.stream().anyMatch(Standing::getHasHistory)) {
            return answers.stream()
                    .map(Standing::getCommitted)
                    .filter(members ->
                            members.getIndex() == 0 && members.getVotersList().contains(own.getSelf()))
                    .findFirst();
        }
        Map<String, Member> heard = new HashMap<>(Map.of(own.getSelf().getNode(), own.getSelf()));
        answers.forEach(answer -> heard.put(answer.getSelf().getNode(), answer.getSelf()));
        if (!heard.keySet().containsAll(nodes) || !mayFound(own, nodes)) {
            return Optional.empty();
        }
        return Optional.of(Members.newBuilder()
                .addAllVoters(nodes.stream().map(heard::get).toList())
                .build());
    }
}

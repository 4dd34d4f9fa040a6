package io.tallyhouse.store.agreement;

import com.google.common.collect.Lists;
import io.tallyhouse.model.Failure;
import io.tallyhouse.store.format.Keys;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.store.format.Write;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** Finds out what keys hold. In the usual case that is one call to one other node. */
public final class QuorumReader {
    /** Long enough that a healthy node rarely needs a second asked, and short beside a commit's budget. */
    private static final long HEDGE_NANOS = 2_000_000;

    private static final class Question {
        final String key;
        Optional<Write> answer = Optional.empty();
        boolean hasCopy;

        Question(String key) {
            this.key = key;
        }
    }

    private final Coordinator coordinator;
    private final Peers peers;

    public QuorumReader(Coordinator coordinator) {
        this.coordinator = coordinator;
        this.peers = coordinator.peers();
    }

    /** What a majority have decided for each key. */
    public List<Optional<Write>> decided(List<String> keys) {
        return check(keys, VoteTally::isDecided);
    }

    /** The same, and a majority hold the bytes of each write, which are copied first if need be. */
    public List<Optional<Write>> safelyStored(List<String> keys) {
        return check(keys, tally -> tally.isDecided() && tally.hasEnoughCopies());
    }

    /** What has been decided, but nothing for a write of which every holder says that it has no intact copy. */
    public List<Optional<Write>> intact(List<String> keys) {
        return Lists.transform(
                ask(
                        keys,
                        tally -> tally.isDecided() && (tally.write().isEmpty() || tally.hasCopy() || tally.isOfAll())),
                question -> question.answer.filter(_ -> question.hasCopy));
    }

    private List<Optional<Write>> check(List<String> keys, Predicate<VoteTally> sure) {
        return Lists.transform(ask(keys, sure), question -> question.answer);
    }

    private List<Question> ask(List<String> keys, Predicate<VoteTally> sure) {
        List<Question> questions = new ArrayList<>(Lists.transform(keys, Question::new));
        answerAll(questions, sure);
        return questions;
    }

    private void answerAll(List<Question> questions, Predicate<VoteTally> sure) {
        Placement placement = coordinator.placement();
        placement.inBatches(
                questions, question -> question.key, (holders, batch) -> answer(placement, holders, batch, sure));
    }

    private void answer(Placement placement, Holders holders, List<Question> questions, Predicate<VoteTally> sure) {
        Deadline deadline = new Deadline(coordinator.timeout());
        for (List<Question> open = questions; ; ) {
            if (coordinator.placement().version() != placement.version()) {
                answerAll(open, sure);
                return;
            }
            PeerReplies replies = lookUp(holders, open, sure, deadline);
            if (!holders.haveAnswered(replies.answers())) {
                deadline.pauseOrThrow(replies.shortfall());
                continue;
            }
            List<Question> left = new ArrayList<>();
            Set<String> undecided = new HashSet<>();
            PeerReplies refills = new PeerReplies();
            for (int position = 0; position < open.size(); position++) {
                Question question = open.get(position);
                VoteTally tally = VoteTally.of(replies.answers(), position, holders);
                if (sure.test(tally)) {
                    question.answer = tally.write();
                    question.hasCopy = tally.hasCopy();
                    continue;
                }
                left.add(question);
                if (tally.isDecided()) {
                    askForCopies(question.key, replies.answers(), position, refills);
                } else {
                    undecided.add(question.key);
                }
            }
            if (left.isEmpty()) {
                return;
            }
            if (left.size() < open.size()) {
                deadline.renew();
            }
            deadline.pauseOrThrow(Failure.UNAVAILABLE.because("too few intact copies of " + left.getFirst().key));
            coordinator
                    .proposer()
                    .apply(undecided.stream().map(KeyChange::settle).toList());
            refills.awaitUntil(_ -> false, PeerReplies.STRAGGLER_NANOS);
            open = left;
        }
    }

    /** Asks a majority, and turns to another holder if one fails, is slow or disagrees. */
    private PeerReplies lookUp(
            Holders holders, List<Question> questions, Predicate<VoteTally> sure, Deadline deadline) {
        Request request = Request.newBuilder()
                .setEpoch(holders.epoch())
                .setLookup(Keys.newBuilder().addAllKeys(Lists.transform(questions, question -> question.key)))
                .build();
        Predicate<Map<String, Response>> enough = answers -> {
            boolean all = holders.haveAnswered(answers);
            for (int position = 0; all && position < questions.size(); position++) {
                all = sure.test(VoteTally.of(answers, position, holders));
            }
            return all;
        };
        PeerReplies replies = new PeerReplies();
        List<String> asked = new ArrayList<>();
        for (Iterator<String> nodes = peers.bestFirst(holders.all()); nodes.hasNext(); ) {
            String node = nodes.next();
            asked.add(node);
            replies.expect(node, peers.call(node, request));
            if (holders.isQuorum(asked::contains) && nodes.hasNext() && replies.awaitUntil(enough, HEDGE_NANOS)) {
                return replies;
            }
        }
        if (replies.awaitUntil(holders::haveAnswered, deadline.remainingNanos())) {
            replies.awaitUntil(enough, PeerReplies.STRAGGLER_NANOS);
        }
        return replies;
    }

    private void askForCopies(String key, Map<String, Response> answers, int position, PeerReplies refills) {
        Request request = Request.newBuilder().setRefill(key).build();
        answers.forEach((node, answer) -> {
            if (!answer.getVotes(position).getHeld()) {
                refills.expect(node, peers.call(node, request));
            }
        });
    }
}

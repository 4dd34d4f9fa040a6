package io.tallyhouse.torture.check;

import static java.util.stream.Collectors.groupingBy;

import io.tallyhouse.torture.history.History;
import io.tallyhouse.torture.history.HistoryEvent.Answered;
import io.tallyhouse.torture.history.HistoryEvent.Sent;
import io.tallyhouse.torture.history.HistoryEvent.Terms;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A commit, and what its attempts' answers say of it. */
record CommitFate(Sent sent, List<Answered> answers) {
    static List<CommitFate> allIn(History history) {
        Map<String, List<Answered>> byKey = history.all(Answered.class).collect(groupingBy(Answered::key));
        return history.all(Sent.class)
                .map(sent -> new CommitFate(sent, byKey.getOrDefault(sent.key(), List.of())))
                .toList();
    }

    Optional<Answered> success() {
        return answers.stream().filter(answer -> answer.status() == 200).findFirst();
    }

    boolean landed() {
        return success().isPresent();
    }

    long snapshotId() {
        return success().orElseThrow().snapshotId();
    }

    /** A 400, a 409 or a kept 404 speaks for every attempt; any other refusal only for its own. */
    Optional<Answered> finalRefusal() {
        return answers.stream()
                .filter(answer -> answer.status() == 400 || answer.status() == 409 || isKept404(answer))
                .findFirst();
    }

    /** Only a succession's table is sure to outlast its post, so that no copy can have landed before that 404. */
    private boolean isKept404(Answered answer) {
        return answer.status() == 404 && sent.client().equals("succession");
    }

    boolean wasRefused() {
        return !landed()
                && (finalRefusal().isPresent() || answers.stream().allMatch(answer -> answer.status() / 100 == 4));
    }

    boolean isInDoubt() {
        return !landed() && !wasRefused();
    }

    boolean isPost() {
        return sent.terms() == Terms.POST;
    }

    boolean isRestore() {
        return sent.terms() == Terms.RESTORE;
    }
}

package io.tallyhouse.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertThrows;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CommitTest {
    private final Commit commit = Commit.append(List.of());

    @Test
    void anUnknownOutcomeOutlastsRefusalsThatDoNotSettleIt() {
        assertThat(Stream.of(
                                Failure.UNAVAILABLE,
                                Failure.UNKNOWN,
                                Failure.UNAVAILABLE,
                                Failure.EXPIRED,
                                Failure.CONFLICT)
                        .map(this::reportedFor))
                .containsExactly(
                        Failure.UNAVAILABLE, Failure.UNKNOWN, Failure.UNKNOWN, Failure.UNKNOWN, Failure.CONFLICT);
    }

    @Test
    void aChangedCommitHasAnotherKeyUnlessItIsGivenOne() {
        assertThat(commit.onBase(1).key()).isNotEqualTo(commit.key());
        assertThat(commit.onBase(1).withKey(commit.key()).key()).isEqualTo(commit.key());
    }

    private Failure reportedFor(Failure answer) {
        return assertThrows(
                        RequestException.class,
                        () -> commit.send(() -> {
                            throw answer.because("the cause");
                        }))
                .failure();
    }
}

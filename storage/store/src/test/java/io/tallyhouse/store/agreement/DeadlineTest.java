package io.tallyhouse.store.agreement;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.store.BucketException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class DeadlineTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final RequestException FULL = Failure.UNAVAILABLE.because("the disk is full");
    private static final RequestException SILENT = Failure.UNAVAILABLE.because("no answer");

    private long nowNanos;
    private final Deadline deadline = new Deadline(TIMEOUT, () -> nowNanos);

    @Test
    void anAttemptThatRanOutOfTimeDoesNotHideTheReasonBeforeIt() {
        deadline.pauseOrThrow(FULL);
        nowNanos += TIMEOUT.toNanos();

        assertThatThrownBy(() -> deadline.pauseOrThrow(SILENT))
                .hasMessage("no answer; before that, the disk is full")
                .extracting("failure")
                .isEqualTo(Failure.UNAVAILABLE);
    }

    @Test
    void oneThatEndedInTimeGivesOnlyItsOwn() {
        deadline.pauseOrThrow(SILENT);
        nowNanos += TIMEOUT.toNanos() - 1;

        assertThatThrownBy(() -> deadline.pauseOrThrow(FULL)).isSameAs(FULL);
    }

    @Test
    void soDoesOneThatRepeatsTheReasonOrHasACause() {
        RequestException ofBucket = BucketException.unavailable("the bucket is down", "", null);
        deadline.pauseOrThrow(FULL);
        nowNanos += TIMEOUT.toNanos();

        assertThatThrownBy(() -> deadline.pauseOrThrow(FULL)).isSameAs(FULL);
        assertThatThrownBy(() -> deadline.pauseOrThrow(ofBucket)).isSameAs(ofBucket);
    }

    @Test
    void aReasonFromBeforeProgressIsForgotten() {
        deadline.pauseOrThrow(FULL);
        deadline.renew();
        nowNanos += TIMEOUT.toNanos();

        assertThatThrownBy(() -> deadline.pauseOrThrow(SILENT)).isSameAs(SILENT);
    }
}

package io.tallyhouse.membership;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tallyhouse.membership.placement.Reconciler;
import io.tallyhouse.model.Failure;
import io.tallyhouse.replication.Replicas;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefusedVouchTest {
    @ParameterizedTest
    @CsvSource({"CONFLICT, false", "UNAVAILABLE, true"})
    void theStoreTakesNoVouchThatAReplicaRefusesForGood(Failure answer, boolean expected) {
        Replicas replicas = Reflection.newProxy(
                Replicas.class, (_, _, _) -> CompletableFuture.failedFuture(answer.because("the reason")));
        Reconciler reconciler = new Reconciler("n1", replicas, _ -> new EchoMachine());
        reconciler.follow(List.of(Assignment.founded(List.of("n1"), 1)), 0, true);
        AtomicBoolean taken = new AtomicBoolean();

        assertThatThrownBy(() -> reconciler.vouch(() -> taken.set(true))).hasMessage("the reason");
        assertThat(taken.get()).isEqualTo(expected);
    }
}

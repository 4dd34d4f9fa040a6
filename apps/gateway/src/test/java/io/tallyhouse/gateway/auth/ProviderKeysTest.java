package io.tallyhouse.gateway.auth;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.KeySourceException;
import com.nimbusds.jose.jwk.JWKMatcher;
import com.nimbusds.jose.jwk.JWKSelector;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ProviderKeysTest {
    private enum Outcome {
        FOUND,
        UNKNOWN,
        REFUSED
    }

    private final AtomicLong nanos = new AtomicLong();
    private final AtomicInteger fetches = new AtomicInteger();
    private volatile CompletableFuture<Optional<JWKSet>> answer = CompletableFuture.completedFuture(only("old"));
    private final ProviderKeys keys = new ProviderKeys(
            () -> {
                fetches.incrementAndGet();
                return answer.join();
            },
            nanos::get);

    @Test
    void whileAProviderHangsOnlyAFewWaitForItAndItsKnownKeysStillWork() {
        assertThat(look("old")).isEqualTo(Outcome.FOUND);
        answer = CompletableFuture.completedFuture(Optional.empty());
        assertThat(look("new")).isEqualTo(Outcome.REFUSED);
        answer = new CompletableFuture<>();
        nanos.addAndGet(Duration.ofSeconds(5).toNanos());

        List<CompletableFuture<Outcome>> crowd = Stream.generate(
                        () -> CompletableFuture.supplyAsync(() -> look("new"), Thread::startVirtualThread))
                .limit(100)
                .toList();

        await().until(() -> crowd.stream().filter(each -> !each.isDone()).count() == ProviderKeys.PATIENT_SIGN_INS);
        assertThat(look("old")).isEqualTo(Outcome.FOUND);
        answer.complete(only("new"));
        assertThat(crowd).filteredOn(each -> each.join() == Outcome.FOUND).hasSize(ProviderKeys.PATIENT_SIGN_INS);
        assertThat(fetches).hasValue(3);
    }

    @Test
    void unknownKeysCauseTwoFetchesInFiveSeconds() {
        assertThat(Stream.of("a", "b", "c").map(this::look))
                .containsExactly(Outcome.UNKNOWN, Outcome.UNKNOWN, Outcome.REFUSED);
        assertThat(fetches).hasValue(2);
    }

    @Test
    void aRetiredKeyEndsAfterFiveMinutesEvenIfTheProviderIsDown() {
        assertThat(look("old")).isEqualTo(Outcome.FOUND);
        answer = CompletableFuture.completedFuture(Optional.empty());

        nanos.addAndGet(Duration.ofMinutes(5).toNanos());

        assertThat(look("old")).isEqualTo(Outcome.REFUSED);
    }

    private Outcome look(String id) {
        try {
            JWKSelector selector =
                    new JWKSelector(new JWKMatcher.Builder().keyID(id).build());
            return keys.get(selector, null).isEmpty() ? Outcome.UNKNOWN : Outcome.FOUND;
        } catch (KeySourceException refused) {
            return Outcome.REFUSED;
        }
    }

    private static Optional<JWKSet> only(String id) {
        return Optional.of(
                new JWKSet(new OctetSequenceKey.Builder(new byte[1]).keyID(id).build()));
    }
}

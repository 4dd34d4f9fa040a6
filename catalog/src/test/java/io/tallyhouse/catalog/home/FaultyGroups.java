package io.tallyhouse.catalog.home;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.replication.Groups;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Does to a request's commands all that a real cluster may. */
final class FaultyGroups implements Groups {
    enum Fault {
        NONE,
        /** Certainly not applied, and the sender is told so. */
        REFUSE,
        LOSE_REPLY,
        /** The sender gives up, and the command may arrive at any later time. */
        DELAY,
        /** The sender's node dies before sending. */
        CRASH
    }

    /** Unwinds a request without letting it clean up. */
    static final class Crash extends Error {}

    /** Running one delivers it. */
    final List<Runnable> delayed = Collections.synchronizedList(new ArrayList<>());

    Consumer<ByteString> onCommand = _ -> {};

    private final Groups groups;
    private Supplier<Fault> faults = () -> Fault.NONE;

    private final AtomicLong queriesLeft = new AtomicLong(Long.MAX_VALUE);

    FaultyGroups(Groups groups) {
        this.groups = groups;
    }

    /** Runs a request with a fault drawn for each of its commands. */
    void during(Supplier<Fault> drawn, Runnable request) {
        faults = drawn;
        try {
            request.run();
        } finally {
            faults = () -> Fault.NONE;
        }
    }

    /** Runs a request during which an outage begins, after this many queries. */
    void answeringOnly(int queries, Runnable request) {
        queriesLeft.set(queries);
        try {
            request.run();
        } finally {
            queriesLeft.set(Long.MAX_VALUE);
        }
    }

    /** Runs a request whose n-th command, counting from one, meets the fault; the request must fail. */
    void failing(int command, Fault fault, Runnable request) {
        AtomicInteger sent = new AtomicInteger();
        assertThatThrownBy(() -> during(() -> sent.incrementAndGet() == command ? fault : Fault.NONE, request))
                .isInstanceOfAny(Crash.class, RequestException.class);
        assertThat(sent).hasValueGreaterThanOrEqualTo(command);
    }

    @Override
    public Level level() {
        return Level.NEWEST;
    }

    @Override
    public CompletableFuture<ByteString> propose(int group, ByteString command) {
        onCommand.accept(command);
        Fault fault = faults.get();
        switch (fault) {
            case NONE -> {
                return groups.propose(group, command);
            }
            case CRASH -> throw new Crash();
            case LOSE_REPLY -> groups.propose(group, command).join();
            case DELAY -> delayed.add(() -> groups.propose(group, command).join());
            case REFUSE -> {}
        }
        return CompletableFuture.failedFuture(
                (fault == Fault.REFUSE ? Failure.UNAVAILABLE : Failure.UNKNOWN).because("injected"));
    }

    @Override
    public CompletableFuture<ByteString> query(int group, ByteString query) {
        return queriesLeft.getAndDecrement() > 0
                ? groups.query(group, query)
                : CompletableFuture.failedFuture(Failure.UNAVAILABLE.because("injected"));
    }

    @Override
    public Optional<String> leader(int group) {
        return groups.leader(group);
    }

    @Override
    public Set<Integer> ledHere() {
        return groups.ledHere();
    }
}

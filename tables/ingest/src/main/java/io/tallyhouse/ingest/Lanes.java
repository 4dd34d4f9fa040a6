package io.tallyhouse.ingest;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;

/**
 * Gathers each table's posts into batches, one at a time. A post to a quiet table goes at once. The posts' bytes are
 * those of requests in progress, which the gateway bounds.
 */
final class Lanes {
    private static final int MAX_BATCH_POSTS = 1000;

    /** A table is here while a thread serves it. Its list changes only inside {@code compute}. */
    private final ConcurrentHashMap<TableRef, List<WaitingPost>> arrivals = new ConcurrentHashMap<>();

    private final Duration interval;
    private final BiConsumer<TableRef, List<WaitingPost>> lander;

    /** @param lander answers at least one of the posts */
    Lanes(Duration interval, BiConsumer<TableRef, List<WaitingPost>> lander) {
        this.interval = interval;
        this.lander = lander;
    }

    void add(TableRef table, WaitingPost post) {
        arrivals.compute(table, (_, waiting) -> {
            if (waiting == null) {
                Thread.ofVirtual().name("ingest-lane").start(() -> serve(table));
            }
            List<WaitingPost> all = waiting == null ? new ArrayList<>() : waiting;
            all.add(post);
            return all;
        });
    }

    private void serve(TableRef table) {
        List<WaitingPost> posts = new ArrayList<>();
        while (takeArrivals(table, posts)) {
            long nextNanos = System.nanoTime() + interval.toNanos();
            int waited = posts.size();
            List<WaitingPost> batch = List.copyOf(posts.subList(0, Math.min(waited, MAX_BATCH_POSTS)));
            try {
                lander.accept(table, batch);
            } catch (RuntimeException | Error failure) {
                batch.forEach(post -> post.answer.completeExceptionally(failure));
            }
            posts.addAll(requireNonNull(arrivals.put(table, new ArrayList<>())));
            posts.stream()
                    .filter(post -> !post.patience.mayWait().getAsBoolean())
                    .forEach(post -> post.answer.completeExceptionally(Encoders.waitedInVain()));
            boolean hadRoom = posts.stream().limit(waited).allMatch(post -> post.answer.isDone());
            posts.removeIf(post -> post.answer.isDone());
            if (hadRoom) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofNanos(nextNanos - System.nanoTime()));
            }
        }
    }

    /** Ends the lane, and returns false, if there is nothing to do. */
    private boolean takeArrivals(TableRef table, List<WaitingPost> posts) {
        return arrivals.compute(table, (_, waiting) -> {
                    posts.addAll(requireNonNull(waiting));
                    return posts.isEmpty() ? null : new ArrayList<>();
                })
                != null;
    }
}

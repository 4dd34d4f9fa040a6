package io.tallyhouse.torture.fault;

import static java.util.stream.Collectors.toMap;

import io.tallyhouse.torture.history.History;
import io.tallyhouse.torture.history.HistoryEvent.Answered;
import io.tallyhouse.torture.history.HistoryEvent.Sent;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Lets a fault that should stop nothing last until clients have shown so, however slow the machine is. */
public record Progress(History history, Set<String> busyTables) {
    private static final Duration PATIENCE = Duration.ofMinutes(4);

    /** Returns once each busy table has acknowledged a commit that was first sent after this call. */
    void await(String fault) throws InterruptedException {
        long beginUs = history.nowUs();
        Set<String> silent = new HashSet<>(busyTables);
        while (!silent.isEmpty()) {
            if (history.nowUs() - beginUs > TimeUnit.MICROSECONDS.convert(PATIENCE)) {
                history.unexpected("%s took no commit for %s while %s".formatted(silent, PATIENCE, fault));
                return;
            }
            Thread.sleep(200);
            Map<String, String> tables = history.all(Sent.class)
                    .filter(sent -> sent.span().beginUs() > beginUs)
                    .collect(toMap(Sent::key, Sent::table));
            history.all(Answered.class)
                    .filter(answer -> answer.status() == 200)
                    .forEach(answer -> silent.remove(tables.get(answer.key())));
        }
    }
}

package io.tallyhouse.torture;

import com.google.common.io.MoreFiles;
import io.tallyhouse.torture.client.Clients;
import io.tallyhouse.torture.fault.Fault;
import io.tallyhouse.torture.history.History;
import io.tallyhouse.torture.history.HistoryEvent;
import io.tallyhouse.torture.history.HistoryEvent.DisksFull;
import io.tallyhouse.torture.history.HistoryEvent.Struck;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** Records the errors in the nodes' logs, since clients see a bug only as a 500, which a fault could also cause. */
final class LoggedErrors {
    /** How long a fault excuses its kind of error. */
    static final long GRACE_US = TimeUnit.MINUTES.toMicros(2);

    private final Path directory;
    private final History history;
    private final Set<String> judged = new HashSet<>();
    private long lastLookUs;

    LoggedErrors(Path directory, History history) {
        this.directory = directory;
        this.history = history;
    }

    /** Call it between faults. The lines' own times are of no use, as faults change the nodes' clocks. */
    void noteNew() throws IOException {
        boolean disksWereFull = history.all(DisksFull.class).anyMatch(this::isRecent);
        boolean clockWasWrong = history.all(Struck.class)
                .anyMatch(struck -> struck.fault().startsWith(Fault.CLOCK_STEP.name()) && isRecent(struck));
        try (DirectoryStream<Path> logs = Files.newDirectoryStream(directory, "node*.log")) {
            for (Path log : logs) {
                String blow = Fault.DAMAGED_FILES + " " + MoreFiles.getNameWithoutExtension(log);
                boolean wasDamaged = history.all(Struck.class)
                        .anyMatch(struck -> struck.fault().equals(blow) && isRecent(struck));
                Files.readAllLines(log).stream()
                        .filter(line -> line.contains(" ERROR ") || showsALostUpload(line))
                        .map(line -> log.getFileName() + " has " + line)
                        .filter(judged::add)
                        .filter(line -> !(wasDamaged && line.contains("damaged")))
                        .filter(line -> !(disksWereFull && line.contains("No space left")))
                        .filter(line -> !(clockWasWrong && !line.contains(" ERROR ")))
                        .forEach(history::unexpected);
            }
        }
        lastLookUs = history.nowUs();
    }

    /** No sweep can have taken so young a file. */
    private static boolean showsALostUpload(String line) {
        return MissingUploads.ageIn(line)
                .filter(age -> age.isPositive() && age.compareTo(Clients.ORPHAN_GRACE) < 0)
                .isPresent();
    }

    private boolean isRecent(HistoryEvent fault) {
        return fault.span().endUs() + GRACE_US >= lastLookUs;
    }
}

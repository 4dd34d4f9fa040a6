package io.tallyhouse.cli.tables;

import io.tallyhouse.client.Pin;
import io.tallyhouse.client.Table;
import io.tallyhouse.model.Failure;
import java.time.Instant;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which snapshot a command means: the head, unless one of these says otherwise. */
public final class SnapshotOptions {
    @Option(names = "--snapshot", paramLabel = "ID", description = "A snapshot by its id.")
    @Nullable
    Long snapshotId;

    @Option(names = "--tag", paramLabel = "NAME", description = "A tagged snapshot.")
    @Nullable
    String tag;

    @Option(names = "--as-of", paramLabel = "TIME", description = "The head at a time such as 2027-01-05T12:00:00Z.")
    @Nullable
    Instant time;

    public boolean isGiven() {
        return snapshotId != null || tag != null || time != null;
    }

    /** Pins the head in one step, since on a busy table it may expire between two. */
    public Pin pin(Table table) {
        return isGiven() ? table.pin(id(table)) : table.pin();
    }

    long id(Table table) {
        if (Stream.<Object>of(snapshotId, tag, time).filter(Objects::nonNull).count() > 1) {
            throw Failure.INVALID.because("give only one of --snapshot, --tag and --as-of");
        }
        if (tag != null) {
            return Optional.ofNullable(table.tags().list().get(tag))
                    .orElseThrow(() -> Failure.NOT_FOUND.because(table.name() + " has no tag " + tag));
        }
        if (time != null) {
            return table.snapshotAt(time);
        }
        return snapshotId != null ? snapshotId : table.head().snapshotId();
    }
}

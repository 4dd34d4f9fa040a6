package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.assertRefused;
import static io.tallyhouse.catalog.table.EventsTable.draft;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.catalog.protocol.tables.FileChanges;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FilePages;
import io.tallyhouse.model.catalog.FileScan;
import io.tallyhouse.model.catalog.Operation;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RestoreTest {
    private final EventsTable table = new EventsTable(EventsTable.keepingLast(1));
    private final WatchedCatalog node = new WatchedCatalog(table.memory);

    @ParameterizedTest
    @ValueSource(strings = {"revived", "surplus"})
    void isExactThoughARemovalThatOvertakesItIsForgottenBeforeItsNextTry(String removed) {
        long tagged = tag(table.append(table.data("kept"), table.data("revived")));
        remove("revived");
        restore(tagged);
        table.append(table.data("surplus"));
        AtomicBoolean overtaken = new AtomicBoolean();
        node.beforeEach(command -> {
            if (command.hasLand() && !overtaken.getAndSet(true)) {
                remove(removed);
                table.collect();
            }
        });

        assertThat(table.paths(restore(tagged))).containsExactlyInAnyOrder("kept", "revived");
    }

    @Test
    void holdsTheStatisticsOfOnlyAFewFilesAtATime() {
        List<FileEntry> files = IntStream.range(0, 4_000)
                .mapToObj(each -> table.data("f" + each))
                .toList();
        long tagged = tag(table.append(files.toArray(FileEntry[]::new)));
        remove(files.stream().map(FileEntry::getPath).toArray(String[]::new));
        AtomicInteger held = new AtomicInteger();
        AtomicInteger mostHeld = new AtomicInteger();
        node.onReply = reply -> FilePages.parse(reply.getEncodedFiles()).getFilesList().stream()
                .filter(file -> file.getColumnsCount() > 0)
                .forEach(_ -> mostHeld.accumulateAndGet(held.incrementAndGet(), Math::max));
        node.beforeEach(
                command -> held.addAndGet(-additions(command.getStagePart().getChanges())));

        long restored = restore(tagged);

        assertThat(mostHeld).hasValueBetween(1, 2_000);
        assertThat(table.files(FileScan.newBuilder().setSnapshotId(restored)))
                .map(FileEntry::getColumnsList)
                .hasSize(4_000)
                .containsOnly(files.getFirst().getColumnsList());
    }

    @Test
    void neverLandsWithOtherTotalsThanItsSnapshots() {
        long tagged = tag(table.append(table.data("a"), table.data("b")));
        remove("a");
        // The pin and the tag end once the restore has begun, and the file's entry is discarded.
        AtomicBoolean lapsed = new AtomicBoolean();
        node.onReply = reply -> {
            if (reply.hasHead() && !lapsed.getAndSet(true)) {
                table.redefine(next -> next.clearTags());
                table.memory.advance(Duration.ofHours(1));
                table.collect();
            }
        };

        assertRefused(Failure.EXPIRED, "pin", () -> restore(tagged));
        assertThat(table.head().getSnapshotId()).isEqualTo(2);
    }

    @Test
    void triesAgainIfAListOfChangesHadAHole() {
        long tagged = tag(table.append(table.data("a"), table.data("b"), table.data("kept")));
        remove("a", "b");
        AtomicBoolean holed = new AtomicBoolean();
        node.alterReply = reply -> {
            if (reply.getEncodedFiles().getFilesCount() != 2 || holed.getAndSet(true)) {
                return reply;
            }
            TableReply.Builder shorter = reply.toBuilder();
            shorter.getEncodedFilesBuilder()
                    .clearFiles()
                    .addFiles(reply.getEncodedFiles().getFiles(0));
            return shorter.build();
        };

        assertThat(table.paths(restore(tagged))).containsExactlyInAnyOrder("a", "b", "kept");
        assertThat(holed).isTrue();
    }

    private static int additions(ByteString part) {
        try {
            return FileChanges.parseFrom(part).getAdditionsCount();
        } catch (InvalidProtocolBufferException damage) {
            throw new IllegalStateException(damage);
        }
    }

    private long tag(long snapshotId) {
        table.redefine(next -> next.putTags("good", snapshotId));
        return snapshotId;
    }

    private void remove(String... paths) {
        table.commitAfterReading(table.head().getSnapshotId(), draft(Operation.DELETE, List.of(), paths));
    }

    private long restore(long snapshotId) {
        return node.catalog.commits().restore(table.ref, snapshotId, List.of()).getSnapshotId();
    }
}

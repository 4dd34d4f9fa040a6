package io.tallyhouse.iceberg.metadata;

import com.google.common.base.Suppliers;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Consecutive snapshots whose JSON is kept only deflated, in the form in which nearly every load shows it. */
final class SnapshotBlock implements ListedSnapshot.Text {
    /** Larger blocks compress better, but a load writes up to a block's worth at each end of the history one by one. */
    static final int SIZE = 32;

    private static final int OVERHEAD_BYTES = 256;

    private final List<ListedSnapshot> members;
    private final DeflatedText plain;
    private final Supplier<DeflatedText> guarded;
    private final DeflatedText log;
    private final int weightOfEach;

    private SnapshotBlock(List<ListedSnapshot> loose) {
        plain = deflate(loose, false);
        log = new DeflatedText(IntStream.range(0, SIZE)
                .filter(index -> ListedSnapshot.isLastOfItsTime(loose, index))
                .mapToObj(index -> loose.get(index).logEntry())
                .collect(Collectors.joining(",")));
        // The guarded form counts from the start, since the cache does not hear when it is made.
        weightOfEach = Math.ceilDiv(OVERHEAD_BYTES + 2 * plain.weightBytes() + log.weightBytes(), SIZE);
        members = loose.stream().map(snapshot -> snapshot.withText(this)).toList();
        guarded = Suppliers.memoize(() -> deflate(inflate(), true));
    }

    /** Moves the snapshots after the line's last complete block into blocks, as far as they fill them. */
    static void seal(List<ListedSnapshot> line) {
        int from = line.size();
        while (from > 0 && !endsBlock(line.get(from - 1))) {
            from--;
        }
        Opener opener = new Opener();
        for (; from + SIZE <= line.size(); from += SIZE) {
            Scheduler.giveWay();
            List<ListedSnapshot> run = line.subList(from, from + SIZE);
            Collections.copy(
                    run, new SnapshotBlock(run.stream().map(opener::loose).toList()).members);
        }
    }

    /** The block whose snapshots are all there from this index on, with nothing about them changed. */
    static @Nullable SnapshotBlock wholeAt(List<ListedSnapshot> snapshots, int index) {
        return snapshots.get(index).text() instanceof SnapshotBlock block
                        && index + SIZE <= snapshots.size()
                        && block.members.equals(snapshots.subList(index, index + SIZE))
                ? block
                : null;
    }

    /** Elements of {@code snapshots}, with commas between them. */
    DeflatedText json(boolean isGuarded) {
        return isGuarded ? guarded.get() : plain;
    }

    /** Elements of {@code snapshot-log}, which always include the last member's. */
    DeflatedText log() {
        return log;
    }

    @Override
    public int weightBytes() {
        return weightOfEach;
    }

    private static boolean endsBlock(ListedSnapshot snapshot) {
        return snapshot.text() instanceof SnapshotBlock block
                && block.members.getLast().id() == snapshot.id();
    }

    private static DeflatedText deflate(List<ListedSnapshot> loose, boolean isGuarded) {
        return new DeflatedText(
                loose.stream().map(snapshot -> snapshot.json(isGuarded)).collect(Collectors.joining(",")));
    }

    private List<ListedSnapshot> inflate() {
        String json = plain.text();
        List<ListedSnapshot> loose = new ArrayList<>(SIZE);
        int start = 0;
        for (ListedSnapshot member : members) {
            start += member.opening().length();
            int end = start + member.textLength();
            loose.add(member.withText(new ListedSnapshot.Loose(json.substring(start, end))));
            start = end + ListedSnapshot.END.length() + ",".length();
        }
        return loose;
    }

    /** Gives snapshots their own text back. Taken in order, they have each block inflated once. */
    static final class Opener {
        private final Map<Long, ListedSnapshot.Text> opened = new HashMap<>();

        ListedSnapshot loose(ListedSnapshot snapshot) {
            if (!(snapshot.text() instanceof SnapshotBlock block)) {
                return snapshot;
            }
            if (!opened.containsKey(snapshot.id())) {
                opened.clear();
                block.inflate().forEach(member -> opened.put(member.id(), member.text()));
            }
            return snapshot.withText(Objects.requireNonNull(opened.get(snapshot.id())));
        }
    }
}

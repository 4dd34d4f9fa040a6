package io.tallyhouse.simulation.disk;

import io.tallyhouse.simulation.world.Chance;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A directory's names. A loss of power takes them back to any moment since this directory was last synced. */
final class Directory implements Inode {
    private final List<SortedMap<String, Inode>> versions = new ArrayList<>(List.of(new TreeMap<>()));

    SortedMap<String, Inode> entries() {
        return versions.getLast();
    }

    void change(Consumer<Map<String, Inode>> atomicChange) {
        versions.add(new TreeMap<>(entries()));
        atomicChange.accept(entries());
    }

    Stream<FileBytes> files() {
        return entries().values().stream()
                .flatMap(entry -> entry instanceof Directory inner ? inner.files() : Stream.of((FileBytes) entry));
    }

    @Override
    public void sync() {
        versions.subList(0, versions.size() - 1).clear();
    }

    @Override
    public Directory afterPowerLoss(Chance chance) {
        Directory left = new Directory();
        chance.pick(versions).forEach((name, entry) -> left.entries().put(name, entry.afterPowerLoss(chance)));
        return left;
    }
}

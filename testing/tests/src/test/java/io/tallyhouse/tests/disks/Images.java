package io.tallyhouse.tests.disks;

import io.tallyhouse.cli.local.LocalCluster;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.runtime.DiskMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** An old and the newest copy of one node's disk, and the marks that go with the newest. */
final class Images {
    private final TestNode node;
    private final Path old;
    private final Path newest;
    private final Map<Path, byte[]> marks = new HashMap<>();

    Images(TestNode node) {
        this.node = node;
        this.old = node.disk().resolveSibling(node.id() + ".old");
        this.newest = node.disk().resolveSibling(node.id() + ".newest");
    }

    void takeOld() throws IOException {
        TestNode.copy(node.disk(), old);
    }

    void takeNewest() throws IOException {
        TestNode.copy(node.disk(), newest);
        try (Stream<Path> tree = Files.walk(node.disk())) {
            for (Path directory : tree.toList()) {
                if (Files.exists(DiskMark.fileFor(directory))) {
                    marks.put(directory, Files.readAllBytes(DiskMark.fileFor(directory)));
                }
            }
        }
    }

    /** The rest of the disk is left intact. */
    void restore(Fate fate, Case.Struck struck) throws IOException {
        Path part = node.disk().resolve(struck.directory);
        LocalCluster.forgetMarks(node.disk());
        node.wipeDisk();
        TestNode.copy(newest, node.disk());
        if (!fate.keptItsData()) {
            TestNode.delete(part);
        }
        if (fate == Fate.OLD || fate == Fate.OLD_AND_REBOOTED) {
            TestNode.copy(old.resolve(struck.directory), part);
        }
        for (Map.Entry<Path, byte[]> mark : marks.entrySet()) {
            if (fate != Fate.DEAD && (fate.keptItsMarks() || !mark.getKey().startsWith(part))) {
                Files.write(DiskMark.fileFor(mark.getKey()), mark.getValue());
            }
        }
    }

    /** As an operator would, who knows nothing of the marks. */
    void putNewestBack(Case.Struck struck) throws IOException {
        Path part = node.disk().resolve(struck.directory);
        TestNode.delete(part);
        TestNode.copy(newest.resolve(struck.directory), part);
    }

    void delete() throws IOException {
        TestNode.delete(old);
        TestNode.delete(newest);
    }
}

package io.tallyhouse.store.disk;

import static java.nio.file.StandardOpenOption.WRITE;

import io.tallyhouse.store.format.Extent;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** What the {@link RedoLog} does to packs, on any thread. One that has been deleted is passed over. */
record PackFiles(Path directory, Syncer syncer) {
    @FunctionalInterface
    private interface Action {
        void run(FileChannel file) throws IOException;
    }

    Path path(long pack) {
        return directory.resolve(Long.toString(pack));
    }

    void sync(Collection<Long> packs) throws IOException {
        for (long pack : packs) {
            ifPresent(pack, file -> syncer.sync(path(pack), file));
        }
    }

    void rewrite(List<Extent> extents) throws IOException {
        for (Map.Entry<Long, List<Extent>> pack :
                extents.stream().collect(Collectors.groupingBy(Extent::getPack)).entrySet()) {
            ifPresent(pack.getKey(), file -> {
                for (Extent extent : pack.getValue()) {
                    for (ByteBuffer blocks =
                                    extent.getBlocks().asReadOnlyByteBuffer().slice();
                            blocks.hasRemaining(); ) {
                        file.write(blocks, extent.getOffset() + blocks.position());
                    }
                }
            });
        }
    }

    private void ifPresent(long pack, Action action) throws IOException {
        try (FileChannel file = FileChannel.open(path(pack), WRITE)) {
            action.run(file);
        } catch (NoSuchFileException deleted) {
            // No row names it any more.
        }
    }
}

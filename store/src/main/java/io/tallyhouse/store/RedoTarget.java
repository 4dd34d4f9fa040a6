package io.tallyhouse.store;

import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.ByteString;
import io.tallyhouse.store.format.Location;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/** A disk's packs and index, for its {@link RedoLog}. A pack that has been lost is left for reads and repair to find. */
record RedoTarget(Path packDirectory, Database database) implements RedoLog.Target {
    @Override
    public void sync(Set<Long> packs) throws IOException {
        for (long pack : packs) {
            Path path = Packs.path(packDirectory, pack);
            if (Files.exists(path)) {
                Directories.sync(path);
            }
        }
        database.sync();
    }

    @Override
    public void rewrite(Location location, ByteString blocks) throws IOException {
        Path path = Packs.path(packDirectory, location.getPack());
        if (Files.exists(path)) {
            try (FileChannel pack = FileChannel.open(path, WRITE)) {
                blocks.writeTo(Channels.newOutputStream(pack.position(location.getOffset())));
            }
        }
    }

    @Override
    public void reapply(ByteString edits) {
        database.reapply(edits.toByteArray());
    }
}

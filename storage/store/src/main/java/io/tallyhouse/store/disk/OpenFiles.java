package io.tallyhouse.store.disk;

import static java.nio.file.StandardOpenOption.READ;

import com.google.common.io.Closer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;

/** The files that one request reads. Its objects mostly share a few packs, and opening costs more than reading. */
final class OpenFiles implements AutoCloseable {
    private final Closer closer = Closer.create();
    private final Map<Path, FileChannel> files = new HashMap<>();

    FileChannel open(Path path) throws IOException {
        FileChannel file = files.get(path);
        if (file == null) {
            file = closer.register(FileChannel.open(path, READ));
            files.put(path, file);
        }
        return file;
    }

    @Override
    public void close() {
        try {
            closer.close();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }
}

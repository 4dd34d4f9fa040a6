package io.tallyhouse.iceberg.render;

import io.tallyhouse.model.Futures;
import io.tallyhouse.model.store.StoreOutputFile;
import io.tallyhouse.model.store.StoredObject;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;

/** Stores a rendering's manifests while it goes on, so that a manifest and its list wait for the disks together. */
final class ManifestUploads {
    private static final int AT_ONCE = 4;

    private final List<CompletableFuture<StoredObject>> started = new ArrayList<>();

    private final ChangePages changes;

    ManifestUploads(ChangePages changes) {
        this.changes = changes;
    }

    /** Closing its stream only starts to store it. */
    OutputFile inBackground(StoreOutputFile file) {
        return new OutputFile() {
            @Override
            public PositionOutputStream create() {
                return new Stream(file);
            }

            @Override
            public PositionOutputStream createOrOverwrite() {
                return create();
            }

            @Override
            public String location() {
                return file.location();
            }

            @Override
            public InputFile toInputFile() {
                await();
                return file.toInputFile();
            }
        };
    }

    List<StoredObject> await() {
        return started.stream().map(Futures::await).toList();
    }

    private final class Stream extends PositionOutputStream {
        private final StoreOutputFile file;
        private final ByteArrayOutputStream out = new ByteArrayOutputStream();
        private boolean closed;

        Stream(StoreOutputFile file) {
            this.file = file;
        }

        @Override
        public long getPos() {
            return out.size();
        }

        @Override
        public void write(int value) {
            out.write(value);
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            out.write(bytes, offset, length);
        }

        @Override
        public void close() {
            if (closed) {
                return;
            }
            closed = true;
            if (started.size() >= AT_ONCE) {
                Futures.await(started.get(started.size() - AT_ONCE));
            }
            started.add(CompletableFuture.supplyAsync(this::store, Thread::startVirtualThread));
        }

        private StoredObject store() {
            return changes.step(() -> {
                try (OutputStream upload = file.create()) {
                    out.writeTo(upload);
                }
                return file.object();
            });
        }
    }
}

package io.tallyhouse.iceberg.avro;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.apache.avro.io.DatumReader;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.ManifestRows;
import org.apache.iceberg.ManifestRows.ListedFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.types.Types.StructType;

/** Reads manifest lists and manifests. */
public final class ManifestInput {
    private record ListRecords() implements UntrustedAvro.RecordType {
        @Override
        public DatumReader<Object> newReader() {
            return ManifestRows.listReader();
        }
    }

    private record EntryRecords(ManifestContent content, StructType partition) implements UntrustedAvro.RecordType {
        @Override
        public DatumReader<Object> newReader() {
            return ManifestRows.entryReader(content, partition);
        }

        @Override
        public boolean reusesRecords() {
            return true;
        }
    }

    private static final RecordDecoder OWN_LISTS = RecordDecoder.of(AvroOutput.listSchema(), new ListRecords());

    private final UntrustedAvro avro;

    public ManifestInput(UntrustedAvro.Memory memory) {
        avro = new UntrustedAvro(memory);
    }

    /** For files that we rendered, whose blocks are small. */
    public static ManifestInput ofOwnFiles() {
        return new ManifestInput(new UntrustedAvro.Memory() {
            @Override
            public void take(long bytes) {}

            @Override
            public void release(long bytes) {}
        });
    }

    public static ManifestFile listRecord(ByteString record) {
        List<Object> read = new ArrayList<>(1);
        try {
            OWN_LISTS.forEach(record.toByteArray(), 1, read::add);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
        return (ManifestFile) read.getFirst();
    }

    public void forEachManifest(InputFile list, Consumer<ManifestFile> action) {
        avro.forEach(list, new ListRecords(), record -> action.accept((ManifestFile) record));
    }

    public void forEachFile(ManifestFile manifest, InputFile content, PartitionSpec spec, Consumer<ListedFile> action) {
        avro.forEach(
                content,
                new EntryRecords(manifest.content(), ManifestRows.storedPartitionType(spec)),
                record -> action.accept(ManifestRows.listed(manifest, record)));
    }

    public void forEachLive(ManifestFile manifest, InputFile content, PartitionSpec spec, Consumer<ListedFile> action) {
        forEachFile(manifest, content, spec, listed -> {
            if (listed.isLive()) {
                action.accept(listed);
            }
        });
    }
}

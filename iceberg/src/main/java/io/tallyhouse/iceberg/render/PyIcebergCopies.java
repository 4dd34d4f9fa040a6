package io.tallyhouse.iceberg.render;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.io.ByteStreams;
import io.tallyhouse.iceberg.metadata.PyIcebergNames;
import io.tallyhouse.model.LargeWork;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.store.FoundObject;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericRecord;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.types.Types.NestedField;

/**
 * Copies of lists and manifests for a PyIceberg that may write. It takes every row of a file to match {@code !=} if the column
 * has a null or NaN, and deletes the file unread. So the copies hide those counts, and with them the column's bounds, by which
 * alone it would delete the nulls. They are never stored. See journal/bug-pyiceberg-delete-drops-a-file-with-a-null.md.
 */
public final class PyIcebergCopies {
    private static final int LARGE_COPIES = 4;
    private static final int LARGE_BYTES = 256 << 10;
    private static final int OVERHEAD_BYTES = 1000;

    /** Unlike zlib, it comes with the release, and so gives the same bytes on every node. */
    private static final CodecFactory CODEC = CodecFactory.zstandardCodec(1);

    private final ObjectStore store;
    private final Cache<StoredObject, FoundObject> cache;
    private final LargeWork largeCopies = new LargeWork(LARGE_COPIES);

    public PyIcebergCopies(ObjectStore store, long cacheBytes) {
        this.store = store;
        this.cache = Caffeine.newBuilder()
                .maximumWeight(cacheBytes)
                .weigher((StoredObject _, FoundObject copy) ->
                        Math.toIntExact(OVERHEAD_BYTES + copy.object().size()))
                .build();
    }

    /** @param original a list or manifest that we rendered */
    public FoundObject of(TableId table, FoundObject original) {
        FoundObject copy = cache.getIfPresent(original.object());
        if (copy == null) {
            try (LargeWork.Place place = largeCopies.placeFor(table.tenant())) {
                if (original.object().size() > LARGE_BYTES) {
                    place.take();
                }
                copy = copy(table, original);
            }
            cache.put(original.object(), copy);
        }
        return copy;
    }

    private FoundObject copy(TableId table, FoundObject original) {
        StoredObject object = original.object();
        InMemoryOutputFile copy = new InMemoryOutputFile();
        GenericData model = new GenericData();
        try (DataFileStream<GenericRecord> rows =
                        new DataFileStream<>(whole(original), new GenericDatumReader<>(null, null, model));
                DataFileWriter<GenericRecord> writer =
                        new DataFileWriter<>(new GenericDatumWriter<>(rows.getSchema(), model))) {
            rows.getMetaKeys().stream()
                    .filter(key -> !DataFileWriter.isReservedMeta(key))
                    .forEach(key -> writer.setMeta(key, rows.getMeta(key)));
            writer.setCodec(CODEC).create(rows.getSchema(), copy.create());
            for (GenericRecord row : rows) {
                if (row.hasField(ManifestFile.PATH.name())) {
                    pointAtCopy(table, row);
                } else {
                    hideColumnsWithGaps((GenericRecord) row.get("data_file"));
                }
                writer.append(row);
            }
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
        return RepeatableAvro.finish(copy, object.writtenAtMs(), _ -> object.key());
    }

    /** Avro would take a read that breaks off for the end of the rows. */
    private InputStream whole(FoundObject file) throws IOException {
        byte[] bytes = new byte[Math.toIntExact(file.object().size())];
        try (InputStream content = file.read(store, 0, bytes.length)) {
            ByteStreams.readFully(content, bytes);
        }
        return new ByteArrayInputStream(bytes);
    }

    /** The length stays the original's, since PyIceberg reads a manifest to its end. */
    private static void pointAtCopy(TableId table, GenericRecord manifest) {
        if (manifest.get(ManifestFile.MANIFEST_CONTENT.name()).equals(ManifestContent.DATA.id())) {
            String field = ManifestFile.PATH.name();
            manifest.put(
                    field,
                    PyIcebergNames.copyLocation(table, manifest.get(field).toString()));
        }
    }

    private static void hideColumnsWithGaps(GenericRecord file) {
        Set<Object> hidden = new HashSet<>();
        for (NestedField counts : List.of(DataFile.NULL_VALUE_COUNTS, DataFile.NAN_VALUE_COUNTS)) {
            List<GenericRecord> all = pairs(file, counts);
            all.stream().filter(PyIcebergCopies::isPositive).forEach(count -> hidden.add(count.get("key")));
            file.put(
                    counts.name(),
                    all.stream().filter(count -> !isPositive(count)).toList());
        }
        for (NestedField bounds : List.of(DataFile.LOWER_BOUNDS, DataFile.UPPER_BOUNDS)) {
            file.put(
                    bounds.name(),
                    pairs(file, bounds).stream()
                            .filter(bound -> !hidden.contains(bound.get("key")))
                            .toList());
        }
    }

    private static boolean isPositive(GenericRecord count) {
        return (Long) count.get("value") > 0;
    }

    /** Avro has a map by field id as a list of keys and values. */
    private static List<GenericRecord> pairs(GenericRecord file, NestedField map) {
        return file.get(map.name()) instanceof List<?> pairs
                ? pairs.stream().map(GenericRecord.class::cast).toList()
                : List.of();
    }
}

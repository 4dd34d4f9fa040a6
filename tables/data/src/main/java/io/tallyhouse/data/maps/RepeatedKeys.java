package io.tallyhouse.data.maps;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tallyhouse.data.columns.HeapBytes;
import io.tallyhouse.data.decoder.ReaderProcesses;
import io.tallyhouse.data.decoder.RowFile;
import io.tallyhouse.data.decoder.RowFiles;
import io.tallyhouse.data.decoder.UnreadableFileException;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.ObjectStore;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.TypeUtil;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a commit whose files have a map with a key twice, since SQL would give its first value and Spark its last. A child
 * process decodes the columns that have maps. It starts with the first such commit, and ends with the node.
 */
public final class RepeatedKeys {
    /** A few bytes of Parquet can stand for any number of values, so this bounds the time of one commit. */
    private static final long MAX_VALUES = 500_000_000;

    private static final long MAX_DECODED_BYTES = 32L << 30;
    private static final int REMEMBERED_FILES = 10_000;

    private final ReaderProcesses readers;

    /** A writer that loses its race sends the same files again, and must not lose each time for the wait here. */
    private final Cache<Sound, Boolean> sound =
            Caffeine.newBuilder().maximumSize(REMEMBERED_FILES).build();

    private record Sound(TableId table, long writeId, int schemaId) {}

    public RepeatedKeys(ReaderProcesses readers) {
        this.readers = readers;
    }

    /** @param files with their write ids */
    public void refuseIn(
            List<FileEntry> files, ObjectStore store, TableId table, Definition definition, Schema schema) {
        // No map is a partition's source, so the files' specs, which the commit may have just made, do not matter.
        TableLayout layout = new TableLayout(
                definition.toBuilder()
                        .setCurrentSchemaId(schema.schemaId())
                        .setDefaultSpecId(0)
                        .clearView()
                        .build(),
                schema,
                Map.of(0, PartitionSpec.builderFor(schema).build()),
                Map.of());
        Function<FileEntry, Sound> key = file -> new Sound(table, file.getWriteId(), schema.schemaId());
        Schema columns = new Schema(schema.columns().stream()
                .filter(column -> TypeUtil.find(column.type(), Type::isMapType) != null)
                .toList());
        List<FileEntry> unknown = files.stream()
                .filter(file -> sound.getIfPresent(key.apply(file)) == null)
                .map(file -> file.toBuilder().clearSpecId().clearPartition().build())
                .toList();
        Search search = new Search(columns);
        for (RowFile file : new RowFiles(store, table, layout, readers, search::stopIfRefused).open(unknown)) {
            search.run(file, TablePaths.uri(table, file.entry().getPath()));
            sound.put(key.apply(file.entry()), true);
        }
    }

    private static final class Search {
        private final Schema columns;
        private long values;
        private long decodedBytes;
        private @Nullable RequestException refusal;

        Search(Schema columns) {
            this.columns = columns;
        }

        void run(RowFile file, String location) {
            try {
                file.forEachRow(columns, (row, position) -> check(row, position, location));
            } catch (UnreadableFileException _) {
                // A commit may have files that only other engines can decode.
            }
            stopIfRefused();
        }

        void stopIfRefused() {
            if (refusal != null) {
                throw refusal;
            }
            if (values > MAX_VALUES || decodedBytes > MAX_DECODED_BYTES) {
                throw Failure.TOO_LARGE.because(
                        "the commit's maps are too large to be checked for repeated keys; commit fewer rows at a time");
            }
        }

        private void check(StructLike row, int position, String location) {
            values++;
            decodedBytes += HeapBytes.of(row);
            for (int column = 0; refusal == null && column < row.size(); column++) {
                if (repeatsKey(row.get(column, Object.class))) {
                    refusal = Failure.INVALID.because("file '%s', row %d: column '%s' has a key twice"
                            .formatted(
                                    location,
                                    position + 1,
                                    columns.columns().get(column).name()));
                }
            }
        }

        private boolean repeatsKey(@Nullable Object value) {
            values++;
            return switch (value) {
                case StructLike struct ->
                    IntStream.range(0, struct.size()).anyMatch(at -> repeatsKey(struct.get(at, Object.class)));
                case Collection<?> list -> list.stream().anyMatch(this::repeatsKey);
                case Map<?, ?> map -> MapKeys.repeatIn(map) || repeatsKey(map.keySet()) || repeatsKey(map.values());
                case null, default -> false;
            };
        }
    }
}

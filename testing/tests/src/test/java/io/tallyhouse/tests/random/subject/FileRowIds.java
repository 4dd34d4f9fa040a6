package io.tallyhouse.tests.random.subject;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.Lists;
import io.tallyhouse.client.Table;
import io.tallyhouse.tests.random.model.Contents;
import io.tallyhouse.tests.random.model.EqualityDelete;
import io.tallyhouse.tests.random.model.Field;
import io.tallyhouse.tests.random.model.Row;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetReaders;
import org.apache.iceberg.inmemory.InMemoryInputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.mapping.MappingUtil;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.Types;
import org.apache.parquet.schema.MessageType;

/** Which rows each file holds or deletes. Of a data file only the ids are read: the model knows the rest. */
public final class FileRowIds {
    private static final Schema POSITIONS =
            new Schema(MetadataColumns.DELETE_FILE_PATH, MetadataColumns.DELETE_FILE_POS);

    private final Table table;
    private final Map<String, List<Record>> records = new HashMap<>();
    private final Map<String, EqualityDelete> equalityDeletes = new HashMap<>();

    FileRowIds(Table table) {
        this.table = table;
    }

    /** In the file's order. */
    public List<Long> ids(DescribedFile data) {
        int fieldId = table.schema().findField(Field.ID.name()).fieldId();
        Schema ids = new Schema(Types.NestedField.optional(fieldId, Field.ID.name(), Types.LongType.get()));
        return Lists.transform(read(data, ids), record -> record.get(0, Long.class));
    }

    /** Of the writers here only PyIceberg uses Arrow, which names itself in the footer. */
    public boolean isByPyIceberg(DescribedFile data) {
        return new String(bytes(data), ISO_8859_1).contains("parquet-cpp-arrow version");
    }

    public void remember(String path, EqualityDelete delete) {
        equalityDeletes.put(path, delete);
    }

    /** The rows that a reader is left with, if it applies these delete files to a data file. */
    public List<Row> rows(Contents contents, DescribedFile data, List<DescribedFile> deletes) {
        List<Long> ids = ids(data);
        List<Row> rows = new ArrayList<>(Lists.transform(ids, contents.written()::get));
        checkState(!rows.contains(null), "%s holds a row that was never written: %s", data.path(), ids);
        for (DescribedFile delete : deletes) {
            if (delete.isEqualityDelete()) {
                EqualityDelete keys = equalityDeletes.get(delete.path());
                checkState(keys != null, "compaction merged equality deletes instead of applying them: %s", delete);
                rows.removeIf(keys::matches);
                continue;
            }
            for (Record position : read(delete, POSITIONS)) {
                if (position.get(0).equals(data.path())) {
                    long id = ids.get(Math.toIntExact(position.get(1, Long.class)));
                    rows.removeIf(row -> row.id() == id);
                }
            }
        }
        return rows;
    }

    private List<Record> read(DescribedFile file, Schema columns) {
        return records.computeIfAbsent(file.path(), _ -> {
            try (CloseableIterable<Record> rows = Parquet.read(new InMemoryInputFile(bytes(file)))
                    .project(columns)
                    .withNameMapping(MappingUtil.create(columns))
                    .createReaderFunc(stored -> GenericParquetReaders.buildReader(columns, byName(stored, columns)))
                    .build()) {
                return Lists.newArrayList(rows);
            } catch (IOException unreadable) {
                throw new UncheckedIOException(unreadable);
            }
        });
    }

    private byte[] bytes(DescribedFile file) {
        return table.storage()
                .read(file.path(), 0, file.json().required("file-size-in-bytes").asInt());
    }

    /** A file may have no field ids, and these columns never change their names. */
    private static MessageType byName(MessageType stored, Schema columns) {
        return new MessageType(
                stored.getName(),
                Lists.transform(
                        columns.columns(),
                        column -> stored.getType(column.name()).withId(column.fieldId())));
    }
}

package io.tallyhouse.query.engine.statement;

import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.data.parquet.RowWriter;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.syntax.Sql;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.iceberg.MetricsConfig;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.data.GenericRecord;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.UUIDUtil;
import org.jspecify.annotations.Nullable;

/**
 * Uploads rows of text beside their table, for a {@link StagedInsert} to cast and add. No snapshot names the files, so they are
 * deleted as any orphan is. See journal/design/loading-rows.md.
 */
public final class StagedRows {
    private static final int FILE_BYTES = 4 << 20;
    private static final int ROW_GROUP_BYTES = 2 << 20;
    private static final int BYTES_BETWEEN_CHECKS = 64 << 10;
    private static final int COLUMN_BUFFER_BYTES = 16 << 10;

    private final String name;
    private final List<Types.NestedField> columns;
    private final List<List<String>> forms;
    private final Table table;
    private final Schema schema;
    private final GenericRecord record;
    private final UUID id = UUIDUtil.generateUuidV7();
    private final List<String> uploaded = new ArrayList<>();
    private InMemoryOutputFile file;
    private RowWriter writer;
    private long rowsInFile;
    private long uncheckedBytes;

    /**
     * @param namespace where a table that is named without one is looked for
     * @param target with no list of columns, it means all that the table has now
     * @param forms for each of those columns, the expressions that may give its value, with {@code %s} for a text. A row has a text or a
     *     null for each form, and at most one text for each column.
     */
    public StagedRows(Tenant tenant, String namespace, InsertTarget target, List<List<String>> forms) {
        this.name = target.name();
        this.forms = forms;
        this.table = target.find(tenant, namespace)
                .orElseThrow(() -> Failure.NO_SUCH_TABLE.because("there is no table " + target.name()));
        Schema present = table.schema();
        this.columns = target.columns().isEmpty()
                ? present.columns()
                : target.columns().stream()
                        .map(column -> NewRow.column(table.name(), present, column))
                        .toList();
        this.schema = StagedInsert.schema(forms.stream().mapToInt(List::size).sum());
        this.record = GenericRecord.create(schema);
        this.file = newFile();
        this.writer = newWriter();
    }

    /** About the most that it holds for so many texts in a row and so many bytes in all, besides the row itself. */
    public static long memoryBytes(int texts, long bytes) {
        return 3 * Math.min(bytes, FILE_BYTES) + (long) texts * COLUMN_BUFFER_BYTES;
    }

    public List<Types.NestedField> columns() {
        return columns;
    }

    /** @param texts in UTF-8. They must not be changed afterwards. */
    public void add(List<@Nullable ByteBuffer> texts) {
        if (uncheckedBytes >= BYTES_BETWEEN_CHECKS && isFull()) {
            upload();
            file = newFile();
            writer = newWriter();
        }
        for (int index = 0; index < texts.size(); index++) {
            ByteBuffer text = texts.get(index);
            record.set(index, text);
            uncheckedBytes += text == null ? 1 : 1 + text.remaining();
        }
        writer.add(record);
        rowsInFile++;
    }

    /**
     * The statement that adds all the rows, to the columns that were meant at the start.
     *
     * @param withIds whether every worker takes their ids. Otherwise only their names tell them.
     */
    public String finish(boolean withIds) {
        upload();
        List<String> values = new ArrayList<>();
        int texts = 0;
        for (List<String> ofColumn : forms) {
            List<String> filled = new ArrayList<>();
            for (String form : ofColumn) {
                filled.add(form.formatted(schema.columns().get(texts++).name()));
            }
            values.add("(" + String.join(", ", filled) + ")");
        }
        String ids = "IDS %s (%s)"
                .formatted(
                        Sql.string(table.uuid().toString()),
                        Sql.list(columns, column -> Integer.toString(column.fieldId())));
        return "%s %s %s FROM %s (%s) AS %s"
                .formatted(
                        StagedInsert.VERB,
                        name,
                        withIds ? ids : "(" + Sql.list(columns, column -> Sql.name(column.name())) + ")",
                        Sql.string(id.toString()),
                        String.join(", ", uploaded),
                        String.join(", ", values));
    }

    private boolean isFull() {
        uncheckedBytes = 0;
        return writer.sizeBytes() >= FILE_BYTES;
    }

    private void upload() {
        if (rowsInFile == 0) {
            return;
        }
        if (uploaded.size() == StagedInsert.MAX_FILES) {
            throw Failure.TOO_LARGE.because(
                    "one statement can load about 20 GiB of compressed rows; load them in parts");
        }
        writer.finish();
        byte[] content = file.toByteArray();
        table.storage().put(file.location(), content);
        uploaded.add(rowsInFile + " " + content.length);
        rowsInFile = 0;
    }

    private InMemoryOutputFile newFile() {
        return new InMemoryOutputFile(table.location() + "/" + StagedInsert.path(id, uploaded.size()));
    }

    /** The file is read once, so it has neither statistics nor dictionaries. */
    private RowWriter newWriter() {
        return new RowWriter(
                file,
                schema,
                MetricsConfig.from(Map.of(TableProperties.DEFAULT_WRITE_METRICS_MODE, "none"), schema, null),
                0,
                ROW_GROUP_BYTES);
    }
}

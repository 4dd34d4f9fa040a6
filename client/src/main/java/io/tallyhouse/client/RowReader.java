package io.tallyhouse.client;

import com.google.common.collect.FluentIterable;
import io.tallyhouse.client.storage.Storage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.data.DeleteFilter;
import org.apache.iceberg.data.IdentityPartitionConverters;
import org.apache.iceberg.data.InternalRecordWrapper;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.expressions.ResidualEvaluator;
import org.apache.iceberg.formats.FormatModelRegistry;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.InputFile;

/** Turns a listing into rows: by field id, without deleted rows, and filtered exactly. */
record RowReader(FileListing listing, Expression filter, Storage storage) {
    CloseableIterable<Record> rows() {
        HadoopClasses.initialize();
        // The listing gives every delete file before any data file.
        Map<String, ListedFile> deletes = new HashMap<>();
        DroppedColumns dropped = new DroppedColumns(listing.schema(), this::open);
        return CloseableIterable.concat(FluentIterable.from(listing).transform(listed -> {
            if (listed.file().content() == FileContent.DATA) {
                return rows(listed, deletes, dropped);
            }
            deletes.put(listed.file().location(), listed);
            return CloseableIterable.<Record>empty();
        }));
    }

    private CloseableIterable<Record> rows(
            ListedFile data, Map<String, ListedFile> deleteFiles, DroppedColumns dropped) {
        Schema schema = listing.schema();
        List<DeleteFile> applying = deleteFiles.values().stream()
                .filter(delete -> delete.deletesFrom(data))
                .map(delete -> (DeleteFile) delete.file())
                .toList();
        Deletes deletes = new Deletes(data, applying, dropped.restoredFor(applying), deleteFiles);
        Schema required = deletes.requiredSchema();
        CloseableIterable<Record> stored = FormatModelRegistry.<Record, Object>readBuilder(
                        data.file().format(), Record.class, open(data.file()))
                .project(required)
                .idToConstant(identityValues(data))
                .filter(ResidualEvaluator.of(data.spec(), filter, true)
                        .residualFor(data.file().partition()))
                .build();
        Predicate<StructLike> matches = RowFilter.of(required, filter);
        CloseableIterable<Record> rows =
                CloseableIterable.filter(deletes.filter(stored), row -> matches.test(deletes.asStructLike(row)));
        return required.sameSchema(schema)
                ? rows
                : CloseableIterable.transform(rows, row -> DroppedColumns.narrow(row, schema.asStruct()));
    }

    /** A file need not store the columns that its partition gives. */
    private Map<Integer, Object> identityValues(ListedFile data) {
        Map<Integer, Object> values = new HashMap<>();
        List<PartitionField> fields = data.spec().fields();
        for (int position = 0; position < fields.size(); position++) {
            int column = fields.get(position).sourceId();
            if (fields.get(position).transform().isIdentity()
                    && listing.schema().findField(column) != null) {
                Object value = data.file().partition().get(position, Object.class);
                values.put(
                        column,
                        IdentityPartitionConverters.convertConstant(
                                listing.schema().findType(column), value));
            }
        }
        return values;
    }

    private InputFile open(ContentFile<?> file) {
        return storage.open(file.location(), file.fileSizeInBytes());
    }

    private final class Deletes extends DeleteFilter<Record> {
        private final Map<String, ListedFile> files;
        private final InternalRecordWrapper internal;

        Deletes(ListedFile data, List<DeleteFile> applying, Schema schema, Map<String, ListedFile> files) {
            super(data.file().location(), applying, schema, schema);
            this.files = files;
            this.internal = new InternalRecordWrapper(requiredSchema().asStruct());
        }

        @Override
        protected StructLike asStructLike(Record row) {
            return internal.wrap(row);
        }

        @Override
        protected InputFile getInputFile(String location) {
            return open(Objects.requireNonNull(files.get(location)).file());
        }
    }
}

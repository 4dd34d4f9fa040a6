package io.tallyhouse.tests.random.steps;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.tests.random.forms.JavaForms;
import io.tallyhouse.tests.random.model.EqualityDelete;
import io.tallyhouse.tests.random.model.Type;
import io.tallyhouse.tests.random.subject.DescribedFile;
import io.tallyhouse.tests.random.subject.FilesReply;
import io.tallyhouse.tests.random.subject.Subject;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.UUID;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.data.parquet.GenericParquetWriter;
import org.apache.iceberg.deletes.EqualityDeleteWriter;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.deletes.PositionDeleteWriter;
import org.apache.iceberg.inmemory.InMemoryOutputFile;
import org.apache.iceberg.parquet.Parquet;
import org.apache.iceberg.types.TypeUtil;

/** Writes and commits delete files with Iceberg's own writers, as an outside engine would. */
record DeleteFiles(Subject subject) {
    /** A partition of a spec, spelt as a listing gave it. */
    record Place(int specId, JsonNode partition) {
        /** Each table starts with no partitions, as its spec 0. */
        static final Place EVERYWHERE = new Place(0, RestJson.MAPPER.createArrayNode());

        static Place of(DescribedFile file) {
            return new Place(file.specId(), file.partition());
        }
    }

    /** @param positions rising, for each data file's path */
    JsonNode positions(Place place, SortedMap<String, List<Integer>> positions, boolean namesItsFile) {
        InMemoryOutputFile file = new InMemoryOutputFile(newPath());
        try {
            PositionDeleteWriter<Record> writer = Parquet.writeDeletes(file)
                    .withSpec(PartitionSpec.unpartitioned())
                    .buildPositionWriter();
            try (writer) {
                positions.forEach((path, all) -> all.forEach(
                        position -> writer.write(PositionDelete.<Record>create().set(path, position))));
            }
            ObjectNode described = upload(file, writer.toDeleteFile(), place);
            return namesItsFile ? described.put("referenced-data-file", positions.firstKey()) : described;
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    JsonNode equalities(Place place, EqualityDelete delete) {
        Schema table = subject.table().schema();
        List<Integer> ids = Lists.transform(
                delete.columns(), column -> table.findField(column.toString()).fieldId());
        Schema keys = TypeUtil.select(table, Set.copyOf(ids));
        Type narrow = delete.narrow(subject.schema());
        InMemoryOutputFile file = new InMemoryOutputFile(newPath());
        try {
            EqualityDeleteWriter<Record> writer = Parquet.writeDeletes(file)
                    .rowSchema(keys)
                    .equalityFieldIds(ids)
                    .withSpec(PartitionSpec.unpartitioned())
                    .createWriterFunc(GenericParquetWriter::create)
                    .buildEqualityWriter();
            try (writer) {
                delete.keys().forEach(key -> writer.write(JavaForms.record(narrow, keys.asStruct(), key)));
            }
            subject.files().remember(file.location(), delete);
            return upload(file, writer.toDeleteFile(), place);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    void commit(String operation, FilesReply read, List<JsonNode> files) {
        ObjectNode commit = RestJson.MAPPER
                .createObjectNode()
                .put("table-uuid", subject.table().uuid().toString())
                .put("operation", operation)
                .put("read-snapshot-id", read.snapshotId());
        commit.putArray("add-files").addAll(files);
        subject.post("commits", commit);
    }

    static ObjectNode describe(ContentFile<?> file, PartitionSpec spec) {
        return (ObjectNode) RestJson.read(ContentFileParser.toJson(file, spec).getBytes(UTF_8));
    }

    String newPath() {
        return "%s/data/%s.parquet".formatted(subject.table().location(), UUID.randomUUID());
    }

    private ObjectNode upload(InMemoryOutputFile file, DeleteFile written, Place place) {
        subject.table().storage().put(file.location(), file.toByteArray());
        return describe(written, PartitionSpec.unpartitioned())
                .put("spec-id", place.specId())
                .set("partition", place.partition());
    }
}

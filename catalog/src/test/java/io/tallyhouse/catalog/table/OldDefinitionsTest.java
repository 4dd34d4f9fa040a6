package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.table.EventsTable.assertRefused;
import static io.tallyhouse.catalog.table.EventsTable.draft;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.MetadataObject;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.Rendering;
import io.tallyhouse.model.catalog.RenderingDraft;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.store.StoredObject;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** What changes of definition leave behind. */
class OldDefinitionsTest {
    private static final Duration AFTER_HOLDS = Duration.ofHours(30);

    private final EventsTable table = new EventsTable(EventsTable.keepingLast(2));

    @Test
    void aTableThatOnlyChangesItsSchemaStopsGrowing() {
        table.append(table.data("a"));
        IntStream.rangeClosed(1, 30).forEach(this::changeSchema);
        pass(AFTER_HOLDS);
        long rows = table.memory.rowsOf(table.id);

        IntStream.rangeClosed(31, 200).forEach(this::changeSchema);
        pass(Duration.ofHours(25));
        assertThat(schemas()).as("while a load may have listed them").contains(11, 100);
        pass(AFTER_HOLDS);

        assertThat(schemas()).hasSize(21).contains(0, 181, 200);
        assertThat(table.memory.rowsOf(table.id)).isEqualTo(rows);
    }

    @Test
    void aSchemaLastsAsLongAsARetainedOrTaggedSnapshotThatNamesIt() {
        for (int id = 1; id <= 3; id++) {
            changeSchema(id);
            long snapshot = table.append(table.data("file" + id));
            if (id == 1) {
                table.redefine(next -> next.putTags("first", snapshot));
            }
        }
        IntStream.rangeClosed(4, 30).forEach(this::changeSchema);
        pass(AFTER_HOLDS);
        assertThat(schemas()).startsWith(1, 2, 3, 11);

        table.append(table.data("later"));
        pass(AFTER_HOLDS);
        assertThat(schemas()).startsWith(1, 3, 11);

        table.redefine(next -> next.removeTags("first"));
        table.append(table.data("last"));
        pass(AFTER_HOLDS);
        assertThat(schemas()).startsWith(11);
        assertRefused(
                Failure.CONFLICT,
                "no longer kept",
                () -> table.commit(Commit.newBuilder()
                        .addSnapshots(draft(Operation.APPEND, List.of()).setSchemaId(3))));
    }

    @Test
    void aSchemaThatIsListedAgainStays() {
        IntStream.rangeClosed(1, 30).forEach(this::changeSchema);
        table.redefine(next -> next.setCurrentSchemaId(2).addSchemaIds(2));
        pass(AFTER_HOLDS);

        assertThat(schemas()).startsWith(2, 11);
    }

    @Test
    void metadataFilesOfAHeadThatNeverMovesGoWithTheirVersions() {
        renderMetadata();
        pass(AFTER_HOLDS);
        long rows = table.memory.rowsOf(table.id);
        for (int change = 0; change < 10; change++) {
            table.redefine(next -> next.putProperties("comment", "v" + next.getVersion()));
            renderMetadata();
        }
        pass(Duration.ofHours(26));
        assertThat(table.storedPaths()).hasSize(11);

        pass(AFTER_HOLDS);
        pass(AFTER_HOLDS);
        assertThat(table.storedPaths()).containsExactly("metadata-11");
        assertThat(table.catalog.tables().latestRendering(table.id, "metadata-1", 0))
                .isEmpty();
        assertThat(table.memory.rowsOf(table.id)).isEqualTo(rows);
    }

    private void changeSchema(int id) {
        Schema schema = new Schema(
                id,
                EventsTable.SCHEMA.findField(1),
                Types.NestedField.optional(2 + id, "extra" + id, Types.LongType.get()));
        Definition present = table.catalog.tables().describe(table.ref).getDefinition();
        Definition.Builder next = present.toBuilder().setCurrentSchemaId(id).addSchemaIds(id);
        var listed = Definitions.listedSchemas(next.getSchemaIdsList(), id);
        table.commit(Commit.newBuilder()
                .setDefinitionVersion(present.getVersion())
                .setDefinitionChange(DefinitionChange.newBuilder()
                        .setNext(next.clearSchemaIds().addAllSchemaIds(listed))
                        .addAddedParts(Definitions.part(schema))));
    }

    private void renderMetadata() {
        long version = table.head().getDefinitionVersion();
        String path = "metadata-" + version;
        StoredObject object = table.memory.store().put(TablePaths.key(table.id, path), new byte[3]);
        table.catalog
                .commits()
                .recordRendering(
                        table.id,
                        RenderingDraft.newBuilder()
                                .setRendering(
                                        Rendering.newBuilder().setName(path).setDefinitionVersion(version))
                                .addNewObjects(MetadataObject.newBuilder()
                                        .setPath(path)
                                        .setWriteId(object.writeId())
                                        .setWrittenAtMs(object.writtenAtMs()))
                                .build());
    }

    private List<Integer> schemas() {
        List<Integer> ids = IntStream.rangeClosed(0, 200).boxed().toList();
        return table.catalog.tables().parts(table.id, DefinitionPart.Kind.SCHEMA, ids).stream()
                .map(DefinitionPart::getId)
                .toList();
    }

    private void pass(Duration time) {
        table.memory.advance(time);
        table.collect();
    }
}

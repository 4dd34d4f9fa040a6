package io.tallyhouse.iceberg.render;

import io.tallyhouse.iceberg.avro.AvroOutput;
import io.tallyhouse.iceberg.avro.AvroOutput.Packing;
import io.tallyhouse.iceberg.metadata.PromisedNames;
import io.tallyhouse.iceberg.metadata.StandIns;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.store.StoreOutputFile;
import io.tallyhouse.model.store.StoredObject;
import java.util.List;

/** Renders the stand-in for the commits that a replacement hides. It adds a file that does not exist, and whose name says why. */
public record UnreadableHistory(Renderings renderings) {
    private static final String FILE = "earlier-rows-have-other-columns-so-start-after-the-replacement";

    public StoredObject list(TableId table, long replacementId, String path) {
        Tables tables = renderings.catalog().tables();
        if (!tables.snapshot(TableRef.byId(table), replacementId).getView().getHidesHistory()) {
            throw Failure.NOT_FOUND.because("snapshot %d hides no history".formatted(replacementId));
        }
        long shownId = StandIns.unreadableId(table, replacementId);
        long sequenceNumber = replacementId - 1;
        return renderings.once(table, replacementId, 0, path, (list, parts) -> {
            TableLayout layout =
                    tables.layout(table, tables.head(TableRef.byId(table)).getDefinitionVersion());
            Rendition rendition = new Rendition(
                    new Series(table, layout.definition(), Definitions.edition(layout.definition()), false),
                    layout,
                    layout.schema());
            FileEntry missing = rendition.missingFile(FILE, 1).toBuilder()
                    .setAddedSnapshot(sequenceNumber)
                    .setDataSequenceNumber(sequenceNumber)
                    .build();
            StoreOutputFile file = renderings.newFile(table, "unreadable", PromisedNames.SUFFIX);
            OpenManifest<?> manifest = OpenManifest.of(Shelf.of(missing), rendition, file, shownId, Packing.DEFLATED);
            manifest.live(missing, sequenceNumber);
            AvroOutput.writeList(
                    list, Packing.DEFLATED, shownId, null, sequenceNumber, List.of(manifest.finish(sequenceNumber)));
            parts.add(file.object());
        });
    }
}

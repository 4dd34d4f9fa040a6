package io.tallyhouse.cli.transfer;

import com.google.common.io.ByteStreams;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.data.parquet.FileShape;
import io.tallyhouse.data.parquet.FooterAudit;
import io.tallyhouse.data.parquet.PostedFooter;
import io.tallyhouse.ingest.ValueRules;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.TableLayout;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.io.InputFile;
import org.apache.parquet.schema.MessageType;

/** Uploads an import's files: with the same pages if the table can take them so, and otherwise written anew. */
final class PieceUploads {
    /** A file is checked in memory before it is copied. */
    private static final long MAX_COPIED_BYTES = 1L << 30;

    /** The file with each of its footers, a row group of it, and as much again for the rest. */
    private static final int HEAP_PER_COPIED_BYTE = 4;

    private final Table table;
    private final Schema schema;
    private final TableLayout layout;

    private final long maxCopiedBytes;
    private final AtomicInteger copied = new AtomicInteger();

    PieceUploads(Table table, int threads) {
        this.table = table;
        this.schema = table.schema();

        Definition definition = Definition.newBuilder()
                .setDefaultSpecId(table.spec().specId())
                .setLastColumnId(schema.highestFieldId())
                .putAllProperties(table.properties())
                .build();
        this.layout = new TableLayout(
                definition, schema, Map.of(table.spec().specId(), table.spec()), TableLayout.measuredColumns(schema));
        this.maxCopiedBytes =
                Math.min(MAX_COPIED_BYTES, Runtime.getRuntime().maxMemory() / HEAP_PER_COPIED_BYTE / threads);
    }

    int copied() {
        return copied.get();
    }

    List<DataFile> upload(List<ImportSource.Piece> batch) {
        List<DataFile> copy = new ArrayList<>();
        ImportSource.Piece first = batch.getFirst();
        if (batch.size() == 1 && first.footer().file().getLength() <= maxCopiedBytes) {
            first.naming(() -> copy(first).ifPresent(copy::add));
        }
        if (!copy.isEmpty()) {
            copied.incrementAndGet();
            return copy;
        }
        return table.writeStored(each ->
                batch.forEach(piece -> piece.naming(() -> piece.forEachRow(schema, checked(piece, each)))));
    }

    /** By the rules for a posted file. Empty if the file must be written anew. */
    private Optional<DataFile> copy(ImportSource.Piece piece) {
        if (!piece.standsAlone()) {
            return Optional.empty();
        }
        byte[] content = withTableIds(piece.footer());
        PostedFooter footer;
        FileShape shape;
        try {
            footer = PostedFooter.of(content);
            shape = new FileShape(footer, layout);
        } catch (RequestException notAsItIs) {
            return Optional.empty();
        }
        String location = table.newDataLocation();
        if (shape.hasNarrowColumn() || shape.describe(footer, location).isEmpty()) {
            return Optional.empty();
        }
        FooterAudit audit = shape.audit(footer, _ -> {});
        StoredRows.byName(SourceFooter.of(held(piece.footer().file().location(), content)), schema)
                .forEach(checked(piece, audit::add));
        Optional<DataFile> described = shape.describeIfTrue(footer, location, audit);
        described.ifPresent(_ -> table.storage().put(location, content));
        return described;
    }

    private byte[] withTableIds(SourceFooter source) {
        byte[] content = new byte[(int) source.file().getLength()];
        try (InputStream in = source.file().newStream()) {
            ByteStreams.readFully(in, content);
            MessageType stored =
                    SourceFooter.of(held(source.file().location(), content)).columns();
            return FooterEdits.relabeled(content, TableColumns.identifyByName(stored, schema));
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private Consumer<StructLike> checked(ImportSource.Piece piece, Consumer<StructLike> each) {
        ValueRules rules = new ValueRules(schema, piece.footer().notes());
        return row -> {
            rules.check(row);
            each.accept(row);
        };
    }

    /** Iceberg's file in memory would make a copy of its own. */
    private static InputFile held(String location, byte[] content) {
        return new Storage.RemoteFile(
                location,
                content.length,
                (offset, length) -> Arrays.copyOfRange(content, (int) offset, (int) offset + length));
    }
}

package io.tallyhouse.maintenance.compaction;

import io.tallyhouse.data.decoder.RowFile;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.RowNumbers;
import io.tallyhouse.model.catalog.StoredNumbers;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.model.upgrade.Gate;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.apache.iceberg.StructLike;

/** The form in which a job copies rows: the table's columns, and from level 6 on their {@link RowNumbers}. */
final class RowCopies {
    private final boolean keepNumbers;
    private final TableLayout layout;

    RowCopies(TableLayout table, Gate gate) {
        this.keepNumbers = gate.has(Change.ROW_NUMBERS);
        this.layout = keepNumbers ? RowNumbers.appendedTo(table) : table;
    }

    boolean keepNumbers() {
        return keepNumbers;
    }

    TableLayout layout() {
        return layout;
    }

    void forEachRow(RowFile file, ObjIntConsumer<StructLike> each) {
        Long inherited = RowNumbers.newest(file.entry());
        boolean storesNone = file.entry().getStoredNumbers() == StoredNumbers.FOR_NO_ROW;
        int last = layout.schema().columns().size() - 1;
        file.forEachRow(layout.schema(), (row, position) -> {
            if (keepNumbers && (storesNone || row.get(last, Long.class) == null)) {
                row.set(last, inherited);
            }
            each.accept(row, position);
        });
    }

    /** The entry of a file that has rows of these inputs. */
    FileEntry described(FileEntry output, List<FileEntry> inputs) {
        return described(output, inputs, StoredNumbers.FOR_ALL_ROWS);
    }

    /** The same for a copy that has just its input's columns. */
    FileEntry describedLike(FileEntry output, FileEntry input) {
        return described(output, List.of(input), input.getStoredNumbers());
    }

    private FileEntry described(FileEntry output, List<FileEntry> inputs, StoredNumbers stored) {
        return keepNumbers
                ? output.toBuilder()
                        .setStoredNumbers(stored)
                        .setNewestRowNumber(inputs.stream()
                                .mapToLong(RowNumbers::newest)
                                .max()
                                .orElseThrow())
                        .build()
                : output;
    }
}

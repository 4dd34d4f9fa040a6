package io.tallyhouse.model.catalog;

/** Arithmetic on {@link Totals}. */
public final class FileTotals {
    private FileTotals() {}

    public static void add(Totals.Builder totals, FileEntry file) {
        totals.setSizeBytes(totals.getSizeBytes() + file.getSizeBytes());
        if (file.getKind() == FileKind.DATA) {
            totals.setDataFiles(totals.getDataFiles() + 1).setRecords(totals.getRecords() + file.getRecordCount());
        } else if (file.getKind() == FileKind.POSITION_DELETES) {
            totals.setDeleteFiles(totals.getDeleteFiles() + 1)
                    .setPositionDeletes(totals.getPositionDeletes() + file.getRecordCount());
        } else {
            totals.setDeleteFiles(totals.getDeleteFiles() + 1)
                    .setEqualityDeletes(totals.getEqualityDeletes() + file.getRecordCount());
        }
    }

    public static Totals after(Totals before, Totals added, Totals removed) {
        return Totals.newBuilder()
                .setDataFiles(before.getDataFiles() + added.getDataFiles() - removed.getDataFiles())
                .setDeleteFiles(before.getDeleteFiles() + added.getDeleteFiles() - removed.getDeleteFiles())
                .setRecords(before.getRecords() + added.getRecords() - removed.getRecords())
                .setSizeBytes(before.getSizeBytes() + added.getSizeBytes() - removed.getSizeBytes())
                .setPositionDeletes(
                        before.getPositionDeletes() + added.getPositionDeletes() - removed.getPositionDeletes())
                .setEqualityDeletes(
                        before.getEqualityDeletes() + added.getEqualityDeletes() - removed.getEqualityDeletes())
                .build();
    }
}

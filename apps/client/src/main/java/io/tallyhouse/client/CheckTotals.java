package io.tallyhouse.client;

/** What an audit looked at. It may count more problems than it describes. */
public record CheckTotals(long tables, long snapshots, long objects, long unsweptObjects, long problemCount) {
    public record Problem(String kind, String subject, String detail) {}

    public CheckTotals plus(CheckTotals page) {
        return new CheckTotals(
                tables + page.tables,
                snapshots + page.snapshots,
                objects + page.objects,
                unsweptObjects + page.unsweptObjects,
                problemCount + page.problemCount);
    }
}

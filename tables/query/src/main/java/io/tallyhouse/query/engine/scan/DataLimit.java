package io.tallyhouse.query.engine.scan;

/** A limit on the values of a column that a query needs, which only its snapshots' data can put a number on. */
sealed interface DataLimit {
    /** @param position among the columns of its scan's table */
    record Column(int scanId, int position) {}

    Column column();

    /** Only so many of the greatest or least values are needed, and no null while there are that many. */
    record Extreme(Column column, boolean isGreatest, long rows) implements DataLimit {}

    /** No value is needed that is below the other column's greatest by more than the slack. */
    record FromGreatestOf(Column column, Column other, long slackMicros) implements DataLimit {}

    /** Only values that the other column has are needed, or nulls if those match too. */
    record Among(Column column, Column other, boolean matchesNulls) implements DataLimit {}
}

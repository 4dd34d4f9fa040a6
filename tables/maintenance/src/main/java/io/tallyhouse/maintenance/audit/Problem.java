package io.tallyhouse.maintenance.audit;

/**
 * One piece of damage.
 *
 * @param subject an object's key, or a table's UUID
 */
public record Problem(Kind kind, String subject, String detail) {
    public enum Kind {
        /** The catalog needs an object that the store does not have. */
        MISSING,
        /** The store has another write of the key than the one that was committed, or another size. */
        ALTERED,
        /** A snapshot's totals are not the sum of its entries. */
        WRONG_TOTALS,
        /** Readers refuse a file of the current snapshot, since its columns cannot be matched to the table's. */
        WRONG_COLUMNS,
        /** A current file has rows of other partitions than its own. */
        MISFILED,
        /** A filter may skip rows of a current file. */
        WRONG_STATISTICS,
        /** Two of a table's partition fields have the same id. */
        CLASHING_PARTITIONS,
        /** The rows of a current file could not be checked. */
        UNREAD,
        /** The store has an object that nothing needs and no sweep is going to take. */
        LEAKED
    }
}

package io.tallyhouse.catalog.protocol;

/** What the home shard and its clients both know of the audit logs. */
public final class AuditEntries {
    public static final int KEPT_ENTRIES = 10_000;
    public static final int MAX_TEXT_CHARS = 512;
    public static final String DONE = "done";
    public static final String RESTORE = "restore-from-backup";
    public static final String RESUME = "resume";

    /** The tenant number of the operator's own log, which the registry's shard keeps. */
    public static final int CLUSTER = 0;

    private AuditEntries() {}

    /** It cuts the middle, since a long name ends in its most telling part. */
    public static String shortened(String text) {
        if (text.codePointCount(0, text.length()) <= MAX_TEXT_CHARS) {
            return text;
        }
        int half = MAX_TEXT_CHARS / 2 - 1;
        return text.substring(0, text.offsetByCodePoints(0, half)) + ".."
                + text.substring(text.offsetByCodePoints(text.length(), -half));
    }
}

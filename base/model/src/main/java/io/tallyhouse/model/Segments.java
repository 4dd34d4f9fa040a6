package io.tallyhouse.model;

/** The rule that names, object keys and file paths share: no part may be one that a URI library would fold away. */
public final class Segments {
    private Segments() {}

    /** False for the empty string, "." and "..". */
    public static boolean isPlain(String segment) {
        return !segment.isEmpty() && !segment.equals(".") && !segment.equals("..");
    }

    public static boolean allPlain(String path) {
        for (int start = 0; start <= path.length(); ) {
            int slash = path.indexOf('/', start);
            int end = slash < 0 ? path.length() : slash;
            if (end - start <= "..".length() && !isPlain(path.substring(start, end))) {
                return false;
            }
            start = end + 1;
        }
        return true;
    }
}

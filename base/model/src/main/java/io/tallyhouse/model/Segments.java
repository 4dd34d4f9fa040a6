package io.tallyhouse.model;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;

/** The rule that names, object keys and file paths share: no part may be one that a URI library would fold away. */
public final class Segments {
    private static final Splitter SLASHES = Splitter.on('/');

    private Segments() {}

    /** False for the empty string, "." and "..". */
    public static boolean isPlain(String segment) {
        return !segment.isEmpty() && !segment.equals(".") && !segment.equals("..");
    }

    public static boolean allPlain(String path) {
        return Iterables.all(SLASHES.split(path), Segments::isPlain);
    }
}

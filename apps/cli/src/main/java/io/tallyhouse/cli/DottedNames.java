package io.tallyhouse.cli;

import io.tallyhouse.model.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;

/** Dotted names. As in SQL, double quotes keep a dot inside a part, and two of them make one. */
public final class DottedNames {
    private static final Pattern PART = Pattern.compile("\\G(?:\"((?:[^\"]|\"\")++)\"|([^.\"]++))(?:\\.(?!\\z)|\\z)");

    private DottedNames() {}

    public static Namespace namespace(String name) {
        return Namespace.of(parts(name));
    }

    public static TableIdentifier table(String name) {
        String[] parts = parts(name);
        if (parts.length < 2) {
            throw Failure.INVALID.because("a table is named NAMESPACE.TABLE, which " + name + " is not");
        }
        return TableIdentifier.of(parts);
    }

    private static String[] parts(String name) {
        List<String> parts = new ArrayList<>();
        int end = 0;
        for (Matcher part = PART.matcher(name); part.find(); end = part.end()) {
            parts.add(part.group(1) == null ? part.group(2) : part.group(1).replace("\"\"", "\""));
        }
        if (end < name.length()) {
            throw Failure.INVALID.because(name + " has an empty part or a stray quote");
        }
        return parts.toArray(String[]::new);
    }
}

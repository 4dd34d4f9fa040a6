package io.tallyhouse.iceberg.compat;

import com.google.common.base.Ascii;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.MetadataUpdate.AddSnapshot;

/** The release of PyIceberg that sent a request. Some of its faults would lose rows. */
public record PyIceberg(int major, int minor) {
    private static final Pattern LIST_NAME = Pattern.compile("/snap-[0-9]+-0-[0-9a-f-]{36}\\.avro$");
    private static final Pattern NAME = Pattern.compile("PyIceberg(?:[/ ]([0-9]{1,4})\\.([0-9]{1,4}))?");

    /** Before 0.11, it names itself only as the user agent, which a proxy may replace. One with no version counts as old. */
    public static Optional<PyIceberg> namedIn(Function<String, Optional<String>> headers) {
        return Stream.of("X-Client-Version", "User-Agent")
                .map(header -> NAME.matcher(headers.apply(header).orElse("")))
                .filter(Matcher::lookingAt)
                .map(name -> name.group(1) == null
                        ? new PyIceberg(0, 0)
                        : new PyIceberg(Integer.parseInt(name.group(1)), Integer.parseInt(name.group(2))))
                .findFirst();
    }

    /** For a commit whose headers a proxy may have dropped. Iceberg's Java library numbers its lists from one, and the libraries
     * that do as PyIceberg does have Iceberg in their names. */
    static Optional<PyIceberg> shownBy(String userAgent, List<AddSnapshot> added) {
        return added.stream()
                .filter(_ -> !Ascii.toLowerCase(userAgent).contains("iceberg"))
                .map(update -> String.valueOf(update.snapshot().manifestListLocation()))
                .filter(LIST_NAME.asPredicate())
                .findAny()
                .map(_ -> new PyIceberg(0, 0));
    }

    /**
     * For the catalog's configuration. In 0.11 and 0.12, a request for a plan does not say which table or columns were
     * loaded, so PyIceberg must plan for itself. Each has its own name for that, and Java shares the later one.
     */
    public static Map<String, String> overrides(Optional<PyIceberg> sender) {
        String formerName = "rest-scan-planning-enabled";
        return sender.isPresent()
                ? Map.of(formerName, "false", "scan-planning-mode", "client")
                : Map.of(formerName, "false");
    }

    /** See {@link UnreadDrops}. */
    public boolean dropsFilesForOneNull() {
        return major == 0 && minor < 12;
    }
}

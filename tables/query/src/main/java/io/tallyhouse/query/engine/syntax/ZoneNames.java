package io.tallyhouse.query.engine.syntax;

import com.google.common.collect.ImmutableMap;
import java.util.Map;

/** DuckDB reads a zone's abbreviation as one of Java's old aliases, in which BST is Bangladesh and PST has summer time. */
final class ZoneNames {
    /** Those that are not what PostgreSQL means by them all year. */
    static final String MISREAD = "(?i:A[CEGRS]T|B[ES]T|C[AENST]T|E[CE]T|I[ES]T|M[EI]T|N[ES]T|P[LNRS]T|SST|VST|WET)";

    private static final Map<String, String> OFFSETS =
            ImmutableMap.of("PST", "-08", "CST", "-06", "WET", "+00", "BST|CET|MET", "+01", "EET", "+02");
    private static final String BEFORE = "(^|[^/A-Za-z_])";

    private ZoneNames() {}

    /** A text in which the common ones are offsets. */
    static String withOffsets(String text) {
        String mended = text;
        for (Map.Entry<String, String> zone : OFFSETS.entrySet()) {
            mended = "regexp_replace(%s, '%s(?i:%s)\\b', '\\1GMT%s:00')"
                    .formatted(mended, BEFORE, zone.getKey(), zone.getValue());
        }
        return mended;
    }

    /** A text in which any of them is a zone that does not exist, and whose name says why. */
    static String refused(String text) {
        return "regexp_replace(%s, '%s(%s)\\b', '\\1<<DuckDB misreads the zone \\2; write a name such as Europe/London>>')"
                .formatted(text, BEFORE, MISREAD);
    }
}

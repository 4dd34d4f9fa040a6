package io.tallyhouse.query.engine.direct;

import com.google.common.collect.Maps;
import io.tallyhouse.catalog.client.queries.Relations.Version;
import io.tallyhouse.query.engine.scan.Scans;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * A statement that has been checked, mended and planned, with its last answer. The analysis holds while its names have the same
 * definitions, and the answer while they have the same snapshots too.
 *
 * @param setUp what the child must run before the query, with stand-ins for its tables
 */
record Analysis(
        List<String> setUp,
        List<Scans.Need> needs,
        String query,
        Map<TableIdentifier, Optional<Version>> versions,
        DirectAnswer answer) {
    private static final int ENTRY_BYTES = 4 << 10;

    boolean holdsFor(Map<TableIdentifier, Optional<Version>> present) {
        return definitions(versions).equals(definitions(present));
    }

    /** A filter is parsed from the query, and takes several times its text. */
    int sizeBytes() {
        return ENTRY_BYTES
                + 2 * setUp.stream().mapToInt(String::length).sum()
                + 16 * query.length()
                + answer.page().size();
    }

    private static Map<TableIdentifier, ?> definitions(Map<TableIdentifier, Optional<Version>> versions) {
        return Maps.transformValues(versions, version -> version.map(Version::definition));
    }
}

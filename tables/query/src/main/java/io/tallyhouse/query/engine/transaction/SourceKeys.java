package io.tallyhouse.query.engine.transaction;

import com.google.common.base.Splitter;
import io.tallyhouse.model.Failure;
import java.util.List;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;

/** The keys under which checkpoints and transactions keep what a name meant. No name has a control character. */
public final class SourceKeys {
    private static final String BETWEEN_LEVELS = "\u001f";
    private static final String BETWEEN_PARTS = "\u001e";

    private SourceKeys() {}

    /** @param moment tells apart the snapshots of one table; empty for the head */
    public static String key(TableIdentifier name, String moment) {
        return String.join(
                BETWEEN_PARTS, String.join(BETWEEN_LEVELS, name.namespace().levels()), name.name(), moment);
    }

    static TableIdentifier name(String key) {
        List<String> parts = Splitter.on(BETWEEN_PARTS).splitToList(key);
        if (parts.size() < 2 || parts.get(1).isEmpty()) {
            throw Failure.INVALID.because("the field transaction is not what a statement gave");
        }
        return TableIdentifier.of(
                Namespace.of(Splitter.on(BETWEEN_LEVELS)
                        .splitToList(parts.getFirst())
                        .toArray(String[]::new)),
                parts.get(1));
    }
}

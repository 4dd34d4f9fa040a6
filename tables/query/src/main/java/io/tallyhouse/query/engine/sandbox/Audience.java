package io.tallyhouse.query.engine.sandbox;

import com.google.common.collect.ObjectArrays;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.Privilege;
import java.util.List;
import java.util.Set;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * Those who may share a process, whose memory holds what its earlier statements read.
 *
 * @param tenantId unlike a name, it is never reused
 * @param grants the credential's, or none if it covers its tenant
 */
public record Audience(String tenantId, Set<String> grants) {
    /** The routes check again. Without this, the refusal would come from the store, which knows no grants. */
    public void requireWrite(TableIdentifier table) {
        parsed().require(Privilege.WRITE, path(table));
    }

    /** A hidden name passes for absent, so a statement that tolerates absence would report a change that it never made. */
    public void refuseIfHidden(TableIdentifier table) {
        if (!parsed().coversInAnyCase(path(table))) {
            requireWrite(table);
        }
    }

    private Grants parsed() {
        return Grants.parse(List.copyOf(grants));
    }

    private static List<String> path(TableIdentifier table) {
        return List.of(ObjectArrays.concat(table.namespace().levels(), table.name()));
    }
}

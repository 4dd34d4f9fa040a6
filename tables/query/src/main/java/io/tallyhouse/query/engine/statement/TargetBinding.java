package io.tallyhouse.query.engine.statement;

import io.tallyhouse.model.Failure;
import java.util.Optional;
import org.apache.iceberg.catalog.TableIdentifier;

/** The one table or view that a statement may change: the first that it found under the name, on any attempt. */
public final class TargetBinding {
    private String uuid;

    /** @param uuid empty until one has been found */
    public TargetBinding(String uuid) {
        this.uuid = uuid;
    }

    public String uuid() {
        return uuid;
    }

    /** @param found the UUID of what has the name now */
    void require(TableIdentifier name, Optional<String> found, Failure otherwise) {
        if (uuid.isEmpty()) {
            uuid = found.orElse("");
        } else if (!found.equals(Optional.of(uuid))) {
            throw otherwise.because("%s was dropped or renamed while the statement ran".formatted(name));
        }
    }
}

package io.tallyhouse.membership;

import io.tallyhouse.model.upgrade.Level;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;

/** The disk on which a node keeps its part of one cluster. */
public interface ClusterHome {
    Path mapFile();

    /** Empty for a new disk, and for one of an earlier release. */
    Optional<String> cluster();

    /** Whether an operator has said that this disk is for a new cluster, and not one that replaces a lost disk. */
    boolean mayFound();

    /** Binds the disk to this cluster for good. It fails if the disk is another's. */
    void enter(String cluster) throws IOException;

    /** The level that any release must be able to follow, to open this disk or to connect to this node. */
    Level preparedLevel();

    /** Raises {@link #preparedLevel}, for good. */
    void prepare(Level level) throws IOException;

    /** Prepares the level, and lets this node store and send at it. */
    void activate(Level level) throws IOException;

    /** Whether the disk is known to be no old copy, by proof or by an operator's word. */
    boolean isCurrent();
}

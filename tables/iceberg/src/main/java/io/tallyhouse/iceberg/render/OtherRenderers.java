package io.tallyhouse.iceberg.render;

import io.tallyhouse.model.TableId;

/** Lets one node do a table's large renderings, whichever nodes its readers ask. */
public interface OtherRenderers {
    OtherRenderers NONE = (_, _) -> false;

    /** Waits until that node has rendered the list. False if this is that node, or if the other could not do it. */
    boolean render(TableId table, String listPath);
}

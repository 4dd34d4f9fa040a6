package io.tallyhouse.catalog.client.queries;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.TableName;
import java.util.Optional;

/** Tables and views as a direct read finds them: within its client's grants, with no pin, and with no call over HTTP. */
public interface Relations {
    /** @param rebuilds of its shard, after which a number can be used again */
    record Definition(TableId id, boolean isView, long number, int rebuilds, int schemaId) {}

    /** Two reads that find equal versions find the same rows. */
    record Version(Definition definition, long snapshotId, long files, long bytes) {}

    /** It sees every acknowledged commit. Empty if the name has neither a table nor a view, or is hidden from the client. */
    Optional<Version> find(Client client, TableName name);

    /** What a pin's reply has with its layout, but for the pin itself. The client must just have found the version. */
    ObjectNode layout(Client client, Version table);
}

package io.tallyhouse.catalog.client.copy;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.upgrade.Gate;
import java.util.List;

/** The cluster and tenant that get a copy. */
public interface CopyTarget extends Gate {
    /** Creates a table with no name, which may be written to. */
    TableId stage(DefinitionChange definition);

    void put(String key, ByteString content);

    /** @param batches as for {@link BatchedCommits#land} */
    void commit(TableId copy, Commit commit, List<String> batches);
}

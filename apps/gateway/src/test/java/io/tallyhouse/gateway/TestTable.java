package io.tallyhouse.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.store.MemoryObjectStore;
import java.util.List;

/** A writer's handle on a table. */
public record TestTable(MemoryObjectStore store, ApiCaller caller, TableId id, String path) {
    public static final int FILE_BYTES = 10;

    public String uri(String name) {
        return id.location() + "/" + name;
    }

    /** Uploads a file of five rows, and describes it. {@code more} starts with a comma. */
    public String file(String name, String more) {
        store.put(id.keyPrefix() + name, new byte[FILE_BYTES]);
        return "{'content':'data','file-path':'%s','file-format':'parquet','spec-id':0,'partition':[],'record-count':5,'file-size-in-bytes':%d%s}"
                .formatted(uri(name), FILE_BYTES, more);
    }

    public String body(String operation, String files, String more) {
        return "{'table-uuid':'%s','operation':'%s','add-files':[%s]%s}".formatted(id, operation, files, more);
    }

    public ApiReply commit(String body) {
        return caller.post(path + "/commits", body);
    }

    public long append(String name) {
        return commit(body("append", file(name, ""), "")).snapshotId();
    }

    public ApiReply get(String suffix) {
        return caller.get(path + suffix);
    }

    /** The names of the data files that a listing's pages hold. */
    public List<String> names(List<JsonNode> pages) {
        return pages.stream()
                .flatMap(page -> page.get("data-files").findValuesAsText("file-path").stream())
                .map(uri -> uri.substring(uri("").length()))
                .toList();
    }

    public List<String> files(String query) {
        return names(caller.pages(path + "/files?" + query));
    }
}

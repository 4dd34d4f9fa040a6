package io.tallyhouse.torture.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;

/** All the pages of a snapshot's files, or the reply that cut them short. */
record ListedPages(AttemptReply last, long snapshotId, List<File> data, List<File> deletes) {
    record File(String location, long sequenceNumber) {}

    static ListedPages fetch(Caller caller, String route) {
        List<File> data = new ArrayList<>();
        List<File> deletes = new ArrayList<>();
        for (String token = ""; ; ) {
            String page = route + "?pageSize=300&pageToken=" + token;
            AttemptReply reply = caller.insist(() -> caller.get(page));
            if (!reply.isSuccess()) {
                return new ListedPages(reply, 0, List.of(), List.of());
            }
            JsonNode json = reply.json();
            json.required("data-files").forEach(file -> data.add(parse(file)));
            json.required("delete-files").forEach(file -> deletes.add(parse(file)));
            token = json.path("next-page-token").asText("");
            if (token.isEmpty()) {
                return new ListedPages(reply, json.required("snapshot-id").asLong(), data, deletes);
            }
        }
    }

    private static File parse(JsonNode file) {
        return new File(
                file.required("file-path").asText(),
                file.required("data-sequence-number").asLong());
    }
}

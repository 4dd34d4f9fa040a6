package io.tallyhouse.bench.mixed;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.bench.http.ObjectCall;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.client.storage.StorageKeys;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The reply to a load as stock clients send it: for all snapshots, with credentials, and with no ETag. */
record Loaded(JsonNode reply, long nanos) {
    static Loaded from(Errand errand, RequestKind kind, URI node, Fleet.Member member) {
        Errand.Answer answer = errand.getPart(
                kind,
                node,
                member.tenant(),
                member.tenant().route(member.table().name()).with("snapshots", "all"),
                Map.of("X-Iceberg-Access-Delegation", "vended-credentials", "Accept-Encoding", "gzip"));
        errand.record(kind, answer.nanos());
        byte[] json = answer.reply().content();
        SkimmedLoad skimmed = SkimmedLoad.of(json);
        errand.sawLoad(new LoadSizes(
                1, skimmed.snapshots(), json.length, answer.reply().body().length));
        return new Loaded(skimmed.reply(), answer.nanos());
    }

    JsonNode metadata() {
        return reply.required("metadata");
    }

    /** A stock client knows only the one front that its load names. */
    StorageKeys keys() {
        StorageKeys keys = StorageKeys.parse(reply);
        URI front = URI.create(reply.required("config").required("s3.endpoint").asText());
        return new StorageKeys(keys.credentials(), keys.region(), List.of(front));
    }

    /** Tallyhouse's id of the current snapshot. */
    long snapshotId() {
        return current()
                .map(snapshot -> snapshot.required("sequence-number").asLong())
                .orElse(0L);
    }

    /** A load may answer before the list is rendered, and this read then waits for it. Returns how long it took. */
    long readManifestList(Errand errand) {
        return current()
                .map(snapshot -> errand.send(
                                RequestKind.MANIFEST_LIST,
                                ObjectCall.get(
                                        keys(),
                                        snapshot.required("manifest-list").asText()))
                        .nanos())
                .orElse(0L);
    }

    private Optional<JsonNode> current() {
        JsonNode id = metadata().path("current-snapshot-id");
        return metadata()
                .path("snapshots")
                .valueStream()
                .filter(snapshot -> snapshot.required("snapshot-id").equals(id))
                .findFirst();
    }
}

package io.tallyhouse.bench.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.ResourcePaths;

/** Sends the commit request alone: no load, no file and no manifest, and the reply is not parsed. */
final class RawWriter implements TableAppender {
    private final URI route;
    private Snapshot head;

    RawWriter(Map<String, String> client, TableIdentifier name, Table table) {
        this.route = URI.create(client.get("uri") + "/"
                + ResourcePaths.forCatalogProperties(client).table(name));
        this.head = table.currentSnapshot();
    }

    @Override
    public Runnable prepare() {
        Snapshot next = Successors.of(head);
        byte[] body = """
            {"requirements": [{"type": "assert-ref-snapshot-id", "ref": "main", "snapshot-id": %d}],
             "updates": [{"action": "add-snapshot", "snapshot": %s},
                         {"action": "set-snapshot-ref", "ref-name": "main", "type": "branch", "snapshot-id": %d}]}
            """.formatted(head.snapshotId(), SnapshotParser.toJson(next, false), next.snapshotId())
                .getBytes(UTF_8);
        return () -> {
            post(body);
            head = next;
        };
    }

    /** Each commit required its parent, so the head vouches for them all. */
    @Override
    public List<String> problems(Table loaded) {
        Snapshot found = loaded.currentSnapshot();
        return found.snapshotId() == head.snapshotId() && found.sequenceNumber() == head.sequenceNumber()
                ? List.of()
                : List.of("%s is at commit %d, and the last acknowledged was %d"
                        .formatted(loaded.name(), found.sequenceNumber(), head.sequenceNumber()));
    }

    private void post(byte[] body) {
        try {
            HttpURLConnection call = (HttpURLConnection) route.toURL().openConnection();
            call.setRequestProperty("Content-Type", "application/json");
            call.setDoOutput(true);
            call.getOutputStream().write(body);
            // It throws on an error status.
            try (InputStream reply = call.getInputStream()) {
                reply.transferTo(OutputStream.nullOutputStream());
            }
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }
}

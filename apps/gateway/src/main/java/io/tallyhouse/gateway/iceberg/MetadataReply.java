package io.tallyhouse.gateway.iceberg;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.Splitter;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.iceberg.metadata.MetadataText;
import java.util.function.Consumer;
import java.util.regex.Pattern;

/** A reply that holds a table's metadata. A long history is compressed if the client allows it. */
final class MetadataReply {
    private static final String ACCEPT_ENCODING = "Accept-Encoding";
    private static final byte[] METADATA_FIELD = ",\"metadata\":".getBytes(UTF_8);

    /** A weight of zero forbids the coding. */
    private static final Pattern GZIP =
            Pattern.compile("gzip(\\s*;\\s*q=(1|0\\.0{0,2}[1-9])[.0-9]*)?", Pattern.CASE_INSENSITIVE);

    private MetadataReply() {}

    static Response to(Request request, Consumer<MetadataText> metadata, ObjectNode otherFields) {
        byte[] others = Json.write(json -> json.writeTree(otherFields));
        MetadataText body = new MetadataText(acceptsGzip(request));
        body.write(others, 0, others.length - 1);
        body.write(METADATA_FIELD);
        metadata.accept(body);
        body.write('}');
        Response response = Response.json(body.finish()).header("Vary", ACCEPT_ENCODING);
        return body.isGzip() ? response.header("Content-Encoding", "gzip") : response;
    }

    private static boolean acceptsGzip(Request request) {
        return Splitter.on(',')
                .trimResults()
                .splitToStream(request.header(ACCEPT_ENCODING).orElse(""))
                .anyMatch(GZIP.asMatchPredicate());
    }
}

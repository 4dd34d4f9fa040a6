package io.tallyhouse.tests.access;

import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.TableId;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/** A valid request for each call that the store answers. A test holds the names to the server's own list. */
enum S3Call {
    GET_OBJECT("GET", "/<object>", 200, false, ""),
    HEAD_OBJECT("HEAD", "/<object>", 200, false, ""),
    PUT_OBJECT("PUT", "/<object>.new", 200, true, "new"),
    DELETE_OBJECT("DELETE", "/<object>", 204, true, ""),
    CREATE_MULTIPART_UPLOAD("POST", "/<object>.parts?uploads", 200, true, ""),
    UPLOAD_PART("PUT", "/<object>.parts?partNumber=2&uploadId=<upload-id>", 200, true, "part"),
    COMPLETE_MULTIPART_UPLOAD(
            "POST",
            "/<object>.parts?uploadId=<upload-id>",
            200,
            true,
            "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag><etag></ETag></Part></CompleteMultipartUpload>"),
    ABORT_MULTIPART_UPLOAD("DELETE", "/<object>.parts?uploadId=<upload-id>", 204, true, ""),
    HEAD_BUCKET("HEAD", "", 200, false, ""),
    GET_BUCKET_LOCATION("GET", "?location", 200, false, ""),
    DELETE_OBJECTS("POST", "?delete", 200, true, "<Delete><Object><Key><object></Key></Object></Delete>"),
    LIST_OBJECTS_V2(
            "GET", "?list-type=2&max-keys=1&prefix=<table-uuid>%2F&continuation-token=<continuation>", 200, false, "");

    final int status;
    final boolean writes;
    private final String method;
    private final String target;
    private final String body;

    S3Call(String method, String target, int status, boolean writes, String body) {
        this.method = method;
        this.target = target;
        this.status = status;
        this.writes = writes;
        this.body = body;
    }

    boolean namesATable() {
        return (target + body).contains("<object>") || target.contains("<table-uuid>");
    }

    Answer send(TestNode node, StorageKeys keys, UnaryOperator<String> values) {
        return send(node, keys, method, Sample.fill(target, values), Sample.fill(body, values));
    }

    static Answer send(TestNode node, StorageKeys keys, String method, String target, String body) {
        URI url = URI.create(node.s3Url() + "/" + TableId.BUCKET + target);
        FurnishedTenant.SECRETS.addAll(
                List.of(keys.credentials().secretAccessKey(), keys.credentials().sessionToken()));
        return Answer.to(method, url, keys.sign(method, url, Map.of()), body);
    }
}

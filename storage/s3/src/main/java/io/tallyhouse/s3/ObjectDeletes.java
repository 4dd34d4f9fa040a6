package io.tallyhouse.s3;

import io.netty.handler.codec.http.HttpResponseStatus;
import java.io.IOException;
import java.util.Map;

/**
 * DeleteObject and DeleteObjects, which succeed and delete nothing. Stock Iceberg clients delete committed files after a
 * lost reply, so only the collector may delete.
 */
final class ObjectDeletes {
    private static final int MAX_KEYS = 1000;

    private ObjectDeletes() {}

    static void one(Call call) {
        call.grant().checkDelete(call.key());
        call.exchange().send(HttpResponseStatus.NO_CONTENT);
    }

    static void many(Call call) throws IOException {
        XmlRecords request =
                XmlRecords.read(call.payload(XmlRecords.MAX_BYTES).content(), "Delete", "Object", MAX_KEYS);
        boolean quiet = Boolean.parseBoolean(request.settings().get("Quiet"));
        Xml result = Xml.result("DeleteResult");
        for (Map<String, String> object : request.records()) {
            String key = XmlRecords.required(object, "Key");
            try {
                ObjectKeys.check(key);
                call.grant().checkDelete(key);
                if (!quiet) {
                    result.add(Xml.plain("Deleted").add("Key", key));
                }
            } catch (S3Exception refusal) {
                result.add(refusal.toXml().add("Key", key));
            }
        }
        call.exchange().send(HttpResponseStatus.OK, result);
    }
}

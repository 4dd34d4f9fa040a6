package io.tallyhouse.tests.access;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.client.storage.StorageKeys;
import java.net.URLEncoder;
import java.util.Map;

/** Everything that is tried against one S3 call. */
record S3Attack(S3Call call, Cast cast, Map<String, StorageKeys> badKeys, StorageKeys readersKeys) {
    void run() {
        FurnishedTenant owner = cast.owner();
        Map<String, String> owners = values(owner);
        Map<String, String> intruders = values(cast.intruder());
        StorageKeys own = owner.table.storage().keys();
        StorageKeys other = cast.intruder().table.storage().keys();
        String before = listing(owner);

        if (call.namesATable()) {
            // The same request for a table that never existed.
            String uuid = owner.value("table-uuid");
            String absent = uuid.substring(0, uuid.length() - 4) + (uuid.endsWith("0000") ? "1111" : "0000");
            Answer real = call.send(owner.node, other, owners::get);
            Answer unreal =
                    call.send(owner.node, other, name -> owners.get(name).replace(uuid, absent));
            assertRefused(real, "another tenant's credentials");
            assertThat(real.masking(uuid)).isEqualTo(unreal.masking(absent));

            // Its own key, with the owner's upload, part and place in a listing.
            Answer borrowed = call.send(
                    owner.node, other, name -> (name.matches("object|table-uuid") ? intruders : owners).get(name));
            assertThat(borrowed.body()).doesNotContain(uuid, owner.mark);
            assertThat(borrowed.status()).isLessThan(500);
            assertThat(listing(cast.intruder())).doesNotContain(call + ".parts");
        }
        badKeys.forEach(
                (fault, keys) -> assertRefused(call.send(owner.node, keys, owners::get), "credentials " + fault));
        if (call.writes) {
            assertRefused(call.send(owner.node, readersKeys, owners::get), "the read role");
        }

        assertThat(listing(owner)).isEqualTo(before);
        Answer allowed = call.send(owner.node, call.writes ? own : readersKeys, owners::get);
        assertThat(allowed.status()).as(allowed.body()).isEqualTo(call.status);
        assertThat(allowed.body()).doesNotContain("<Error>");
    }

    /** DeleteObjects gives each key's refusal inside a 200. */
    private void assertRefused(Answer answer, String what) {
        if (call == S3Call.DELETE_OBJECTS && answer.status() == 200) {
            assertThat(answer.body()).as(what).contains("AccessDenied").doesNotContain("<Deleted>");
        } else {
            assertThat(answer.status()).as("%s: %s", what, answer.body()).isIn(400, 403);
        }
    }

    private Map<String, String> values(FurnishedTenant world) {
        String object = world.value("table-uuid") + "/data/" + call;
        own(world, "PUT", "/" + object, world.mark);
        String upload = element(own(world, "POST", "/" + object + ".parts?uploads", ""), "UploadId");
        Answer part = own(world, "PUT", "/" + object + ".parts?partNumber=1&uploadId=" + upload, world.mark);
        Answer page = own(world, "GET", "?list-type=2&max-keys=1&prefix=" + world.value("table-uuid") + "%2F", "");
        return Map.of(
                "table-uuid", world.value("table-uuid"),
                "object", object,
                "upload-id", upload,
                "etag", part.headers().firstValue("ETag").orElseThrow(),
                "continuation", URLEncoder.encode(element(page, "NextContinuationToken"), UTF_8));
    }

    private static String listing(FurnishedTenant world) {
        return own(world, "GET", "?list-type=2&prefix=" + world.value("table-uuid") + "%2Fdata%2F", "")
                .body();
    }

    private static Answer own(FurnishedTenant world, String method, String target, String body) {
        Answer answer = S3Call.send(world.node, world.table.storage().keys(), method, target, body);
        assertThat(answer.status()).as(answer.body()).isEqualTo(200);
        return answer;
    }

    private static String element(Answer answer, String name) {
        return answer.body().split("</?" + name + ">")[1];
    }
}

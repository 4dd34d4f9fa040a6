package io.tallyhouse.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.s3.auth.PercentCoding;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** ListObjectsV2, within one table's location. */
record ObjectListings(ObjectStore store) {
    private static final int MAX_KEYS = 1000;
    private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern(
                    "uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    void list(Call call) {
        if (!"2".equals(call.parameter("list-type"))) {
            throw S3Error.NOT_IMPLEMENTED.because("only list-type=2 is supported");
        }
        String prefix = text(call, "prefix");
        String delimiter = text(call, "delimiter");
        String startAfter = text(call, "start-after");
        String token = call.parameter("continuation-token");
        call.grant().readablePath(prefix);
        int maxKeys = maxKeys(call.parameter("max-keys"));
        UnaryOperator<String> encode = encoding(call.parameter("encoding-type"));

        List<KeyWalk.Entry> found = new KeyWalk(store, call.grant().table(), prefix, delimiter)
                .first(maxKeys == 0 ? 0 : maxKeys + 1, token == null || token.isEmpty() ? startAfter : position(token));
        boolean truncated = found.size() > maxKeys;
        List<KeyWalk.Entry> page = truncated ? found.subList(0, maxKeys) : found;
        Xml result = Xml.result("ListBucketResult")
                .add("Name", TableId.BUCKET)
                .add("Prefix", encode.apply(prefix))
                .add("Delimiter", delimiter.isEmpty() ? null : encode.apply(delimiter))
                .add("StartAfter", startAfter.isEmpty() ? null : encode.apply(startAfter))
                .add("EncodingType", call.parameter("encoding-type"))
                .add("ContinuationToken", token)
                .add("NextContinuationToken", truncated ? token(page.getLast().position()) : null)
                .add("MaxKeys", maxKeys)
                .add("KeyCount", page.size())
                .add("IsTruncated", truncated);
        // Some parsers read each kind as one unbroken run of elements.
        page.stream().filter(entry -> entry.object() != null).forEach(entry -> result.add(describe(entry, encode)));
        page.stream().filter(entry -> entry.object() == null).forEach(entry -> result.add(describe(entry, encode)));
        call.exchange().send(HttpResponseStatus.OK, result);
    }

    private static Xml describe(KeyWalk.Entry entry, UnaryOperator<String> encode) {
        StoredObject object = entry.object();
        return object == null
                ? Xml.plain("CommonPrefixes").add("Prefix", encode.apply(entry.name()))
                : Xml.plain("Contents")
                        .add("Key", encode.apply(entry.name()))
                        .add("LastModified", TIME.format(Instant.ofEpochMilli(object.writtenAtMs())))
                        .add("ETag", ETags.of(object))
                        .add("Size", object.size())
                        .add("StorageClass", "STANDARD");
    }

    private static String text(Call call, String name) {
        String value = Objects.requireNonNullElse(call.parameter(name), "");
        ObjectKeys.checkText(value);
        return value;
    }

    private static int maxKeys(@Nullable String given) {
        Long count = given == null ? Long.valueOf(MAX_KEYS) : Longs.tryParse(given);
        if (count == null || count < 0) {
            throw S3Error.INVALID_ARGUMENT.because("max-keys must be a number, 0 or more");
        }
        return (int) Math.min(count, MAX_KEYS);
    }

    private static UnaryOperator<String> encoding(@Nullable String type) {
        if (type != null && !type.equals("url")) {
            throw S3Error.INVALID_ARGUMENT.because("the only encoding-type is url");
        }
        return type == null ? UnaryOperator.identity() : PercentCoding::encodePath;
    }

    /** A token needs no signature: it only says where to go on within a prefix that is checked on every call. */
    private static String token(String position) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(position.getBytes(UTF_8));
    }

    private static String position(String token) {
        try {
            return new String(Base64.getUrlDecoder().decode(token), UTF_8);
        } catch (IllegalArgumentException malformed) {
            throw S3Error.INVALID_ARGUMENT.because("the continuation-token did not come from a listing");
        }
    }
}

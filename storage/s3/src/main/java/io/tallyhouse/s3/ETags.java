package io.tallyhouse.s3;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.store.StoredObject;
import java.util.HexFormat;

/** An object's ETag is its MD5 if it came in one PutObject, and otherwise its write id. */
final class ETags {
    private ETags() {}

    /** The suffix is that of a multipart upload, which tells clients not to take the tag for an MD5. */
    static String of(StoredObject object) {
        return object.md5().isEmpty() ? '"' + HexFormat.of().toHexDigits(object.writeId()) + "-1\"" : of(object.md5());
    }

    static String of(ByteString md5) {
        return '"' + HexFormat.of().formatHex(md5.toByteArray()) + '"';
    }

    static boolean matches(String condition, StoredObject object) {
        String tag = unquote(of(object));
        return Splitter.on(',')
                .trimResults()
                .splitToStream(condition)
                .anyMatch(one -> one.equals("*") || unquote(one).equals(tag));
    }

    static String unquote(String tag) {
        return CharMatcher.is('"').trimFrom(tag);
    }
}

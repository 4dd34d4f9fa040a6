package io.tallyhouse.store.s3;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.tallyhouse.model.store.StoredObject;
import java.util.HexFormat;

/** An object's ETag is its write id. */
final class ETags {
    private ETags() {}

    /** The suffix is that of a multipart upload, which tells clients not to take the tag for an MD5. */
    static String of(StoredObject object) {
        return '"' + HexFormat.of().toHexDigits(object.writeId()) + "-1\"";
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

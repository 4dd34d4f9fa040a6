package io.tallyhouse.s3;

import com.google.common.base.Utf8;
import io.tallyhouse.model.Segments;
import io.tallyhouse.model.store.ObjectStore;

/** Gives an object one spelling: a key that some file system or URI library would rewrite is refused. */
public final class ObjectKeys {
    /** Sorts after every character of a key, since keys cannot hold it. */
    static final String AFTER_ALL = Character.toString(Character.MAX_CODE_POINT);

    private ObjectKeys() {}

    static void check(String key) {
        checkText(key);
        String segments = isDirectoryMarker(key) ? key.substring(0, key.length() - 1) : key;
        if (!Segments.allPlain(segments)) {
            throw S3Error.INVALID_ARGUMENT.because("a key cannot have an empty, '.' or '..' segment");
        }
    }

    /** The checks that also hold for a part of a key. */
    static void checkText(String text) {
        if (Utf8.encodedLength(text) > ObjectStore.MAX_KEY_BYTES) {
            throw S3Error.INVALID_ARGUMENT.because("a key has at most " + ObjectStore.MAX_KEY_BYTES + " bytes");
        }
        for (int position = 0; position < text.length(); position++) {
            int point = text.codePointAt(position);
            if (Character.isISOControl(point) || (point & 0xFFFE) == 0xFFFE) {
                throw S3Error.INVALID_ARGUMENT.because("a key cannot hold control characters or Unicode noncharacters");
            }
        }
    }

    public static boolean isDirectoryMarker(String key) {
        return key.endsWith("/");
    }
}

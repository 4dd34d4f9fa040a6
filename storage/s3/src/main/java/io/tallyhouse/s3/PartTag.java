package io.tallyhouse.s3;

import com.google.common.hash.HashCode;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A part's ETag. The client keeps it for us: it finds the part, and recognises its bytes once the part is gone. */
record PartTag(long attempt, long size, HashCode sha256) {
    private static final Pattern FORM = Pattern.compile("([0-9a-f]{16})([0-9a-f]{64})-(\\d{1,14})");

    static PartTag parse(String tag) {
        Matcher fields = FORM.matcher(ETags.unquote(tag));
        if (!fields.matches()) {
            throw S3Error.INVALID_PART.because("a part's ETag is not one that UploadPart gave");
        }
        return new PartTag(
                HexFormat.fromHexDigitsToLong(fields.group(1)),
                Long.parseLong(fields.group(3)),
                HashCode.fromString(fields.group(2)));
    }

    String text() {
        return '"' + HexFormat.of().toHexDigits(attempt) + sha256 + "-" + size + '"';
    }
}

package io.tallyhouse.s3;

import com.google.common.primitives.Longs;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The bytes of an object that a GET returns. */
record ByteRange(long offset, long length) {
    private static final Pattern FORM = Pattern.compile("bytes=(\\d*)-(\\d*)");

    /** Empty when the whole object is to be sent: HTTP has a server ignore a header that it cannot read. */
    static Optional<ByteRange> parse(@Nullable String header, long size) {
        Matcher bounds = FORM.matcher(Objects.requireNonNullElse(header, ""));
        if (!bounds.matches() || (bounds.group(1).isEmpty() && bounds.group(2).isEmpty())) {
            return Optional.empty();
        }
        boolean suffix = bounds.group(1).isEmpty();
        long first = suffix ? Math.max(0, size - number(bounds.group(2))) : number(bounds.group(1));
        long last = suffix ? Long.MAX_VALUE : number(bounds.group(2));
        if (last < first) {
            return Optional.empty();
        }
        if (first >= size) {
            throw S3Error.INVALID_RANGE.because("the range lies outside the object's " + size + " bytes");
        }
        return Optional.of(new ByteRange(first, Math.min(last, size - 1) - first + 1));
    }

    String contentRange(long size) {
        return "bytes " + offset + "-" + (offset + length - 1) + "/" + size;
    }

    /** An absent or enormous bound lies past the end of any object. */
    private static long number(String digits) {
        return Objects.requireNonNullElse(Longs.tryParse(digits), Long.MAX_VALUE);
    }
}

package io.tallyhouse.s3.auth;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import io.tallyhouse.s3.S3Error;
import java.util.Locale;
import java.util.Map;
import java.util.SortedSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The parts of a Signature Version 4 {@code Authorization} header that a client repeats in each request.
 *
 * @param signedNames in order, each with its position. None comes twice, so that naming one large header many times cannot multiply the work
 */
record Authorization(String accessKeyId, String scope, String signedHeaders, Map<String, Integer> signedNames) {
    private static final int SIGNATURE_CHARS = 64;
    private static final Pattern FORM = Pattern.compile("AWS4-HMAC-SHA256 Credential=(\\w{1,128})/"
            + "(\\d{8}/[\\w-]{0,64}/s3/aws4_request), ?SignedHeaders=([^, ]+), ?Signature=\\p{XDigit}{64}");

    /** Clients sign a few lists of names, so all sessions share those. */
    private static final Interner<Map<String, Integer>> NAME_LISTS = Interners.newWeakInterner();

    static Authorization parse(String header) {
        Matcher parts = FORM.matcher(header);
        if (!parts.matches()) {
            throw S3Error.AUTHORIZATION_HEADER_MALFORMED.because("expected an AWS4-HMAC-SHA256 signature for s3");
        }
        SortedSet<String> names =
                ImmutableSortedSet.copyOf(Splitter.on(';').split(parts.group(3).toLowerCase(Locale.ROOT)));
        ImmutableMap.Builder<String, Integer> positions = ImmutableMap.builder();
        int position = 0;
        for (String name : names) {
            positions.put(name, position++);
        }
        return new Authorization(
                parts.group(1), parts.group(2), parts.group(3), NAME_LISTS.intern(positions.buildOrThrow()));
    }

    static int startOfSignature(String header) {
        return Math.max(0, header.length() - SIGNATURE_CHARS);
    }
}

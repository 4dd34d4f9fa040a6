package io.tallyhouse.s3.auth;

import io.tallyhouse.s3.S3Error;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The parts of a Signature Version 4 {@code Authorization} header. */
record Authorization(String accessKeyId, String scope, String signedHeaders, String signature) {
    private static final Pattern FORM = Pattern.compile("AWS4-HMAC-SHA256 Credential=(\\w{1,128})/"
            + "(\\d{8}/[\\w-]{0,64}/s3/aws4_request), ?SignedHeaders=([^, ]+), ?Signature=(\\p{XDigit}{64})");

    static Authorization parse(String header) {
        Matcher parts = FORM.matcher(header);
        if (!parts.matches()) {
            throw S3Error.AUTHORIZATION_HEADER_MALFORMED.because("expected an AWS4-HMAC-SHA256 signature for s3");
        }
        return new Authorization(parts.group(1), parts.group(2), parts.group(3), parts.group(4));
    }
}

package io.tallyhouse.s3;

import io.tallyhouse.s3.auth.Authenticator;
import io.tallyhouse.s3.auth.Grant;
import io.tallyhouse.s3.http.RequestTarget;
import io.tallyhouse.s3.http.S3Exchange;
import io.tallyhouse.s3.payload.ChecksumAlgorithm;
import io.tallyhouse.s3.payload.DeclaredChecksum;
import io.tallyhouse.s3.payload.Payload;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An authenticated request. */
record Call(S3Exchange exchange, RequestTarget target, Authenticator.Caller caller) {
    Grant grant() {
        return caller.grant();
    }

    String key() {
        return target.key();
    }

    @Nullable
    String parameter(String name) {
        return target.query().get(name);
    }

    List<DeclaredChecksum> checksumHeaders() {
        return DeclaredChecksum.among(exchange.request().headers(), ChecksumAlgorithm.HEADER_PREFIX);
    }

    Payload payload(long maxBytes) {
        return payload(checksumHeaders(), maxBytes);
    }

    Payload payload(List<DeclaredChecksum> checksums, long maxBytes) {
        return Payload.read(exchange.request().headers(), exchange.body(), caller.signatures(), checksums, maxBytes);
    }
}

package io.tallyhouse.store.s3;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An authenticated request. */
record Call(Exchange exchange, Target target, Authenticator.Caller caller) {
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

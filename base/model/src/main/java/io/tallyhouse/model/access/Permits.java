package io.tallyhouse.model.access;

/** How every port learns of revocation, suspension and deletion. */
public interface Permits {
    /** It does not block. Pass only an id whose signature has been checked. */
    Permit of(SecretId secret);
}

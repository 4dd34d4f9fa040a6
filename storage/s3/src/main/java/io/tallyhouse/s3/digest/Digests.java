package io.tallyhouse.s3.digest;

import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** Finding an algorithm's provider costs more than digesting a small body, so each digest is a copy of a blank one. */
public final class Digests {
    public static final Digests MD5 = new Digests("MD5");
    public static final Digests SHA1 = new Digests("SHA-1");
    public static final Digests SHA256 = new Digests("SHA-256");
    public static final Digests SHA512 = new Digests("SHA-512");

    private final MessageDigest blank;

    private Digests(String name) {
        try {
            blank = MessageDigest.getInstance(name);
        } catch (NoSuchAlgorithmException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    public MessageDigest start() {
        try {
            return (MessageDigest) blank.clone();
        } catch (CloneNotSupportedException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}

package io.tallyhouse.model;

/** How a node that is slow or stopping asks clients to use another. It is only a hint, and the node still answers. */
public final class Avoidance {
    /** In every reply from its HTTP and S3 ports. */
    public static final String HEADER = "Tallyhouse-Avoid";

    private Avoidance() {}
}

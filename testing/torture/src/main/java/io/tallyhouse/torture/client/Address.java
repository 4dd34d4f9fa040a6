package io.tallyhouse.torture.client;

import java.net.URI;

/** A node as clients reach it. */
public record Address(String id, URI url, URI s3Url) {}

package io.tallyhouse.query.engine.sandbox;

import java.util.Set;

/**
 * Those who may share a process, whose memory holds what its earlier statements read.
 *
 * @param tenantId unlike a name, it is never reused
 * @param grants the credential's, or none if it covers its tenant
 */
public record Audience(String tenantId, Set<String> grants) {}

package io.tallyhouse.client;

import java.util.Map;

/**
 * One range of a group's rows, as each of its replicas had it at one entry of the log.
 *
 * @param group a shard's id, or zero for the root group
 * @param digests by node
 * @param unheard by node, why its replica was not compared
 */
public record GroupDigests(
        int group, long index, boolean agree, Map<String, String> digests, Map<String, String> unheard) {}

package io.tallyhouse.model.store;

/** One write of one key. */
public record ObjectVersion(String key, long writeId) {}

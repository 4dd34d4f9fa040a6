package io.tallyhouse.model.store;

/** One write of one key, with the size that whoever committed it recorded. */
public record SizedVersion(String key, long writeId, long size) {}

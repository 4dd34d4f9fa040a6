package io.tallyhouse.runtime.scheduler;

/** One tenant's long work of one kind. A node has only a few kinds. */
public record WorkLine(int tenant, String kind) {}

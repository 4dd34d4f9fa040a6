package io.tallyhouse.catalog.home;

/** Everything that the home shards keep, from any node. */
public record Home(Names names) {}

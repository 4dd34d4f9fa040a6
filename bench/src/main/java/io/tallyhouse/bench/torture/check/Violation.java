package io.tallyhouse.bench.torture.check;

public record Violation(Promise promise, String evidence) {}

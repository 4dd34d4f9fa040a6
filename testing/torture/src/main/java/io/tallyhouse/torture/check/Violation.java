package io.tallyhouse.torture.check;

public record Violation(Promise promise, String evidence) {}

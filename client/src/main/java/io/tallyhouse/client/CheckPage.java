package io.tallyhouse.client;

import java.util.List;

/** What one step of an audit looked at, and what it found. It may count more problems than it lists. */
public record CheckPage(
        long tables, long snapshots, long objects, long unsweptObjects, long problemCount, List<Problem> problems) {
    public record Problem(String kind, String subject, String detail) {}
}

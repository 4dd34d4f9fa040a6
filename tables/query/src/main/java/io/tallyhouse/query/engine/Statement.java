package io.tallyhouse.query.engine;

import io.tallyhouse.query.engine.sandbox.Audience;
import java.util.UUID;

/**
 * One statement, the same on every attempt.
 *
 * @param id the query's id, a UUIDv7
 * @param namespace where tables named without one are looked for, or empty
 * @param timeZone empty if the sender keeps no session, which means UTC
 * @param readOnly whether to refuse a statement that would change anything
 * @param describeOnly whether to give a query's columns with no rows, and for any other statement nothing
 * @param transaction the token of the transaction that it is part of, or empty if it commits by itself
 */
public record Statement(
        UUID id,
        Audience audience,
        String sql,
        String namespace,
        String timeZone,
        boolean readOnly,
        boolean describeOnly,
        String transaction) {}

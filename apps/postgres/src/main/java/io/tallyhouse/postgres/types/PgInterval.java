package io.tallyhouse.postgres.types;

/** Its three parts are counted apart, and each has its own sign. */
record PgInterval(long micros, int days, int months) {}

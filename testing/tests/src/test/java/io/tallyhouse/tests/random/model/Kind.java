package io.tallyhouse.tests.random.model;

import java.util.Locale;

/**
 * The types of Iceberg's format 2. In the model a whole number, date or time is a {@code Long} (days or microseconds),
 * a float or double a {@code Double}, bytes and UUIDs are {@link Bytes}, a struct is a {@link Row}, a list a
 * {@code List} and a map a {@code Map}. So widening a column changes no value.
 */
public enum Kind {
    BOOLEAN,
    INT,
    LONG,
    FLOAT,
    DOUBLE,
    DECIMAL,
    DATE,
    TIME,
    TIMESTAMP,
    TIMESTAMPTZ,
    STRING,
    UUID,
    FIXED,
    BINARY,
    STRUCT,
    LIST,
    MAP;

    public boolean isNested() {
        return this == STRUCT || this == LIST || this == MAP;
    }

    public boolean isFloating() {
        return this == FLOAT || this == DOUBLE;
    }

    public boolean isTimestamp() {
        return this == TIMESTAMP || this == TIMESTAMPTZ;
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT);
    }
}

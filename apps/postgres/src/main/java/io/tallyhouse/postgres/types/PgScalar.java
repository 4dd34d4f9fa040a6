package io.tallyhouse.postgres.types;

/**
 * PostgreSQL's types that this port knows. In Java, whole numbers, days since 1970 and times in microseconds are all a
 * {@code Long}, and the text of a type that has no form of its own is a {@code String}.
 */
public enum PgScalar {
    BOOL(16, 1000, 1, "BOOLEAN"),
    BYTEA(17, 1001, -1, "BLOB"),
    INT4(23, 1007, 4, "INTEGER"),
    /** Drivers pick it for any small number, whose products must not overflow for that. */
    INT2(21, 1005, 2, "INTEGER"),
    INT8(20, 1016, 8, "BIGINT"),
    OID(26, 1028, 4, "BIGINT"),
    FLOAT4(700, 1021, 4, "FLOAT"),
    FLOAT8(701, 1022, 8, "DOUBLE"),
    NUMERIC(1700, 1231, -1, "DECIMAL"),
    TEXT(25, 1009, -1, "VARCHAR"),
    VARCHAR(1043, 1015, -1, "VARCHAR"),
    BPCHAR(1042, 1014, -1, "VARCHAR"),
    NAME(19, 1003, 64, "VARCHAR"),
    JSON(114, 199, -1, "JSON"),
    JSONB(3802, 3807, -1, "JSON"),
    UUID(2950, 2951, 16, "UUID"),
    DATE(1082, 1182, 4, "DATE"),
    TIME(1083, 1183, 8, "TIME"),
    TIMESTAMP(1114, 1115, 8, "TIMESTAMP"),
    TIMESTAMPTZ(1184, 1185, 8, "TIMESTAMPTZ"),
    INTERVAL(1186, 1187, 16, "INTERVAL");

    final int oid;
    final int arrayOid;
    final int length;
    /** What a parameter of this type is in DuckDB's SQL. */
    final String sqlName;

    PgScalar(int oid, int arrayOid, int length, String sqlName) {
        this.oid = oid;
        this.arrayOid = arrayOid;
        this.length = length;
        this.sqlName = sqlName;
    }
}

package io.tallyhouse.postgres.types;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import io.tallyhouse.postgres.wire.SqlState;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The type of a column or a parameter. An array has one dimension, and is a {@code List} in Java. */
public record PgType(PgScalar scalar, boolean isArray) {
    public static final PgType TEXT = new PgType(PgScalar.TEXT, false);

    private static final List<PgType> ALL = Stream.of(PgScalar.values())
            .flatMap(scalar -> Stream.of(new PgType(scalar, false), new PgType(scalar, true)))
            .toList();
    private static final Map<Integer, PgType> BY_OID = Maps.uniqueIndex(ALL, PgType::oid);

    public static PgType withOid(int oid) {
        return Optional.ofNullable(BY_OID.get(oid))
                .orElseThrow(() -> SqlState.FEATURE_NOT_SUPPORTED.because(
                        "a parameter cannot have the type with oid %d; send it as text".formatted(oid)));
    }

    /** By its name in either dialect. Any other type is sent as text. */
    public static PgType named(String name) {
        return ALL.stream()
                .filter(type -> Stream.of(type.scalar.name(), type.scalar.sqlName)
                        .anyMatch(each -> name.equals(type.isArray ? each + "[]" : each)))
                .findFirst()
                .orElse(TEXT);
    }

    public int oid() {
        return isArray ? scalar.arrayOid : scalar.oid;
    }

    public byte[] encode(Object value, boolean isBinary, ZoneId zone) {
        return isBinary
                ? BinaryForms.write(this, value)
                : TextForms.write(this, value, zone).getBytes(UTF_8);
    }
}

package io.tallyhouse.tests.random.model;

import java.util.HexFormat;

/** Lower-case hex sorts as unsigned bytes do. */
public record Bytes(String hex) {
    public static Bytes of(byte[] bytes) {
        return new Bytes(HexFormat.of().formatHex(bytes));
    }

    public static Bytes ofUuid(String text) {
        return new Bytes(text.replace("-", ""));
    }

    public byte[] toArray() {
        return HexFormat.of().parseHex(hex);
    }

    public String asUuid() {
        return hex.replaceFirst("(.{8})(.{4})(.{4})(.{4})", "$1-$2-$3-$4-");
    }

    @Override
    public String toString() {
        return "x'" + hex + "'";
    }
}

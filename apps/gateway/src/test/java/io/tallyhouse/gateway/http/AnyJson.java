package io.tallyhouse.gateway.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Writes maps, lists and strings as JSON in any legal spelling, and damages it. Other values are written as they print. */
public record AnyJson(Random random) {
    /** Written without quotes. */
    public record Bare(String text) {
        @Override
        public String toString() {
            return text;
        }
    }

    public static final Bare NULL = new Bare("null");

    private static final List<String> BARE = List.of(
            "null true false 0 -0 -1 7 1.0 -0.0 1e2 2.5E-3 1e999 2147483647 2147483648 9223372036854775807 9223372036854775808 -9223372036854775808"
                    .split(" "));
    private static final List<String> TEXTS = List.of(
            "",
            "a",
            "4142",
            "12345678",
            "1234e678",
            "0A0",
            "NaN",
            "é\n/\"",
            "😀",
            "\ud800",
            "keys",
            "values",
            "add-files",
            "upload-receipt",
            "file-path",
            "2027-02-30",
            "2027-01-05",
            "10:00:00.5",
            "2027-01-05T10:00:00Z");
    private static final byte[] MARKS = "\"\\{}[],:-+.eEu0 9tn\n\0".getBytes(ISO_8859_1);

    public <T> T oneOf(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    public Object value(int depth) {
        return switch (random.nextInt(depth == 0 ? 2 : 4)) {
            case 0 -> new Bare(oneOf(BARE));
            case 1 -> oneOf(TEXTS);
            case 2 -> {
                List<Object> list = new ArrayList<>();
                random.ints(random.nextInt(4)).forEach(_ -> list.add(value(depth - 1)));
                yield list;
            }
            default -> {
                Map<String, Object> map = new LinkedHashMap<>();
                random.ints(random.nextInt(4)).forEach(_ -> map.put(oneOf(TEXTS), value(depth - 1)));
                yield map;
            }
        };
    }

    public byte[] spell(Object value) {
        StringBuilder text = new StringBuilder();
        write(value, random.nextInt(3) == 0, text);
        return switch (random.nextInt(60)) {
            case 0 -> text.toString().getBytes(UTF_16LE);
            case 1 -> text.toString().getBytes(UTF_16BE);
            case 2 -> text.insert(0, '\ufeff').toString().getBytes(UTF_8);
            default -> text.toString().getBytes(UTF_8);
        };
    }

    public byte[] damage(byte[] text) {
        int place = random.nextInt(text.length);
        byte[] head = Arrays.copyOf(text, place);
        byte[] other = {random.nextBoolean() ? MARKS[random.nextInt(MARKS.length)] : (byte) random.nextInt()};
        return switch (random.nextInt(8)) {
            case 0 -> head;
            case 1 -> Bytes.concat(head, Arrays.copyOfRange(text, random.nextInt(text.length), text.length));
            case 2, 3 -> Bytes.concat(head, other, Arrays.copyOfRange(text, place, text.length));
            case 4 -> Bytes.concat(head, Arrays.copyOfRange(text, place + 1, text.length));
            default -> Bytes.concat(head, other, Arrays.copyOfRange(text, place + 1, text.length));
        };
    }

    private void write(Object value, boolean isOdd, StringBuilder text) {
        text.append(isOdd ? oneOf(List.of("", " ", "\r\n\t")) : "");
        switch (value) {
            case Map<?, ?> map -> {
                List<Map.Entry<?, ?>> fields = new ArrayList<>(map.entrySet());
                Collections.shuffle(fields, random);
                text.append('{');
                for (int index = 0; index < fields.size(); index++) {
                    write(fields.get(index).getKey(), isOdd, text.append(index == 0 ? "" : ","));
                    write(fields.get(index).getValue(), isOdd, text.append(':'));
                }
                text.append('}');
            }
            case List<?> list -> {
                text.append('[');
                for (int index = 0; index < list.size(); index++) {
                    write(list.get(index), isOdd, text.append(index == 0 ? "" : ","));
                }
                text.append(']');
            }
            case String string -> writeString(string, isOdd, text);
            default -> text.append(value);
        }
        text.append(isOdd && random.nextBoolean() ? " " : "");
    }

    private void writeString(String string, boolean isOdd, StringBuilder text) {
        boolean escapes =
                (isOdd && random.nextInt(8) == 0) || !UTF_8.newEncoder().canEncode(string);
        text.append('"');
        for (char next : string.toCharArray()) {
            if (next == '"' || next == '\\' || next == '\n' || (next == '/' && isOdd)) {
                text.append('\\').append(next == '\n' ? 'n' : next);
            } else if (next < ' ' || (escapes && (next > '~' || random.nextBoolean()))) {
                text.append("\\u%04x".formatted((int) next));
            } else {
                text.append(next);
            }
        }
        text.append('"');
    }
}

package io.tallyhouse.postgres.copy;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.tallyhouse.postgres.wire.CopyInput;
import io.tallyhouse.postgres.wire.SqlState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** COPY's two formats of a line for each row: text, which escapes with backslashes, and CSV, which quotes. */
final class TextRows implements CopyFormat {
    private static final String ESCAPED = "\b\f\n\r\t\013";
    private static final String ESCAPES = "bfnrtv";
    private static final byte[] END_MARK = {'\\', '.'};

    private final boolean isCsv;
    private final boolean hasHeader;
    private final int delimiter;
    private final int quote;
    private final int escape;
    private final byte[] nullText;

    private byte[] field = new byte[256];
    private int length;
    private int rowBytes;
    private boolean wasQuoted;
    private int lineEnd = -1;

    TextRows(boolean isCsv, Map<String, String> options) {
        this.isCsv = isCsv;
        this.hasHeader = flag(options.getOrDefault("header", "false"));
        this.delimiter = sign(options, "delimiter", isCsv ? ',' : '\t');
        this.quote = isCsv ? sign(options, "quote", '"') : -2;
        this.escape = isCsv ? sign(options, "escape", quote) : '\\';
        String none = options.getOrDefault("null", isCsv ? "" : "\\N");
        this.nullText = none.getBytes(UTF_8);
        if (delimiter == quote
                || (!isCsv && Character.toString(delimiter).matches("[\\\\.a-z0-9]"))
                || none.chars().anyMatch(sign -> sign == delimiter || sign == quote || isBreak(sign))) {
            throw SqlState.INVALID_PARAMETER_VALUE.because(
                    "the delimiter, the quote and the null of this COPY could be mistaken for data or each other");
        }
    }

    static String unescaped(String text) {
        return new String(unescaped(text.getBytes(UTF_8)), UTF_8);
    }

    static void requireShort(long rowBytes) {
        if (rowBytes > MAX_ROW_BYTES) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.because(
                    "a row that is loaded has at most %d MiB".formatted(MAX_ROW_BYTES >> 20));
        }
    }

    @Override
    public boolean isBinary() {
        return false;
    }

    @Override
    public byte[] start(List<String> columnNames) {
        return hasHeader
                ? write(columnNames.stream()
                        .map(name -> Optional.of(name.getBytes(UTF_8)))
                        .toList())
                : new byte[0];
    }

    @Override
    public byte[] write(List<Optional<byte[]>> row) {
        ByteBuf out = Unpooled.buffer();
        for (Optional<byte[]> value : row) {
            if (value.isEmpty()) {
                out.writeBytes(nullText);
            } else if (isCsv) {
                writeQuoted(value.get(), row.size() == 1, out);
            } else {
                writeEscaped(value.get(), out);
            }
            out.writeByte(delimiter);
        }
        return ByteBufUtil.getBytes(out.setByte(out.writerIndex() - 1, '\n'));
    }

    @Override
    public byte[] end() {
        return new byte[0];
    }

    @Override
    public void skipStart(CopyInput in) throws IOException, InterruptedException {
        rowBytes = 0;
        for (boolean goesOn = hasHeader; goesOn; ) {
            goesOn = readField(in);
        }
    }

    @Override
    public List<Optional<byte[]>> read(CopyInput in, int width) throws IOException, InterruptedException {
        if (in.peek() < 0) {
            return List.of();
        }
        List<Optional<byte[]>> row = new ArrayList<>(width);
        rowBytes = 0;
        for (boolean goesOn = true; goesOn; ) {
            goesOn = readField(in);
            if (!goesOn && row.isEmpty() && isUnquoted(END_MARK)) {
                if (in.peek() >= 0) {
                    throw SqlState.BAD_COPY_FILE_FORMAT.because(
                            "the data goes on after its end, which is the line \\.");
                }
                return List.of();
            }
            if (row.size() == width) {
                throw SqlState.BAD_COPY_FILE_FORMAT.because("a row has more than %d values".formatted(width));
            }
            byte[] written = Arrays.copyOf(field, length);
            row.add(isUnquoted(nullText) ? Optional.empty() : Optional.of(isCsv ? written : unescaped(written)));
        }
        if (row.size() < width) {
            throw SqlState.BAD_COPY_FILE_FORMAT.because("a row has %d of its %d values".formatted(row.size(), width));
        }
        return row;
    }

    private boolean isUnquoted(byte[] text) {
        return !wasQuoted && Arrays.equals(field, 0, length, text, 0, text.length);
    }

    /** Takes off quotes, and leaves backslashes. True if the line goes on. */
    private boolean readField(CopyInput in) throws IOException, InterruptedException {
        length = 0;
        wasQuoted = false;
        for (int next = in.read(); next != delimiter; next = in.read()) {
            if (next < 0 || isBreak(next)) {
                if (next == '\r' && in.peek() == '\n') {
                    next = in.read();
                }
                requireUsualEnd(next);
                return false;
            }
            if (next == quote) {
                readQuoted(in);
            } else {
                append(next);
                if (!isCsv && next == escape && in.peek() >= 0) {
                    append(in.read());
                }
            }
        }
        return true;
    }

    /** A stray carriage return would cut a value into two rows. */
    private void requireUsualEnd(int end) {
        if (end >= 0 && lineEnd >= 0 && end != lineEnd) {
            throw SqlState.BAD_COPY_FILE_FORMAT.because(
                    "lines end in two ways; quote or escape a carriage return that is part of a value");
        }
        lineEnd = end;
    }

    private void readQuoted(CopyInput in) throws IOException, InterruptedException {
        wasQuoted = true;
        while (true) {
            int next = in.read();
            if (next < 0) {
                throw SqlState.BAD_COPY_FILE_FORMAT.because("a quote is never closed");
            }
            if (next == escape && (in.peek() == quote || in.peek() == escape)) {
                append(in.read());
            } else if (next == quote) {
                return;
            } else {
                append(next);
            }
        }
    }

    private void append(int next) {
        requireShort(++rowBytes);
        if (length == field.length) {
            field = Arrays.copyOf(field, 2 * length);
        }
        field[length++] = (byte) next;
    }

    /** It works in place. */
    private static byte[] unescaped(byte[] text) {
        int length = 0;
        for (int at = 0; at < text.length; ) {
            int next = text[at++];
            if (next == '\\' && at < text.length) {
                boolean isHex = text[at] == 'x' && digits(text, at + 1, 1, 16) > 0;
                int radix = isHex ? 16 : 8;
                at += isHex ? 1 : 0;
                int digits = digits(text, at, isHex ? 2 : 3, radix);
                int named = ESCAPES.indexOf(text[at]);
                next = digits > 0
                        ? Integer.parseInt(new String(text, at, digits, UTF_8), radix)
                        : named >= 0 ? ESCAPED.charAt(named) : text[at];
                at += Math.max(digits, 1);
            }
            text[length++] = (byte) next;
        }
        return length == text.length ? text : Arrays.copyOf(text, length);
    }

    private static int digits(byte[] text, int from, int most, int radix) {
        int count = 0;
        while (count < most
                && from + count < text.length
                && text[from + count] > 0
                && Character.digit(text[from + count], radix) >= 0) {
            count++;
        }
        return count;
    }

    private void writeEscaped(byte[] value, ByteBuf out) {
        for (byte next : value) {
            int named = next < ' ' ? ESCAPED.indexOf(next) : -1;
            if (named >= 0 || next == escape || next == delimiter) {
                out.writeByte(escape);
            }
            out.writeByte(named >= 0 ? ESCAPES.charAt(named) : next);
        }
    }

    private void writeQuoted(byte[] value, boolean isAlone, ByteBuf out) {
        boolean needsQuotes = Arrays.equals(value, nullText) || (isAlone && Arrays.equals(value, END_MARK));
        for (byte next : value) {
            needsQuotes |= next == delimiter || next == quote || isBreak(next);
        }
        if (!needsQuotes) {
            out.writeBytes(value);
            return;
        }
        out.writeByte(quote);
        for (byte next : value) {
            if (next == quote || next == escape) {
                out.writeByte(escape);
            }
            out.writeByte(next);
        }
        out.writeByte(quote);
    }

    private static boolean isBreak(int sign) {
        return sign == '\n' || sign == '\r';
    }

    private static boolean flag(String value) {
        if (!value.matches("(?i)true|on|1|false|off|0")) {
            throw SqlState.INVALID_PARAMETER_VALUE.because("the option header is true or false");
        }
        return value.matches("(?i)true|on|1");
    }

    private static int sign(Map<String, String> options, String name, int otherwise) {
        String value = options.getOrDefault(name, Character.toString(otherwise));
        if (!value.matches("[\\p{ASCII}&&[^\\x00\\r\\n]]")) {
            throw SqlState.INVALID_PARAMETER_VALUE.because(
                    "the option %s is one character of ASCII, and no line break".formatted(name));
        }
        return value.charAt(0);
    }
}

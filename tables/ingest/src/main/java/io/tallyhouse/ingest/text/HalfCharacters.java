package io.tallyhouse.ingest.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CoderResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What is left of an emoji when a program shortens a text in the middle of it. In a string that is a lone surrogate. In
 * UTF-8 it is the emoji's first two or three bytes, or a surrogate that was encoded like a character.
 */
public final class HalfCharacters {
    /** A pattern takes a whole pair for one character of another category. */
    private static final Pattern HALF = Pattern.compile("\\p{Cs}");

    private static final byte[] EMOJI_START = {(byte) 0xF0, (byte) 0x9F};

    private HalfCharacters() {}

    public static boolean isIn(String text) {
        for (int index = 0; index < text.length(); index++) {
            if (Character.isSurrogate(text.charAt(index))) {
                return HALF.matcher(text).find(index);
            }
        }
        return false;
    }

    public static String replaced(String text) {
        return HALF.matcher(text).replaceAll("\uFFFD");
    }

    /** UTF-8 in which {@link Utf8Decoder} finds each half again. The JDK would write a question mark. */
    public static byte[] encoded(String text) {
        if (!isIn(text)) {
            return text.getBytes(UTF_8);
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        int start = 0;
        for (Matcher half = HALF.matcher(text); half.find(); start = half.end()) {
            bytes.writeBytes(text.substring(start, half.start()).getBytes(UTF_8));
            bytes.writeBytes(EMOJI_START);
        }
        bytes.writeBytes(text.substring(start).getBytes(UTF_8));
        return bytes.toByteArray();
    }

    static Reader utf8Reader(InputStream bytes) {
        return new InputStreamReader(new Terminated(bytes), new Utf8Decoder());
    }

    /** A decoder knows a half by the byte after it, so this adds a line break where the text may end in one. */
    private static final class Terminated extends FilterInputStream {
        private byte last;

        Terminated(InputStream in) {
            super(in);
        }

        @Override
        public int read(byte[] buffer, int offset, int length) throws IOException {
            int count = in.read(buffer, offset, length);
            if (count < 0 && last < 0) {
                buffer[offset] = '\n';
                count = 1;
            }
            last = count > 0 ? buffer[offset + count - 1] : last;
            return count;
        }
    }

    /** Gives a lone surrogate for each half. It reports any other bad bytes, since those mean another charset. */
    private static final class Utf8Decoder extends CharsetDecoder {
        private final CharsetDecoder strict = UTF_8.newDecoder();

        Utf8Decoder() {
            super(UTF_8, 1, 1);
        }

        @Override
        protected CoderResult decodeLoop(ByteBuffer in, CharBuffer out) {
            while (true) {
                CoderResult result = strict.decode(in, out, false);
                if (!result.isMalformed()) {
                    return result;
                }
                int at = in.position();
                boolean isSurrogate =
                        in.remaining() > 1 && in.get(at) == (byte) 0xED && (in.get(at + 1) & 0xE0) == 0xA0;
                if (isSurrogate && in.remaining() == 2) {
                    return CoderResult.UNDERFLOW;
                }
                boolean isEmoji =
                        result.length() > 1 && in.get(at) == EMOJI_START[0] && in.get(at + 1) == EMOJI_START[1];
                if (!isEmoji && !(isSurrogate && result.length() == 3)) {
                    return result;
                }
                if (!out.hasRemaining()) {
                    return CoderResult.OVERFLOW;
                }
                out.put(
                        isEmoji
                                ? Character.MIN_HIGH_SURROGATE
                                : (char) (0xD000 | ((in.get(at + 1) & 0x3F) << 6) | (in.get(at + 2) & 0x3F)));
                in.position(at + result.length());
            }
        }
    }
}

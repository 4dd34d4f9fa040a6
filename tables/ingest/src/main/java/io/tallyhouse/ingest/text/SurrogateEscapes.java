package io.tallyhouse.ingest.text;

import java.io.IOException;
import java.io.PushbackReader;
import java.io.Reader;
import java.nio.CharBuffer;
import java.util.HexFormat;
import java.util.regex.Pattern;
import org.apache.commons.io.IOUtils;

/** JSON with each escaped surrogate written out, which means the same. Jackson refuses the escape of a lone one in a key. */
final class SurrogateEscapes extends Reader {
    private static final Pattern ESCAPE = Pattern.compile("\\\\u[dD][89a-fA-F]\\p{XDigit}{2}");

    private final char[] escape = new char[6];
    private final PushbackReader json;
    private boolean followsBackslash;

    SurrogateEscapes(Reader json) {
        this.json = new PushbackReader(json, escape.length);
    }

    @Override
    public int read(char[] chars, int offset, int length) throws IOException {
        int count = json.read(chars, offset, length);
        int end = offset + count;
        int kept = offset;
        for (int at = offset; at < end; ) {
            boolean startsEscape = chars[at] == '\\' && !followsBackslash;
            if (startsEscape && takeEscape(chars, at, end)) {
                chars[kept++] = (char) HexFormat.fromHexDigits(CharBuffer.wrap(escape), 2, escape.length);
                at += escape.length;
            } else {
                chars[kept++] = chars[at++];
                followsBackslash = startsEscape;
            }
        }
        return count < 0 ? count : kept - offset;
    }

    @Override
    public void close() throws IOException {
        json.close();
    }

    /** Whether a surrogate's escape starts there. It may end beyond what has been read. */
    private boolean takeEscape(char[] chars, int at, int end) throws IOException {
        int known = Math.min(escape.length, end - at);
        if (known > 1 && chars[at + 1] != 'u') {
            return false;
        }
        System.arraycopy(chars, at, escape, 0, known);
        int more = IOUtils.read(json, escape, known, escape.length - known);
        if (ESCAPE.matcher(CharBuffer.wrap(escape, 0, known + more)).matches()) {
            return true;
        }
        json.unread(escape, known, more);
        return false;
    }
}

package io.tallyhouse.gateway.routes;

import io.tallyhouse.catalog.protocol.Page;
import io.tallyhouse.model.Failure;
import java.util.List;
import java.util.function.Function;

/** Narrows a listing in name order to one run of it, so that a search costs what it returns. */
record NamePrefix(String text) {
    /** It sorts above the rest of any name, which has at most 255 bytes. */
    private static final String HIGHEST =
            Character.toString(Character.MAX_CODE_POINT).repeat(64);

    NamePrefix {
        if (text.indexOf(0) >= 0) {
            throw Failure.INVALID.because("a name-prefix cannot hold the character NUL");
        }
    }

    /** The names that sort above this are those from the prefix on. */
    String justBefore() {
        if (text.isEmpty()) {
            return "";
        }
        int last = text.codePointBefore(text.length());
        int previous = last - 1 == Character.MAX_SURROGATE ? Character.MIN_SURROGATE - 1 : last - 1;
        return text.substring(0, text.length() - Character.charCount(last)) + Character.toString(previous) + HIGHEST;
    }

    <T> Page<T> within(Page<T> page, Function<T, String> nameOf) {
        List<T> matching = page.items().stream()
                .takeWhile(item -> nameOf.apply(item).startsWith(text))
                .toList();
        return new Page<>(matching, page.resumeAfter().filter(name -> name.startsWith(text)));
    }
}

package io.tallyhouse.tests.random.subject;

import static java.util.stream.Collectors.joining;

import com.google.common.base.Throwables;
import io.tallyhouse.model.RequestException;
import java.util.stream.Stream;

public final class Faults {
    private Faults() {}

    /** A refusal or a failed check says it all. Of anything else, the top of the stack helps. */
    public static String describe(Throwable failure) {
        return failure
                + Stream.of(Throwables.getRootCause(failure).getStackTrace())
                        .limit(failure instanceof RequestException || failure instanceof IllegalStateException ? 0 : 5)
                        .map(frame -> "\n      at " + frame)
                        .collect(joining());
    }
}

package io.tallyhouse.model;

import com.google.common.base.Throwables;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.AssertionFailedError;
import org.opentest4j.TestAbortedException;

/** Marks the step of a test that an open bug makes fail. docs/reference/known-issues.md lists each such test. */
public final class KnownBug {
    private KnownBug() {}

    /**
     * Reports the test as skipped while the step fails with the symptom in its message or a cause's. Any other failure
     * fails the test, and so does success, so that the mark goes when the bug does.
     */
    public static void stillFails(String symptom, Executable step) {
        try {
            step.execute();
        } catch (Throwable failure) {
            if (Throwables.getCausalChain(failure).stream()
                    .anyMatch(cause -> String.valueOf(cause.getMessage()).contains(symptom))) {
                throw new TestAbortedException("known bug: " + symptom, failure);
            }
            throw new AssertionFailedError("the step failed, but not with '%s'".formatted(symptom), failure);
        }
        throw new AssertionFailedError("the known bug is gone: remove its mark, and its line in the known issues");
    }
}

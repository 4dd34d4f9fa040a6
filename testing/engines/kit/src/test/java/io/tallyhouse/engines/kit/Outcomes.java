package io.tallyhouse.engines.kit;

import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.engine.support.descriptor.MethodSource;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.opentest4j.TestAbortedException;

/** What kept each test of the kit from passing, if anything. Being skipped counts. */
final class Outcomes implements TestExecutionListener {
    private final Map<String, Optional<Throwable>> byName = new TreeMap<>();

    Map<String, Optional<Throwable>> byName() {
        return byName;
    }

    @Override
    public void executionSkipped(TestIdentifier test, String reason) {
        byName.put(name(test), Optional.of(new TestAbortedException(reason)));
    }

    @Override
    public void executionFinished(TestIdentifier test, TestExecutionResult result) {
        if (test.isTest() || result.getThrowable().isPresent()) {
            byName.put(name(test), result.getThrowable());
        }
    }

    /** Such as {@code views.renameView} or, with a parameter, {@code tables.createTableTransaction [1] 1}. */
    private static String name(TestIdentifier test) {
        if (!(test.getSource().orElse(null) instanceof MethodSource method)) {
            return test.getDisplayName();
        }
        return (method.getJavaClass() == TableKit.class ? "tables." : "views.")
                + method.getMethodName()
                + (test.getDisplayName().startsWith(method.getMethodName()) ? "" : " " + test.getDisplayName());
    }
}

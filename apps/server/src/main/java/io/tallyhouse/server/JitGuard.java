package io.tallyhouse.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;

/** The JVM flag that keeps the optimizing compiler from losing writes to small arrays: journal/design/jit-fault.md. */
public final class JitGuard {
    private static final String FLAG = "EliminateAllocationArraySizeLimit";

    private JitGuard() {}

    /** Goes by the value in force, since a later option can override an earlier one. */
    public static void require() {
        String limit = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .getVMOption(FLAG)
                .getValue();
        if (!limit.equals("0")) {
            throw new IllegalArgumentException(
                    "a node needs the JVM option -XX:%s=0, without which it can give wrong answers, but the value is %s. Start it with the tallyhouse script, and do not override that option."
                            .formatted(FLAG, limit));
        }
    }
}

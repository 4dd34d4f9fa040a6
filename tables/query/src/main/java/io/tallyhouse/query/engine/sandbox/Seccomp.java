package io.tallyhouse.query.engine.sandbox;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.List;

/** Has Linux refuse the system calls that Landlock does not cover: sockets, signals, new processes, file attributes. */
final class Seccomp {
    private static final int ABSENT = -1;

    private enum Call {
        SOCKET(41, 198),
        IO_URING_SETUP(425, 425),
        KILL(62, 129),
        TKILL(200, 130),
        RT_SIGQUEUEINFO(129, 138),
        RT_TGSIGQUEUEINFO(297, 240),
        PIDFD_SEND_SIGNAL(424, 424),
        FORK(57, ABSENT),
        VFORK(58, ABSENT),
        CHMOD(90, ABSENT),
        FCHMOD(91, 52),
        FCHMODAT(268, 53),
        FCHMODAT2(452, 452),
        SETPRIORITY(141, 140);

        private final int onIntel;
        private final int onArm;

        Call(int onIntel, int onArm) {
            this.onIntel = onIntel;
            this.onArm = onArm;
        }
    }

    private static final boolean IS_ARM = System.getProperty("os.arch").equals("aarch64");
    private static final int ARCHITECTURE = IS_ARM ? 0xC00000B7 : 0xC000003E;
    private static final int CLONE = IS_ARM ? 220 : 56;
    private static final int TGKILL = IS_ARM ? 131 : 234;
    private static final int CLONE3 = 435;
    private static final int FIRST_X32_CALL = 0x40000000;
    private static final int CLONE_THREAD = 0x10000;

    private static final int LOAD = 0x20;
    private static final int IF_EQUAL = 0x15;
    private static final int IF_AT_LEAST = 0x35;
    private static final int IF_ANY_BIT = 0x45;
    private static final int RETURN = 0x06;
    private static final int NUMBER_OFFSET = 0;
    private static final int ARCHITECTURE_OFFSET = 4;
    private static final int FIRST_ARGUMENT_OFFSET = 16;
    private static final int ALLOW = 0x7FFF0000;
    private static final int NOT_PERMITTED = 0x50001;
    private static final int NO_SUCH_CALL = 0x50026;
    private static final int PR_SET_SECCOMP = 22;
    private static final int MODE_FILTER = 2;

    private final List<Long> program = new ArrayList<>();

    private Seccomp() {}

    static void enforce() {
        Seccomp filter = new Seccomp();
        filter.add(LOAD, 0, 0, ARCHITECTURE_OFFSET);
        filter.add(IF_EQUAL, 1, 0, ARCHITECTURE);
        filter.add(RETURN, 0, 0, NOT_PERMITTED);
        filter.add(LOAD, 0, 0, NUMBER_OFFSET);
        filter.refuse(IF_AT_LEAST, FIRST_X32_CALL, NOT_PERMITTED);
        for (Call call : Call.values()) {
            filter.refuse(IF_EQUAL, IS_ARM ? call.onArm : call.onIntel, NOT_PERMITTED);
        }
        // A filter cannot see this call's flags. Told that it does not exist, the C library uses the older one.
        filter.refuse(IF_EQUAL, CLONE3, NO_SUCH_CALL);
        filter.allowOnlyIf(CLONE, IF_ANY_BIT, CLONE_THREAD);
        filter.allowOnlyIf(TGKILL, IF_EQUAL, (int) ProcessHandle.current().pid());
        filter.add(RETURN, 0, 0, ALLOW);
        long described = Libc.address(filter.program.size(), Libc.address(Longs.toArray(filter.program)));
        Libc.call("filter system calls", "prctl", PR_SET_SECCOMP, MODE_FILTER, described);
    }

    private void refuse(int test, int number, int verdict) {
        add(test, 0, 1, number);
        add(RETURN, 0, 0, verdict);
    }

    private void allowOnlyIf(int number, int test, int firstArgument) {
        add(IF_EQUAL, 0, 4, number);
        add(LOAD, 0, 0, FIRST_ARGUMENT_OFFSET);
        add(test, 0, 1, firstArgument);
        add(RETURN, 0, 0, ALLOW);
        add(RETURN, 0, 0, NOT_PERMITTED);
    }

    private void add(int operation, long skipIfTrue, long skipIfFalse, long operand) {
        program.add(operation | skipIfTrue << 16 | skipIfFalse << 24 | operand << 32);
    }
}

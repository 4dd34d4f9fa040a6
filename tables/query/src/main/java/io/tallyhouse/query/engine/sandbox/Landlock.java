package io.tallyhouse.query.engine.sandbox;

import java.nio.file.Files;
import java.nio.file.Path;

/** Has Linux refuse this thread, and whatever it becomes, every path but those allowed. It needs no privilege. */
final class Landlock {
    private static final long CREATE_RULESET = 444;
    private static final long ADD_RULE = 445;
    private static final long RESTRICT_SELF = 446;
    private static final long ASK_VERSION = 1;
    private static final long PATH_BENEATH = 1;
    private static final long O_PATH_CLOEXEC = 0x280000;

    private static final long EXECUTE = 1;
    private static final long WRITE_FILE = 1 << 1;
    private static final long READ_FILE = 1 << 2;
    private static final long READ_DIR = 1 << 3;
    private static final long REMOVE = 1 << 4 | 1 << 5;
    private static final long MAKE_DIR_OR_FILE = 1 << 7 | 1 << 8;
    private static final long TRUNCATE = 1 << 14;

    /** Linux 6.2, the first that can refuse to truncate a file. */
    private static final int LEAST_VERSION = 3;

    private static final long EVERY_RIGHT = (TRUNCATE << 1) - 1;

    private final int ruleset;

    Landlock() {
        int version = Libc.call("use Landlock", "syscall", CREATE_RULESET, 0, 0, ASK_VERSION);
        if (version < LEAST_VERSION) {
            throw new IllegalStateException("Landlock is version " + version + ", and needs Linux 6.2 or later");
        }
        ruleset = Libc.call("use Landlock", "syscall", CREATE_RULESET, Libc.address(EVERY_RIGHT), Long.BYTES);
    }

    void allowReading(Path path) {
        if (Files.exists(path)) {
            allow(path, EXECUTE | READ_FILE | (Files.isDirectory(path) ? READ_DIR : 0));
        }
    }

    /** No links and no devices, so the worker finds only plain files there. */
    void allowWriting(Path directory) {
        allow(directory, READ_FILE | READ_DIR | WRITE_FILE | TRUNCATE | REMOVE | MAKE_DIR_OR_FILE);
    }

    void enforce() {
        Libc.call("enforce Landlock", "syscall", RESTRICT_SELF, ruleset);
    }

    private void allow(Path path, long rights) {
        int descriptor = Libc.call("open " + path, "open", Libc.address(path.toString()), O_PATH_CLOEXEC);
        Libc.call("allow " + path, "syscall", ADD_RULE, ruleset, PATH_BENEATH, Libc.address(rights, descriptor));
        Libc.call("close " + path, "close", descriptor);
    }
}

package io.tallyhouse.bench.faults;

import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import io.tallyhouse.cli.local.ClusterFile;
import io.tallyhouse.cli.local.LocalCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Gives one node's process a wrong clock, or a slow, hung or full disk, and leaves the machine alone. It needs Linux and a C
 * compiler, for the library {@code impairments.c}, which reads these controls from a shared file.
 */
public final class Impairments {
    private enum Control {
        CLOCK_STEP_SECONDS,
        SYNC_DELAY_MICROS,
        SPACE_IS_LIMITED,
        FREE_BYTES,
        SYNCS_HANG,
        READS_HANG
    }

    private final Path controls;

    private Impairments(Path controls) {
        this.controls = controls;
    }

    /** Takes effect when the node next starts. */
    public static Impairments install(LocalCluster cluster, ClusterFile.Entry node) throws IOException {
        return install(Path.of(node.dir()), variables -> cluster.setEnvironment(node.id(), variables));
    }

    /** For the process that is started with the variables given to {@code environment}. */
    public static Impairments install(Path disk, Consumer<Map<String, String>> environment) throws IOException {
        Path library = disk.resolveSibling("impairments.so");
        if (!Files.exists(library)) {
            Path source = disk.resolveSibling("impairments.c");
            Resources.asByteSource(Resources.getResource(Impairments.class, "impairments.c"))
                    .copyTo(MoreFiles.asByteSink(source));
            Machine.run("cc", "-O2", "-shared", "-fPIC", "-o", library.toString(), source.toString(), "-ldl");
        }
        Path controls = Files.write(
                disk.resolveSibling(disk.getFileName() + ".controls"), new byte[Control.values().length * Long.BYTES]);
        environment.accept(Map.of(
                "LD_PRELOAD", library.toString(),
                "TALLYHOUSE_IMPAIRMENTS", controls.toString(),
                "TALLYHOUSE_IMPAIRED_DISK", disk.toString()));
        return new Impairments(controls);
    }

    public void delaySyncs(Duration delay) throws IOException {
        set(Control.SYNC_DELAY_MICROS, TimeUnit.MICROSECONDS.convert(delay));
    }

    public void clear() throws IOException {
        set(Control.CLOCK_STEP_SECONDS, 0);
        set(Control.SYNC_DELAY_MICROS, 0);
        set(Control.SPACE_IS_LIMITED, 0);
        set(Control.SYNCS_HANG, 0);
        set(Control.READS_HANG, 0);
    }

    /** What hangs goes on after {@link #clear}. */
    public void hangDisk(boolean readsToo) throws IOException {
        set(Control.SYNCS_HANG, 1);
        set(Control.READS_HANG, readsToo ? 1 : 0);
    }

    public void stepClock(Duration step) throws IOException {
        set(Control.CLOCK_STEP_SECONDS, step.toSeconds());
    }

    /** Deleting a file makes room again. */
    public void fillDisk(long freeBytes) throws IOException {
        set(Control.FREE_BYTES, freeBytes);
        set(Control.SPACE_IS_LIMITED, 1);
    }

    @SuppressWarnings("EnumOrdinal") // The order is that of the library's struct.
    private void set(Control control, long value) throws IOException {
        try (FileChannel file = FileChannel.open(controls, StandardOpenOption.WRITE)) {
            file.write(
                    ByteBuffer.allocate(Long.BYTES)
                            .order(ByteOrder.nativeOrder())
                            .putLong(0, value),
                    (long) control.ordinal() * Long.BYTES);
        }
    }
}

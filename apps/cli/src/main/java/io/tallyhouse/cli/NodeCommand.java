package io.tallyhouse.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.runtime.Scheduling;
import io.tallyhouse.runtime.priority.LongWorkPriority;
import io.tallyhouse.server.JitGuard;
import io.tallyhouse.server.Node;
import io.tallyhouse.server.NodeLog;
import io.tallyhouse.server.config.NodeConfig;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import org.rocksdb.NativeLibraryLoader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "node", description = "Run one node in the foreground, until SIGTERM, Ctrl-C or its removal.")
final class NodeCommand implements Subcommand {
    private static final Duration STOP_LIMIT = Duration.ofSeconds(28);

    @Option(names = "--config", required = true, paramLabel = "F", description = "See docs/reference/operations.md.")
    Path configFile;

    @Option(
            names = "--vouch",
            description = "Promise that this node's disk is no old copy, so that it serves without hearing from a peer"
                    + " that is gone for good. If that is untrue, acknowledged writes can be lost.")
    boolean vouch;

    /** A pipe closes however its owner dies, so a temporary cluster leaves no process behind. */
    @Option(names = "--until-input-ends", hidden = true)
    boolean untilInputEnds;

    private final CountDownLatch finished = new CountDownLatch(1);
    private volatile int exitCode = 1;

    @Override
    public Integer call() throws Exception {
        JitGuard.require();
        NodeConfig config = NodeConfig.read(configFile);
        NodeLog.configure(config);
        Logger log = LoggerFactory.getLogger(Node.class);
        Thread.setDefaultUncaughtExceptionHandler((thread, bug) -> log.error("Thread {} died", thread, bug));

        loadRocksDb();
        // Every thread started from here on inherits this, and those with long tasks give it up.
        Scheduling.PROMPT.applyToThisThread();
        LongWorkPriority.watch(yields -> log.info(
                yields
                        ? "Long work yields its cores to short work"
                        : "Long work stops yielding, since the cores stay full"));

        Thread main = Thread.currentThread();
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(main)));
        if (untilInputEnds) {
            Thread.ofPlatform().daemon().start(NodeCommand::exitWhenInputEnds);
        }
        try (Node node = new Node(config)) {
            node.run(vouch);
            exitCode = 0;
        } catch (InterruptedException told) {
            if (told.getSuppressed().length > 0) {
                log.error("Stopped, but not cleanly", told);
            } else {
                log.info("Stopped");
                exitCode = 0;
            }
        } finally {
            finished.countDown();
        }
        return exitCode;
    }

    /** Left to itself, RocksDB unpacks its library into a temporary file that a killed node never deletes. */
    private static void loadRocksDb() throws IOException {
        Path scratch = Files.createTempDirectory("tallyhouse");
        try {
            NativeLibraryLoader.getInstance().loadLibrary(scratch.toString());
        } finally {
            MoreFiles.deleteRecursively(scratch, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private void stop(Thread main) {
        main.interrupt();
        var _ = Uninterruptibles.awaitUninterruptibly(finished, STOP_LIMIT);
        // Left to itself, the JVM would report a clean stop as death by a signal.
        Runtime.getRuntime().halt(exitCode);
    }

    private static void exitWhenInputEnds() {
        try {
            System.in.transferTo(OutputStream.nullOutputStream());
        } catch (IOException ended) {
            LoggerFactory.getLogger(Node.class).warn("Standard input broke", ended);
        }
        System.exit(0);
    }
}

package io.tallyhouse.cli.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.Resources;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.OperatingSystemMXBean;
import io.tallyhouse.server.config.NodeSettings;
import java.io.File;
import java.io.IOException;
import java.io.Reader;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** Starts, finds and stops the processes of one local cluster. */
final class NodeProcesses {
    /** Whether nodes outlive the process that starts them. */
    enum Lifetime {
        DETACHED,
        ATTACHED
    }

    private static final Duration STOP_LIMIT = Duration.ofSeconds(30);
    private static final Duration POLL = Duration.ofMillis(20);
    /** No process has it, whereas {@code kill} would take 0 or -1 to mean many. */
    private static final long NO_PID = Integer.MAX_VALUE;

    /** Unlike the path of its configuration, a process's working directory follows a rename. */
    private static final String RUNS_IN_ITS_DIRECTORY = "-Dtallyhouse.local";

    /** The default limits on requests in progress and on caches add up to nearly this. */
    private static final long MIN_HEAP_MB = 2048;

    private static final long MAX_HEAP_MB = 3072;

    private static final boolean HAS_PROC = Files.exists(Path.of("/proc/self/cwd"));

    private final ClusterLayout layout;
    private final Lifetime lifetime;
    private final List<String> jvmOptions;
    private final Map<String, Process> children = new ConcurrentHashMap<>();
    private final Map<String, Map<String, String>> environments = new ConcurrentHashMap<>();

    NodeProcesses(ClusterLayout layout, Lifetime lifetime, List<String> jvmOptions) {
        this.layout = layout;
        this.lifetime = lifetime;
        this.jvmOptions = List.copyOf(jvmOptions);
    }

    void setEnvironment(String node, Map<String, String> variables) {
        environments.put(node, Map.copyOf(variables));
    }

    void start(String node, List<String> options) throws IOException {
        List<String> command = new ArrayList<>();
        if (lifetime == Lifetime.DETACHED) {
            // Both replace themselves with the node, keeping the pid. Only Linux has the first.
            command.add(Files.isExecutable(Path.of("/usr/bin/setsid")) ? "/usr/bin/setsid" : "nohup");
        }
        List<String> nodes = layout.nodeIds();
        if (nodes.contains(node)) {
            command.addAll(CoreShares.prefix(nodes.indexOf(node), nodes.size()));
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        Resources.readLines(Resources.getResource(NodeProcesses.class, "jvm.options"), UTF_8).stream()
                .filter(line -> line.startsWith("-"))
                .forEach(command::add);
        command.addAll(shareOfMachine(nodes.size()));
        command.add(RUNS_IN_ITS_DIRECTORY);
        command.addAll(StartCache.jvmOptions());
        command.addAll(jvmOptions);
        Splitter.on(' ')
                .omitEmptyStrings()
                .split(System.getenv().getOrDefault("TALLYHOUSE_JAVA_OPTS", ""))
                .forEach(command::add);
        command.addAll(nodeArguments(node));
        command.addAll(options);

        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(layout.directory().toFile())
                .redirectErrorStream(true)
                .redirectOutput(
                        ProcessBuilder.Redirect.appendTo(layout.logFile(node).toFile()));
        // Not an argument: the JDK reads only the first page of another process's command line.
        builder.environment().putIfAbsent("GLIBC_TUNABLES", "glibc.malloc.hugetlb=1");
        builder.environment().put("CLASSPATH", absoluteClassPath());
        builder.environment().putAll(environments.getOrDefault(node, Map.of()));
        if (lifetime == Lifetime.DETACHED) {
            builder.redirectInput(new File("/dev/null"));
        } else {
            builder.command().add("--until-input-ends");
        }
        children.put(node, builder.start());
    }

    /** Goes by the command line, since a remembered pid may belong to a stranger by now. */
    Optional<ProcessHandle> find(String node) {
        Process child = children.get(node);
        if (child != null && child.isAlive()) {
            return Optional.of(child.toHandle());
        }
        return ProcessHandle.allProcesses()
                .filter(process -> isNode(process, node))
                .findAny();
    }

    long latestPid(String node) {
        Process child = children.get(node);
        return child != null ? child.pid() : find(node).map(ProcessHandle::pid).orElse(NO_PID);
    }

    /** Asks them all to stop, and kills those that do not. */
    void stop(Collection<String> nodes) {
        nodes.forEach(node -> find(node).ifPresent(ProcessHandle::destroy));
        long deadlineNanos = System.nanoTime() + STOP_LIMIT.toNanos();
        for (String node : nodes) {
            for (Optional<ProcessHandle> process = find(node); process.isPresent(); process = find(node)) {
                if (System.nanoTime() - deadlineNanos > 0) {
                    process.get().destroyForcibly();
                }
                Uninterruptibles.sleepUninterruptibly(POLL);
            }
        }
    }

    /** Those that were given this node's file, even if another directory has taken its path since. */
    List<Long> pidsStartedAs(String node) {
        return ProcessHandle.allProcesses()
                .filter(process -> Collections.indexOfSubList(arguments(process), nodeArguments(node)) >= 0
                        || isGivenACopyOfTheFile(process, node))
                .map(ProcessHandle::pid)
                .toList();
    }

    /** A relative path has followed its directory, so only the cluster's secret shows whose file it is. */
    private boolean isGivenACopyOfTheFile(ProcessHandle process, String node) {
        return configFiles(process, node)
                .filter(file -> !file.isAbsolute())
                .flatMap(file -> secretIn(asSeenBy(process, file)).stream())
                .anyMatch(secret -> secretIn(layout.configFile(node)).equals(Optional.of(secret)));
    }

    private static Optional<String> secretIn(Path configFile) {
        try (Reader text = Files.newBufferedReader(configFile)) {
            Properties settings = new Properties();
            settings.load(text);
            return Optional.ofNullable(settings.getProperty(NodeSettings.CLUSTER_SECRET.key()));
        } catch (IOException goneOrAnothers) {
            return Optional.empty();
        }
    }

    private List<String> nodeArguments(String node) {
        return List.of(
                "io.tallyhouse.cli.Main",
                "node",
                "--config",
                layout.configFile(node).toString());
    }

    private static List<String> arguments(ProcessHandle process) {
        return process.info().arguments().map(List::of).orElse(List.of());
    }

    private boolean isNode(ProcessHandle process, String node) {
        return configFiles(process, node)
                .map(file -> HAS_PROC && arguments(process).contains(RUNS_IN_ITS_DIRECTORY) ? file.getFileName() : file)
                .anyMatch(file -> isInDirectory(process, file));
    }

    private static Stream<Path> configFiles(ProcessHandle process, String node) {
        List<String> arguments = arguments(process);
        // Any of our main classes will do, so that an upgraded clone can stop the release before it.
        int command = arguments.indexOf("node");
        boolean isOurs = command > 0 && arguments.get(command - 1).startsWith("io.tallyhouse.");
        return arguments.stream()
                .filter(argument -> isOurs && argument.endsWith(node + ".properties"))
                .map(argument -> Path.of(argument.replaceFirst("^--config=", "")));
    }

    private static Path asSeenBy(ProcessHandle process, Path path) {
        return Path.of("/proc", Long.toString(process.pid()), "cwd").resolve(path);
    }

    /** A node that was started by hand may have been given a link, or a relative path. */
    private boolean isInDirectory(ProcessHandle process, Path path) {
        try {
            return asSeenBy(process, path).resolveSibling(".").toRealPath().equals(layout.directory());
        } catch (IOException goneOrAnothers) {
            return false;
        }
    }

    /** Sized for the whole machine, each node's thread pools would wake one another more than they would work. */
    private static List<String> shareOfMachine(int nodes) {
        int cores = Math.max(2, Runtime.getRuntime().availableProcessors() / nodes);
        return List.of(
                "-Xms" + heapMb(nodes) + "m",
                "-Xmx" + heapMb(nodes) + "m",
                "-XX:+AlwaysPreTouch",
                "-XX:ActiveProcessorCount=" + cores,
                "-Djdk.virtualThreadScheduler.parallelism=" + Math.max(4, cores / 2));
    }

    /** The heaps share a third of the memory; the rest is for RocksDB, the page cache and the clients. */
    private static long heapMb(int nodesOnMachine) {
        long memoryMb =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() >> 20;
        return Math.clamp(memoryMb / 3 / nodesOnMachine, MIN_HEAP_MB, MAX_HEAP_MB);
    }

    private static String absoluteClassPath() {
        return String.join(
                File.pathSeparator,
                Splitter.on(File.pathSeparator)
                        .omitEmptyStrings()
                        .splitToStream(System.getProperty("java.class.path"))
                        .map(entry -> new File(entry).getAbsolutePath())
                        .toList());
    }
}

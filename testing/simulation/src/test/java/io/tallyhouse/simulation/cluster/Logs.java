package io.tallyhouse.simulation.cluster;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.classic.spi.ThrowableProxyUtil;
import ch.qos.logback.core.UnsynchronizedAppenderBase;
import io.tallyhouse.simulation.world.World;
import java.util.Optional;
import org.slf4j.LoggerFactory;

/** Puts what the code under test logs into its run's trace. An error that no fault explains ends the run. */
public final class Logs {
    private static final InheritableThreadLocal<Logs> OF_THREAD = new InheritableThreadLocal<>();
    private static final Logger ROOT = (Logger) LoggerFactory.getLogger(Logger.ROOT_LOGGER_NAME);

    static {
        var appender = new UnsynchronizedAppenderBase<ILoggingEvent>() {
            @Override
            protected void append(ILoggingEvent event) {
                Optional.ofNullable(OF_THREAD.get()).ifPresent(logs -> logs.logged(event));
            }
        };
        appender.start();
        ROOT.detachAppender("console");
        ROOT.addAppender(appender);
        ROOT.setLevel(Level.toLevel(System.getProperty("log.level"), Level.ERROR));
        ((Logger) LoggerFactory.getLogger("io.microraft"))
                .setLevel(Level.toLevel(System.getProperty("raft.log.level"), Level.ERROR));
    }

    private final World world;
    private NodeProcess running;

    /** Takes the logs of this thread, and of the threads that it starts. */
    Logs(World world) {
        this.world = world;
        OF_THREAD.set(this);
    }

    void running(NodeProcess process) {
        running = process;
    }

    private void logged(ILoggingEvent event) {
        if (!running.isAlive()) {
            return;
        }
        String text = running.id() + ": " + event.getFormattedMessage()
                + (event.getThrowableProxy() == null
                        ? ""
                        : "\n" + ThrowableProxyUtil.asString(event.getThrowableProxy()));
        world.note(text);
        if (event.getLevel() == Level.ERROR && !(text.contains("damaged") && running.mayHaveDamage())) {
            world.violated("an error was logged by " + text);
        }
    }
}

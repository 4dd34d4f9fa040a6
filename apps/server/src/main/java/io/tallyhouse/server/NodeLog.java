package io.tallyhouse.server;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.LoggerContext;
import ch.qos.logback.classic.encoder.JsonEncoder;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.OutputStreamAppender;
import io.tallyhouse.server.config.NodeConfig;
import io.tallyhouse.server.config.NodeSettings;
import org.slf4j.LoggerFactory;

/** Applies a node's settings to the log that logback.xml sets up. */
public final class NodeLog {
    private NodeLog() {}

    public static void configure(NodeConfig config) {
        LoggerContext logging = (LoggerContext) LoggerFactory.getILoggerFactory();
        logging.getLogger("io.tallyhouse").setLevel(config.settings().get(NodeSettings.LOG_LEVEL));
        if (config.settings().get(NodeSettings.LOG_JSON)) {
            var output = (OutputStreamAppender<ILoggingEvent>)
                    logging.getLogger(Logger.ROOT_LOGGER_NAME).getAppender("stderr");
            output.setEncoder(jsonLines(logging));
        }
    }

    private static JsonEncoder jsonLines(LoggerContext logging) {
        JsonEncoder encoder = new JsonEncoder();
        encoder.setContext(logging);
        encoder.setWithFormattedMessage(true);
        encoder.setWithMessage(false);
        encoder.setWithArguments(false);
        encoder.setWithContext(false);
        encoder.setWithMDC(false);
        encoder.setWithNanoseconds(false);
        encoder.setWithSequenceNumber(false);
        encoder.start();
        return encoder;
    }
}

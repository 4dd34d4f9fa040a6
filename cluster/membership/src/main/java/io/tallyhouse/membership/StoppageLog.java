package io.tallyhouse.membership;

import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs why this node's parts are stopped, whenever that has changed and stayed so for a round. */
final class StoppageLog {
    private static final Logger LOG = LoggerFactory.getLogger(StoppageLog.class);

    private List<String> lastRound = List.of();
    private List<String> logged = List.of();

    void runRound(List<String> explanations) {
        if (explanations.equals(lastRound) && !explanations.equals(logged)) {
            explanations.forEach(explanation -> LOG.warn("Not serving: {}", explanation));
            if (explanations.isEmpty()) {
                LOG.info("No part is stopped any more");
            }
            logged = explanations;
        }
        lastRound = explanations;
    }
}

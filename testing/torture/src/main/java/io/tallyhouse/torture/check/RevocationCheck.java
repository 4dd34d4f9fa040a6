package io.tallyhouse.torture.check;

import io.tallyhouse.torture.history.HistoryEvent.Revoked;
import io.tallyhouse.torture.history.HistoryEvent.Used;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** One credential works until it is revoked, and not a minute after. */
record RevocationCheck(Revoked revoked, List<Used> uses, Consumer<Violation> report) {
    private static final long GRACE_US = TimeUnit.MINUTES.toMicros(1);

    void run() {
        for (Used use : uses) {
            boolean served = use.status() == 200 || use.status() == 404;
            boolean refused = use.status() == 401 || use.status() == 403;
            if ((served && isLate(use, revoked)) || (refused && use.span().isBefore(revoked.span()))) {
                report.accept(Promise.REVOKED.brokenBy("%s, beside %s", use, revoked));
            }
        }
    }

    static boolean isLate(Used use, Revoked revoked) {
        return use.span().beginUs() > revoked.span().endUs() + GRACE_US;
    }
}

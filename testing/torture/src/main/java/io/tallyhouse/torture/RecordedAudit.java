package io.tallyhouse.torture;

import io.tallyhouse.client.CheckTotals;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.torture.history.History;
import java.io.PrintWriter;
import java.net.URI;
import java.util.List;
import java.util.Locale;

/** The same as {@code tallyhouse check}, with its problems in the record. */
final class RecordedAudit {
    private RecordedAudit() {}

    static void run(List<URI> nodes, String adminToken, History history, PrintWriter out) {
        try (Tallyhouse house = Tallyhouse.connect(nodes)) {
            CheckTotals totals =
                    house.admin(adminToken).check(problem -> history.unexpected("the audit found " + problem));
            out.printf(
                    Locale.ROOT,
                    "Audited %,d tables and %,d objects: %,d problems%n",
                    totals.tables(),
                    totals.objects(),
                    totals.problemCount());
        }
    }
}

package io.tallyhouse.bench;

import com.google.common.base.Preconditions;
import com.google.common.base.Stopwatch;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.bench.load.Workload;
import io.tallyhouse.bench.scale.MeteredMonth;
import io.tallyhouse.catalog.protocol.Metered;
import io.tallyhouse.client.MeteredUsage;
import java.io.PrintWriter;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "invoice",
        sortOptions = false,
        description = "Seed a month in which every tenant is busy in every hour, and time the call that sums it.",
        footerHeading = "%nExample:%n",
        footer = "  tallyhouse bench invoice --tenants 400 --json invoice.json")
final class InvoiceBench extends Benchmark {
    private static final int CALLS = 5;

    @Option(names = "--tenants", paramLabel = "N", description = "How many (default: ${DEFAULT-VALUE}).")
    int tenants = 4000;

    @Option(names = "--days", paramLabel = "N", description = "The month's length (default: ${DEFAULT-VALUE}).")
    int days = 31;

    /** @param millis of each call, the first and coldest first */
    record InvoiceReport(int tenants, int days, List<Long> millis, int wrongCalls) implements Report {
        @Override
        public boolean passed() {
            return wrongCalls == 0;
        }

        @Override
        public void print(PrintWriter out) {
            out.printf(
                    Locale.ROOT,
                    "An invoice of %,d tenants and %d days took %s ms; %d were wrong%n",
                    tenants,
                    days,
                    millis,
                    wrongCalls);
        }
    }

    @Override
    Workload workload() {
        Preconditions.checkArgument(!given.isNamed(), "it makes up usage, so it runs only on a cluster of its own");
        Preconditions.checkArgument(
                tenants > 0 && days > 0 && days < Metered.KEPT_DAYS, "give a tenant, and 1 to 399 days");
        return new Workload(1, 1, 0, 1, 1, 0, 2, 2, 1, 0, 1, 0, 86_400, 0);
    }

    @Override
    Report run(Target target, Workload workload) {
        LocalDate end = LocalDate.now(ZoneOffset.UTC);
        MeteredMonth month = new MeteredMonth(end.minusDays(days), days);
        month.seed(target, tenants);
        MeteredUsage.Period period = new MeteredUsage.Period(month.start().toString(), end.toString(), "period");
        List<Long> millis = new ArrayList<>();
        int wrongCalls = 0;
        for (int call = 0; call < CALLS; call++) {
            Stopwatch watch = Stopwatch.createStarted();
            List<MeteredUsage> invoice = target.admin().metering(period).toList();
            millis.add(watch.elapsed().toMillis());
            wrongCalls += invoice.size() == tenants && invoice.stream().allMatch(month::isRight) ? 0 : 1;
        }
        return new InvoiceReport(tenants, days, millis, wrongCalls);
    }
}

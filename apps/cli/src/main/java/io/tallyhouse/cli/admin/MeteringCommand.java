package io.tallyhouse.cli.admin;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.ClusterConnection;
import io.tallyhouse.client.MeteredUsage;
import io.tallyhouse.client.http.RestJson;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "metering",
        description = "Show what tenants have used, for billing, as the operator.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  tallyhouse metering --from 2027-01 --to 2027-02 --by period --csv --dir /tmp/warehouse > january.csv",
            "  tallyhouse metering --tenant acme --dir /tmp/warehouse"
        })
public final class MeteringCommand extends ClientCommand {
    @Mixin
    ClusterConnection connection = new ClusterConnection();

    @Option(names = "--tenant", paramLabel = "NAME", description = "Only this tenant.")
    @Nullable
    String tenant;

    @Option(
            names = "--from",
            paramLabel = "TIME",
            description = "A month, day or whole hour of UTC (default: this month).")
    @Nullable
    String from;

    @Option(names = "--to", paramLabel = "TIME", description = "The first to leave out.")
    @Nullable
    String to;

    @Option(
            names = "--by",
            paramLabel = "SPAN",
            description = "A line for each hour (the default), each day, or the whole period.")
    String by = "hour";

    @Option(names = "--csv", description = "Print CSV with a header.")
    boolean csv;

    @Override
    public Integer call() throws IOException, InterruptedException {
        MeteredUsage.Period period = new MeteredUsage.Period(from, to, by);
        connection.asAdmin(admin -> {
            Stream<MeteredUsage> lines = tenant == null ? admin.metering(period) : admin.metering(tenant, period);
            if (csv) {
                MeteredUsage blank = new MeteredUsage("", 0, "", 0, BigInteger.ZERO, 0, 0, 0, 0, BigDecimal.ZERO, 0);
                printRow(RestJson.MAPPER.valueToTree(blank).propertyStream().map(Map.Entry::getKey));
                lines.forEach(line -> printRow(RestJson.MAPPER
                        .valueToTree(line)
                        .valueStream()
                        .map(cell -> cell.isBigDecimal() ? cell.decimalValue().toPlainString() : cell.asText())));
            } else {
                lines.forEach(this::print);
            }
        });
        return 0;
    }

    /** No tenant's name needs quotes. */
    private void printRow(Stream<String> cells) {
        printLine(cells.collect(Collectors.joining(",")));
    }
}

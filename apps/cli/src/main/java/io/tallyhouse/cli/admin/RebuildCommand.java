package io.tallyhouse.cli.admin;

import com.google.common.collect.Lists;
import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.ClusterConnection;
import io.tallyhouse.cli.ExitCodes;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.Admin.PartRebuild;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.membership.PartNames;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "rebuild",
        description =
                "Show how stopped parts would go on from the best copies left, and with --confirm make them. This can lose acknowledged writes.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {"  tallyhouse rebuild --dir /tmp/warehouse", "  tallyhouse rebuild --confirm --dir /tmp/warehouse"})
public final class RebuildCommand extends ClientCommand {
    private static final String WARNING = """
            Whatever was acknowledged after those times may be lost: commits, uploads, tables, tenants and secrets.
            Drops, deletions, suspensions and revocations since then may be undone; make them again afterwards.
            No snapshot, table or tenant id will be issued twice.""";

    private static final String SUSPENSION = """
            So each tenant whose home shard may have lost writes is suspended. Repeat its revocations, and then run
            `tallyhouse tenant resume NAME`. If nobody's access has ended since those times, rebuild with --resume.""";

    private record Copy(List<String> sources, List<String> unheard) {}

    @Mixin
    ClusterConnection connection;

    @Option(names = "--confirm", description = "Accept the loss and rebuild. Without it, nothing changes.")
    boolean confirmed;

    @Option(
            names = "--resume",
            description = "Suspend no tenant, though secrets that were revoked since those times then work again.")
    boolean resume;

    @Override
    public Integer call() throws IOException {
        PrintWriter out = spec.commandLine().getOut();
        try (Tallyhouse house = connection.open()) {
            Admin admin = house.admin(connection.cluster.adminToken());
            List<PartRebuild> plan = admin.planRebuild();
            if (plan.isEmpty()) {
                List<String> stopped = admin.cluster().stopped();
                stopped.forEach(out::println);
                out.println(
                        stopped.isEmpty()
                                ? "No part is stopped, so there is nothing to rebuild."
                                : "There is no copy to go on from yet. Start every node that you can, and try again.");
                return stopped.isEmpty() ? 0 : ExitCodes.FAILED;
            }
            plan.stream()
                    .collect(Collectors.groupingBy(
                            part -> new Copy(part.sources(), part.unheard()), LinkedHashMap::new, Collectors.toList()))
                    .forEach((copy, parts) -> out.println(describe(copy, parts)));
            out.println();
            out.println(WARNING);
            if (!resume && plan.stream().anyMatch(part -> part.part().startsWith("shard"))) {
                out.println(SUSPENSION);
            }
            out.println();
            if (!confirmed) {
                out.println("Nothing has changed. If no newer disk can be put back, run this again with --confirm.");
                return ExitCodes.FAILED;
            }
            List<String> rebuilt = Lists.transform(admin.rebuild(plan, resume), PartRebuild::part);
            List<String> serving = plan.stream()
                    .map(PartRebuild::part)
                    .filter(part -> !rebuilt.contains(part))
                    .toList();
            if (!serving.isEmpty()) {
                out.println("Serving again already, and left alone: %s.".formatted(PartNames.together(serving)));
            }
            if (!rebuilt.isEmpty()) {
                out.print("Rebuilt %s. ".formatted(PartNames.together(rebuilt)));
            }
            out.println("Once `tallyhouse status` finds all well, run `tallyhouse check` to find lost files.");
            return 0;
        }
    }

    private static String describe(Copy copy, List<PartRebuild> parts) {
        LongSummaryStatistics lastWrites =
                parts.stream().mapToLong(PartRebuild::lastWriteMs).summaryStatistics();
        String when = lastWrites.getMin() == lastWrites.getMax()
                ? "at " + time(lastWrites.getMin())
                : "between " + time(lastWrites.getMin()) + " and " + time(lastWrites.getMax());
        String unheard = copy.unheard().isEmpty()
                ? ""
                : " There was no answer from %s, where a better copy may be."
                        .formatted(String.join(", ", copy.unheard()));
        String source = copy.sources().isEmpty()
                ? "from nothing, since no copy is left"
                : "from the copy on %s, last written %s".formatted(String.join(", ", copy.sources()), when);
        return "%s: %s.%s".formatted(PartNames.together(Lists.transform(parts, PartRebuild::part)), source, unheard);
    }

    private static String time(long epochMs) {
        return epochMs == 0 ? "an unknown time" : Instant.ofEpochMilli(epochMs).toString();
    }
}

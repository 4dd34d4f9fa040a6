package io.tallyhouse.cli.tables;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.TenantOptions;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "tag",
        description = "Name snapshots, which keeps them past expiry.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  tallyhouse tag create web.views friday --snapshot 7",
            "  tallyhouse table restore web.views --tag friday"
        })
public final class TagCommand extends ClientCommand {
    @Mixin
    TenantOptions options;

    @Command(description = "Tag a snapshot, by default the head.")
    void create(
            @Parameters(paramLabel = TABLE) String name,
            @Parameters(paramLabel = "TAG") String tag,
            @Mixin SnapshotOptions snapshot,
            @Option(
                            names = "--replace",
                            description = "Move the tag if it exists, so that its old snapshot can expire.")
                    boolean replace)
            throws IOException, InterruptedException {
        options.onTable(name, table -> {
            long snapshotId = snapshot.id(table);
            long tagged = table.tags().list().getOrDefault(tag, snapshotId);
            if (tagged != snapshotId && !replace) {
                throw Failure.ALREADY_EXISTS.because(
                        "the tag %s keeps snapshot %d; --replace moves it".formatted(tag, tagged));
            }
            if (replace) {
                table.tags().create(tag, snapshotId);
            } else {
                // Another may have made it since the look above.
                table.tags().createIfAbsent(tag, snapshotId);
            }
            printSnapshotId(snapshotId);
        });
    }

    @Command(description = "Show each tag's snapshot id.")
    void list(@Parameters(paramLabel = TABLE) String name) throws IOException, InterruptedException {
        options.onTable(name, table -> print(table.tags().list()));
    }

    @Command(description = "Drop a tag, so that its snapshot can expire.")
    void drop(@Parameters(paramLabel = TABLE) String name, @Parameters(paramLabel = "TAG") String tag)
            throws IOException, InterruptedException {
        options.onTable(name, table -> table.tags().drop(tag));
    }
}

package io.tallyhouse.cli.tables;

import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.TenantOptions;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.ContentFile;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "commit",
        description = "Add and remove a table's files in one snapshot.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  tallyhouse commit web.views --add files.jsonl",
            "  tallyhouse commit web.views --operation overwrite --base 7 \\",
            "      --add files.jsonl --remove s3://tallyhouse/UUID/data/old.parquet"
        })
public final class CommitCommand extends ClientCommand {
    enum Operation {
        APPEND,
        OVERWRITE,
        DELETE,
        REPLACE
    }

    @Mixin
    TenantOptions options;

    @Parameters(paramLabel = TABLE)
    String name;

    @Option(
            names = "--operation",
            paramLabel = "O",
            description = "append (the default), overwrite, delete or replace.")
    Operation operation = Operation.APPEND;

    @Option(names = "--add", paramLabel = "FILE", description = "The output of `write`; - is standard input.")
    @Nullable
    Path added;

    @Option(names = "--remove", paramLabel = "PATH", description = "A file's path. May be repeated.")
    List<String> removed = new ArrayList<>();

    @Option(names = "--base", paramLabel = "ID", description = "Land only if this snapshot is still the head.")
    @Nullable
    Long base;

    @Option(names = "--read", paramLabel = "ID", description = "Land over later commits, unless they conflict.")
    @Nullable
    Long read;

    @Option(
            names = "--key",
            paramLabel = "UUID",
            description = "Resend a commit whose outcome was unknown, with the key that its error gave.")
    @Nullable
    UUID key;

    @Override
    public Integer call() throws IOException, InterruptedException {
        if (operation == Operation.APPEND && !removed.isEmpty()) {
            throw Failure.INVALID.because("an append removes nothing; choose another --operation");
        }
        options.onTable(name, table -> printSnapshotId(table.commit(commit(table))));
        return 0;
    }

    private Commit commit(Table table) throws IOException {
        List<ContentFile<?>> files = added == null ? List.of() : FileLines.read(added, table);
        Commit commit = switch (operation) {
            case APPEND -> Commit.append(files);
            case OVERWRITE -> Commit.overwrite(files, removed);
            case DELETE -> Commit.delete(files, removed);
            case REPLACE -> Commit.replace(files, removed);
        };
        commit = base == null ? commit : commit.onBase(base);
        commit = read == null ? commit : commit.readAt(read);
        return key == null ? commit : commit.withKey(key);
    }
}

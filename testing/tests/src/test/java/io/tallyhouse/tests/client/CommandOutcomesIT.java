package io.tallyhouse.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.common.collect.ObjectArrays;
import com.google.common.io.MoreFiles;
import io.tallyhouse.client.Commit;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A command does what was typed, and its exit code and advice are true of what it did. */
class CommandOutcomesIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1).with("ingest.batch-ms", 10);

    @TempDir
    Path files;

    @AutoClose
    private CuttableProxy relay;

    private Tenant tenant;
    private Table table;
    private Path events;

    @BeforeEach
    void signIn() throws IOException {
        TenantCredentials credentials = CLUSTER.newTenant();
        tenant = CLUSTER.client().tenant(credentials);
        table = Clicks.create(tenant, "t");
        relay = new CuttableProxy(CLUSTER.nodes().getFirst().url());
        Files.write(files.resolve("tenant.json"), RestJson.write(credentials));
        events = Files.writeString(files.resolve("events"), "{\"id\": 1}\n{\"id\": 2}\n");
    }

    @Test
    void ingestKeepsAPartsKeyUntilAnAnswerSettlesIt() {
        relay.at("/events", relay::cutAndLoseReply);
        CommandRun first = run("ingest app.t --part-chars=1", events);
        first.failsWith(5, "--skip 0 --key ");
        String advice = first.err().substring(first.err().indexOf("--skip")).strip();

        run("ingest app.t --part-chars=1 " + advice, events).failsWith(5, advice);
        relay.at("", () -> {});
        run("ingest app.t --part-chars=100 " + advice, events).failsWith(5, advice);
        run("ingest app.t --part-chars=1 " + advice, events).lines();

        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    void anImportWhoseReplyWasLostIsNotMadeTwice() {
        exportTwoRows();
        Object[] places = {files.resolve("out"), "--progress-dir", files.resolve("progress")};

        relay.at("/commits", relay::cutAndLoseReply);
        run("import app.t", places).failsWith(5, "run the same command again");
        table.updateSchema(schema -> schema.addColumn("meanwhile", Types.LongType.get()));
        relay.at("", () -> {});
        Object[] inside = {files.resolve("out/part-00000.parquet"), places[1], places[2]};
        run("import app.t", inside).failsWith(1, "an unfinished import from another source");
        assertThat(run("import app.t", places).json().required("resumed-files").asInt())
                .isOne();
        run("import app.t", places).failsWith(1, "1 of the 1 files were already imported, in snapshot 2");
        run("import app.t", inside).failsWith(1, "already imported");
        run("import app.t", places[0], places[1], files.resolve("elsewhere")).failsWith(1, "already imported");
        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrder(1L, 2L, 1L, 2L);

        run("import app.t --again", places).lines();
        assertThat(Clicks.readIds(table)).hasSize(6);

        table.commit(Commit.delete(List.of(), table.files().paths())
                .onBase(table.head().snapshotId()));
        AtomicBoolean isFirst = new AtomicBoolean(true);
        relay.at("/commits", () -> {
            if (isFirst.getAndSet(false)) {
                table.updateSchema(schema -> schema.addColumn("at_last", Types.LongType.get()));
            }
        });
        run("import app.t", places[0], places[1], files.resolve("afresh")).lines();
        assertThat(Clicks.readIds(table)).hasSize(2);
    }

    @Test
    void anImportIsRefusedIfItsColumnsWereReplacedMeanwhile() {
        exportTwoRows();
        relay.at(
                "/credentials",
                () -> table.updateSchema(
                        schema -> schema.deleteColumn("name").addColumn("title", Types.StringType.get())));

        run("import app.t", files.resolve("out"), "--progress-dir", files.resolve("progress"))
                .failsWith(1, "no longer has the column name");

        assertThat(Clicks.readIds(table)).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"progress,false", "elsewhere,false", "progress,true", "elsewhere,true"})
    void anImportGivesWayToAnOverlappingOneThatOvertookIt(String othersProgress, boolean late) {
        exportTwoRows();
        Runnable overtake = () -> {
            importDirectly(files.resolve("out/part-00000.parquet"), othersProgress);
            table.restore(table.head().snapshotId());
        };
        relay.at("/credentials", late ? () -> relay.at("/imports", overtake) : overtake);

        importByRelay(files.resolve("out")).failsWith(1, "already imported");

        assertThat(Clicks.readIds(table)).hasSize(4);
    }

    @Test
    void butNotToOneOfOtherFilesOrToAnEdit() throws IOException {
        exportTwoRows();
        Path other = Files.copy(files.resolve("out/part-00000.parquet"), files.resolve("other.parquet"));
        justBeforeTheCommit(() -> {
            importDirectly(other, "elsewhere");
            table.restore(table.head().snapshotId());
        });

        importByRelay(files.resolve("out")).lines();

        assertThat(Clicks.readIds(table)).hasSize(6);
    }

    @ParameterizedTest
    @CsvSource({"import app.fresh --progress-dir", "ingest app.fresh --create --partition-by"})
    void loadsThatRaceToMakeTheirTableAllLand(String command) throws IOException {
        exportTwoRows();
        List<Path> sources = new ArrayList<>();
        for (int number = 0; number < 6; number++) {
            sources.add(Files.copy(files.resolve("out/part-00000.parquet"), files.resolve(number + ".parquet")));
        }
        Object value = command.startsWith("import") ? files.resolve("progress") : "none";

        List<CommandRun> runs = sources.stream()
                .gather(Gatherers.mapConcurrent(
                        6, source -> runAt(CLUSTER.nodes().getFirst().url(), command, value, source)))
                .toList();

        runs.forEach(CommandRun::lines);
        assertThat(tenant.table(TableIdentifier.of("app", "fresh")).head().totalRecords())
                .isEqualTo(12);
    }

    @Test
    void anImportWhoseCommitNeverArrivedFinishesAfterAnother() throws IOException {
        exportTwoRows();
        justBeforeTheCommit(relay::cut);
        CommandRun cut = run("import app.t", files.resolve("out"), "--progress-dir", files.resolve("progress"));
        assertThat(cut.err()).contains("run the same command again");
        Path other = Files.createDirectory(files.resolve("other"));
        for (String name : List.of("a", "b")) {
            Files.copy(files.resolve("out/part-00000.parquet"), other.resolve(name));
        }
        importDirectly(other, "progress");
        relay.at("", () -> {});

        assertThat(importByRelay(files.resolve("out"))
                        .json()
                        .required("resumed-files")
                        .asInt())
                .isOne();
        assertThat(Clicks.readIds(table)).hasSize(8);
    }

    @Test
    void anotherMachineRefusesAnyPartOfAnImportedFolder() throws IOException {
        exportTwoRows();
        List<Path> parts = new ArrayList<>();
        while (parts.size() < 20) {
            parts.add(Files.copy(files.resolve("out/part-00000.parquet"), files.resolve("out/" + parts.size())));
        }
        importDirectly(files.resolve("out"), "elsewhere");

        parts.forEach(part -> importByRelay(part).failsWith(1, "already imported"));
    }

    @Test
    void evenOnceTheImportsSnapshotHasExpired() {
        exportTwoRows();
        importDirectly(files.resolve("out"), "elsewhere");
        expireByAnotherRow();

        importByRelay(files.resolve("out")).failsWith(1, "already imported");

        assertThat(Clicks.readIds(table)).hasSize(5);
    }

    @Test
    void soDoesAnImportThatIsResumedThen() {
        exportTwoRows();
        justBeforeTheCommit(relay::cut);
        run("import app.t", files.resolve("out"), "--progress-dir", files.resolve("progress"));
        importDirectly(files.resolve("out"), "elsewhere");
        expireByAnotherRow();
        relay.at("", () -> {});

        importByRelay(files.resolve("out")).failsWith(1, "already imported");
        importByRelay(files.resolve("out")).failsWith(1, "already imported");
    }

    @Test
    void anImportFindsItsOwnCommitThoughItsKeyAndSnapshotHaveExpired() throws IOException {
        exportTwoRows();
        relay.at("/commits", relay::cutAndLoseReply);
        Object[] places = {files.resolve("out"), "--progress-dir", files.resolve("progress")};
        run("import app.t --again", places).failsWith(5, "run the same command again");
        expireByAnotherRow();
        relay.at("", () -> {});
        // A resend that differs is refused, as is one whose key is too old.
        Path log = MoreFiles.listFiles(files.resolve("progress")).getFirst();
        String unfinished = Files.readString(log).replace("\"marks\":\"", "\"marks\":\"x");
        Files.writeString(log, unfinished);

        assertThat(run("import app.t --again", places)
                        .json()
                        .required("snapshot-id")
                        .asLong())
                .isEqualTo(2);

        assertThat(Clicks.readIds(table)).hasSize(5);

        // An engine's overwrite empties the table on the way, which ends the record but may keep the rows.
        List.of("DELETE FROM app.t", "INSERT INTO app.t (id) VALUES (1), (2)").forEach(tenant.queries()::run);
        Files.writeString(log, unfinished);
        run("import app.t", places).failsWith(5, "cannot finish an earlier run's commit");
    }

    @Test
    void aFileThatDiffersOnlyAtItsStartIsNew() {
        String rows = "SELECT range %% 2 = %d AS flag, md5(range::TEXT) AS hash FROM range(90000)";
        tenant.queries().run("CREATE OR REPLACE TABLE app.t AS SELECT true AS flag, '' AS hash");
        importDirectly(exported(rows.formatted(0), "monday"), "progress");
        importDirectly(exported(rows.formatted(1), "tuesday"), "progress");

        assertThat(table.imports()).hasSize(2);
    }

    @Test
    void aDeletedPartitionIsLoadedAgainOnlyOnRequest() {
        tenant.queries().run("CREATE OR REPLACE TABLE app.t PARTITIONED BY (k) AS SELECT 1 AS n, 'a' AS k");
        importDirectly(exported("SELECT 1 AS n, NULL::TEXT AS k", "out"), "first");
        tenant.queries().run("DELETE FROM app.t WHERE k IS NULL");

        importByRelay(files.resolve("out")).failsWith(1, "--again");
        runAt(relay.url(), "import app.t --again", files.resolve("out"), "--progress-dir", files.resolve("progress"))
                .lines();

        assertThat(table.head().totalRecords()).isEqualTo(2);
    }

    @Test
    void orUnderAnotherPathButNotOtherRowsOfTheSameName() throws IOException {
        exportTwoRows();
        importDirectly(files.resolve("out"), "elsewhere");
        Path copy = Files.createDirectory(files.resolve("copy"));
        Files.copy(files.resolve("out/part-00000.parquet"), copy.resolve("part-00000.parquet"));

        importByRelay(copy).failsWith(1, "already imported");
        importByRelay(exported("SELECT id + 2 AS id FROM app.t", "next")).lines();

        assertThat(Clicks.readIds(table)).hasSize(8);
    }

    @Test
    void orAfterEditsThatLeaveAnyOfItsRows() {
        table.append(Clicks.rows(1, 2, 3));
        Path source = exported("SELECT id + 10 AS id FROM app.t", "out");
        importDirectly(source, "elsewhere");

        for (String edit : List.of("UPDATE app.t SET name = 'x' WHERE id = 11", "DELETE FROM app.t WHERE id < 13")) {
            tenant.queries().run(edit);
            importByRelay(source).failsWith(1, "already imported");
        }

        assertThat(Clicks.readIds(table)).containsExactly(13L);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE app.t SET id = id + 20",
                "DELETE FROM app.t; INSERT INTO app.t (id, name) VALUES (1, 'a'), (11, 'b')",
                "ALTER TABLE app.t DROP name; ALTER TABLE app.t ADD name TEXT; DELETE FROM app.t WHERE id = 1"
            })
    void orAfterChangesThatMayHaveKeptThemButNewFilesStillLand(String changes) {
        table.append(Clicks.rows(1));
        Path source = exported("SELECT 11::BIGINT AS id, 'b' AS name", "out");
        importDirectly(source, "elsewhere");
        Splitter.on(';').split(changes).forEach(tenant.queries()::run);

        importByRelay(source).failsWith(1, "already imported");
        importByRelay(exported("SELECT 12::BIGINT AS id", "new")).lines();
        importByRelay(source).failsWith(1, "already imported");
    }

    @Test
    void anEmptiedTableIsLoadedAgainFolderByFolder() {
        List<Path> folders =
                List.of(exported("SELECT 1::BIGINT AS id", "monday"), exported("SELECT 2::BIGINT AS id", "tuesday"));
        for (String machine : List.of("first", "second", "third")) {
            tenant.queries().run("TRUNCATE app.t");
            folders.forEach(folder -> importDirectly(folder, machine));
        }

        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    void orIfItHadMoreFilesThanASummaryCanName() throws IOException {
        exportTwoRows();
        Path first = files.resolve("out/part-00000.parquet");
        for (int copy = 0; copy < 8_100; copy++) {
            Files.createLink(files.resolve("out/" + copy), first);
        }
        importDirectly(files.resolve("out"), "elsewhere");
        assertThat(table.imports()
                        .mapToInt(past -> past.summary()
                                        .getOrDefault("imported-files", "")
                                        .length()
                                / 8)
                        .sum())
                .isEqualTo(8_101);
        long unfinished = table.imports().toList().getLast().snapshotId();
        Path more = Files.createDirectory(files.resolve("more"));
        for (int copy = 0; copy < 1_000; copy++) {
            Files.createLink(more.resolve("new" + copy), first);
        }
        importDirectly(more, "another");

        // Now the record is as release 0.5.0 left it, or a command that was killed after its commit.
        table.restore(unfinished);

        importByRelay(more).failsWith(1, "the table names only 8000");
        importDirectly(more, "elsewhere");
    }

    @Test
    void anImportCountsOnlyWhileTheTableBuildsOnIt() {
        exportTwoRows();
        Path source = files.resolve("out");
        long before = table.head().snapshotId();
        importDirectly(source, "first");
        long after = table.head().snapshotId();

        table.restore(before);
        importDirectly(source, "second");
        assertThat(Clicks.readIds(table)).hasSize(4);

        tenant.queries().run("DELETE FROM app.t");
        importDirectly(source, "third");
        table.append(Clicks.rows(1));
        assertThat(Clicks.readIds(table)).hasSize(3);

        tenant.queries().run("DELETE FROM app.t");
        table.restore(after);
        importByRelay(source).failsWith(1, "already imported, in snapshot " + after);
    }

    @Test
    void anExportRunsNoWrite() {
        table.append(Clicks.rows(1));

        run("export --query", "DELETE FROM app.t", "--to", files.resolve("out")).failsWith(1, "only a query");

        assertThat(Clicks.readIds(table)).hasSize(1);
    }

    @Test
    void pinDoesNotPassAnEndedPinOfASuspendedTenant() throws IOException {
        table.append(Clicks.rows(1));
        Path id = files.resolve("pin-id");
        CompletableFuture<CommandRun> pinned = CompletableFuture.supplyAsync(() -> CommandRun.of(
                "pin app.t --url " + CLUSTER.nodes().getFirst().url() + " --credentials",
                files.resolve("tenant.json"),
                "--",
                "sh",
                "-c",
                "printf %s $TALLYHOUSE_PIN_ID >$0.new; mv $0.new $0; while [ -e $0 ]; do sleep 0.1; done",
                id));
        await().atMost(TestCluster.PATIENCE).until(() -> Files.exists(id));

        CLUSTER.admin().endPin(tenant.name(), Files.readString(id));
        CLUSTER.admin().suspend(tenant.name());
        Files.delete(id);

        pinned.join().failsWith(1, "files that it read may have been deleted");
    }

    @Test
    void ingestStaysWithItsTableThroughARename() {
        TableIdentifier renamed = TableIdentifier.of("app", "u");
        relay.at("/events", () -> tenant.renameTable(table.name(), renamed));

        run("ingest app.t --part-chars=1 --create --partition-by none", events).failsWith(1, "--skip 1");

        assertThat(tenant.tables(Clicks.NAMESPACE)).containsExactly(renamed);
    }

    @Test
    void anOutageAfterAChangeIsNotReportedAsNoChange() {
        relay.at("/events", relay::cut);
        run("ingest app.t --part-chars=1", events).failsWith(6, "--skip 1");
        relay.at("\"finished\"", relay::cut);
        run("sql --format json", "INSERT INTO app.t (id) VALUES (3)").failsWith(6, "1 of 1 statements");
        relay.at("\"finished\"", relay::cut);
        run("sql", "INSERT INTO app.t (id) VALUES (4); INSERT INTO app.t (id) VALUES (5)")
                .failsWith(6, "1 of 2 statements");
        relay.at("\"finished\"", relay::cut);
        run("sql", "FROM app.t").failsWith(4, "429");
        relay.at("/tables", relay::cut);
        run("table create app.u --column id:long").failsWith(6, "the table was created");
        relay.at("\"owner\"", relay::cut);
        run("table alter app.u --property owner=ann").failsWith(6, "the table was altered");

        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrder(1L, 3L, 4L);
    }

    @Test
    void differentTagsThatAreMadeAtOnceAreNoConflict() {
        table.append(Clicks.rows(1));

        List<String> made = IntStream.range(0, 96)
                .mapToObj(number -> "t" + number)
                .gather(Gatherers.mapConcurrent(24, name -> {
                    table.tags().create(name, 1);
                    return name;
                }))
                .toList();

        assertThat(table.tags().list()).containsOnlyKeys(made);
    }

    @Test
    void aTagThatAnotherMakesMeanwhileStays() {
        table.append(Clicks.rows(1));
        table.append(Clicks.rows(2));
        relay.at("/tags?", () -> table.tags().create("friday", 1));

        run("tag create app.t friday --snapshot 2").failsWith(1, "keeps snapshot 1");

        assertThat(table.tags().list()).containsEntry("friday", 1L);
    }

    @Test
    void withNoLocaleTextArrivesAsTypedOrIsRefused() throws Exception {
        assertThat(launch("sql $'SELECT \\'K\\xc3\\xb6ln\\' AS city' --format csv")
                        .lines())
                .containsExactly("city", "Köln");
        launch("sql $'SELECT \\'K\\xf6ln\\''").failsWith(2, "not text in the locale's encoding");
    }

    @Test
    void outputThatCannotBeWrittenFailsItsCommand() throws Exception {
        table.append(Clicks.rows(1));

        launch("read app.t >/dev/full").failsWith(1, "cannot write to standard output");
        launch("token >/dev/full").failsWith(1, "cannot write to standard output");
    }

    private void exportTwoRows() {
        table.append(Clicks.rows(1, 2));
        runAt(CLUSTER.nodes().getFirst().url(), "export app.t --to", files.resolve("out"))
                .lines();
    }

    private void expireByAnotherRow() {
        table.updateProperties(properties -> properties.set("history.expire.max-snapshots-to-keep", "1"));
        table.append(Clicks.rows(3));
        await().atMost(TestCluster.PATIENCE).until(() -> table.snapshots().count() == 1);
    }

    private Path exported(String query, String folder) {
        runAt(CLUSTER.nodes().getFirst().url(), "export --query", query, "--to", files.resolve(folder))
                .lines();
        return files.resolve(folder);
    }

    private void justBeforeTheCommit(Runnable step) {
        relay.at("/credentials", () -> relay.at("/imports", step));
    }

    private void importDirectly(Path source, String progress) {
        runAt(CLUSTER.nodes().getFirst().url(), "import app.t", source, "--progress-dir", files.resolve(progress))
                .lines();
    }

    private CommandRun importByRelay(Path source) {
        return runAt(relay.url(), "import app.t", source, "--progress-dir", files.resolve("progress"));
    }

    private CommandRun run(String words, Object... more) {
        return runAt(relay.url(), words, ObjectArrays.concat(more, "--timeout=300"));
    }

    private CommandRun runAt(Object url, String words, Object... more) {
        List<Object> rest = new ArrayList<>(List.of(more));
        rest.addAll(List.of("--url", url, "--credentials", files.resolve("tenant.json")));
        return CommandRun.of(words, rest.toArray());
    }

    /** Runs the launcher as an unpacked archive has it, from a shell with no environment. */
    private CommandRun launch(String words) throws IOException, InterruptedException {
        Path home = Files.createTempDirectory(files, "home");
        Files.copy(Path.of("../../tallyhouse"), home.resolve("tallyhouse"));
        Files.copy(
                Path.of("../../scripts/java-env.sh"),
                Files.createDirectory(home.resolve("scripts")).resolve("java-env.sh"));
        Files.writeString(
                Files.createDirectory(home.resolve("lib")).resolve("jvm.options"),
                "-Xmx256m -XX:TieredStopAtLevel=1 -cp \"%s\"".formatted(System.getProperty("java.class.path")));
        ProcessBuilder shell = new ProcessBuilder(
                        "bash",
                        "-c",
                        "bash tallyhouse %s --url %s --credentials ../tenant.json"
                                .formatted(words, CLUSTER.nodes().getFirst().url()))
                .directory(home.toFile())
                .redirectOutput(home.resolve("out").toFile())
                .redirectError(home.resolve("err").toFile());
        shell.environment().keySet().retainAll(List.of("PATH"));
        shell.environment().put("JAVA_HOME", System.getProperty("java.home"));
        return new CommandRun(
                shell.start().waitFor(), Files.readString(home.resolve("out")), Files.readString(home.resolve("err")));
    }
}

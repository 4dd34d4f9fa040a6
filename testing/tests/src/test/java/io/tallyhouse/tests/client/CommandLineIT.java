package io.tallyhouse.tests.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallyhouse.client.Commit;
import io.tallyhouse.harness.TestCluster;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

class CommandLineIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(3);

    private static final String HOME =
            "{\"at\":\"2027-01-05T12:00:00Z\",\"page\":\"/\",\"ms\":10.0,\"price\":\"9.90\"}";
    private static final String DOCS = "{\"at\":\"2027-01-06T12:00:00Z\",\"page\":\"/docs\",\"ms\":2.5,\"price\":null}";

    private final String tenant = "t" + UUID.randomUUID().toString().substring(0, 8);

    @TempDir
    Path files;

    @BeforeEach
    void createTable() {
        admin("tenant create " + tenant).lines();
        run("namespace create web").lines();
        run("table create web.views --column at:timestamptz:required --column page:string --column ms:double --column price:decimal(9,2) --partition day(at)")
                .lines();
    }

    @Test
    void rowsGoInAndComeBackThroughChangesAndUndoing() throws IOException {
        Path rows =
                file("{\"at\":\"2027-01-05T13:00:00+01:00\",\"page\":\"/\",\"ms\":10,\"price\":\"9.90\"}\n\n" + DOCS);
        assertThat(run("append web.views", rows).lines()).containsExactly("{\"snapshot-id\":1}");
        assertThat(run("read web.views").lines()).containsExactlyInAnyOrder(HOME, DOCS);
        assertThat(run("read web.views --where at>=2027-01-06T00:00:00Z --where ms<3")
                        .lines())
                .containsExactly(DOCS);
        run("tag create web.views good").lines();

        String home = run("table files web.views --where price=9.90")
                .json()
                .required("file-path")
                .asText();
        run("commit web.views --operation delete --base 0 --remove", home).failsWith(3, "tallyhouse: ");
        run("commit web.views --operation delete --read 1 --remove", home).lines();
        assertThat(run("read web.views").lines()).containsExactly(DOCS);
        assertThat(run("read web.views --snapshot 1").lines()).hasSize(2);
        run("table restore web.views --tag good").lines();
        assertThat(run("table snapshots web.views").lines()).hasSize(3);
        run("table restore web.views --tag good").failsWith(1, "would discard the 2 commits");

        run("table alter web.views --rename-column page=path --drop-column ms --add-column bot:boolean")
                .lines();
        run("table alter web.views --drop-partition day(at) --add-partition bucket[4](path)")
                .lines();
        run("table alter web.views --property owner=ann").lines();
        run("table rename web.views web.\"v.2\"").lines();
        assertThat(run("read web.\"v.2\" --where path=/docs").lines())
                .containsExactly("{\"at\":\"2027-01-06T12:00:00Z\",\"path\":\"/docs\",\"price\":null,\"bot\":null}");
        assertThat(run("table properties web.\"v.2\"").json().required("owner").asText())
                .isEqualTo("ann");
        assertThat(run("table statistics web.\"v.2\"")
                        .json()
                        .required("total-records")
                        .asInt())
                .isEqualTo(2);
        assertThat(run("table list web").json().required("name").asText()).isEqualTo("v.2");

        run("namespace drop web").failsWith(1, "web");
        run("table drop web.\"v.2\"").lines();
        run("namespace drop web").lines();
        assertThat(run("namespace list").lines()).isEmpty();
        assertThat(admin("check").json().required("problem-count").asInt()).isZero();
    }

    @Test
    void aCommitResentWithItsKeyLandsOnce() throws IOException {
        Path written = file(String.join("\n", run("write web.views", file(HOME)).lines()));
        String commit = "commit web.views --key " + Commit.append(List.of()).key() + " --add";

        assertThat(run(commit, written).lines()).isEqualTo(run(commit, written).lines());

        assertThat(run("table head web.views").json().required("total-records").asInt())
                .isEqualTo(1);
    }

    @Test
    void badInputNamesItsCauseAndChangesNothing() throws IOException {
        run("append web.views", file(HOME + "\n{\"page\":\"/\"}")).failsWith(1, "line 2: at is required");
        run("append web.views", file(HOME + "\n" + HOME.replace("10.0", "\"slow\"")))
                .failsWith(1, "line 2: ms: ");
        run("append web.views", file(HOME.replace("page", "pgae"))).failsWith(1, "there is no column pgae");
        run("append web.views", file(HOME + "\n{\"at\"")).failsWith(1, "line 2");
        run("append web.views", files.resolve("absent")).failsWith(1, "absent");
        run("read web.views --where ms>fast").failsWith(1, "ms is a double");
        run("read web.views --where at>yesterday").failsWith(1, "yesterday");
        run("read web.views --filter {").failsWith(1, "tallyhouse: ");
        run("read web.nothing").failsWith(1, "nothing");
        run("read views").failsWith(1, "NAMESPACE.TABLE");
        run("table create web.t --column a:long --partition day(a)").failsWith(1, "day");
        run("table alter web.views --widen-column page=long").failsWith(1, "page");
        run("table alter web.views --drop-column ms --property a=b").failsWith(2, "mutually exclusive");

        assertThat(run("table head web.views").json().required("snapshot-id").asInt())
                .isZero();
    }

    @Test
    void retentionChangesOnlyByTheOptionsThatAreGiven() {
        String retention = "tenant retention " + tenant;
        String shown = "{\"max-snapshot-age-ms\":%d,\"min-snapshots-to-keep\":%d,\"max-snapshots-to-keep\":%d}";
        admin(retention + " --max-age-ms 9000000000 --max-snapshots 5000").lines();

        assertThat(admin(retention).lines()).containsExactly(shown.formatted(9_000_000_000L, 0, 5000));
        assertThat(admin(retention + " --min-snapshots 7").lines())
                .containsExactly(shown.formatted(9_000_000_000L, 7, 5000));
        admin(retention + " --max-snapshots 6").failsWith(1, "is above max-snapshots-to-keep");
        admin(retention + " --max-snapshots -1").failsWith(1, "zero or above");
        assertThat(admin(retention + " --max-age-ms 0").lines()).containsExactly(shown.formatted(0, 7, 5000));
    }

    @Test
    void lookingChangesNothing() throws IOException {
        run("table alter web.views --property owner=web").lines();
        run("append web.views", file(HOME)).lines();
        run("tag create web.views good").lines();
        admin("tenant retention " + tenant + " --max-snapshots 5000").lines();
        admin("tenant limits " + tenant + " commits=77").lines();
        Supplier<List<?>> state = () -> List.of(
                CLUSTER.admin().retention(tenant),
                CLUSTER.admin().limits(tenant),
                CLUSTER.admin().pins(tenant).toList(),
                run("table head web.views").lines(),
                run("audit-log admin").lines());
        List<?> before = state.get();

        Stream.of("tenant retention", "tenant limits", "tenant usage", "activity pins", "activity queries")
                .forEach(command -> admin(command + " " + tenant).lines());
        Stream.of("table properties", "table snapshots", "table files", "table statistics", "tag list", "read")
                .forEach(command -> run(command + " web.views").lines());

        assertThat(state.get()).isEqualTo(before);
        assertThat(run("table properties web.views").json().required("owner").asText())
                .isEqualTo("web");
    }

    @Test
    void aTagMovesOnlyWhenAskedTo() throws IOException {
        run("append web.views", file(HOME)).lines();
        run("tag create web.views good").lines();
        run("append web.views", file(DOCS)).lines();

        run("tag create web.views good").failsWith(1, "keeps snapshot 1");
        run("tag create web.views good --snapshot 1").lines();
        assertThat(run("tag list web.views").lines()).containsExactly("{\"good\":1}");
        run("tag create web.views good --replace").lines();
        assertThat(run("tag list web.views").lines()).containsExactly("{\"good\":2}");
    }

    @Test
    void secretsComeFromFilesThatOnlyTheirOwnerReads() throws IOException {
        Path saved = CLUSTER.directory().resolve("tenant-" + tenant + ".json");
        assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(saved)))
                .isEqualTo("rw-------");
        Path old = Files.copy(saved, files.resolve("old.json"));
        String remote = "namespace list --url " + CLUSTER.nodes().getFirst().url();
        assertThat(CommandRun.of(remote + " --credentials", old).lines()).containsExactly("[\"web\"]");
        CommandRun.of(remote + " --tenant " + tenant).failsWith(1, "no secret is saved");

        admin("tenant new-secret " + tenant).lines();

        assertThat(run("token").lines()).hasSize(1);
        CommandRun.of(remote + " --credentials", old).failsWith(1, "secret");
    }

    @Test
    void aPinLastsWhileItsCommandRunsAndPassesOnItsExitCode() throws IOException {
        run("append web.views", file(HOME)).lines();

        assertThat(CommandRun.of(
                                "pin web.views --tenant " + tenant + " --dir",
                                CLUSTER.directory(),
                                "--",
                                "sh",
                                "-c",
                                "exit 4$TALLYHOUSE_SNAPSHOT_ID")
                        .exitCode())
                .isEqualTo(41);
    }

    @Test
    void aCommandWhosePinWasEndedUnderItHasNotSucceeded() throws IOException {
        run("append web.views", file(HOME)).lines();
        Path id = files.resolve("pin-id");
        CompletableFuture<CommandRun> pinned = CompletableFuture.supplyAsync(() -> CommandRun.of(
                "pin web.views --tenant " + tenant + " --dir",
                CLUSTER.directory(),
                "--",
                "sh",
                "-c",
                "printf %s $TALLYHOUSE_PIN_ID >$0.new; mv $0.new $0; while [ -e $0 ]; do sleep 0.1; done",
                id));
        await().atMost(TestCluster.PATIENCE).until(() -> Files.exists(id));

        CLUSTER.admin().endPin(tenant, Files.readString(id));
        Files.delete(id);

        pinned.join().failsWith(1, "may have been deleted");
    }

    @Test
    void otherLanguagesSpellingsOfAComparisonAreNotTakenForPartOfItsValue() throws IOException {
        run("append web.views", file(HOME + "\n" + DOCS)).lines();

        for (String condition : List.of("page<>/", "page==/docs")) {
            assertThat(run("read web.views --where", condition).lines())
                    .singleElement()
                    .asString()
                    .contains("/docs");
        }
        assertThat(run("read web.views --where", "page< >").lines()).hasSize(2);
        for (String condition :
                List.of("page=>/", "page=</", "page!==/", "page===/", "page<=>/", "page><", "page=!/")) {
            run("read web.views --where", condition).failsWith(1, "is no comparison");
        }
    }

    @Test
    void aClusterThatCannotBeReachedHasAnExitCodeOfItsOwn() throws IOException {
        int closedPort;
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            closedPort = socket.getLocalPort();
        }

        admin("cluster --timeout 1 --url http://127.0.0.1:" + closedPort).failsWith(4, "cannot connect");
        assertThat(admin("cluster").json().required("nodes")).hasSize(3);
    }

    @Test
    void whereFindsUuidsOfEitherSignAndDecimalsOfAnyScale() throws IOException {
        String low = "{\"id\":\"2b000000-0000-0000-0000-000000000000\",\"price\":\"9.90\"}";
        String high = "{\"id\":\"d4000000-0000-0000-0000-000000000000\",\"price\":\"10.00\"}";
        run("table create web.orders --column id:uuid --column price:decimal(9,2)")
                .lines();
        run("append web.orders", file(low + "\n" + high)).lines();

        assertThat(run("read web.orders --where id=2b000000-0000-0000-0000-000000000000")
                        .lines())
                .containsExactly(low);
        assertThat(run("read web.orders --where id=d4000000-0000-0000-0000-000000000000")
                        .lines())
                .containsExactly(high);
        assertThat(run("read web.orders --where price>=10").lines()).containsExactly(high);
    }

    @Test
    void appendKeepsAValueExactlyOrRefusesIt() throws IOException {
        run("table create web.t --column d:double --column f:float --column at:timestamp --column t:time --column s:string")
                .lines();
        String edges = "{\"d\":\"NaN\",\"f\":0.1,\"at\":\"+12000-01-05T12:00\",\"t\":\"12:00\",\"s\":\" \"}";

        run("append web.t", file("{\"d\": 9007199254740993}")).failsWith(1, "rounded");
        run("append web.t", file("{\"f\": 1234567.89}")).failsWith(1, "rounded");
        run("append web.t", file("{\"at\": \"2027-01-05T12:00:00.123456789\"}")).failsWith(1, "microsecond");
        run("append web.t", file("{\"t\": \"12:00:00.123456789\"}")).failsWith(1, "microsecond");
        run("append web.t", file("{\"s\": \"\\ud83d\"}")).failsWith(1, "surrogate");
        run("append web.t", file(edges)).lines();

        assertThat(run("read web.t").lines()).containsExactly(edges);
    }

    @Test
    void aProtectedTableCanBeRenamedAndReplacedButNotDropped() {
        run("table alter web.views --property drop.enabled=false").lines();
        run("table rename web.views web.kept").lines();
        run("sql", "CREATE OR REPLACE TABLE web.kept AS SELECT 1 AS one").lines();

        run("table drop web.kept").failsWith(1, "kept is protected");
        run("sql", "CREATE TABLE web.another (id INTEGER)").lines();
        run("sql", "DROP SCHEMA web CASCADE").failsWith(1, "kept is protected");
        run("table drop web.another").lines();

        run("table alter web.kept --property drop.enabled=true").lines();
        run("table drop web.kept").lines();
    }

    private CommandRun admin(String words) {
        return CommandRun.of(words + " --dir", CLUSTER.directory());
    }

    private CommandRun run(String words, Object... more) {
        return CommandRun.of(
                words,
                Stream.concat(Stream.of(more), Stream.of("--tenant", tenant, "--dir", CLUSTER.directory()))
                        .toArray());
    }

    private Path file(String content) throws IOException {
        return Files.writeString(Files.createTempFile(files, "rows", ".jsonl"), content);
    }
}

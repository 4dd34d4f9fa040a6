package io.tallyhouse.tests.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Joiner;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.KnownBug;
import java.io.IOException;
import java.net.HttpCookie;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.expressions.Expressions;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.util.JsonUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A {@code REPLACE TABLE} with no query, which sends no snapshot, and which a commit of rows overtakes. */
class EmptyReplacementIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1);

    private static final int OTHER_NAMES = 100;
    private static final String EMPTY_REPLACEMENT = """
            {"requirements": [], "updates": [
              {"action": "remove-snapshot-ref", "ref-name": "main"}, {"action": "set-current-schema", "schema-id": 0},
              {"action": "set-default-spec", "spec-id": 0}, {"action": "set-default-sort-order", "sort-order-id": 0}]}
            """;

    private final TenantCredentials credentials = CLUSTER.newTenant();
    private final Table table = Clicks.create(CLUSTER.client().tenant(credentials), "events");
    private final RESTCatalog catalog =
            StockClient.connect(CLUSTER.nodes().getFirst().url(), credentials, Map.of());

    @AfterEach
    void close() throws IOException {
        catalog.close();
    }

    @Test
    void isRefusedIfTheTableWasEmpty() {
        Transaction overtaken = replacement();
        table.append(Clicks.rows(1));

        assertThatThrownBy(overtaken::commitTransaction)
                .isInstanceOf(CommitFailedException.class)
                .hasMessageContaining("rows were committed");
        assertThat(Clicks.readIds(table)).containsExactly(1L);
        replacement().commitTransaction();
        assertThat(Clicks.readIds(table)).isEmpty();
    }

    /** The commit could as well be that of the first. */
    @Test
    void needsAnEmptyTableIfItsClientAbandonedOneBeforeThoseRowsCame() {
        var _ = replacement();
        table.append(Clicks.rows(1));

        assertThatThrownBy(replacement()::commitTransaction).hasMessageContaining("Empty the table first");
        deleteAllRows();
        replacement().commitTransaction();
    }

    @Test
    void isRefusedIfTheTableHadRows() {
        table.append(Clicks.rows(1));
        Transaction overtaken = replacement();
        table.append(Clicks.rows(2));

        assertThatThrownBy(overtaken::commitTransaction)
                .isInstanceOf(CommitFailedException.class)
                .hasMessageContaining("rows were committed");
        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrder(1L, 2L);
        replacement().commitTransaction();
        assertThat(Clicks.readIds(table)).isEmpty();
    }

    @Test
    void isRefusedThoughItsClientHasLoadedTheNewRowsSince() {
        table.append(Clicks.rows(1));
        Transaction overtaken = replacement();
        table.append(Clicks.rows(2));
        catalog.loadTable(table.name());

        assertThatThrownBy(overtaken::commitTransaction).isInstanceOf(CommitFailedException.class);
        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrder(1L, 2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"replacement", "view", "other tables", "other views"})
    void isRefusedThoughItsCookieIsLost(String meanwhile) {
        table.append(Clicks.rows(1));
        Transaction overtaken = replacement();
        table.append(Clicks.rows(2));
        IntStream others = IntStream.range(0, OTHER_NAMES);
        switch (meanwhile) {
            case "replacement" -> replacement();
            case "view" -> catalog.viewExists(table.name());
            case "other tables" -> others.forEach(this::createOrReplaceOther);
            default -> others.forEach(other -> catalog.viewExists(StockClient.name("other" + other)));
        }

        assertThatThrownBy(overtaken::commitTransaction).isInstanceOf(CommitFailedException.class);
        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrder(1L, 2L);
        if (!meanwhile.startsWith("other")) {
            // For all that the server knows, a second replacement still runs.
            deleteAllRows();
        }
        replacement().commitTransaction();
        assertThat(Clicks.readIds(table)).isEmpty();
    }

    @Test
    void isRefusedThoughASlowLoadOfAnotherThreadIsAnsweredLater() throws Exception {
        table.append(Clicks.rows(1));
        Cookies cookies = new Cookies();
        assertThat(send("HEAD", "views", cookies.header(), "", cookies)).isEqualTo(404);
        String sentByBoth = cookies.header();
        assertThat(send("GET", "tables", sentByBoth, "", cookies)).isEqualTo(200);
        table.append(Clicks.rows(2));
        assertThat(send("GET", "tables", sentByBoth, "", cookies)).isEqualTo(200);

        assertThat(send("POST", "tables", cookies.header(), EMPTY_REPLACEMENT, cookies))
                .isEqualTo(409);
        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrder(1L, 2L);
    }

    /** The slower one's load is answered before the other's commit is sent, or while that is under way. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void isRefusedThoughItBeganTogetherWithASecondAndAThirdFollowed(boolean loadsFirst) throws Exception {
        Cookies cookies = twoBeginTogether();
        String sentByBoth = cookies.header();
        send("GET", "tables", sentByBoth, "", cookies);
        if (loadsFirst) {
            send("GET", "tables", sentByBoth, "", cookies);
        }
        send("GET", "tables", cookies.header(), "", cookies);
        String sentWithTheCommit = cookies.header();
        if (!loadsFirst) {
            send("GET", "tables", sentByBoth, "", cookies);
        }
        assertThat(send("POST", "tables", sentWithTheCommit, EMPTY_REPLACEMENT, cookies))
                .isEqualTo(200);

        assertThat(commitAfterAThirdHasLoadedNewRows(cookies)).isEqualTo(409);
        assertThat(Clicks.readIds(table)).containsExactly(2L);
    }

    @Test
    void andThoughItSentItsLoadOnlyAfterTheSecondHadEnded() throws Exception {
        Cookies cookies = twoBeginTogether();
        send("GET", "tables", cookies.header(), "", cookies);
        assertThat(refreshAndCommit(cookies)).isEqualTo(200);
        send("GET", "tables", cookies.header(), "", cookies);

        assertThat(commitAfterAThirdHasLoadedNewRows(cookies)).isEqualTo(409);
        assertThat(Clicks.readIds(table)).containsExactly(2L);
    }

    @Test
    void andThoughItStalledForLongerThanAnyCookiesAge() throws Exception {
        Cookies cookies = new Cookies();
        send("HEAD", "views", cookies.header(), "", cookies);
        send("GET", "tables", cookies.header(), "", cookies);
        cookies.lapse();

        assertThat(commitAfterAThirdHasLoadedNewRows(cookies)).isEqualTo(409);
        assertThat(Clicks.readIds(table)).containsExactly(2L);
    }

    @Test
    void staysRefusedThoughASecondBeginsBetweenItsAttempts() throws Exception {
        Cookies cookies = new Cookies();
        send("HEAD", "views", cookies.header(), "", cookies);
        send("GET", "tables", cookies.header(), "", cookies);
        table.append(Clicks.rows(1));
        assertThat(refreshAndCommit(cookies)).isEqualTo(409);

        assertThat(commitAfterAThirdHasLoadedNewRows(cookies)).isEqualTo(409);
        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrder(1L, 2L);
    }

    @Test
    void isRefusedThoughItsCookiesMadeRoomForOthersAndASecondBegan() {
        Transaction overtaken = replacement();
        for (int other = 0; other < OTHER_NAMES; other++) {
            createOrReplaceOther(other);
            catalog.buildTable(StockClient.name("other" + other), Clicks.SCHEMA).replaceTransaction();
        }
        table.append(Clicks.rows(1));
        replacement();

        assertThatThrownBy(overtaken::commitTransaction).isInstanceOf(CommitFailedException.class);
        assertThat(Clicks.readIds(table)).containsExactly(1L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"0", "2"})
    void landsWhenItIsRunAgainHoweverOftenItWasTried(String retries) {
        catalog.loadTable(table.name())
                .updateProperties()
                .set(TableProperties.COMMIT_NUM_RETRIES, retries)
                .commit();
        Transaction overtaken = replacement();
        table.append(Clicks.rows(1));
        assertThatThrownBy(overtaken::commitTransaction).isInstanceOf(CommitFailedException.class);

        replacement().commitTransaction();
        assertThat(Clicks.readIds(table)).isEmpty();
    }

    /** As when a proxy drops them, or they have lapsed. */
    @Test
    void withoutCookiesLandsOnlyOnATableWithNoRows() throws Exception {
        table.append(Clicks.rows(1));

        assertThat(send("POST", "tables", "", EMPTY_REPLACEMENT, new Cookies())).isEqualTo(409);
        assertThat(Clicks.readIds(table)).containsExactly(1L);

        deleteAllRows();
        assertThat(send("POST", "tables", "", EMPTY_REPLACEMENT, new Cookies())).isEqualTo(200);
    }

    @Test
    void orIfItAssertsTheHead() throws Exception {
        long head = table.append(Clicks.rows(1));
        String asserting = EMPTY_REPLACEMENT.replace(
                "[]",
                "[{\"type\": \"assert-ref-snapshot-id\", \"ref\": \"main\", \"snapshot-id\": %d}]".formatted(head));

        assertThat(send("POST", "tables", "", asserting, new Cookies())).isEqualTo(200);
        assertThat(Clicks.readIds(table)).isEmpty();
    }

    @Test
    void isRefusedThoughItsClientEndedASecondAndBeganAThird() {
        table.append(Clicks.rows(1));
        Transaction overtaken = replacement();
        replacement().commitTransaction();
        table.append(Clicks.rows(2));
        replacement();

        assertThatThrownBy(overtaken::commitTransaction).isInstanceOf(CommitFailedException.class);
        assertThat(Clicks.readIds(table)).containsExactly(2L);
        deleteAllRows();
        replacement().commitTransaction();
        assertThat(Clicks.readIds(table)).isEmpty();
    }

    @Test
    void andThoughSeveralOthersLandedMeanwhile() {
        table.append(Clicks.rows(1));
        Transaction overtaken = replacement();
        for (int id = 2; id < 5; id++) {
            Transaction withRows = replacement();
            withRows.newAppend()
                    .appendFile(StockClient.write(withRows.table(), id))
                    .commit();
            withRows.commitTransaction();
        }
        replacement();

        assertThatThrownBy(overtaken::commitTransaction).isInstanceOf(CommitFailedException.class);
        assertThat(Clicks.readIds(table)).containsExactly(4L);
    }

    /** These are also the requests of a client that abandons the first, and runs the refused one again. */
    @Test
    void andThoughASecondWasRefusedAndItsClientBeganAThird() {
        table.append(Clicks.rows(1));
        Transaction overtaken = replacement();
        Transaction second = replacement();
        table.append(Clicks.rows(2));
        assertThatThrownBy(second::commitTransaction).isInstanceOf(CommitFailedException.class);
        replacement();

        assertThatThrownBy(overtaken::commitTransaction).isInstanceOf(CommitFailedException.class);
        assertThat(Clicks.readIds(table)).containsExactlyInAnyOrder(1L, 2L);
        assertThatThrownBy(replacement()::commitTransaction).hasMessageContaining("Empty the table first");
        deleteAllRows();
        replacement().commitTransaction();
    }

    @Test
    void landsThoughItsClientAsksForAViewFirst() {
        table.append(Clicks.rows(1));
        catalog.viewExists(table.name());

        replacement().commitTransaction();
        assertThat(Clicks.readIds(table)).isEmpty();
        assertThat(StockClient.readIds(catalog.loadTable(table.name()))).isEmpty();
    }

    /** The server takes the first question for a replacement that has not ended. */
    @Test
    void andSoDoesThatClientsNext() {
        landsThoughItsClientAsksForAViewFirst();

        KnownBug.stillFails("Empty the table first", this::landsThoughItsClientAsksForAViewFirst);
    }

    @Test
    void landsThoughAnEarlierOneWasInvalid() {
        Transaction invalid = catalog.buildTable(table.name(), Clicks.SCHEMA)
                .withProperty(TableProperties.MAX_SNAPSHOT_AGE_MS, "a week")
                .replaceTransaction();
        assertThatThrownBy(invalid::commitTransaction).hasMessageContaining(TableProperties.MAX_SNAPSHOT_AGE_MS);
        table.append(Clicks.rows(1));

        replacement().commitTransaction();

        assertThat(Clicks.readIds(table)).isEmpty();
    }

    @Test
    void landsThoughItsClientAskedForManyOtherViews() {
        table.append(Clicks.rows(1));
        IntStream.range(0, 4 * OTHER_NAMES).forEach(other -> catalog.viewExists(StockClient.name("other" + other)));

        replacement().commitTransaction();

        assertThat(Clicks.readIds(table)).isEmpty();
    }

    @Test
    void landsThoughItsClientReplacedOtherTablesMeanwhile() {
        table.append(Clicks.rows(1));
        Transaction slow = replacement();
        IntStream.range(0, OTHER_NAMES).forEach(this::createOrReplaceOther);

        slow.commitTransaction();
        assertThat(Clicks.readIds(table)).isEmpty();
    }

    @Test
    void landsOnATableThatItsClientCreatedAndFilled() {
        createOrReplaceOther(0);
        org.apache.iceberg.Table other = catalog.loadTable(StockClient.name("other0"));
        other.newAppend().appendFile(StockClient.write(other, 1)).commit();

        createOrReplaceOther(0);
        assertThat(StockClient.readIds(catalog.loadTable(StockClient.name("other0"))))
                .isEmpty();
    }

    @Test
    void landsOverRowsThatCameBeforeItBegan() {
        table.append(Clicks.rows(1));
        replacement().commitTransaction();
        catalog.loadTable(table.name());
        table.append(Clicks.rows(2));

        replacement().commitTransaction();
        assertThat(Clicks.readIds(table)).isEmpty();
    }

    private Cookies twoBeginTogether() throws Exception {
        table.append(Clicks.rows(1));
        Cookies cookies = new Cookies();
        send("HEAD", "views", "", "", cookies);
        send("HEAD", "views", "", "", cookies);
        return cookies;
    }

    private int commitAfterAThirdHasLoadedNewRows(Cookies cookies) throws Exception {
        table.append(Clicks.rows(2));
        send("HEAD", "views", cookies.header(), "", cookies);
        send("GET", "tables", cookies.header(), "", cookies);
        return refreshAndCommit(cookies);
    }

    private int refreshAndCommit(Cookies cookies) throws Exception {
        send("GET", "tables", cookies.header(), "", cookies);
        return send("POST", "tables", cookies.header(), EMPTY_REPLACEMENT, cookies);
    }

    private void deleteAllRows() {
        catalog.loadTable(table.name())
                .newDelete()
                .deleteFromRowFilter(Expressions.alwaysTrue())
                .commit();
    }

    private Transaction replacement() {
        return catalog.buildTable(table.name(), Clicks.SCHEMA).replaceTransaction();
    }

    private void createOrReplaceOther(int number) {
        catalog.buildTable(StockClient.name("other" + number), Clicks.SCHEMA)
                .createOrReplaceTransaction()
                .commitTransaction();
    }

    /** Sends the given cookies, which may be older than those that the reply is added to. */
    private int send(String method, String collection, String sent, String body, Cookies cookies) throws Exception {
        URI node = CLUSTER.nodes().getFirst().url();
        try (HttpClient http = HttpClient.newHttpClient()) {
            HttpRequest signIn = HttpRequest.newBuilder(node.resolve("/v1/oauth/tokens"))
                    .header("Content-Type", "application/x-www-form-urlencoded")
                    .POST(BodyPublishers.ofString("grant_type=client_credentials&client_id=%s&client_secret=%s"
                            .formatted(credentials.clientId(), credentials.clientSecret())))
                    .build();
            String token = JsonUtil.mapper()
                    .readTree(http.send(signIn, BodyHandlers.ofString()).body())
                    .get("access_token")
                    .asText();
            HttpRequest request = HttpRequest.newBuilder(node.resolve("/v1/%s/namespaces/%s/%s/events"
                            .formatted(credentials.name(), Clicks.NAMESPACE, collection)))
                    .headers("Authorization", "Bearer " + token, "Content-Type", "application/json", "Cookie", sent)
                    .method(method, BodyPublishers.ofString(body))
                    .build();
            HttpResponse<Void> reply = http.send(request, BodyHandlers.discarding());
            reply.headers().allValues("Set-Cookie").forEach(cookies::set);
            return reply.statusCode();
        }
    }

    private static final class Cookies {
        private final Map<String, String> byName = new TreeMap<>();

        private final Set<String> withAnAge = new HashSet<>();

        void set(String header) {
            for (HttpCookie cookie : HttpCookie.parse(header)) {
                byName.compute(cookie.getName(), (_, _) -> cookie.hasExpired() ? null : cookie.getValue());
                if (cookie.getMaxAge() > 0) {
                    withAnAge.add(cookie.getName());
                }
            }
        }

        void lapse() {
            byName.keySet().removeAll(withAnAge);
        }

        String header() {
            return Joiner.on("; ").withKeyValueSeparator('=').join(byName);
        }
    }
}

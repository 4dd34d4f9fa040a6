package io.tallyhouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The listings that let a person look around without reading everything. */
class BrowsingTest extends GatewayTestBase {
    @Test
    void aPrefixFindsExactlyTheNamesThatStartWithIt() {
        String highest = Character.toString(Character.MAX_CODE_POINT);
        String beforeSurrogates = Character.toString(0xd7ff);
        String afterSurrogates = Character.toString(0xe000);
        List<String> names = List.of(
                "a", "aa" + highest.repeat(63), "ab", "abc", "abd", "ac", beforeSurrogates, afterSurrogates, highest);
        names.forEach(name -> acme.rename(acme.table("new").path().replaceAll(".*/", ""), name)
                .ok());

        for (String prefix : List.of("a", "ab", "abc", "abcd", "b", beforeSurrogates, afterSurrogates, highest)) {
            String search = acme.prefix + "/namespaces/ns/tables?name-prefix=" + encode(prefix);
            List<String> expected =
                    names.stream().filter(name -> name.startsWith(prefix)).toList();

            assertThat(oneByOne(acme.caller, search, "name")).isEqualTo(expected);
            assertThat(acme.caller.get(search).ok().findValuesAsText("name")).isEqualTo(expected);
        }
        acme.caller.get(acme.prefix + "/namespaces?name-prefix=%00").refused(400, "NUL");
    }

    @Test
    void snapshotsCanStartAnywhere() {
        List.of("a", "b", "c").forEach(table::append);

        assertThat(oneByOne(acme.caller, table.path() + "/snapshots?after=1", "snapshot-id"))
                .containsExactly("2", "3");
        assertThat(table.get("/snapshots?after=" + Long.MAX_VALUE).ok().get("snapshots"))
                .isEmpty();
    }

    @Test
    void aTableListsItsOwnPinsAndNoNeighbours() {
        List<TestTable> tables = new ArrayList<>();
        for (int count = 0; count <= TestGateway.SHARDS; count++) {
            tables.add(acme.table("t" + count));
        }
        List<List<String>> pins =
                tables.stream().map(each -> List.of(pin(each), pin(each))).toList();

        assertThat(tables)
                .map(each -> oneByOne(acme.caller, each.path() + "/pins?", "pin-id"))
                .isEqualTo(pins);
        assertThat(table.get("/pins").ok().get("pins")).isEmpty();
    }

    @Test
    void theOperatorReadsEveryTenantsUsageInOneListing() {
        gateway.tenant("idle");
        table.append("a");

        JsonNode tenants = gateway.operator().get("/admin/v1/usage").ok().get("tenants");

        assertThat(tenants.findValuesAsText("name")).containsExactly("acme", "idle");
        assertThat(tenants.findValuesAsText("commits")).containsExactly("1", "0");
    }

    private String pin(TestTable pinned) {
        return acme.caller
                .post(pinned.path() + "/pins", "{}")
                .ok()
                .get("pin-id")
                .asText();
    }

    private static List<String> oneByOne(ApiCaller caller, String listing, String field) {
        List<String> values = new ArrayList<>();
        String token = "";
        do {
            JsonNode page =
                    caller.get(listing + "&pageSize=1&pageToken=" + token).ok();
            values.addAll(page.findValuesAsText(field));
            token = page.path("next-page-token").asText();
        } while (!token.isEmpty());
        return values;
    }
}

package io.tallyhouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.Failure;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.UnaryOperator;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A request of several steps gets 429 only if it has changed nothing, whichever step finds no leader. */
class RefusedChangesTest extends GatewayTestBase {
    private static final String TENANTS = "/admin/v1/tenants";

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            POST   | ""                            | {'name':'@-new'}                   | /@-new
            POST   | /@/suspend                    | {}                                 | /@
            DELETE | /@                            | {}                                 | /@
            PUT    | /@/retention                  | {'max-snapshots-to-keep':2}        | /@/retention
            POST   | /@/limits                     | {'tables':7}                       | /@/limits
            POST   | /@/credentials                | {'credential':'etl','role':'read'} | /@/credentials
            POST   | /@/credentials/default/rotate | {}                                 | /@/credentials
            DELETE | /@/credentials/default        | {}                                 | /@/credentials
            """)
    void byAnOperator(String method, String path, String body, String shownAt) {
        cutOffAtEachStep(_ -> gateway.operator(), method, TENANTS + path, body, TENANTS + shownAt);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            POST   | /tables/rename          | {'source':{'namespace':['ns'],'name':'t'},'destination':{'namespace':['ns'],'name':'u'}}
            DELETE | /namespaces/ns/tables/t | {}
            """)
    void byATenant(String method, String path, String body) {
        cutOffAtEachStep(own -> own, method, "/v1/@" + path, body, "/v1/@/namespaces/ns/tables");
    }

    /** Each try has a tenant of its own, whose name replaces {@code @}. */
    private void cutOffAtEachStep(
            UnaryOperator<ApiCaller> sender, String method, String path, String body, String shownAt) {
        int status = 429;
        for (int steps = 0; status == 429 || status == 500; steps++) {
            String name = "tenant" + steps;
            TestTenant tenant = gateway.tenant(name);
            tenant.table("t");
            ApiCaller caller = sender.apply(tenant.caller);
            String before = shown(caller, shownAt.replace("@", name));

            AtomicInteger left = new AtomicInteger(steps);
            gateway.use((_, delivery) -> left.getAndDecrement() > 0
                    ? delivery.get()
                    : CompletableFuture.failedFuture(Failure.UNAVAILABLE.because("no leader")));
            status = caller.send(method, path.replace("@", name), body.replace("@", name))
                    .status();
            gateway.use((_, delivery) -> delivery.get());

            if (status != 500) {
                assertThat(shown(caller, shownAt.replace("@", name)).equals(before))
                        .as("unchanged by a request that got %d after %d steps", status, steps)
                        .isEqualTo(status == 429);
            }
        }
    }

    private static String shown(ApiCaller caller, String path) {
        var reply = caller.get(path);
        return reply.status() == 404 ? "" : reply.ok().toString();
    }
}

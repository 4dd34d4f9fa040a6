package io.tallyhouse.gateway;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.gateway.iceberg.IcebergRoutes;
import io.tallyhouse.iceberg.IcebergService;
import io.tallyhouse.iceberg.render.OtherRenderers;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The forms of a request that the REST specification allows, and that Iceberg 1.12 does not send. */
class RestFormsTest {
    private static final String ID = "{'type':'reference','id':1}";

    @AutoClose
    private final TestGateway gateway = new TestGateway(
            Map.of(),
            (backend, store) -> List.of(new IcebergRoutes(
                    backend,
                    new IcebergService(
                            backend.catalog(),
                            store,
                            new Scheduler(),
                            OtherRenderers.NONE,
                            Settings.DEFAULTS,
                            System::nanoTime))));

    private final TestTenant acme = gateway.tenant("acme");

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            123 | {'type':'true'}
            ``  | {'type':'false'}
            2   | {'type':'eq','left':ID,'right':{'type':'literal','value':2}}
            1   | {'type':'lt','left':{'type':'reference','name':'id'},'right':2}
            3   | {'type':'lt','left':2,'right':ID}
            12  | {'type':'gt-eq','left':{'type':'literal','value':2,'data-type':'int'},'right':ID}
            ``  | {'type':'is-null','child':ID}
            13  | {'type':'in','child':ID,'values':[1,{'type':'literal','value':3}]}
            13  | {'type':'in','term':'id','values':{'type':'literals','values':[1,3],'data-type':'long'}}
            2   | {'type':'not','child':{'type':'not-eq','left':ID,'right':2}}
            123 | {'type':'eq','left':ID,'right':ID}
            123 | {'type':'not','child':{'type':'not-eq','left':ID,'right':ID}}
            123 | {'type':'eq','left':'id','right':'id'}
            123 | {'type':'eq','left':{'type':'apply','function':'truncate','arguments':[2,ID]},'right':8}
            23  | {'type':'eq','left':{'type':'apply','function':TRUNCATE,'arguments':[2,ID]},'right':2}
            3   | {'type':'and','left':{'type':'true'},'right':{'type':'eq','term':'id','value':3}}
            """)
    void aPlanKeepsTheFilesThatAFilterOfAnyFormMayMatch(String expectedIds, String filter) {
        JsonNode tasks = plan(filter).ok().get("file-scan-tasks");

        assertThat(tasks.valueStream()
                        .map(task -> task.at("/data-file/file-path").asText().replaceAll(".*/", ""))
                        .sorted()
                        .collect(joining()))
                .isEqualTo(expectedIds);
        assertThat(tasks).allMatch(task -> task.get("residual-filter").equals(GatewayTestBase.json(expanded(filter))));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            no column has the id 9 | {'type':'is-null','child':{'type':'reference','id':9}}
            no column x            | {'type':'is-null','child':{'type':'reference','name':'x'}}
            right                  | {'type':'eq','left':ID}
            right                  | {'type':'eq','left':ID,'right':null}
            both                   | {'type':'eq','term':'id','value':1,'left':ID,'right':2}
            like                   | {'type':'like','left':ID,'right':2}
            """)
    void aMalformedFilterIsRefused(String reason, String filter) {
        plan(filter).refused(400, reason);
    }

    @Test
    void aPlusSignInAPathIsASpaceOnlyFromIcebergsJavaLibrary() {
        TestTable plus = acme.table("a+b");
        TestTable space = acme.table("a b");
        String head = acme.prefix + "/namespaces/ns/tables/a+b/head";
        ApiCaller java = acme.caller.with("X-Client-Version", "Apache Iceberg 1.9.2 (commit 071d5606)");

        assertThat(acme.caller.get(head).ok().get("table-uuid").asText())
                .isEqualTo(plus.id().toString());
        assertThat(java.get(head).ok().get("table-uuid").asText())
                .isEqualTo(space.id().toString());
    }

    @ParameterizedTest
    @CsvSource({"PyIceberg 0.12.0, client", "Apache Iceberg 1.12.0, ''"})
    void onlyPyIcebergIsToldToPlanEveryScanItself(String client, String mode) {
        JsonNode config =
                acme.caller.with("X-Client-Version", client).get("/v1/config").ok();

        assertThat(config.at("/overrides/scan-planning-mode").asText()).isEqualTo(mode);
    }

    /** Each file has one id, which is also its name. */
    private ApiReply plan(String filter) {
        TestTable table = acme.table("t");
        for (int id = 1; id <= 3; id++) {
            String statistics = ",'null-value-counts':{'keys':[1],'values':[0]},'lower-bounds':%1$s,'upper-bounds':%1$s"
                    .formatted("{'keys':[1],'values':[" + id + "]}");
            table.commit(table.body("append", table.file(Integer.toString(id), statistics), ""))
                    .ok();
        }
        return acme.caller.post(table.path() + "/plan", "{'filter':" + expanded(filter) + "}");
    }

    private static String expanded(String filter) {
        return filter.replace("ID", ID)
                .replace("TRUNCATE", "{'catalog':'iceberg_functions','identifier':['truncate']}");
    }
}

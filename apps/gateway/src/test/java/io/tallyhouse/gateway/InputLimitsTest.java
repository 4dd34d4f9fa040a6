package io.tallyhouse.gateway;

import io.tallyhouse.gateway.iceberg.IcebergRoutes;
import io.tallyhouse.iceberg.IcebergService;
import io.tallyhouse.iceberg.render.OtherRenderers;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Each stated limit lets its largest value through, and refuses the next with a message that names it. */
class InputLimitsTest {
    private static final String TABLES = "/v1/acme/namespaces/ns/tables";

    private final TestGateway gateway = new TestGateway(
            Map.of("limit.ddl", "100000"),
            (backend, store) -> List.of(new IcebergRoutes(
                    backend,
                    new IcebergService(
                            backend.catalog(),
                            store,
                            new Scheduler(),
                            OtherRenderers.NONE,
                            Settings.DEFAULTS,
                            System::nanoTime))));
    private final ApiCaller caller = gateway.tenant("acme").caller;

    @AfterEach
    void stop() {
        gateway.close();
    }

    @Test
    void columns() {
        create("wide", struct(10_000)).ok();
        create("wider", struct(10_001)).refused(400, "10000 columns");
    }

    @Test
    void aColumnsName() {
        create("long", within("é".repeat(512), 1, "'long'")).ok();
        create("longer", within("é".repeat(512) + "x", 1, "'long'")).refused(400, "1024 bytes");
        create("nested", within("x".repeat(1022), 99, struct(1))).refused(400, "1024 bytes");
    }

    /** Parsing it would take 40 GB for the columns' full names. */
    @Test
    void aHugeNameOverManyFieldsIsRefusedOnEveryRouteThatTakesASchema() {
        String schema = within("x".repeat(4 << 20), 20_000, struct(9999));
        String update = "{'requirements':[],'updates':[{'action':'add-schema','schema':%s}]}".formatted(schema);

        create("t", schema).refused(400, "1024 bytes");
        caller.post(TABLES + "/t", update).refused(400, "1024 bytes");
        caller.post("/v1/acme/namespaces/ns/views", "{'name':'v','schema':%s}".formatted(schema))
                .refused(400, "1024 bytes");
        caller.post("/v1/acme/namespaces/ns/views/v", update).refused(400, "1024 bytes");
    }

    /** Ten names on each of ten levels are ten billion full names. */
    @Test
    void aNameMappingThatMultipliesIsRefused() {
        String names = "{'field-id':%d,'names':['a','b','c','d','e','f','g','h','i','j'],'fields':".replace("'", "\\'");
        IntFunction<String> request = depth -> {
            String schema = "'long'";
            String mapping = "[]";
            for (int id = depth; id > 0; id--) {
                schema = within("a", id, schema);
                mapping = "[" + names.formatted(id) + mapping + "}]";
            }
            return "{'name':'t','schema':%s,'properties':{'schema.name-mapping.default':'%s'}}"
                    .formatted(schema, mapping);
        };

        caller.post(TABLES, request.apply(10)).refused(400, "mapping is too large");
        caller.post(TABLES, request.apply(3)).ok();
    }

    @Test
    void nesting() {
        create("deep", nested(60)).ok();
        create("deeper", nested(70)).refused(400, "nesting depth");
    }

    @Test
    void names() {
        create("n".repeat(255), struct(1)).ok();
        create("n".repeat(256), struct(1)).refused(400, "255 bytes");
        caller.post("/v1/acme/credentials", "{'credential':'%s','role':'read'}".formatted("c".repeat(63)))
                .ok();
        caller.post("/v1/acme/credentials", "{'credential':'%s','role':'read'}".formatted("c".repeat(64)))
                .refused(400, "1 to 63");
    }

    private ApiReply create(String name, String schema) {
        return caller.post(TABLES, "{'name':'%s','schema':%s}".formatted(name, schema));
    }

    private static String nested(int levels) {
        return levels == 0 ? "'long'" : within("s", levels, nested(levels - 1));
    }

    private static String struct(int columns) {
        return IntStream.rangeClosed(1, columns)
                .mapToObj(id -> field("c" + id, id, "'long'"))
                .collect(Collectors.joining(",", "{'type':'struct','fields':[", "]}"));
    }

    private static String within(String name, int id, String type) {
        return "{'type':'struct','fields':[%s]}".formatted(field(name, id, type));
    }

    private static String field(String name, int id, String type) {
        return "{'id':%d,'name':'%s','required':false,'type':%s}".formatted(id, name, type);
    }
}

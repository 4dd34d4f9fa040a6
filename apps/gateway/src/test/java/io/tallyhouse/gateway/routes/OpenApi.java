package io.tallyhouse.gateway.routes;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.tallyhouse.gateway.ApiReply;
import io.tallyhouse.gateway.http.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The published reference, as something to check the server against. */
public final class OpenApi {
    private static final JsonNode DOCUMENT = read();
    private static final SchemaRegistry REGISTRY =
            SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);
    private static final Map<JsonNode, Schema> SCHEMAS = new ConcurrentHashMap<>();

    private OpenApi() {}

    /** By method and template, as {@code GET /health}. */
    public static Map<String, JsonNode> operations() {
        Map<String, JsonNode> operations = new LinkedHashMap<>();
        DOCUMENT.get("paths")
                .properties()
                .forEach(path -> path.getValue().properties().stream()
                        .filter(method -> !method.getKey().equals("parameters"))
                        .forEach(method -> operations.put(
                                method.getKey().toUpperCase(Locale.ROOT) + " " + path.getKey(), method.getValue())));
        return operations;
    }

    /** The names of an operation's parameters that go in the query. */
    public static List<String> options(JsonNode operation) {
        return operation
                .path("parameters")
                .valueStream()
                .map(each ->
                        each.has("$ref") ? DOCUMENT.at(each.get("$ref").asText().substring(1)) : each)
                .filter(parameter -> parameter.get("in").asText().equals("query"))
                .map(parameter -> parameter.get("name").asText())
                .toList();
    }

    /** A success must be one that the operation lists, and any body must fit its schema. */
    public static void check(String method, String path, ApiReply reply) {
        JsonNode responses = operations().entrySet().stream()
                .filter(operation ->
                        (method + " " + path).matches(operation.getKey().replaceAll("\\{[^}]+}", "[^/]*")))
                .map(operation -> operation.getValue().get("responses"))
                .findFirst()
                .orElseGet(Json::object);
        JsonNode documented = responses.path(Integer.toString(reply.status()));
        if (documented.isMissingNode()) {
            assertThat(reply.status())
                    .as("an undocumented success of %s %s", method, path)
                    .isGreaterThanOrEqualTo(400);
            documented = DOCUMENT.at("/components/responses/Error");
        } else if (documented.has("$ref")) {
            documented = DOCUMENT.at(documented.get("$ref").asText().substring(1));
        }
        JsonNode schema = documented.at("/content/application~1json/schema");
        if (!schema.isMissingNode() && !method.equals("HEAD")) {
            assertThat(SCHEMAS.computeIfAbsent(schema, OpenApi::compile).validate(reply.json()))
                    .as("the reply to %s %s", method, path)
                    .isEmpty();
        }
    }

    private static Schema compile(JsonNode schema) {
        return REGISTRY.getSchema(
                schema.<ObjectNode>deepCopy().<ObjectNode>set("components", DOCUMENT.get("components")));
    }

    private static JsonNode read() {
        try {
            return new YAMLMapper()
                    .readTree(Path.of("../../docs/reference/openapi.yaml").toFile());
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }
}

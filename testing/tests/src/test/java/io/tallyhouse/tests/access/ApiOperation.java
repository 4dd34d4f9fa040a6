package io.tallyhouse.tests.access;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.tallyhouse.model.access.TenantRole;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;

/** One route, as docs/reference/openapi.yaml gives it. */
record ApiOperation(String method, String template, JsonNode reference) {
    static final List<ApiOperation> ALL = read();

    boolean isForAnyone() {
        return reference.has("security") && reference.get("security").isEmpty();
    }

    boolean isForOperator() {
        return reference.findValue("operator") != null;
    }

    boolean onlyReads() {
        return method.equals("GET") || method.equals("HEAD");
    }

    TenantRole role() {
        return TenantRole.named(reference.path("x-role").asText(onlyReads() ? "read" : "write"));
    }

    boolean takes(String parameter) {
        return reference.path("parameters").findValuesAsText("$ref").contains("#/components/parameters/" + parameter);
    }

    @Override
    public String toString() {
        return method + " " + template;
    }

    private static List<ApiOperation> read() {
        try {
            return new YAMLMapper()
                    .readTree(Path.of("../../docs/reference/openapi.yaml").toFile())
                    .get("paths")
                    .propertyStream()
                    .flatMap(path -> path.getValue()
                            .propertyStream()
                            .filter(method -> !method.getKey().equals("parameters"))
                            .map(method -> new ApiOperation(
                                    method.getKey().toUpperCase(Locale.ROOT), path.getKey(), method.getValue())))
                    .toList();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }
}

package io.tallyhouse.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.membership.DurableFiles;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;

/** Tenants' secrets beside a local cluster's admin token, and like it readable by their owner alone. */
public final class SavedCredentials {
    private SavedCredentials() {}

    public static Path file(Path clusterDirectory, String tenant) {
        return clusterDirectory.resolve("tenant-" + URLEncoder.encode(tenant, UTF_8) + ".json");
    }

    public static void save(Path clusterDirectory, TenantCredentials credentials) throws IOException {
        DurableFiles.replace(file(clusterDirectory, credentials.name()), RestJson.write(credentials));
    }

    public static TenantCredentials read(Path file) throws IOException {
        try {
            JsonNode json = RestJson.MAPPER.readTree(Files.readAllBytes(file));
            return new TenantCredentials(
                    json.required("name").asText(),
                    json.required("client-id").asText(),
                    json.required("client-secret").asText());
        } catch (JacksonException | IllegalArgumentException malformed) {
            // The parser's message would quote the secret.
            throw Failure.INVALID.because(file + " is not JSON with name, client-id and client-secret");
        }
    }
}

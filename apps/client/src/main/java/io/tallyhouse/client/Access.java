package io.tallyhouse.client;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.Rest;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.model.access.TenantRole;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One tenant's credentials and audit logs, as its admin or the operator manages them. */
public final class Access {
    /**
     * @param grants null if the role covers the whole tenant
     * @param previousSecretEndsAtMs null unless a rotation's overlap is running
     */
    public record Credential(
            String credential,
            String role,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            List<String> grants,

            String clientId,
            long secretMadeAtMs,
            @Nullable Long previousSecretEndsAtMs,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Long expiresAtMs,

            @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable
            Provider trust) {}

    /** @param groups for each that the claim {@code groups} may name: one role, for the whole tenant, or grants */
    public record Provider(String issuer, String audience, Map<String, List<String>> groups) {}

    /**
     * Whatever is null stays as it is.
     *
     * @param wholeTenant true removes its grants
     * @param expiresAtMs zero for never
     */
    @JsonInclude(JsonInclude.Include.NON_NULL)
    public record Terms(
            @Nullable String role,
            @Nullable List<String> grants,
            @Nullable Boolean wholeTenant,
            @Nullable Long expiresAtMs) {}

    private final Rest rest;
    private final RoutePath tenant;

    Access(Rest rest, RoutePath tenant) {
        this.rest = rest;
        this.tenant = tenant;
    }

    public List<Credential> credentials() {
        return rest.get(tenant.to("credentials"))
                .required("credentials")
                .valueStream()
                .map(json -> RestJson.as(Credential.class, json))
                .toList();
    }

    /** @param grants such as {@code read:marts}; with none, the role covers the whole tenant */
    public TenantCredentials create(String name, TenantRole role, String... grants) {
        return create(name, role, 0, grants);
    }

    /** @param expiresAtMs zero for never */
    public TenantCredentials create(String name, TenantRole role, long expiresAtMs, String... grants) {
        Map<String, Object> body = new TreeMap<>(Map.of("credential", name, "role", role.key()));
        if (expiresAtMs != 0) {
            body.put("expires-at-ms", expiresAtMs);
        }
        if (grants.length > 0) {
            body.put("grants", grants);
        }
        return RestJson.as(TenantCredentials.class, rest.send("POST", tenant.to("credentials"), body, Resend.WITH_KEY));
    }

    /** @param overlap how much longer the old secret works, with its tokens and storage credentials */
    public TenantCredentials rotate(String name, Duration overlap) {
        return RestJson.as(
                TenantCredentials.class,
                rest.send(
                        "POST",
                        tenant.to("credentials", name, "rotate"),
                        Map.of("overlap-seconds", overlap.toSeconds()),
                        Resend.WITH_KEY));
    }

    /** Its secret stays. A new role or grants end its tokens, storage credentials and queries within a minute. */
    public Credential alter(String name, Terms terms) {
        return RestJson.as(Credential.class, rest.send("POST", tenant.to("credentials", name), terms, Resend.WITH_KEY));
    }

    /** Lets a provider's users sign in, with this credential's client id, and their provider's token as the secret. */
    public Credential trust(String name, Provider provider) {
        return RestJson.as(
                Credential.class, rest.send("PUT", tenant.to("credentials", name, "trust"), provider, Resend.WITH_KEY));
    }

    /** Every port of every node refuses it within a minute. */
    public void revoke(String name) {
        rest.send("DELETE", tenant.to("credentials", name), null, Resend.WITH_KEY);
    }

    /** Changes to credentials, suspension and retention, from the entry after this number. */
    public Stream<AuditEntry> adminLog(long after) {
        return AuditEntry.read(rest, tenant.to("audit-log", "admin"), after);
    }

    public Stream<AuditEntry> ddlLog(long after) {
        return AuditEntry.read(rest, tenant.to("audit-log", "ddl"), after);
    }
}

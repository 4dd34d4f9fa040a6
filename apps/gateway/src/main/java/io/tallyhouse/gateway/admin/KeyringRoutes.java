package io.tallyhouse.gateway.admin;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import io.netty.handler.codec.http.HttpMethod;
import io.tallyhouse.catalog.client.Home;
import io.tallyhouse.catalog.client.tenants.Credentials;
import io.tallyhouse.catalog.client.tenants.Reach;
import io.tallyhouse.catalog.client.tenants.TenantPermits;
import io.tallyhouse.catalog.client.tenants.Trusts;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.Keyrings;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.ProviderTrust;
import io.tallyhouse.gateway.auth.ClientSecrets;
import io.tallyhouse.gateway.auth.Providers;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.gateway.routes.Fields;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.TenantRole;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Lists, creates, rotates and revokes a tenant's credentials. */
public record KeyringRoutes(Home home, ClientSecrets secrets, Providers providers, TenantPermits permits)
        implements RouteSet {
    private static final String CREDENTIAL = "/credentials/{credential}";
    private static final String OVERLAP = "overlap-seconds";
    private static final String EXPIRY = "expires-at-ms";
    private static final int MAX_TRUST_BYTES = 8 << 10;
    private static final Duration DEFAULT_OVERLAP = Duration.ofHours(1);

    @Override
    public void addTo(Routes routes) {
        Administered both = new Administered(routes, home.tenants());
        both.add(HttpMethod.GET, "/credentials", (_, tenant) -> list(tenant));
        both.add(HttpMethod.POST, "/credentials", this::create);
        both.add(HttpMethod.POST, CREDENTIAL + "/rotate", this::rotate);
        both.add(HttpMethod.POST, CREDENTIAL, this::alter);
        both.add(HttpMethod.PUT, CREDENTIAL + "/trust", this::trust);
        both.add(HttpMethod.DELETE, CREDENTIAL, this::revoke);
    }

    private Response list(TenantAccount tenant) {
        ObjectNode reply = Json.object();
        reply.putArray("credentials")
                .addAll(Lists.transform(home.credentials().list(tenant), each -> describe(tenant, each)));
        return Response.json(reply);
    }

    private Response create(Request request, TenantAccount tenant) {
        Fields body = new Fields(request.json()).allowing(Set.of("credential", "role", "grants", EXPIRY));
        Grants grants = Grants.parse(body.texts("grants"));
        // A program that works out a list, and finds nothing to grant, must not get everything.
        if (request.json().has("grants") && !grants.isNarrowed()) {
            throw Failure.INVALID.because("the field grants is empty; leave it out to cover the whole tenant");
        }
        return issued(
                tenant,
                home.credentials()
                        .create(
                                tenant,
                                body.text("credential"),
                                TenantRole.named(body.text("role")),
                                grants,
                                body.optionalCount(EXPIRY).orElse(0),
                                this::secret,
                                request.requestKey()));
    }

    private Response alter(Request request, TenantAccount tenant) {
        Fields body = new Fields(request.json()).allowing(Set.of("role", "grants", "whole-tenant", EXPIRY));
        Grants grants = Grants.parse(body.texts("grants"));
        if (body.object().has("grants") && (!grants.isNarrowed() || body.flag("whole-tenant"))) {
            throw Failure.INVALID.because("give either grants that are not empty, or whole-tenant");
        }
        Credentials.Alteration alteration = new Credentials.Alteration(
                body.optionalText("role").map(TenantRole::named),
                Optional.of(grants).filter(_ -> grants.isNarrowed() || body.flag("whole-tenant")),
                body.optionalCount(EXPIRY));
        String credential = request.path("credential");
        return Response.json(describe(
                tenant,
                permits.changing(
                        tenant,
                        Reach.ofCredential(credential),
                        () -> home.credentials().alter(tenant, credential, alteration, request.requestKey()))));
    }

    private Response trust(Request request, TenantAccount tenant) {
        Fields body = new Fields(request.json()).allowing(Set.of("issuer", "audience", "groups"));
        providers.requireListed(body.text("issuer"));
        ProviderTrust.Builder trust =
                ProviderTrust.newBuilder().setIssuer(body.text("issuer")).setAudience(body.text("audience"));
        Fields groups = body.nested("groups");
        groups.object()
                .propertyStream()
                .map(Map.Entry::getKey)
                .sorted()
                .forEach(name -> trust.addGroups(Trusts.group(name, groups.texts(name))));
        if (trust.getAudience().isEmpty() || trust.getGroupsCount() == 0) {
            throw Failure.INVALID.because("a trust needs an audience and at least one group");
        } else if (trust.build().getSerializedSize() > MAX_TRUST_BYTES) {
            throw Failure.TOO_LARGE.because("a trust's audience and groups take at most 8 KiB");
        }
        String credential = request.path("credential");
        return Response.json(describe(
                tenant,
                permits.changing(
                        tenant,
                        Reach.ofCredential(credential),
                        () -> home.credentials().trust(tenant, credential, trust.build(), request.requestKey()))));
    }

    private Response rotate(Request request, TenantAccount tenant) {
        Duration overlap = Duration.ofSeconds(new Fields(request.json())
                .allowing(Set.of(OVERLAP))
                .optionalCount(OVERLAP)
                .orElse(DEFAULT_OVERLAP.toSeconds()));
        String credential = request.path("credential");
        return issued(
                tenant,
                permits.changing(
                        tenant,
                        Reach.ofRotation(credential, overlap),
                        () -> home.credentials()
                                .rotate(tenant, credential, overlap, this::secret, request.requestKey())));
    }

    private Response revoke(Request request, TenantAccount tenant) {
        String credential = request.path("credential");
        return permits.changing(tenant, Reach.ofCredential(credential), () -> {
            home.credentials().revoke(tenant, credential, request.requestKey());
            return Response.noContent();
        });
    }

    private String secret(byte[] seed) {
        return secrets.fromSeed("credential", seed);
    }

    /** It has the fields of a new tenant's reply, so whatever reads the one reads the other. */
    private static Response issued(TenantAccount tenant, Credentials.Issued issued) {
        return Response.json(describe(tenant, issued.credential())
                        .put("name", tenant.name())
                        .put("client-secret", issued.secret()))
                .header("Cache-Control", "no-store");
    }

    private static ObjectNode describe(TenantAccount tenant, Credentials.Credential credential) {
        ObjectNode json = Json.object()
                .put("credential", credential.name())
                .put("role", credential.role().key())
                .put("client-id", Client.id(tenant, credential.name()))
                .put("secret-made-at-ms", credential.secretMadeAtMs());
        credential.previousEndsAtMs().ifPresent(endMs -> json.put("previous-secret-ends-at-ms", endMs));
        if (credential.expiresAtMs() != 0) {
            json.put(EXPIRY, credential.expiresAtMs());
        }
        credential.trust().ifPresent(trust -> {
            ObjectNode groups = json.putObject("trust")
                    .put("issuer", trust.getIssuer())
                    .put("audience", trust.getAudience())
                    .putObject("groups");
            trust.getGroupsList().forEach(group -> groups.set(group.getName(), Json.tree(Keyrings.privileges(group))));
        });
        if (credential.grants().isNarrowed() && credential.trust().isEmpty()) {
            json.set("grants", Json.tree(credential.grants().texts()));
        }
        return json;
    }
}

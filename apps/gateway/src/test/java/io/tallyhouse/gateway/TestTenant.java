package io.tallyhouse.gateway;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.catalog.client.names.Names;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.TableName;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.rest.RESTUtil;
import org.apache.iceberg.types.Types;

/** A tenant that has signed in. */
public final class TestTenant {
    public final String clientId;
    public final String secret;
    public final String token;
    public final String prefix;
    public final ApiCaller caller;
    public final TenantAccount tenant;

    private final TestGateway gateway;

    TestTenant(TestGateway gateway, JsonNode created) {
        this.gateway = gateway;
        clientId = created.required("client-id").asText();
        secret = created.required("client-secret").asText();
        token = signIn().ok().required("access_token").asText();
        prefix = "/v1/" + created.required("name").asText();
        caller = gateway.anonymous().bearing(token);
        tenant = gateway.backend()
                .home()
                .tenants()
                .authenticate(clientId, secret)
                .orElseThrow()
                .tenant();
        caller.post(prefix + "/namespaces", "{'namespace':['ns']}").ok();
    }

    public ApiReply signIn() {
        return gateway.anonymous()
                .post(
                        "/v1/oauth/tokens",
                        "grant_type=client_credentials&client_id=%s&client_secret=%s".formatted(clientId, secret));
    }

    /** With the columns {@code id} (a long) and {@code name} (a string). */
    public TestTable table(String name) {
        Schema schema = new Schema(
                Types.NestedField.optional(1, "id", Types.LongType.get()),
                Types.NestedField.optional(2, "name", Types.StringType.get()));
        return table(name, schema, PartitionSpec.unpartitioned(), Map.of());
    }

    public TestTable table(String name, Schema schema, PartitionSpec spec, Map<String, String> properties) {
        TableId id = gateway.backend()
                .home()
                .names()
                .create(
                        tenant,
                        Names.Kind.TABLE,
                        TableName.newBuilder().addNamespace("ns").setName(name).build(),
                        _ -> Definitions.first(schema, spec, SortOrder.unsorted(), properties),
                        Optional.empty());
        return new TestTable(
                gateway.store(), caller, id, prefix + "/namespaces/ns/tables/" + RESTUtil.encodePathSegment(name));
    }

    public ApiReply rename(String from, String to) {
        return caller.post(
                prefix + "/tables/rename",
                "{'source':{'namespace':['ns'],'name':'%s'},'destination':{'namespace':['ns'],'name':'%s'}}"
                        .formatted(from, to));
    }
}

package io.tallyhouse.backup.node;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhouse.backup.wire.NewTableStep;
import io.tallyhouse.catalog.client.Home;
import io.tallyhouse.catalog.client.copy.BatchedCommits;
import io.tallyhouse.catalog.client.names.Names;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.DefinitionView;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.store.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Makes namespaces, views and tables for a tenant, by the same calls that its own requests lead to. */
record NewTableSteps(Commits commits, Home home, ObjectStore store) {
    /** Returns the table or view that the step has made. */
    Optional<TableId> take(NewTableStep step) {
        TenantAccount tenant = home.tenants().named(step.getTenant());
        if (step.getTenantId() != 0 && step.getTenantId() != tenant.id()) {
            throw Failure.INVALID.because(
                    "tenant %s is not the one that had this name in the backup; give --into-tenant if it should get the table"
                            .formatted(tenant.name()));
        }
        TableName name = step.getName();
        Optional<RequestKey> key = Optional.of(step.getKey());
        switch (step.getActionCase()) {
            case CREATE_NAMESPACE ->
                createUnlessPresent(
                        tenant,
                        name.getNamespaceList(),
                        step.getCreateNamespace().getPropertiesMap());
            case CREATE_VIEW -> {
                return Optional.of(
                        home.names().create(tenant, Names.Kind.VIEW, name, view -> renumbered(step, view), key));
            }
            case STAGE -> {
                TableId staged = home.names().stage(tenant, name, _ -> step.getStage(), key);
                commits.allowWrites(TableRef.byId(staged), BatchedCommits.COPYING_TIME);
                return Optional.of(staged);
            }
            case COMMIT ->
                new BatchedCommits(commits, store)
                        .land(
                                table(step, tenant),
                                step.getCommit().toBuilder()
                                        .addKeys(step.getKey())
                                        .build(),
                                step.getBatchesList());
            case PUBLISH -> home.names().publish(tenant, table(step, tenant), name, key);
            case ACTION_NOT_SET -> throw Failure.INVALID.because("the step does not say what to do with the table");
        }
        return Optional.empty();
    }

    private void createUnlessPresent(TenantAccount tenant, List<String> levels, Map<String, String> properties) {
        try {
            home.namespaces().create(tenant, levels, properties, Optional.empty());
        } catch (RequestException refusal) {
            if (refusal.failure() != Failure.ALREADY_EXISTS) {
                throw refusal;
            }
        }
    }

    /** A view's metadata holds its UUID, and its location unless its maker chose one. */
    private static DefinitionChange renumbered(NewTableStep step, TableId view) {
        DefinitionChange.Builder change = step.getCreateView().toBuilder();
        DefinitionView.Builder stored = change.getNextBuilder().getViewBuilder();
        ObjectNode metadata =
                (ObjectNode) RestJson.read(stored.getViewJsonBytes().toByteArray());
        String former = metadata.path("view-uuid").asText();
        metadata.put("view-uuid", view.toString())
                .put("location", metadata.path("location").asText().replace(former, view.toString()));
        stored.setViewJson(metadata.toString());
        return change.build();
    }

    private static TableId table(NewTableStep step, TenantAccount tenant) {
        return TableId.parse(step.getTableUuid())
                .filter(table -> table.tenant() == tenant.id())
                .orElseThrow(() -> Names.Kind.TABLE.missing(step.getName()));
    }
}

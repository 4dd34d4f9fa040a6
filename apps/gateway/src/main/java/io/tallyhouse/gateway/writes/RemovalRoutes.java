package io.tallyhouse.gateway.writes;

import static io.netty.handler.codec.http.HttpMethod.POST;

import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.gateway.routes.Fields;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.model.catalog.Operation;
import io.tallyhouse.model.catalog.PartitionRemoval;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableRef;
import java.util.List;
import java.util.Set;

/** Deletes whole partitions, or all of a table, with no list of their files. */
public record RemovalRoutes(Backend backend) implements RouteSet {
    private static final String READ = "read-snapshot-id";
    private static final String UNEDITED = "unedited-since";
    private static final String FILTER = "filter";
    private static final String FILTER_SCHEMA = "filter-schema-id";
    private static final Set<String> FIELDS = Set.of("table-uuid", READ, UNEDITED, FILTER, FILTER_SCHEMA, "summary");

    @Override
    public void addTo(Routes routes) {
        routes.tenant(POST, Routes.TABLE + "/remove-partitions", this::remove);
    }

    private Response remove(Request request) {
        Fields body = new Fields(request.json());
        TableId id = request.tenant()
                .tableWithUuid(body.text("table-uuid"))
                .filter(named -> Backend.isMeant(request, named))
                .orElseThrow(() -> Failure.NO_SUCH_TABLE.because("no table has this name and table-uuid"));
        TableRef table = new TableRef(id, request.tableName());
        List<RequestKey> keys = request.requestKey().stream().toList();
        Commits commits = backend.catalog().commits();
        try {
            return CommitRoutes.landed(commits.removePartitions(table, read(body.allowing(FIELDS), keys)));
        } catch (RequestException refusal) {
            return CommitRoutes.landed(commits.firstAnswerOrRefuse(table, keys, refusal));
        }
    }

    private static PartitionRemoval read(Fields body, List<RequestKey> keys) {
        Commit.Builder commit = Commit.newBuilder()
                .setReadSnapshotId(body.count(READ))
                .addAllKeys(keys)
                .addSnapshots(SnapshotDraft.newBuilder()
                        .setOperation(Operation.DELETE)
                        .putAllSummary(body.textMap("summary")));
        body.optionalCount(UNEDITED).ifPresent(commit::setUneditedSince);
        // A filter that was left out by mistake must not empty the table.
        return body.object().path(FILTER).booleanValue()
                ? new PartitionRemoval(commit.build(), "", 0)
                : new PartitionRemoval(
                        commit.build(), body.nested(FILTER).object().toString(), body.id(FILTER_SCHEMA));
    }
}

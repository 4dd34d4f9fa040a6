package io.tallyhouse.query.engine.statement;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.scan.PinnedTable;
import io.tallyhouse.query.engine.syntax.Name;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.write.StatementCommits;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.requests.UpdateTableRequest;

/** UNDROP TABLE, which copies a dropped table's files into a new one, since a dropped table itself never comes back. */
final class Undrop {
    /** The statement's own timeout ends it sooner. */
    private static final Duration LONGEST_COPY = Duration.ofDays(1);

    private Undrop() {}

    static StatementPlan plan(StatementContext session, SqlTokens tokens) {
        tokens.expect("TABLE");
        Name name = tokens.name();
        Map<String, Object> terms = new HashMap<>(Map.of("dropped", true));
        if (tokens.accept("UUID")) {
            terms.put("table-uuid", tokens.value());
        }
        Optional<Name> other = tokens.accept("AS") ? Optional.of(tokens.name()) : Optional.empty();
        tokens.expectEnd();
        PinnedTable dropped = session.findTable(name, "dropped", terms)
                .orElseThrow(() -> Failure.NO_SUCH_TABLE.because(
                        "no dropped table %s is kept; it was purged, had never had a row, or was dropped too long ago"
                                .formatted(name)));
        TableIdentifier copy =
                other.map(given -> session.spelling(given, false)).orElse(dropped.name());
        if (session.statement().describeOnly()) {
            return StatementPlan.NOTHING;
        }
        // Only a saved pin is renewed.
        session.load("SELECT 1");
        RoutePath route = session.tenant().route(copy);
        JsonNode staged = session.tenant()
                .rest()
                .allowing(LONGEST_COPY)
                .send("POST", route.to("undrop"), Map.of("pin-id", dropped.pinId()), Resend.FREELY);
        UpdateTableRequest naming = new UpdateTableRequest(
                List.of(new UpdateRequirement.AssertTableDoesNotExist()),
                List.of(new MetadataUpdate.AssignUUID(
                        staged.required("table-uuid").asText())));
        return StatementPlan.Write.of(StatementCommits.post(route, naming)
                .setRows(staged.required("rows").asLong()));
    }
}

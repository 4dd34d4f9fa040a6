package io.tallyhouse.query.engine.statement;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.SchemaLimits;
import io.tallyhouse.query.engine.Change;
import io.tallyhouse.query.engine.ViewText;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.write.StatementCommits;
import java.util.List;
import java.util.Optional;
import org.apache.iceberg.Schema;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.requests.ImmutableCreateViewRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.view.ImmutableSQLViewRepresentation;
import org.apache.iceberg.view.ImmutableViewVersion;
import org.apache.iceberg.view.SQLViewRepresentation;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewMetadataParser;
import org.apache.iceberg.view.ViewVersion;

/** Views, which are Iceberg's, with their SQL in DuckDB's dialect. */
public final class ViewStatements {
    private static final String DIALECT = "duckdb";

    /** Another engine's text may parse and yet mean something else: to Spark, "a" is a string. */
    private static final List<String> READABLE_DIALECTS = List.of(DIALECT, "ansi", "sql");

    /** The key in a version's summary. The text may name its tenant, and a restore can give that another name. */
    private static final String TENANT = "tallyhouse.tenant";

    private ViewStatements() {}

    static RoutePath route(Tenant tenant, TableIdentifier name) {
        return tenant.route(name.namespace()).to("views", name.name());
    }

    static ViewText text(Tenant tenant, TableIdentifier name) {
        return text(name, load(tenant, name));
    }

    /** It is a conflict if another view has taken the name. */
    public static ViewText text(Tenant tenant, TableIdentifier name, String uuid) {
        ViewMetadata view = load(tenant, name);
        if (!view.uuid().equals(uuid)) {
            throw Failure.CONFLICT.because("another view has taken the name " + name);
        }
        return text(name, view);
    }

    private static ViewText text(TableIdentifier name, ViewMetadata view) {
        ViewVersion version = view.currentVersion();
        String sql = READABLE_DIALECTS.stream()
                .flatMap(dialect -> version.representations().stream()
                        .filter(SQLViewRepresentation.class::isInstance)
                        .map(SQLViewRepresentation.class::cast)
                        .filter(each -> each.dialect().equalsIgnoreCase(dialect)))
                .findFirst()
                .orElseThrow(() -> Failure.UNSUPPORTED.because(
                        "the view %s is written for another engine, and has no SQL of the dialect %s"
                                .formatted(name, DIALECT)))
                .sql();
        return ViewText.newBuilder()
                .setSql(sql)
                .setTenant(version.summary().getOrDefault(TENANT, ""))
                .addAllNamespace(
                        List.of((version.defaultNamespace().isEmpty() ? name.namespace() : version.defaultNamespace())
                                .levels()))
                .build();
    }

    static StatementPlan create(StatementContext session, SqlTokens tokens, boolean replaces) {
        boolean mayExist = !replaces && tokens.accept("IF NOT EXISTS");
        TableIdentifier name = session.spelling(tokens.name(), true);
        String columns =
                tokens.peek("(") ? Sql.list(tokens.parenthesized().list(), each -> Sql.name(each.identifier())) : "";
        tokens.expect("AS");
        String sql =
                columns.isEmpty() ? tokens.text() : "SELECT * FROM (%s) AS v(%s)".formatted(tokens.text(), columns);
        List<Types.NestedField> fields = session.columns(session.bind(sql)).stream()
                .map(column -> field(session, column))
                .toList();
        SchemaLimits.check(fields);
        Schema schema = new Schema(fields);
        ImmutableViewVersion version = ImmutableViewVersion.builder()
                .versionId(1)
                .schemaId(schema.schemaId())
                .timestampMillis(session.statement().id().getMostSignificantBits() >>> Short.SIZE)
                .defaultNamespace(session.home())
                .putSummary(TENANT, session.tenant().name())
                .addRepresentations(ImmutableSQLViewRepresentation.builder()
                        .dialect(DIALECT)
                        .sql(sql)
                        .build())
                .build();
        Tenant tenant = session.tenant();
        return new StatementPlan.Write(() -> {
            Optional<ViewMetadata> base = replaces ? Sources.ifPresent(() -> load(tenant, name)) : Optional.empty();
            session.binding().require(name, base.map(ViewMetadata::uuid), Failure.NO_SUCH_VIEW);
            Change.Builder change = base.isPresent()
                    ? replace(route(tenant, name), base.get(), version, schema)
                    : StatementCommits.post(
                                    tenant.route(name.namespace()).to("views"),
                                    ImmutableCreateViewRequest.builder()
                                            .name(name.name())
                                            .schema(schema)
                                            .viewVersion(version)
                                            .build())
                            .setMayBeOvertaken(replaces && !session.exists(name, false));
            return (mayExist ? StatementCommits.tolerating(change, Failure.ALREADY_EXISTS) : change).build();
        });
    }

    private static Change.Builder replace(
            RoutePath view, ViewMetadata base, ImmutableViewVersion version, Schema schema) {
        ViewMetadata next =
                ViewMetadata.buildFrom(base).setCurrentVersion(version, schema).build();
        return StatementCommits.post(
                view, new UpdateTableRequest(UpdateRequirements.forReplaceView(base, next.changes()), next.changes()));
    }

    /** The schema only tells other engines what to expect, so a type that Iceberg lacks is no reason to refuse. */
    private static Types.NestedField field(StatementContext session, StatementContext.Column column) {
        try {
            return session.field(column);
        } catch (RequestException noSuchType) {
            return session.field(new StatementContext.Column(column.name(), "VARCHAR"));
        }
    }

    private static ViewMetadata load(Tenant tenant, TableIdentifier name) {
        JsonNode reply = tenant.rest().get(route(tenant, name));
        return ViewMetadataParser.fromJson(reply.required("metadata"));
    }
}

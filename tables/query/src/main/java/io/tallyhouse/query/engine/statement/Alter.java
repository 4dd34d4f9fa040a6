package io.tallyhouse.query.engine.statement;

import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.data.columns.DeclaredTypes;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.SchemaLimits;
import io.tallyhouse.query.engine.syntax.Name;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.syntax.SqlTypes;
import io.tallyhouse.query.engine.write.Draft;
import io.tallyhouse.query.engine.write.StatementCommits;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.UpdateProperties;
import org.apache.iceberg.UpdateSchema;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.requests.RenameTableRequest;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** ALTER TABLE and ALTER VIEW. Only {@link ColumnToText} touches files. */
final class Alter {
    private Alter() {}

    static StatementPlan plan(StatementContext session, SqlTokens tokens) {
        boolean isView = tokens.accept("VIEW");
        if (!isView) {
            tokens.expect("TABLE");
        }
        boolean mayBeAbsent = tokens.accept("IF EXISTS");
        TableIdentifier name = session.spelling(tokens.name(), isView);
        if (mayBeAbsent && !session.exists(name, isView)) {
            return StatementPlan.NOTHING;
        }
        StatementPlan.Write alter = isView || tokens.peek("RENAME TO")
                ? rename(session, name, tokens, isView)
                : ColumnToText.plan(session, name, tokens.copy()).orElseGet(() -> redefine(session, name, tokens));
        return mayBeAbsent ? alter.ifExists() : alter;
    }

    private static StatementPlan.Write redefine(StatementContext session, TableIdentifier name, SqlTokens tokens) {
        Consumer<Draft> edit = edit(session, tokens);
        tokens.expectEnd();
        return redefine(session, name, edit);
    }

    static StatementPlan.Write redefine(StatementContext session, TableIdentifier name, Consumer<Draft> edit) {
        Tenant tenant = session.tenant();
        return new StatementPlan.Write(() -> {
            Draft draft = Draft.load(tenant, name);
            session.binding().require(name, Optional.of(draft.current().uuid()), Failure.NO_SUCH_TABLE);
            edit.accept(draft);
            return draft.asUpdate(tenant.route(name));
        });
    }

    private static StatementPlan.Write rename(
            StatementContext session, TableIdentifier from, SqlTokens tokens, boolean isView) {
        tokens.expect("RENAME TO");
        Name to = tokens.name();
        tokens.expectEnd();
        RoutePath route = session.tenant().prefix().to(isView ? "views" : "tables", "rename");
        RenameTableRequest request = RenameTableRequest.builder()
                .withSource(from)
                .withDestination(
                        to.isQualified()
                                ? session.newName(to)
                                : session.spellings(to, from.namespace()).getLast())
                .build();
        return new StatementPlan.Write(() -> {
            RoutePath bound = session.bound(route, from, isView);
            session.transaction().requireAsRead(from, session.binding().uuid());
            session.transaction().unnames(session.binding().uuid());
            session.transaction().redefines(request.destination());
            return StatementCommits.post(bound, request).build();
        });
    }

    private static Consumer<Draft> edit(StatementContext session, SqlTokens tokens) {
        if (tokens.accept("SET PARTITIONED BY") || tokens.peek("RESET PARTITIONED BY")) {
            SqlTokens fields = tokens.accept("RESET PARTITIONED BY") ? SqlTokens.of("") : tokens.parenthesized();
            return draft -> {
                PartitionSpec spec = TableClauses.spec(draft.current().schema(), fields.copy());
                draft.commit(
                        draft.current(),
                        draft.current().updatePartitionSpec(PartitionIds.following(draft.current(), spec)));
            };
        }
        if (tokens.accept("SET SORTED BY") || tokens.peek("RESET SORTED BY")) {
            SqlTokens fields = tokens.accept("RESET SORTED BY") ? SqlTokens.of("") : tokens.parenthesized();
            return draft -> draft.commit(
                    draft.current(),
                    draft.current()
                            .replaceSortOrder(TableClauses.order(draft.current().schema(), fields.copy())));
        }
        if (tokens.accept("SET TBLPROPERTIES") || tokens.accept("SET")) {
            Map<String, String> properties = TableClauses.properties(tokens.parenthesized());
            return properties(update -> properties.forEach(update::set));
        }
        if (tokens.accept("RESET")) {
            List<String> keys =
                    tokens.parenthesized().list().stream().map(SqlTokens::value).toList();
            return properties(update -> keys.forEach(update::remove));
        }
        BiConsumer<UpdateSchema, Schema> change = columnChange(session, tokens);
        return draft -> {
            UpdateSchema update = draft.table().updateSchema().caseSensitive(false);
            change.accept(update, draft.current().schema());
            update.commit();
        };
    }

    private static Consumer<Draft> properties(Consumer<UpdateProperties> change) {
        return draft -> {
            UpdateProperties update = draft.table().updateProperties();
            change.accept(update);
            update.commit();
        };
    }

    private static BiConsumer<UpdateSchema, Schema> columnChange(StatementContext session, SqlTokens tokens) {
        if (!tokens.peek("ADD", "DROP", "RENAME", "ALTER")) {
            throw tokens.unexpected("ADD, DROP, RENAME, ALTER, SET or RESET");
        }
        SqlTokens verb = SqlTokens.of(tokens.value());
        tokens.accept("COLUMN");
        boolean isOptional = tokens.accept(verb.peek("ADD") ? "IF NOT EXISTS" : "IF EXISTS");
        Name column = tokens.name();
        BiConsumer<UpdateSchema, Schema> change;
        if (verb.peek("ADD")) {
            change = add(column, TableClauses.column(session, column.last(), tokens));
        } else if (verb.peek("DROP")) {
            DdlStatements.cascades(tokens);
            change = (update, schema) -> drop(column, update, schema);
        } else if (verb.peek("RENAME")) {
            tokens.expect("TO");
            String to = tokens.identifier();
            SchemaLimits.checkName(to);
            change = (update, schema) -> update.renameColumn(column.pathIn(schema), to);
        } else if (tokens.accept("DROP NOT NULL")) {
            change = (update, schema) -> update.makeColumnOptional(column.pathIn(schema));
        } else if (tokens.accept("SET DATA TYPE") || tokens.accept("TYPE")) {
            SqlTokens type = tokens.until();
            Types.NestedField wider = session.field(column.last(), type);
            String described = session.described(type);
            change = (update, schema) -> retype(column, wider, described, update, schema);
        } else {
            throw tokens.unexpected("TYPE or DROP NOT NULL");
        }
        return (update, schema) -> {
            if (!isOptional || verb.peek("ADD") == column.fieldIn(schema).isEmpty()) {
                change.accept(update, schema);
            }
        };
    }

    private static void drop(Name column, UpdateSchema update, Schema schema) {
        String path = column.pathIn(schema);
        Integer parent = TypeUtil.indexParents(schema.asStruct())
                .get(schema.findField(path).fieldId());
        if (parent != null
                && schema.findType(parent) instanceof Types.StructType struct
                && struct.fields().size() == 1) {
            throw Failure.INVALID.because("%s is the last field of its struct; drop the struct".formatted(column));
        }
        update.deleteColumn(path);
    }

    private static void retype(
            Name column, Types.NestedField wider, String described, UpdateSchema update, Schema schema) {
        String path = column.pathIn(schema);
        update.updateColumn(path, wider.type().asPrimitiveType());
        int id = schema.findField(path).fieldId();
        Optional<String> from = DeclaredTypes.of(DeclaredTypes.find(schema, id));
        Optional<String> to = DeclaredTypes.of(wider);
        boolean keepsEveryValue = to.isEmpty()
                || to.equals(from)
                || (from.equals(Optional.of("TIMESTAMP_S")) && to.equals(Optional.of("TIMESTAMP_MS")));
        if (!keepsEveryValue || SqlTypes.isStoredWider(described)) {
            throw Failure.INVALID.because(
                    "the old values of %s may not fit %s; cast them with CREATE OR REPLACE TABLE ... AS SELECT"
                            .formatted(column, described));
        }
        if (from.isPresent()) {
            Types.NestedField holder = DeclaredTypes.holder(schema, id);
            update.updateColumnDoc(schema.findColumnName(holder.fieldId()), SqlTypes.commentAfter(holder, id, wider));
        }
    }

    private static BiConsumer<UpdateSchema, Schema> add(Name column, Types.NestedField field) {
        SchemaLimits.check(List.of(field));
        if (field.isRequired()) {
            throw Failure.INVALID.because(
                    "a new column cannot be NOT NULL, since the rows so far have no value for it");
        }
        return (update, schema) -> update.addColumn(
                column.isQualified() ? column.parent().pathIn(schema) : null, field.name(), field.type(), field.doc());
    }
}

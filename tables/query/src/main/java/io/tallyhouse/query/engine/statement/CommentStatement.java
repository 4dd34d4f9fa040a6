package io.tallyhouse.query.engine.statement;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import io.tallyhouse.data.columns.DeclaredTypes;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.syntax.Name;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import io.tallyhouse.query.engine.write.StatementCommits;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.UpdateProperties;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.jspecify.annotations.Nullable;

/** COMMENT ON. A comment is kept where other engines look: in the property {@code comment}, or in a column's doc. */
final class CommentStatement {
    private static final String PROPERTY = "comment";

    private CommentStatement() {}

    static StatementPlan plan(StatementContext session, SqlTokens tokens) {
        if (!tokens.peek("TABLE", "VIEW", "COLUMN", "SCHEMA")) {
            throw tokens.unexpected("TABLE, VIEW, COLUMN or SCHEMA");
        }
        String kind = Ascii.toUpperCase(tokens.value());
        Name name = tokens.name();
        tokens.expect("IS");
        String text = tokens.accept("NULL") ? "" : session.sandbox().run(session.bind("SELECT " + tokens.string()));
        tokens.expectEnd();
        return switch (kind) {
            case "TABLE" ->
                Alter.redefine(session, session.spelling(name, false), draft -> {
                    UpdateProperties update = draft.table().updateProperties();
                    (text.isEmpty() ? update.remove(PROPERTY) : update.set(PROPERTY, text)).commit();
                });
            case "COLUMN" -> onColumn(session, name, Strings.emptyToNull(text));
            case "VIEW" -> onView(session, session.spelling(name, true), text);
            default ->
                StatementPlan.Write.of(StatementCommits.post(
                        session.tenant().route(session.namespace(name)).to("properties"),
                        text.isEmpty()
                                ? Map.of("removals", List.of(PROPERTY))
                                : Map.of("updates", Map.of(PROPERTY, text))));
        };
    }

    private static StatementPlan onColumn(StatementContext session, Name name, @Nullable String remark) {
        if (!name.isQualified()) {
            throw Failure.INVALID.because("name the column with its table, as in events." + name);
        }
        Name column = new Name(List.of(name.last()), List.of(name.folded().getLast()));
        return Alter.redefine(session, session.spelling(name.parent(), false), draft -> {
            String path = column.pathIn(draft.current().schema());
            draft.table()
                    .updateSchema()
                    .updateColumnDoc(
                            path,
                            DeclaredTypes.withRemark(draft.current().schema().findField(path), remark))
                    .commit();
        });
    }

    private static StatementPlan onView(StatementContext session, TableIdentifier name, String text) {
        MetadataUpdate update = text.isEmpty()
                ? new MetadataUpdate.RemoveProperties(Set.of(PROPERTY))
                : new MetadataUpdate.SetProperties(Map.of(PROPERTY, text));
        return new StatementPlan.Write(() -> {
            String uuid = session.uuid(name, true);
            session.binding().require(name, Optional.of(uuid), Failure.NO_SUCH_VIEW);
            return StatementCommits.post(
                            ViewStatements.route(session.tenant(), name),
                            new UpdateTableRequest(
                                    List.of(new UpdateRequirement.AssertViewUUID(uuid)), List.of(update)))
                    .build();
        });
    }
}

package io.tallyhouse.query.engine.statement;

import io.tallyhouse.query.engine.syntax.SqlTokens;
import java.util.OptionalLong;
import org.apache.iceberg.TableProperties;

/** UPDATE and DELETE. */
final class EditStatements {
    private EditStatements() {}

    static StatementPlan update(StatementContext session, String with, SqlTokens tokens) {
        TargetTable target = TargetTable.read(session, tokens);
        tokens.expect("SET");
        NewRow row = NewRow.assigned(session, target.table(), tokens.until("FROM", "WHERE"));
        return target.apply(
                with,
                target.selectEdit(TargetTable.edit(row.struct(target::oldValue))) + matches(target, "FROM", tokens),
                TableProperties.UPDATE_MODE);
    }

    static StatementPlan delete(StatementContext session, String with, SqlTokens tokens) {
        TargetTable target = TargetTable.read(session, tokens);
        if (!tokens.isEmpty()) {
            return target.delete(with, target.selectEdit(TargetTable.edit("NULL")) + matches(target, "USING", tokens));
        }
        // A table must be possible to empty even if its files cannot be read.
        OptionalLong stated = target.scan().statedRows();
        String count =
                stated.isPresent() ? "SELECT " + stated.getAsLong() : "SELECT count(*) FROM " + target.relation();
        session.load(count);
        long rows = Long.parseLong(session.sandbox().run(count));
        return new StatementPlan.Write(session.writer().empty(target.table(), rows));
    }

    private static String matches(TargetTable target, String joinWord, SqlTokens tokens) {
        String others = tokens.accept(joinWord) ? ", " + tokens.until("WHERE").text() : "";
        String condition = tokens.accept("WHERE") ? " WHERE (" + tokens.until().text() + ")" : "";
        tokens.expectEnd();
        return " FROM " + target.relation() + others + condition;
    }
}

package io.tallyhouse.query.engine.statement;

import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.syntax.SettingChange;
import io.tallyhouse.query.engine.syntax.Sql;
import io.tallyhouse.query.engine.syntax.TimeZones;

/** No node keeps a session. SET answers with the two settings, and its sender adds them to its later requests. */
final class SetStatement {
    private SetStatement() {}

    static String answer(StatementContext session, SettingChange change) {
        String namespace = session.statement().namespace();
        String timeZone = session.statement().timeZone();
        String value = change.value().orElse("");
        switch (change.name()) {
            case SettingChange.TIME_ZONE -> timeZone = value;
            case SettingChange.NAMESPACE -> namespace = value;
            default ->
                throw Failure.INVALID.because(
                        "only the time zone and the default namespace can be set, not " + change.name());
        }
        if (session.statement().timeZone().isEmpty() && !session.statement().describeOnly()) {
            throw Failure.INVALID.because("this client keeps no session, so a setting would not last;"
                    + " send namespace and time-zone with each statement");
        }
        return "SELECT %s AS namespace, %s AS \"time-zone\""
                .formatted(Sql.string(namespace), Sql.string(TimeZones.canonical(timeZone)));
    }
}

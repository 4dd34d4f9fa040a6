package io.tallyhouse.query.engine.direct;

import com.google.common.collect.Comparators;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.protocol.QuerySubmitters;
import io.tallyhouse.catalog.protocol.queries.Job;
import io.tallyhouse.query.engine.Statement;
import io.tallyhouse.query.engine.child.Reply;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import io.tallyhouse.query.engine.scan.Scans;
import io.tallyhouse.query.engine.statement.Sources;
import io.tallyhouse.query.engine.statement.StatementContext;
import io.tallyhouse.query.engine.statement.StatementPlan;
import io.tallyhouse.query.engine.statement.Statements;
import io.tallyhouse.query.engine.statement.TargetBinding;
import io.tallyhouse.query.engine.transaction.SqlTransaction;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** One direct read in its process. */
record DirectRun(DirectReader reader, Job job, Lookups lookups, Sandbox sandbox, Scans scans) {
    /** @param isReusable whether nothing but its tables and views decides the statement's answer */
    record Outcome(Analysis analysis, boolean isReusable) {}

    /** As much as a page of a stored result has. */
    private static final int MAX_RESULT_BYTES = 512 << 10;

    /** Many direct reads are analysed at once. */
    private static final int MAX_PLAN_BYTES = 512 << 10;

    Outcome anew() {
        sandbox.useClock(reader.clock());
        sandbox.limitValues(MAX_PLAN_BYTES);
        Statement statement = new Statement(
                QuerySubmitters.newQueryId(reader.clock().millis()),
                reader.audience(),
                job.getSql(),
                job.getNamespace(),
                job.getTimeZone(),
                true,
                job.getDescribeOnly(),
                "");
        Sources sources = new Sources(reader.tenant(), lookups, SqlTransaction.none(), Map.of(), _ -> {});
        StatementContext session =
                new StatementContext(statement, reader.tenant(), sandbox, scans, sources, new TargetBinding(""));
        String query = ((StatementPlan.Query) Statements.plan(session)).sql();
        List<String> setUp = sandbox.postedSoFar();
        return new Outcome(
                new Analysis(setUp, scans.needs(), query, lookups.versions(), answer(query)), session.isRepeatable());
    }

    Outcome again(Analysis known) {
        sandbox.postAll(known.setUp());
        scans.load(known.needs(), name -> lookups.table(name, Map.of()));
        return new Outcome(
                new Analysis(known.setUp(), known.needs(), known.query(), lookups.versions(), answer(known.query())),
                true);
    }

    private DirectAnswer answer(String query) {
        sandbox.limitValues(Integer.MAX_VALUE);
        Reply whole = sandbox.exportAtOnce(query);
        if (!whole.getIsLast() || whole.getValue().size() > MAX_RESULT_BYTES) {
            throw new NotShort("its result is large");
        }
        return new DirectAnswer(
                ByteString.copyFrom(whole.getValue().asReadOnlyByteBuffer()),
                whole.getRows(),
                scans.filesRead(),
                scans.bytesRead(),
                Comparators.max(Duration.ZERO, sandbox.statementCpu()));
    }
}

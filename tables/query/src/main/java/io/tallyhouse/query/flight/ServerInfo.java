package io.tallyhouse.query.flight;

import org.apache.arrow.flight.sql.SqlInfoBuilder;
import org.apache.arrow.flight.sql.impl.FlightSql.SqlOuterJoinsSupportLevel;
import org.apache.arrow.flight.sql.impl.FlightSql.SqlSupportedGroupBy;
import org.apache.arrow.flight.sql.impl.FlightSql.SqlSupportedSubqueries;
import org.apache.arrow.flight.sql.impl.FlightSql.SqlSupportedTransaction;
import org.apache.arrow.flight.sql.impl.FlightSql.SqlSupportedUnions;

/** What tools ask a driver about the server. The JDBC driver throws for an answer that is missing. */
final class ServerInfo {
    static final SqlInfoBuilder ANSWERS = new SqlInfoBuilder()
            .withFlightSqlServerName("Tallyhouse")
            .withFlightSqlServerVersion("0.1")
            .withFlightSqlServerReadOnly(false)
            .withFlightSqlServerSql(true)
            .withFlightSqlServerTransaction(SqlSupportedTransaction.SQL_SUPPORTED_TRANSACTION_NONE)
            .withSqlTransactionsSupported(false)
            .withSqlDefaultTransactionIsolation(java.sql.Connection.TRANSACTION_NONE)
            .withSqlSavepointsSupported(false)
            .withSqlBatchUpdatesSupported(false)
            .withSqlNamedParametersSupported(false)
            .withSqlStoredProceduresSupported(false)
            .withSqlSelectForUpdateSupported(false)
            .withSqlIdentifierQuoteChar("\"")
            .withSqlSearchStringEscape("\\")
            .withSqlSchemaTerm("namespace")
            .withSqlCatalogAtStart(true)
            .withSqlKeywords(new String[0])
            .withSqlSupportsColumnAliasing(true)
            .withSqlSupportsTableCorrelationNames(true)
            .withSqlSupportsExpressionsInOrderBy(true)
            .withSqlSupportsOrderByUnrelated(true)
            .withSqlSupportsLikeEscapeClause(true)
            .withSqlSupportsNonNullableColumns(true)
            .withSqlNullPlusNullIsNull(true)
            .withSqlCorrelatedSubqueriesSupported(true)
            .withSqlSupportedGroupBy(
                    SqlSupportedGroupBy.SQL_GROUP_BY_UNRELATED, SqlSupportedGroupBy.SQL_GROUP_BY_BEYOND_SELECT)
            .withSqlSupportedUnions(SqlSupportedUnions.SQL_UNION, SqlSupportedUnions.SQL_UNION_ALL)
            .withSqlOuterJoinSupportLevel(
                    SqlOuterJoinsSupportLevel.SQL_LIMITED_OUTER_JOINS, SqlOuterJoinsSupportLevel.SQL_FULL_OUTER_JOINS)
            .withSqlSubQueriesSupported(
                    SqlSupportedSubqueries.SQL_SUBQUERIES_IN_COMPARISONS,
                    SqlSupportedSubqueries.SQL_SUBQUERIES_IN_EXISTS,
                    SqlSupportedSubqueries.SQL_SUBQUERIES_IN_INS,
                    SqlSupportedSubqueries.SQL_SUBQUERIES_IN_QUANTIFIEDS)
            // Zero means no limit, or an unknown one.
            .withSqlMaxColumnNameLength(0)
            .withSqlMaxTableNameLength(0)
            .withSqlMaxColumnsInSelect(0)
            .withSqlMaxStatementLength(0)
            .withSqlMaxConnections(0);

    private ServerInfo() {}
}

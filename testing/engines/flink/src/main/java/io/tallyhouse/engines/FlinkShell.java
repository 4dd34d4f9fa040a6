package io.tallyhouse.engines;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.ConfigurationUtils;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.types.Row;
import org.apache.flink.util.CloseableIterator;

/** Runs Flink SQL, configured by system properties. {@code start SQL} submits a job without waiting for its end. */
public final class FlinkShell implements Shell.Statements {
    private final Configuration configuration = ConfigurationUtils.createConfiguration(System.getProperties());
    private final TableEnvironment flink = TableEnvironment.create(configuration);

    public static void main(String[] arguments) {
        Shell.serve(FlinkShell::new);
    }

    @Override
    public List<String> run(String statement) throws Exception {
        if (statement.startsWith("start ")) {
            flink.executeSql(statement.substring("start ".length()));
        } else if (statement.startsWith("SELECT ")) {
            return select(statement);
        } else {
            flink.executeSql(statement).await();
        }
        return List.of();
    }

    private List<String> select(String statement) throws Exception {
        List<String> rows = new ArrayList<>();
        try (CloseableIterator<Row> result = flink.executeSql(statement).collect()) {
            result.forEachRemaining(row -> rows.add(IntStream.range(0, row.getArity())
                    .mapToObj(column -> String.valueOf(row.getField(column)))
                    .collect(joining("|"))));
        }
        return rows;
    }
}

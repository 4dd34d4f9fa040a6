package io.tallyhouse.engines;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.util.List;
import java.util.concurrent.Callable;

/** Reads one statement a line, and answers with a "row ..." line for each row and then "done" or "failed ...". */
public final class Shell {
    public interface Statements {
        List<String> run(String statement) throws Exception;
    }

    private Shell() {}

    /** Ends the process when its input ends, so that no engine outlives its test. */
    public static void serve(Callable<Statements> start) {
        PrintStream replies = System.out;
        System.setOut(System.err);
        try {
            answer(start.call(), replies);
        } catch (Exception problem) {
            problem.printStackTrace();
        } finally {
            Runtime.getRuntime().halt(0);
        }
    }

    private static void answer(Statements statements, PrintStream replies) throws IOException {
        BufferedReader input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
        for (String line = input.readLine(); line != null; line = input.readLine()) {
            try {
                statements.run(line).forEach(row -> replies.println("row " + row));
                replies.println("done");
            } catch (Exception problem) {
                problem.printStackTrace();
                replies.println("failed " + causes(problem).replace('\n', ' '));
            }
            replies.flush();
        }
    }

    private static String causes(Throwable problem) {
        return problem + (problem.getCause() == null ? "" : " <- " + causes(problem.getCause()));
    }
}

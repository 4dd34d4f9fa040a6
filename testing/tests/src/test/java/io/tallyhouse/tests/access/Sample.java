package io.tallyhouse.tests.access;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.harness.Clicks;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A valid request with its values left open: a line of route-samples.txt. */
record Sample(String method, String target, int status, String body) {
    static final List<Sample> ALL = read();

    private static final Pattern PLACEHOLDER = Pattern.compile("[<{]([a-z-]+)[>}]");

    String route() {
        return method + " " + target.replaceFirst("\\?.*", "");
    }

    Set<String> placeholders() {
        return PLACEHOLDER
                .matcher(target + body)
                .results()
                .map(found -> found.group(1))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    Sample withQuery(String pair) {
        return new Sample(method, target + (target.contains("?") ? "&" : "?") + pair, status, body);
    }

    byte[] filledBody(UnaryOperator<String> values) {
        return body.equals("PARQUET") ? Clicks.parquet(3) : fill(body, values).getBytes(UTF_8);
    }

    static String fill(String text, UnaryOperator<String> values) {
        return PLACEHOLDER.matcher(text).replaceAll(found -> Matcher.quoteReplacement(values.apply(found.group(1))));
    }

    @Override
    public String toString() {
        return route();
    }

    private static List<Sample> read() {
        try (Stream<String> lines = Files.lines(Path.of("src/test/resources/route-samples.txt"))) {
            return lines.filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .map(Sample::parse)
                    .toList();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private static Sample parse(String line) {
        String[] parts = (line + " | ").split(" \\| ", -1);
        String[] request = parts[0].split(" ");
        String target = request[1]
                .replaceFirst("^T", "N/tables/{table}")
                .replaceFirst("^N", "P/namespaces/{namespace}")
                .replaceFirst("^P", "/v1/{prefix}");
        return new Sample(request[0], target, Integer.parseInt(parts[1]), parts[2]);
    }
}

package io.tallyhouse.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PromisesTest {
    private static final Path ROOT = Path.of("..");
    private static final Pattern TEST = Pattern.compile("`(\\w+(?:Test|IT|Contract)|test_\\w+\\.py)(?:#(\\w+))?`");

    @Test
    void everyPromiseNamesATestAndEveryNamedTestExists() throws IOException {
        String page = Files.readString(ROOT.resolve("docs/promises.md"));
        assertThat(page.lines().filter(line -> line.startsWith("| ") && !line.startsWith("| promise |")))
                .isNotEmpty()
                .allMatch(row -> TEST.matcher(row).find());

        Map<String, String> sources = testSources();
        assertThat(TEST.matcher(page + Files.readString(ROOT.resolve("README.md")))
                        .results()
                        .filter(named -> !exists(named, sources))
                        .map(MatchResult::group))
                .isEmpty();
    }

    private static boolean exists(MatchResult named, Map<String, String> sources) {
        String source = sources.get(named.group(1));
        return source != null && (named.group(2) == null || source.contains(" " + named.group(2) + "("));
    }

    /** By file name. Modules may have tests of the same name, whose texts are then joined. */
    private static Map<String, String> testSources() throws IOException {
        List<Path> trees = new ArrayList<>(List.of(ROOT.resolve("tests/python")));
        try (Stream<Path> modules = Stream.concat(Files.list(ROOT), Files.list(ROOT.resolve("engines")))) {
            modules.map(module -> module.resolve("src/test/java"))
                    .filter(Files::isDirectory)
                    .forEach(trees::add);
        }
        Map<String, String> sources = new HashMap<>();
        for (Path tree : trees) {
            try (Stream<Path> files = Files.walk(tree)) {
                for (Path file : files.filter(each -> each.toString().matches(".*\\.(java|py)"))
                        .toList()) {
                    sources.merge(
                            file.getFileName().toString().replace(".java", ""), Files.readString(file), String::concat);
                }
            }
        }
        return sources;
    }
}

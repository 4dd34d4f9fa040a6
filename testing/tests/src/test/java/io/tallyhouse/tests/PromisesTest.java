package io.tallyhouse.tests;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

class PromisesTest {
    private static final Pattern TEST = Pattern.compile("`(\\w+(?:Test|IT|Contract)|test_\\w+\\.py)(?:#(\\w+))?`");

    @Test
    void everyPromiseNamesATestAndEveryNamedTestExists() throws IOException {
        String page = Files.readString(SourceTree.ROOT.resolve("docs/reference/promises.md"));
        assertThat(page.lines().filter(line -> line.startsWith("| ") && !line.startsWith("| promise |")))
                .isNotEmpty()
                .allMatch(row -> TEST.matcher(row).find());

        Map<String, String> sources = testSources();
        assertThat(TEST.matcher(page + Files.readString(SourceTree.ROOT.resolve("docs/reference/known-issues.md")))
                        .results()
                        .filter(named -> !exists(named, sources))
                        .map(MatchResult::group))
                .isEmpty();
    }

    private static boolean exists(MatchResult named, Map<String, String> sources) {
        String source = sources.get(named.group(1));
        return source != null && (named.group(2) == null || source.contains(" " + named.group(2) + "("));
    }

    private static Map<String, String> testSources() throws IOException {
        Map<String, String> sources = new HashMap<>();
        for (Path file : SourceTree.files()) {
            if (file.toString().matches(".*\\.(java|py)")) {
                sources.put(file.getFileName().toString().replace(".java", ""), Files.readString(file));
            }
        }
        return sources;
    }
}

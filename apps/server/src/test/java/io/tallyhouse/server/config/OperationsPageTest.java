package io.tallyhouse.server.config;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.runtime.Setting;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Holds docs/reference/operations.md to the code. */
class OperationsPageTest {
    private static final Path PAGE = Path.of("../../docs/reference/operations.md");
    private static final String TABLE_HEAD = "| setting | default | meaning |\n|---|---|---|\n";

    @Test
    void theSettingsTableIsTheCodes() throws IOException {
        String rows = KnownSettings.ALL.stream().map(OperationsPageTest::row).collect(joining());
        String page = Files.readString(PAGE);
        int start = page.indexOf(TABLE_HEAD) + TABLE_HEAD.length();
        if (Boolean.getBoolean("docs.update")) {
            Files.writeString(PAGE, page.substring(0, start) + rows);
        }
        assertThat(Files.readString(PAGE).substring(start))
                .as("the table that ends %s; running this test with -Ddocs.update=true rewrites it", PAGE)
                .isEqualTo(rows);
    }

    @Test
    void noTwoSettingsShareAKey() {
        assertThat(KnownSettings.ALL).extracting(Setting::key).doesNotHaveDuplicates();
    }

    @Test
    void theExampleConfigurationIsValidOnceItHasSecrets(@TempDir Path directory) throws IOException {
        String example = Files.readString(Path.of("../../deploy/node.properties"));
        Path file = directory.resolve("node.properties");
        assertThatThrownBy(() -> NodeConfig.read(Files.writeString(file, example)))
                .hasMessageContaining("placeholder");

        NodeConfig config = NodeConfig.read(Files.writeString(file, example.replaceAll("<(.*)>", "$1")));
        assertThat(config.members()).hasSize(3);
        assertThat(config.httpListenAddress().getPort()).isEqualTo(8100);
    }

    private static String row(Setting<?> setting) {
        String shown = setting.defaultText().isEmpty() ? "" : "`" + setting.defaultText() + "`";
        return "| `%s` | %s | %s |\n".formatted(setting.key(), shown, setting.description());
    }
}

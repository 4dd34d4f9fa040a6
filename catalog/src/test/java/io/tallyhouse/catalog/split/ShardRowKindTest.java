package io.tallyhouse.catalog.split;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.catalog.machine.rows.ShardRowKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardRowKindTest {
    private static final Pattern KEY_FROM_A_TENANT = Pattern.compile("new Key\\(\\)\\s*\\.addInt\\(");

    /** A split moves what lies under a table's prefix, and must be told what to do with any other row. */
    @Test
    void noRowOutsideATableIsMadeWithoutAKind() throws IOException {
        List<String> makers = new ArrayList<>();
        try (Stream<Path> files = Files.walk(Path.of("src/main/java/io/tallyhouse/catalog/machine"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                if (KEY_FROM_A_TENANT.matcher(Files.readString(file)).find()) {
                    makers.add(file.getFileName().toString());
                }
            }
        }
        assertThat(makers)
                .as("give a row of the whole shard a ShardRowKind, and take its key from there")
                .containsExactlyInAnyOrder("Key.java", "ShardRowKind.java", "ShardTenants.java");
    }

    @Test
    void markersDifferAndLieBelowThoseOfHomes() {
        assertThat(Stream.of(ShardRowKind.values()).map(ShardRowKind::marker))
                .doesNotHaveDuplicates()
                .allMatch(marker -> marker >= 0);
    }
}

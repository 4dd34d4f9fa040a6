package io.tallyhouse.model.catalog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class TablePathsTest {
    private static final TableId TABLE = new TableId(3, 7, 0xABCDEF);

    @Test
    void aPlainPathIsKeptAsItIs() {
        assertThat(TablePaths.committable(TABLE, TABLE.location() + "/data/day=a%2Fb/é.parquet"))
                .isEqualTo("data/day=a%2Fb/é.parquet");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "",
                "/",
                "x/a",
                "//a",
                "/./a",
                "/../other/a",
                "/a/",
                "/a?b",
                "/a#b",
                "/a\nb",
                "/\uD800",
                "/uploads/a",
                "/rendered/a"
            })
    void otherSpellingsAndReservedDirectoriesAreRefused(String tail) {
        assertThatThrownBy(() -> TablePaths.committable(TABLE, TABLE.location() + tail))
                .isInstanceOf(RequestException.class);
    }

    @Test
    void aTableHasOneUuidSpelling() {
        assertThat(TableId.parse(TABLE.toString())).contains(TABLE);
        assertThat(TableId.owningKey(TablePaths.key(TABLE, "a"))).contains(TABLE);
        assertThat(TableId.parse(TABLE.toString().toUpperCase(Locale.ROOT))).isEmpty();
        assertThat(TableId.parse("0198c0de-7c1a-7b6e-9d4f-3a5b8c2e1f00")).isEmpty();
    }
}

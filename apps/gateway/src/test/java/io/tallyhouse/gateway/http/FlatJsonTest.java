package io.tallyhouse.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import io.tallyhouse.model.RequestException;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FlatJsonTest {
    private final AnyJson any = new AnyJson(new Random(1));

    @Test
    void anyTextIsReadOrRefusedAsJacksonDoes() {
        int rounds = Integer.getInteger("rounds", 20_000);
        int scanned = 0;
        for (int round = 0; round < rounds; round++) {
            byte[] text = any.spell(any.value(4));
            scanned += JsonScanner.scanIfUsual(text) == null ? 0 : 1;
            assertReadAsJacksonDoes(text);
            assertReadAsJacksonDoes(any.damage(text));
        }

        assertThat(scanned).isGreaterThan(rounds * 3 / 4);
    }

    @Test
    void limitsAndRepeatedNamesAreJacksonsToo() {
        String manyFields =
                IntStream.range(0, 99).mapToObj("\"f%d\":0"::formatted).collect(joining(","));
        for (int excess = 0; excess < 2; excess++) {
            List.of(
                            "[".repeat(Json.MAX_DEPTH + excess) + "]".repeat(Json.MAX_DEPTH + excess),
                            "1".repeat(1000 + excess),
                            "0." + "1".repeat(999 + excess),
                            "{\"" + "n".repeat(50_000 + excess) + "\":0}",
                            "[" + "0,".repeat(Json.MAX_TOKENS - 3 + excess) + "0]",
                            "{" + manyFields + ",\"f" + (99 - excess) + "\":0}",
                            "{\"a\":0,\"\\u006" + (2 - excess) + "\":0}")
                    .forEach(text -> assertReadAsJacksonDoes(text.getBytes(UTF_8)));
        }
    }

    private static void assertReadAsJacksonDoes(byte[] text) {
        Object expected = outcome(() -> Json.parse(text, "it"));
        Object actual = outcome(() -> FlatJson.parse(text, "it").tree(FlatJson.ROOT));

        assertThat(actual).as(() -> new String(text, UTF_8)).isEqualTo(expected);
    }

    private static Object outcome(Supplier<JsonNode> parser) {
        try {
            JsonNode tree = parser.get();
            return tree.isMissingNode() ? NullNode.getInstance() : tree;
        } catch (RequestException refusal) {
            return refusal.getMessage();
        }
    }
}

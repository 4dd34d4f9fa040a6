package io.tallyhouse.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.cli.tables.RowJson;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.ingest.text.Event;
import io.tallyhouse.ingest.text.JsonSyntax;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

/** What {@code read} prints, {@code append} takes back. */
class RowJsonTest {
    @Test
    void aNestedKeyOfAMapIsJsonInBothDirections() {
        Types.StringType text = Types.StringType.get();
        Types.StructType row = Types.StructType.of(
                optional(1, "m", Types.MapType.ofOptional(3, 4, Types.StructType.of(optional(5, "a", text)), text)),
                optional(2, "n", Types.MapType.ofOptional(6, 7, Types.ListType.ofOptional(8, text), text)));
        String line = """
                {"m":{"{\\"a\\":\\"x, b=y\\"}":"one"},"n":{"[\\"p, q\\"]":"two"}}""";
        List<Event.Field> members = new ArrayList<>();
        JsonSyntax.forEachMember(requireNonNull(JsonSyntax.parse(line)), members::add);

        Object printed = requireNonNull(RowJson.format(RowJson.parse(row, members)));

        assertThat(new String(RestJson.write(printed), UTF_8)).isEqualTo(line);
    }
}

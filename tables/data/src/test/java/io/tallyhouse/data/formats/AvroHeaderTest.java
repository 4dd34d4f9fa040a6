package io.tallyhouse.data.formats;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AvroHeaderTest {
    @ParameterizedTest
    @ValueSource(strings = {"'name':'row','namespace':'%s'", "'name':'%s.row'"})
    void refusesALongNamespaceOverManyTypes(String naming) {
        assertThat(parse(naming.formatted("n".repeat(1000))).getFields()).hasSize(10_000);
        assertThatIllegalArgumentException()
                .isThrownBy(() -> parse(naming.formatted("n".repeat(10_000))))
                .withMessageContaining("names are too long");
    }

    private static Schema parse(String naming) {
        String fields = IntStream.range(0, 10_000)
                .mapToObj("{'name':'c%1$d','type':{'type':'fixed','size':1,'name':'f%1$d'}}"::formatted)
                .collect(Collectors.joining(","));
        String json = "{'type':'record',%s,'fields':[%s]}".formatted(naming, fields);
        return AvroHeader.parse(json.replace('\'', '"'), StoredTypes.MAX_DEPTH, StoredTypes.MAX_TYPES);
    }
}

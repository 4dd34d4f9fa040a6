package io.tallyhouse.postgres.types;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallyhouse.postgres.wire.SqlStateException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.ZoneOffset;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PgValuesTest {
    private final Random random = new Random(38);

    @Test
    void anyBytesAreAParameterOrAClearRefusal() {
        byte[] likely = "\0\0\0\1\1{}\",\\x-.e19 ".getBytes(UTF_8);
        Set<PgType> accepted = new HashSet<>();
        for (int round = 0; round < 300_000; round++) {
            PgType type =
                    new PgType(PgScalar.values()[random.nextInt(PgScalar.values().length)], random.nextInt(4) == 0);
            byte[] bytes = new byte[random.nextInt(25)];
            for (int index = 0; index < bytes.length; index++) {
                bytes[index] = round % 3 == 0 ? (byte) random.nextInt() : likely[random.nextInt(likely.length)];
            }
            try {
                var _ = ParameterValues.of(type, random.nextBoolean(), Optional.of(ByteString.copyFrom(bytes)));
                accepted.add(type);
            } catch (SqlStateException refused) {
                assertThat(refused.state().code()).startsWith("22");
            }
        }
        assertThat(accepted).map(PgType::scalar).contains(PgScalar.values());
    }

    @Test
    void decimalsAndArraysOfTextComeBackAsTheyWent() {
        List<String> pieces = List.of("\"", "\\", ",", "{", "}", " ", "\n", "NULL", "é");
        for (int round = 0; round < 5_000; round++) {
            BigInteger digits = new BigInteger(random.nextInt(126), random);
            BigDecimal number = new BigDecimal(random.nextBoolean() ? digits : digits.negate(), random.nextInt(39));
            List<String> texts = Stream.generate(() -> random.ints(random.nextInt(4), 0, pieces.size())
                            .mapToObj(pieces::get)
                            .collect(Collectors.joining()))
                    .limit(random.nextInt(1, 4))
                    .toList();

            assertThat(sentBack(new PgType(PgScalar.NUMERIC, false), number)).isEqualTo(number);
            assertThat(sentBack(new PgType(PgScalar.TEXT, true), texts)).isEqualTo(texts);
        }
    }

    private Object sentBack(PgType type, Object value) {
        boolean isBinary = random.nextBoolean();
        return ParameterValues.of(
                type, isBinary, Optional.of(ByteString.copyFrom(type.encode(value, isBinary, ZoneOffset.UTC))));
    }
}

package io.tallyhouse.model.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;

class WideBoundsTest {
    @Test
    void anIntsBoundInEightBytesIsNarrowedOnlyIfItsValueFits() {
        ByteString minusTwo = ByteString.fromHex("feffffffffffffff");
        ByteString tooLarge = ByteString.fromHex("feffffff00000000");

        assertThat(Bounds.narrowed(Types.IntegerType.get(), minusTwo)).isEqualTo(ByteString.fromHex("feffffff"));
        assertThat(Bounds.narrowed(Types.IntegerType.get(), tooLarge)).isEqualTo(tooLarge);
        assertThat(Bounds.narrowed(Types.LongType.get(), minusTwo)).isEqualTo(minusTwo);
    }
}

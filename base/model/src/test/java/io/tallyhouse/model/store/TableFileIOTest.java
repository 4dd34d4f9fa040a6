package io.tallyhouse.model.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.model.TableId;
import java.io.IOException;
import java.io.OutputStream;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Random;
import org.apache.iceberg.io.SeekableInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TableFileIOTest {
    private static final TableId TABLE = new TableId(1, 1, 1);
    private static final String FILE = TABLE.location() + "/data/a";

    private final Random random = new Random(1);
    private final TableFileIO io = new TableFileIO(new MemoryObjectStore(InstantSource.system()), TABLE);

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 70_000, 1 << 20, 5_000_001})
    void readsBackWhatWasWrittenFromAnyPosition(int size) throws IOException {
        byte[] bytes = write(size);

        try (SeekableInputStream in = io.newInputFile(FILE).newStream()) {
            assertThat(in.readAllBytes()).isEqualTo(bytes);
            for (int round = 0; round < 20; round++) {
                int from = random.nextInt(size + 1);
                int to = Math.min(size, from + random.nextInt(200_000));
                in.seek(from);
                assertThat(in.readNBytes(to - from)).isEqualTo(Arrays.copyOfRange(bytes, from, to));
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {10, 5_000_000})
    void neverOverwrites(int size) throws IOException {
        write(size);
        assertThatThrownBy(() -> write(size)).hasMessageContaining("already exists");
    }

    @Test
    void reachesNoOtherTable() {
        assertThatThrownBy(() -> io.newInputFile(new TableId(2, 1, 1).location() + "/data/a"))
                .hasMessageContaining("outside the table's location");
    }

    private byte[] write(int size) throws IOException {
        byte[] bytes = new byte[size];
        random.nextBytes(bytes);
        StoreOutputFile file = io.newOutputFile(FILE);
        try (OutputStream out = file.create()) {
            out.write(bytes);
        }
        assertThat(file.object().size()).isEqualTo(size);
        return bytes;
    }
}

package io.tallyhouse.maintenance.audit;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.tallyhouse.data.columns.Footers;
import io.tallyhouse.data.columns.StoredColumn;
import io.tallyhouse.model.store.MemoryObjectStore;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Util;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.junit.jupiter.api.Test;

/** Footers are decoded inside a node, so none may cost it much memory or end its thread. */
class DamagedFootersTest {
    private final MemoryObjectStore store = new MemoryObjectStore(InstantSource.system());
    private int files;

    @Test
    void aFooterLongerThanTheFirstReadIsReadWhole() throws IOException {
        assertThat(columns(footer(5000)).orElseThrow().children()).hasSize(5000);
    }

    @Test
    void damagedBytesCostLittleMemory() throws IOException {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        Random random = new Random(1);
        byte[] good = footer(3);
        assertThat(columns(good)).isPresent();
        int refused = 0;
        for (int round = 0; round < 3000; round++) {
            byte[] damaged = good.clone();
            int start = random.nextInt(good.length - 5);
            // A run of high bits is a huge length wherever a length is expected.
            Arrays.fill(damaged, start, start + random.nextInt(5), (byte) 0xff);
            damaged[start + random.nextInt(5)] = (byte) random.nextInt();
            long before = threads.getCurrentThreadAllocatedBytes();
            refused += columns(damaged).isEmpty() ? 1 : 0;
            assertThat(threads.getCurrentThreadAllocatedBytes() - before).isLessThan(4 << 20);
        }
        assertThat(refused).isBetween(1000, 2999);
    }

    @Test
    void endlessNestingIsNoFooter() {
        byte[] nested = new byte[1 << 20];
        // The schema's list of one element, in which each struct opens another.
        Arrays.fill(nested, (byte) 0xfc);
        nested[0] = 0x29;
        nested[1] = 0x1c;
        assertThat(columns(nested)).isEmpty();
    }

    private static byte[] footer(int columns) throws IOException {
        List<SchemaElement> schema = new ArrayList<>(List.of(new SchemaElement("m").setNum_children(columns)));
        for (int id = 1; id <= columns; id++) {
            schema.add(new SchemaElement("column" + id).setField_id(id));
        }
        ByteArrayOutputStream footer = new ByteArrayOutputStream();
        Util.writeFileMetaData(new FileMetaData(1, schema, 0, List.of()), footer);
        return footer.toByteArray();
    }

    private Optional<StoredColumn> columns(byte[] footer) {
        ByteBuffer file = ByteBuffer.allocate(footer.length + 8).order(ByteOrder.LITTLE_ENDIAN);
        file.put(footer).putInt(footer.length).put(ParquetFileWriter.MAGIC);
        return Footers.columns(store, store.put("file" + files++, file.array()));
    }
}

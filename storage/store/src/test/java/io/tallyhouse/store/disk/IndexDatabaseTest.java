package io.tallyhouse.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.store.disk.IndexDatabase.Edit;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IndexDatabaseTest {
    private static final Section QUEUE = Section.DROPPED_CLAIMS;

    @Test
    void aQueueThatIsScannedFromItsStartCostsOnlyWhatWasTakenSince(@TempDir Path directory) throws IOException {
        try (IndexDatabase database = new IndexDatabase(directory)) {
            for (int round = 0; round < 20; round++) {
                List<byte[]> keys = LongStream.range(100L * round, 100L * round + 100)
                        .mapToObj(QUEUE::key)
                        .toList();
                database.write(keys.stream().map(key -> new Edit(key, key)).iterator());
                assertThat(database.scan(QUEUE.key(), QUEUE.end(), 1000)).hasSize(100);
                database.write(keys.stream().map(key -> new Edit(key, null)).iterator());
                assertThat(database.scan(QUEUE.key(), QUEUE.end(), 1000)).isEmpty();
            }

            assertThat(database.skippedKeys()).isEqualTo(2000);
        }
    }
}

package io.tallyhouse.store;

import static io.tallyhouse.store.StoreCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.store.disk.IndexDatabase;
import io.tallyhouse.store.disk.IndexDatabase.Edit;
import io.tallyhouse.store.disk.Section;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DatabaseTest {
    @Test
    void itServesReadsWhileWritesFailAndWritesAgainWhenItCan(@TempDir Path root) throws IOException {
        Path directory = Files.createDirectory(root.resolve("index"));
        try (IndexDatabase database = new IndexDatabase(directory)) {
            put(database, "before", 1);
            // RocksDB next needs the directory when a buffer is full.
            Path away = Files.move(directory, root.resolve("away"));
            assertThatThrownBy(() -> {
                        for (int filler = 0; filler < 10; filler++) {
                            put(database, "filler", 9 << 20);
                        }
                    })
                    .hasMessageContaining("index failed");
            assertThat(database.get(Section.ROWS.key("before"))).isPresent();

            Files.move(away, directory);

            eventually(() -> put(database, "after", 1));
            assertThat(database.get(Section.ROWS.key("before"))).isPresent();
            assertThat(database.get(Section.ROWS.key("after"))).isPresent();
        }
    }

    private static void put(IndexDatabase database, String key, int bytes) {
        database.write(List.of(new Edit(Section.ROWS.key(key), new byte[bytes])).iterator());
    }
}

package io.tallyhouse.backup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.tallyhouse.backup.repository.Backup;
import io.tallyhouse.backup.repository.DirectoryStorage;
import io.tallyhouse.backup.repository.Repository;
import io.tallyhouse.backup.wire.SavedShard;
import io.tallyhouse.replication.MemoryRows;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.wire.ExportedRow;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SavedRowsTest {
    @TempDir
    Path directory;

    @Test
    void rowsInManyFilesAndPiecesReadAsRowsInMemoryDo() {
        Random random = new Random(1);
        MemoryRows model = new MemoryRows();
        for (int row = 0; row < 60; row++) {
            model.put(key(random), Longs.toByteArray(random.nextLong()));
        }
        Backup backup =
                Repository.openFor("cluster", new DirectoryStorage(directory)).newBackup(Instant.EPOCH, List.of());
        SavedShard.Builder shard = SavedShard.newBuilder().setNumber(1);
        for (List<byte[]> keys : Iterables.partition(model.keys(), 4)) {
            backup.writeRows(
                    1,
                    shard.getRowFileStartsCount(),
                    keys.stream().flatMap(key -> inTwo(key, model.get(key))).toList());
            shard.addRowFileStarts(ByteString.copyFrom(keys.getFirst()));
        }

        Rows saved = new SavedRows(backup, shard.build());
        for (int seed = 0; seed < 300; seed++) {
            assertThat(explore(saved, new Random(seed)))
                    .as("seed %d", seed)
                    .isEqualTo(explore(model, new Random(seed)));
        }
    }

    private static Stream<ExportedRow> inTwo(byte[] key, byte[] value) {
        return Stream.of(0, 4)
                .map(offset -> ExportedRow.newBuilder()
                        .setKey(ByteString.copyFrom(key))
                        .setOffset(offset)
                        .setValue(ByteString.copyFrom(value, offset, 4))
                        .build());
    }

    private static List<String> explore(Rows rows, Random random) {
        List<String> seen = new ArrayList<>(List.of(Arrays.toString(rows.get(key(random)))));
        try (Rows.Cursor cursor = rows.scan(key(random), key(random))) {
            while (cursor.valid()) {
                seen.add(Arrays.toString(cursor.key()) + Arrays.toString(cursor.value()));
                if (random.nextInt(5) == 0) {
                    cursor.seek(key(random));
                } else {
                    cursor.next();
                }
            }
        }
        return seen;
    }

    private static byte[] key(Random random) {
        byte[] key = new byte[1 + random.nextInt(3)];
        for (int position = 0; position < key.length; position++) {
            key[position] = (byte) (random.nextInt(5) * 0x30);
        }
        return key;
    }
}

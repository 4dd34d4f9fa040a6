package io.tallyhouse.store.bucket;

import static io.tallyhouse.store.StoreCluster.CLIENT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.store.bucket.LoopbackBucket.Blob;
import java.io.IOException;
import java.io.Reader;
import java.io.Writer;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each release leaves its holders' directories, and the bucket to which they moved one object of zeros. */
class ReleasedBucketTest extends BucketCase {
    private static final Path RELEASES = Path.of("src/test/released-buckets");

    @ParameterizedTest
    @ValueSource(strings = {"0.5.0", "0.6.0"})
    void whatAReleaseMovedIsReadAndCanBeDeleted(String release) throws IOException {
        try (FileSystem archive = FileSystems.newFileSystem(RELEASES.resolve(release + ".zip"))) {
            copy(archive.getPath("nodes"), cluster.directory(""));
            Path contents = archive.getPath("contents");
            for (Path file : filesUnder(contents)) {
                String key = contents.relativize(file).toString();
                Properties metadata = new Properties();
                try (Reader saved = Files.newBufferedReader(archive.getPath("metadata", key))) {
                    metadata.load(saved);
                }
                bucket.put(key, new Blob(ByteString.copyFrom(Files.readAllBytes(file)), Maps.fromProperties(metadata)));
            }
        }
        cluster.startAll();
        StoredObject object = store().stat("k").orElseThrow();
        assertThat(cluster.read(CLIENT, object)).isEqualTo(new byte[JUST_LARGE]);
        assertThat(bucket.copies()).hasSize(1);

        // Unpacked directories are copies, which own nothing until they are told to.
        takeOver("a");
        store().deleteAll(List.of(object.version()));
        awaitMoved(0);
    }

    @Test
    @EnabledIfSystemProperty(named = "release", matches = ".+")
    void keepThisReleasesBucket() throws IOException {
        cluster.startAll();
        cluster.put(CLIENT, "k", new byte[JUST_LARGE]);
        awaitMoved(1);
        cluster.close();

        Path zip = RELEASES.resolve(System.getProperty("release") + ".zip");
        try (FileSystem archive = FileSystems.newFileSystem(zip, Map.of("create", true))) {
            copy(cluster.directory(""), archive.getPath("nodes"));
            for (String key : bucket.keys()) {
                Blob blob = bucket.get(key);
                Files.write(
                        withParents(archive.getPath("contents", key)),
                        blob.content().toByteArray());
                Properties metadata = new Properties();
                metadata.putAll(blob.metadata());
                try (Writer saved = Files.newBufferedWriter(withParents(archive.getPath("metadata", key)))) {
                    metadata.store(saved, null);
                }
            }
        }
    }

    private static void copy(Path from, Path to) throws IOException {
        for (Path file : filesUnder(from)) {
            // RocksDB's diary names the paths of the machine that wrote it.
            if (!file.getFileName().toString().startsWith("LOG")) {
                Files.copy(file, withParents(to.resolve(from.relativize(file).toString())));
            }
        }
    }

    private static List<Path> filesUnder(Path directory) throws IOException {
        try (Stream<Path> files = Files.walk(directory)) {
            return files.filter(Files::isRegularFile).toList();
        }
    }

    private static Path withParents(Path file) throws IOException {
        Files.createDirectories(file.getParent());
        return file;
    }
}

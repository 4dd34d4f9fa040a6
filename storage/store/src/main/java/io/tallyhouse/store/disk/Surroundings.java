package io.tallyhouse.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.membership.DurableFiles;
import io.tallyhouse.model.ClusterSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;

/**
 * A copy that was made block by block looks like the original, but runs beside it only with another secret and another
 * address. The original may change either.
 */
public final class Surroundings {
    private Surroundings() {}

    /** Call it before the store opens. If both have changed since the last call, the directory counts as a copy. */
    public static void note(Path directory, ClusterSecret secret, String address) throws IOException {
        Path file = directory.resolveSibling(directory.getFileName() + ".surroundings");
        List<String> now = List.of(HexFormat.of().formatHex(secret.keyFor("surroundings")), address);
        List<String> before = Files.exists(file)
                ? new String(Files.readAllBytes(file), UTF_8).lines().toList()
                : List.of();
        if (!before.isEmpty() && Collections.disjoint(before, now)) {
            DirectoryOrigin.forget(directory);
        }
        if (!before.equals(now)) {
            DurableFiles.replace(file, String.join("\n", now).getBytes(UTF_8));
        }
    }
}

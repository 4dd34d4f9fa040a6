package io.tallyhouse.store.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.membership.DurableFiles;
import io.tallyhouse.model.ClusterSecret;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;

/**
 * A copy that was made block by block looks like the original, but is seldom started with its secret, address and path.
 * An original that changes one of those cannot be told from such a copy.
 */
public final class Surroundings {
    private Surroundings() {}

    /** Call it before the store opens. If any has changed since the last call, the directory counts as a copy. */
    public static void note(Path directory, ClusterSecret secret, String address) throws IOException {
        Path file = directory.resolveSibling(directory.getFileName() + ".surroundings");
        Path parent = file.resolveSibling(".").toRealPath();
        List<String> now = List.of(HexFormat.of().formatHex(secret.keyFor("surroundings")), address, parent.toString());
        List<String> before = Files.exists(file)
                ? new String(Files.readAllBytes(file), UTF_8).lines().toList()
                : List.of();
        if (!before.isEmpty() && !before.equals(now)) {
            DirectoryOrigin.forget(directory);
        }
        if (!before.equals(now)) {
            DurableFiles.replace(file, String.join("\n", now).getBytes(UTF_8));
        }
    }
}

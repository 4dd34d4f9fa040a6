package io.tallyhouse.membership;

import io.tallyhouse.model.upgrade.Level;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;

record TestHome(Path directory, boolean isCurrent, boolean mayFound) implements ClusterHome {
    TestHome(Path directory, boolean isCurrent) {
        this(directory, isCurrent, false);
    }

    @Override
    public Path mapFile() {
        return directory.resolve("cluster/map");
    }

    @Override
    public Optional<String> cluster() {
        return Optional.ofNullable(directory.resolve("entered").toFile().list())
                .flatMap(names -> Arrays.stream(names).findAny());
    }

    @Override
    public void enter(String cluster) throws IOException {
        Files.createDirectories(directory.resolve("entered").resolve(cluster));
    }

    @Override
    public Level preparedLevel() {
        return Files.exists(directory.resolve("prepared")) ? Level.NEWEST : Level.OLDEST;
    }

    @Override
    public void prepare(Level level) throws IOException {
        if (level == Level.NEWEST) {
            Files.createDirectories(directory.resolve("prepared"));
        }
    }

    @Override
    public void activate(Level level) throws IOException {
        prepare(level);
    }
}

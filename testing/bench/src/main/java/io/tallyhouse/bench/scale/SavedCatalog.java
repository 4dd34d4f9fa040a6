package io.tallyhouse.bench.scale;

import com.google.common.base.Preconditions;
import com.google.common.io.MoreFiles;
import io.tallyhouse.bench.load.ScratchCluster;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.client.http.RestJson;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** A seeded cluster, stopped and kept in a directory, of which each later run starts a copy. */
public final class SavedCatalog {
    private static final String MANIFEST = "saved-catalog.json";
    private static final String CLUSTER = "cluster";

    private record Manifest(int nodes, Size size, List<TenantCredentials> tenants) {}

    public interface Starter {
        ScratchCluster start(ScratchCluster.Template template) throws IOException, InterruptedException;
    }

    private final Path directory;
    private final int nodes;
    private final Size size;

    public SavedCatalog(Path directory, int nodes, Size size) {
        this.directory = directory;
        this.nodes = nodes;
        this.size = size;
    }

    public boolean exists() {
        return Files.exists(directory.resolve(MANIFEST));
    }

    /** The directory must be new, so that no other files are touched and only its owner can read the secrets. */
    public void seed(Starter starter, PrintWriter progress) throws IOException, InterruptedException {
        Preconditions.checkArgument(
                Files.notExists(directory), "%s exists, and holds no saved catalog; name a new directory", directory);
        Files.createDirectories(
                directory, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
        ScratchCluster cluster = starter.start(_ -> {});
        try (Target target = Target.own(cluster, progress)) {
            try (CatalogPeer peer = CatalogPeer.joinOwn(target)) {
                Growth.seed(target, peer, size);
            }
            cluster.nodes().close();
            copy(cluster.directory(), directory.resolve(CLUSTER));
            Files.write(directory.resolve(MANIFEST), RestJson.write(new Manifest(nodes, size, target.credentials())));
        }
    }

    public Target startCopy(Starter starter, PrintWriter progress) throws IOException, InterruptedException {
        Manifest saved = RestJson.MAPPER.readValue(directory.resolve(MANIFEST).toFile(), Manifest.class);
        Preconditions.checkArgument(
                saved.nodes() == nodes && saved.size().equals(size),
                "%s holds another catalog, of %s tables on %s nodes",
                directory,
                saved.size().tables(),
                saved.nodes());
        Target target = Target.own(starter.start(to -> copy(directory.resolve(CLUSTER), to)), progress);
        target.adopt(saved.tenants());
        return target;
    }

    /** RocksDB never changes a table file, so copies on one file system share them. */
    private static void copy(Path from, Path to) throws IOException {
        boolean canLink = Files.getFileStore(from).equals(Files.getFileStore(Files.createDirectories(to)));
        for (Path source : MoreFiles.fileTraverser().depthFirstPreOrder(from)) {
            Path copy = to.resolve(from.relativize(source));
            if (Files.isDirectory(source)) {
                Files.createDirectories(copy);
            } else if (canLink && source.toString().endsWith(".sst")) {
                Files.createLink(copy, source);
            } else {
                Files.copy(source, copy);
            }
        }
    }
}

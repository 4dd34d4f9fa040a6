package io.tallyhouse.replication.replica;

import static java.util.Objects.requireNonNull;

import io.tallyhouse.replication.log.GroupLog;
import io.tallyhouse.replication.platform.Disk;
import io.tallyhouse.replication.rows.Databases;
import io.tallyhouse.replication.rows.RowStore;
import io.tallyhouse.replication.wire.Applied;
import io.tallyhouse.replication.wire.Members;
import io.tallyhouse.replication.wire.ReplicaState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One group's directory. New rows are built beside the old and renamed in, so a crash leaves one or the other. */
final class GroupDirectory {
    private static final Logger LOG = LoggerFactory.getLogger(GroupDirectory.class);
    /** Begins the name of an empty file, which has no bytes that could go bad. */
    private static final String IDENTITY = "identity-";

    private final Path directory;
    private final Databases databases;
    private final Path incoming;

    GroupDirectory(Path directory, Databases databases) {
        this(directory, databases, "incoming");
    }

    private GroupDirectory(Path directory, Databases databases, String incoming) {
        this.incoming = directory.resolve(incoming);
        this.directory = directory;
        this.databases = databases;
    }

    /** The same files, with another place for an incoming copy, which {@link #open} leaves alone. */
    GroupDirectory forMending() {
        return new GroupDirectory(directory, databases, "mending");
    }

    /** Beside the directory of all groups. */
    static Path abandoned(Path groups) {
        return groups.resolveSibling("abandoned");
    }

    /** Makes it the directory of the group with this identity. */
    void claim(long identity, GroupLog log) throws IOException {
        abandonUnlessOf(identity, log);
        if (identity != 0) {
            Disk.createDirectories(directory);
            Files.write(directory.resolve(IDENTITY + identity), new byte[0]);
            Disk.sync(directory);
        }
    }

    /** What another group of this number has left may be the last copy of its commands, so it is kept for a while. */
    void abandonUnlessOf(long identity, GroupLog log) throws IOException {
        if (Files.exists(directory) && !isOf(identity)) {
            log.reset(ReplicaState.getDefaultInstance());
            log.syncNow();
            Path shelf = abandoned(requireNonNull(directory.getParent()));
            Disk.createDirectories(shelf);
            Path aside = shelf.resolve(directory.getFileName() + "-" + UUID.randomUUID());
            Disk.rename(directory, aside);
            Disk.sync(directory.getParent());
            LOG.warn("The cluster no longer has the group whose rows were in {}. They are now in {}", directory, aside);
        }
    }

    private boolean isOf(long identity) throws IOException {
        List<String> marks = Disk.list(directory).stream()
                .map(file -> file.getFileName().toString())
                .filter(name -> name.startsWith(IDENTITY))
                .toList();
        return marks.equals(identity == 0 ? List.of() : List.of(IDENTITY + identity));
    }

    /** Finishes a swap that was prepared or cut short. Empty if there are no rows. */
    Optional<RowStore> open() throws IOException {
        Path rows = rows();
        Disk.createDirectories(directory);
        Disk.deleteTree(outgoing());
        Disk.deleteTree(incoming);
        if (Files.exists(ready())) {
            Disk.deleteTree(rows);
            Disk.rename(ready(), rows);
        }
        return Files.exists(rows) ? Optional.of(RowStore.open(rows, databases)) : Optional.empty();
    }

    /** For rows that are closed. */
    boolean showASoleVoter() throws IOException {
        Optional<RowStore> rows = open();
        rows.ifPresent(RowStore::closeNow);
        return rows.filter(found -> found.applied().getMembers().getVotersCount() == 1)
                .isPresent();
    }

    void setRowsAside() throws IOException {
        Disk.setAside(rows());
    }

    /** An empty directory for rows that {@link #accept} may make this replica's. */
    Path beginIncoming() throws IOException {
        discardIncoming();
        Disk.createDirectories(incoming);
        return incoming;
    }

    void discardIncoming() throws IOException {
        Disk.deleteTree(incoming);
    }

    Applied appliedByIncoming() {
        RowStore rows = RowStore.open(incoming, databases);
        rows.closeNow();
        return rows.applied();
    }

    void found(Members founders) throws IOException {
        RowStore.create(beginIncoming(), databases, founders);
    }

    void verifyIncoming() {
        RowStore.verify(incoming, databases);
    }

    void accept() throws IOException {
        Disk.sync(incoming);
        Disk.rename(incoming, ready());
    }

    /** Rows first take names that {@link #open} discards, since half of them would pass for damage after a crash. */
    void delete() throws IOException {
        for (Path rows : List.of(ready(), rows())) {
            Disk.deleteTree(incoming);
            if (Files.exists(rows)) {
                Disk.rename(rows, incoming);
            }
        }
        Disk.deleteTree(directory);
    }

    Path rows() {
        return directory.resolve("rows");
    }

    Path outgoing() {
        return directory.resolve("outgoing");
    }

    private Path ready() {
        return directory.resolve("ready");
    }
}

package io.tallyhouse.server;

import com.google.common.primitives.Ints;
import io.tallyhouse.catalog.client.tenants.KeyringMemory;
import io.tallyhouse.catalog.protocol.home.Keyring;
import io.tallyhouse.membership.DurableFiles;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One small file for each tenant. A bad or full disk costs only the memory of a revocation, and stops nothing. */
final class KeyringFiles implements KeyringMemory {
    private static final Logger LOG = LoggerFactory.getLogger(KeyringFiles.class);

    private final Path directory;
    private final Executor writer;
    private final Map<Integer, Keyring> kept = new ConcurrentHashMap<>();

    /** @param writer runs one task at a time */
    KeyringFiles(Path directory, Executor writer) {
        this.directory = directory;
        this.writer = writer;
        if (Files.isDirectory(directory)) {
            try (DirectoryStream<Path> files = Files.newDirectoryStream(directory)) {
                files.forEach(this::load);
            } catch (IOException unreadable) {
                LOG.warn("Cannot list {}: {}", directory, unreadable.toString());
            }
        }
    }

    @Override
    public Keyring recall(int tenant) {
        return kept.getOrDefault(tenant, Keyring.getDefaultInstance());
    }

    @Override
    public Set<Integer> tenants() {
        return Set.copyOf(kept.keySet());
    }

    @Override
    public void keep(int tenant, Keyring keyring) {
        if (!keyring.equals(kept.put(tenant, keyring))) {
            writer.execute(() -> save(tenant));
        }
    }

    private void load(Path file) {
        Integer tenant = Ints.tryParse(String.valueOf(file.getFileName()));
        try {
            if (tenant != null) {
                kept.put(tenant, Keyring.parseFrom(Files.readAllBytes(file)));
            }
        } catch (IOException unreadable) {
            LOG.warn("Cannot read {}: {}", file, unreadable.toString());
        }
    }

    private void save(int tenant) {
        try {
            DurableFiles.replace(
                    directory.resolve(Integer.toString(tenant)), recall(tenant).toByteArray());
        } catch (IOException unwritable) {
            LOG.warn("Cannot save the ended secrets of tenant {}: {}", tenant, unwritable.toString());
        }
    }
}

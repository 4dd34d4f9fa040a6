package io.tallyhouse.membership.root;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tallyhouse.membership.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's copy of the map: a checksum, then the map. */
public record MapFile(Path path) {
    private static final Logger LOG = LoggerFactory.getLogger(MapFile.class);
    private static final int CHECKSUM_BYTES = 4;

    /** Empty if it is missing or damaged, since any other node can supply it again. */
    public Optional<Topology> read() throws IOException {
        if (!Files.exists(path)) {
            return Optional.empty();
        }
        ByteString bytes = ByteString.copyFrom(Files.readAllBytes(path));
        if (bytes.size() <= CHECKSUM_BYTES || !bytes.startsWith(checksum(bytes.substring(CHECKSUM_BYTES)))) {
            LOG.warn("{} is damaged; fetching the cluster map again", path);
            return Optional.empty();
        }
        return Optional.of(StoredMaps.parse(bytes.substring(CHECKSUM_BYTES)));
    }

    void write(Topology topology) throws IOException {
        ByteString bytes = StoredMaps.toStored(topology).toByteString();
        DurableFiles.replace(path, checksum(bytes).concat(bytes).toByteArray());
    }

    private static ByteString checksum(ByteString bytes) {
        return ByteString.copyFrom(
                Hashing.crc32c().hashBytes(bytes.asReadOnlyByteBuffer()).asBytes());
    }
}

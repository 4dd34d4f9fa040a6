package io.tallyhouse.iceberg.render;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.model.store.FoundObject;
import io.tallyhouse.model.store.StoredObject;
import java.util.Arrays;
import java.util.Map;
import java.util.function.Function;
import org.apache.avro.file.DataFileConstants;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.inmemory.InMemoryOutputFile;

/** Makes Iceberg's Avro writers give the same bytes on every node, since a reader may take each range from another. */
final class RepeatableAvro {
    /** Machines' zlibs do not all compress alike. */
    static final Map<String, String> WRITER_PROPERTIES = Map.of(TableProperties.AVRO_COMPRESSION, "uncompressed");

    private static final int MARK_BYTES = DataFileConstants.SYNC_SIZE;

    /** Any will do, since readers look for it only to split a large file. */
    private static final byte[] MARK =
            Hashing.murmur3_128().hashUnencodedChars("tallyhouse").asBytes();

    private RepeatableAvro() {}

    /** @param key from a hash of the bytes */
    static FoundObject finish(InMemoryOutputFile written, long timestampMs, Function<String, String> key) {
        byte[] bytes = written.toByteArray();
        replaceRandomMark(bytes);
        HashCode hash = Hashing.farmHashFingerprint64().hashBytes(bytes);
        int crc = Hashing.crc32c().hashBytes(bytes).asInt();
        return new FoundObject(
                new StoredObject(key.apply(hash.toString()), hash.asLong() | 1, bytes.length, timestampMs, crc),
                UnsafeByteOperations.unsafeWrap(bytes));
    }

    /** It follows the header and each block, and so ends the file. */
    private static void replaceRandomMark(byte[] file) {
        byte[] random = Arrays.copyOfRange(file, file.length - MARK_BYTES, file.length);
        for (int at = 0; at <= file.length - MARK_BYTES; at++) {
            if (file[at] == random[0] && Arrays.equals(file, at, at + MARK_BYTES, random, 0, MARK_BYTES)) {
                System.arraycopy(MARK, 0, file, at, MARK_BYTES);
            }
        }
    }
}

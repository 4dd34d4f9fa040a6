package io.tallyhouse.backup.repository;

import com.github.luben.zstd.Zstd;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Stores messages compressed, after a SHA-256 that also covers the file's name, so that no file can pass for another. */
record SealedFiles(FileStorage storage) {
    private static final int HASH_BYTES = 32;
    private static final int FASTEST = 1;

    void write(String name, MessageLite message) {
        byte[] body = Zstd.compress(message.toByteArray(), FASTEST);
        storage.put(name, Bytes.concat(hash(name, body), body));
    }

    <T> T read(String name, Parser<T> parser) {
        byte[] file = require(name);
        byte[] body = Arrays.copyOfRange(file, Math.min(HASH_BYTES, file.length), file.length);
        if (!Arrays.equals(Arrays.copyOf(file, HASH_BYTES), hash(name, body))) {
            throw mismatch(name);
        }
        try {
            return parser.parseFrom(Zstd.decompress(body, (int) Zstd.getFrameContentSize(body)));
        } catch (InvalidProtocolBufferException malformed) {
            throw new IllegalStateException(name + " matches its checksum, but cannot be read", malformed);
        }
    }

    byte[] require(String name) {
        return storage.get(name).orElseThrow(() -> new DamagedBackupException(name + " is missing"));
    }

    static DamagedBackupException mismatch(String name) {
        return new DamagedBackupException(name + " does not match its checksum");
    }

    private static byte[] hash(String name, byte[] body) {
        return Hashing.sha256()
                .newHasher()
                .putString(name, StandardCharsets.UTF_8)
                .putBytes(body)
                .hash()
                .asBytes();
    }
}

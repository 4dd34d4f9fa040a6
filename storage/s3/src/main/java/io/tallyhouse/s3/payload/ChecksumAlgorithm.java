package io.tallyhouse.s3.payload;

import com.google.common.primitives.Longs;
import io.tallyhouse.s3.S3Error;
import io.tallyhouse.s3.digest.Digests;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Locale;
import java.util.zip.Checksum;

/** The checksums that a client can declare, named as S3 names them. */
public enum ChecksumAlgorithm {
    CRC32,
    CRC32C,
    CRC64NVME,
    MD5,
    SHA1,
    SHA256,
    SHA512;

    public static final String HEADER_PREFIX = "x-amz-checksum-";

    private final String header = HEADER_PREFIX + name().toLowerCase(Locale.ROOT);

    /** A checksum being computed. */
    public interface Running {
        void update(byte[] bytes, int offset, int length);

        byte[] finish();
    }

    /** One that we do not know is refused, because the client counts on it being verified. */
    static ChecksumAlgorithm named(String name) {
        try {
            return valueOf(name.toUpperCase(Locale.ROOT));
        } catch (IllegalArgumentException unknown) {
            throw S3Error.INVALID_REQUEST.because("the checksum must be one of " + Arrays.toString(values()));
        }
    }

    String header() {
        return header;
    }

    public Running start() {
        return switch (this) {
            case CRC32 -> running(new java.util.zip.CRC32(), Integer.BYTES);
            case CRC32C -> running(new java.util.zip.CRC32C(), Integer.BYTES);
            case CRC64NVME -> running(new Crc64Nvme(), Long.BYTES);
            case MD5 -> running(Digests.MD5.start());
            case SHA1 -> running(Digests.SHA1.start());
            case SHA256 -> running(Digests.SHA256.start());
            case SHA512 -> running(Digests.SHA512.start());
        };
    }

    private static Running running(Checksum crc, int widthBytes) {
        return new Running() {
            @Override
            public void update(byte[] bytes, int offset, int length) {
                crc.update(bytes, offset, length);
            }

            @Override
            public byte[] finish() {
                return Arrays.copyOfRange(Longs.toByteArray(crc.getValue()), Long.BYTES - widthBytes, Long.BYTES);
            }
        };
    }

    private static Running running(MessageDigest digest) {
        return new Running() {
            @Override
            public void update(byte[] bytes, int offset, int length) {
                digest.update(bytes, offset, length);
            }

            @Override
            public byte[] finish() {
                return digest.digest();
            }
        };
    }
}

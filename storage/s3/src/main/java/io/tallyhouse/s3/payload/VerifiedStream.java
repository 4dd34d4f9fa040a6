package io.tallyhouse.s3.payload;

import io.tallyhouse.s3.S3Error;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;

/** Ends normally only if the bytes had the declared length and checksums. Otherwise it throws, and nothing is stored. */
public final class VerifiedStream extends BulkStream {
    private final InputStream source;
    private final List<DeclaredChecksum> declared;
    private final List<ChecksumAlgorithm.Running> running;
    private long remainingBytes;
    private boolean verified;

    public VerifiedStream(InputStream source, long lengthBytes, List<DeclaredChecksum> declared) {
        this.source = source;
        this.remainingBytes = lengthBytes;
        this.declared = declared;
        this.running = new ArrayList<>(declared.size());
        declared.forEach(checksum -> running.add(checksum.algorithm().start()));
    }

    @Override
    public int readSome(byte[] target, int offset, int length) throws IOException {
        if (verified) {
            return -1;
        }
        int count = source.read(target, offset, length);
        if (count < 0 ? remainingBytes != 0 : count > remainingBytes) {
            throw S3Error.INCOMPLETE_BODY.because("the bytes do not have the declared length");
        }
        if (count < 0) {
            for (int index = 0; index < declared.size(); index++) {
                declared.get(index).verify(running.get(index).finish());
            }
            verified = true;
            return -1;
        }
        remainingBytes -= count;
        for (ChecksumAlgorithm.Running checksum : running) {
            checksum.update(target, offset, count);
        }
        return count;
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}

package io.tallyhouse.transport;

import com.google.protobuf.ByteString;
import io.netty.buffer.ByteBuf;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** A signature covers its frame's number too, so no frame can be changed, repeated or left out unnoticed. */
final class HmacSigner implements FrameSigner {
    private static final String ALGORITHM = "HmacSHA256";

    private final Mac mac;
    private final ByteBuffer prefix = ByteBuffer.allocate(Long.BYTES + 1 + Long.BYTES);
    private long frames;

    HmacSigner(ByteString key) {
        try {
            mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(key.toByteArray(), ALGORITHM));
        } catch (GeneralSecurityException missing) {
            throw new IllegalStateException("every JDK has " + ALGORITHM, missing);
        }
    }

    @Override
    public void writeSigned(Frame frame, ByteBuf out) {
        int length = frame.payload().size() + ADDED_BYTES;
        frame.writeHeader(out, length).writeInt(length);
        frame.writePayload(out).writeBytes(signNext(frame));
    }

    @Override
    public Frame check(Frame signed) throws ProtocolException {
        ByteString whole = signed.payload();
        requireUnchanged(whole.size() >= ADDED_BYTES);
        checkLength(whole.asReadOnlyByteBuffer());
        int end = whole.size() - SIGNATURE_BYTES;
        Frame frame = new Frame(signed.kind(), signed.callId(), whole.substring(Integer.BYTES, end));
        requireUnchanged(
                MessageDigest.isEqual(signNext(frame), whole.substring(end).toByteArray()));
        return frame;
    }

    @Override
    public void checkLength(ByteBuffer start) throws ProtocolException {
        requireUnchanged(start.remaining() < Integer.BYTES || start.getInt(0) == start.capacity());
    }

    private static void requireUnchanged(boolean isUnchanged) throws ProtocolException {
        if (!isUnchanged) {
            throw new ProtocolException("a message was changed on its way");
        }
    }

    private byte[] signNext(Frame frame) {
        prefix.clear().putLong(frames++).put((byte) frame.kind().wireId).putLong(frame.callId());
        mac.update(prefix.array());
        frame.payload().asReadOnlyByteBufferList().forEach(mac::update);
        return Arrays.copyOf(mac.doFinal(), SIGNATURE_BYTES);
    }
}

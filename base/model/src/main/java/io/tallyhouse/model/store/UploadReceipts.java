package io.tallyhouse.model.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.function.BiConsumer;

/**
 * Signed statements that an object once existed, which any node can check without asking the store. A receipt does not
 * say that its object exists still.
 */
public final class UploadReceipts {
    /** Carries a receipt in the reply to an upload. */
    public static final String HEADER = "Tallyhouse-Upload-Receipt";

    /** Carries it in a file of a commit. */
    public static final String FIELD = "upload-receipt";

    private static final int FORMAT_VERSION = 1;
    private static final int SIGNATURE_BYTES = 16;
    private static final int MAX_CHARS = 1_024;

    private final HashFunction keyedHash;

    private final BiConsumer<byte[], Receipt.Builder> describeTail;

    /** Its receipts say nothing of a footer. */
    public UploadReceipts(ClusterSecret secret) {
        this(secret, (_, _) -> {});
    }

    public UploadReceipts(ClusterSecret secret, BiConsumer<byte[], Receipt.Builder> describeTail) {
        this.describeTail = describeTail;
        this.keyedHash = Hashing.hmacSha256(secret.keyFor("upload-receipts"));
    }

    public String issue(StoredObject object) {
        return issue(object, new byte[0]);
    }

    /** @param tail some of the object's last bytes */
    public String issue(StoredObject object, byte[] tail) {
        Receipt.Builder receipt = Receipt.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setWriteId(object.writeId())
                .setSizeBytes(object.size())
                .setWrittenAtMs(object.writtenAtMs());
        describeTail.accept(tail, receipt);
        return sign(object.key(), receipt.build().toByteArray());
    }

    /** Refuses with {@code FORBIDDEN} any text but one that {@link #issue} gave for this key. */
    public Receipt verify(String key, String text) {
        try {
            byte[] bytes = text.length() > MAX_CHARS
                    ? new byte[0]
                    : Base64.getUrlDecoder().decode(text);
            byte[] fields = Arrays.copyOf(bytes, Math.max(0, bytes.length - SIGNATURE_BYTES));
            if (!MessageDigest.isEqual(sign(key, fields).getBytes(UTF_8), text.getBytes(UTF_8))) {
                throw notIssued();
            }
            Receipt receipt = Receipt.parseFrom(fields);
            if (receipt.getFormatVersion() != FORMAT_VERSION) {
                throw Failure.FORBIDDEN.because("the " + FIELD + " has an unknown format version");
            }
            return receipt;
        } catch (IllegalArgumentException | InvalidProtocolBufferException malformed) {
            throw notIssued();
        }
    }

    /** What a receipt states, for one that came straight from the node that issued it. */
    public static Receipt statementOf(String text) {
        byte[] bytes = Base64.getUrlDecoder().decode(text);
        try {
            return Receipt.parser().parseFrom(bytes, 0, bytes.length - SIGNATURE_BYTES);
        } catch (InvalidProtocolBufferException impossible) {
            throw new IllegalStateException("a node issued a malformed receipt", impossible);
        }
    }

    private String sign(String key, byte[] fields) {
        // Without the length, bytes could be moved between the fields and the key.
        byte[] hash = keyedHash
                .newHasher()
                .putInt(fields.length)
                .putBytes(fields)
                .putString(key, UTF_8)
                .hash()
                .asBytes();
        return Base64.getUrlEncoder()
                .withoutPadding()
                .encodeToString(Bytes.concat(fields, Arrays.copyOf(hash, SIGNATURE_BYTES)));
    }

    private static RequestException notIssued() {
        return Failure.FORBIDDEN.because("the " + FIELD + " is not one that this cluster issued for that file-path");
    }
}

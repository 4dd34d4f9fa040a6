package io.tallyhouse.s3.auth;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.io.BaseEncoding;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.CredentialIssuer;
import io.tallyhouse.model.access.CredentialIssuer.Access;
import io.tallyhouse.model.access.SecretId;
import io.tallyhouse.model.store.StorageCredentials;
import io.tallyhouse.s3.S3Error;
import io.tallyhouse.s3.proto.SessionToken;
import java.time.Instant;

/**
 * Credentials that no node has to remember. The session token states the grant in the open; one keyed hash of it gives
 * both the access key id, which serves as the token's signature, and the secret.
 */
public final class SignedCredentials implements CredentialIssuer {
    private static final int FORMAT_VERSION = 1;
    private static final int KEY_ID_BYTES = 15;
    private static final int SECRET_BYTES = 30;
    private static final BaseEncoding TEXT = BaseEncoding.base64Url().omitPadding();

    private final HashFunction keyedHash;

    public SignedCredentials(ClusterSecret secret) {
        this.keyedHash = Hashing.hmacSha512(secret.keyFor("s3-credentials"));
    }

    @Override
    public StorageCredentials issue(
            SecretId holder, TableId table, Access access, Instant expiresAt, String visitNode) {
        String token = TEXT.encode(SessionToken.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setTenant(table.tenant())
                .setShard(table.shard())
                .setSerial(table.serial())
                .setHomeShard(holder.homeShard())
                .setSecretSerial(holder.serial())
                .setWritable(access == Access.READ_WRITE)
                .setExpiresAtMs(expiresAt.toEpochMilli())
                .setVisitNode(visitNode)
                .build()
                .toByteArray());
        byte[] hash = keyedHash.hashString(token, UTF_8).asBytes();
        return new StorageCredentials(keyId(hash), secret(hash), token, expiresAt);
    }

    /** What a token grants, to whoever proves that they hold the secret. It may have expired. */
    record Verified(Grant grant, SecretId holder, String secret) {}

    Verified verify(String accessKeyId, String token) {
        byte[] hash = keyedHash.hashString(token, UTF_8).asBytes();
        if (!SigningKey.same(keyId(hash), accessKeyId)) {
            throw S3Error.INVALID_TOKEN.because("this cluster did not issue that access key id and session token");
        }
        SessionToken fields = parse(token);
        if (fields.getFormatVersion() != FORMAT_VERSION) {
            throw S3Error.INVALID_TOKEN.because("the session token has an unknown format version");
        }
        TableId table = new TableId(fields.getTenant(), fields.getShard(), fields.getSerial());
        return new Verified(
                new Grant(
                        table,
                        fields.getWritable(),
                        Instant.ofEpochMilli(fields.getExpiresAtMs()),
                        fields.getVisitNode()),
                new SecretId(fields.getHomeShard(), fields.getTenant(), fields.getSecretSerial()),
                secret(hash));
    }

    private static SessionToken parse(String token) {
        try {
            return SessionToken.parseFrom(TEXT.decode(token));
        } catch (InvalidProtocolBufferException impossible) {
            throw new IllegalStateException("a node signed a malformed session token", impossible);
        }
    }

    private static String keyId(byte[] hash) {
        return BaseEncoding.base32().encode(hash, 0, KEY_ID_BYTES);
    }

    private static String secret(byte[] hash) {
        return BaseEncoding.base32().encode(hash, KEY_ID_BYTES, SECRET_BYTES);
    }
}

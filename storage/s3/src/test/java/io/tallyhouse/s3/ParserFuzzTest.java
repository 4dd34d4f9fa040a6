package io.tallyhouse.s3;

import static io.tallyhouse.s3.Front.PREFIX;
import static io.tallyhouse.s3.Front.randomBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.tallyhouse.model.TableId;
import io.tallyhouse.s3.auth.Authenticator;
import io.tallyhouse.s3.auth.SignatureChain;
import io.tallyhouse.s3.http.RequestTarget;
import io.tallyhouse.s3.payload.ChecksumAlgorithm;
import io.tallyhouse.s3.payload.DeclaredChecksum;
import io.tallyhouse.s3.payload.Payload;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.checksums.DefaultChecksumAlgorithm;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.auth.aws.signer.AwsV4HttpSigner;

/** Damaged input is refused with an S3 error, or still means exactly what was sent. Nothing else may happen. */
class ParserFuzzTest {
    private static final int ROUNDS = Integer.getInteger("fuzz.scale", 1) * 5_000;
    private static final byte[] TELLING_BYTES = "\r\n :;=,/%&?+<>!0fF-".getBytes(UTF_8);

    private final Random random = new Random(2027);
    private final Authenticator authenticator =
            new Authenticator(Front.ISSUER, _ -> new SwitchedPermit(), InstantSource.system());

    private byte[] damage(byte[] original) {
        byte[] once = damageOnce(original);
        return once.length > 0 && random.nextInt(3) == 0 ? damage(once) : once;
    }

    private byte[] damageOnce(byte[] original) {
        int position = random.nextInt(original.length);
        byte[] before = Arrays.copyOf(original, position);
        byte[] noise = {
            random.nextBoolean() ? (byte) random.nextInt() : TELLING_BYTES[random.nextInt(TELLING_BYTES.length)]
        };
        return switch (random.nextInt(5)) {
            case 0 -> before;
            case 1 -> Bytes.concat(before, noise, tail(original, position));
            case 2 -> Bytes.concat(before, noise, tail(original, position + 1));
            case 3 -> Bytes.concat(before, tail(original, position + 1));
            default -> Bytes.concat(before, tail(original, random.nextInt(original.length)));
        };
    }

    private static byte[] tail(byte[] bytes, int from) {
        return Arrays.copyOfRange(bytes, from, bytes.length);
    }

    /** Null if Netty itself refuses the head. */
    private static HttpRequest decode(byte[] head) {
        EmbeddedChannel channel = new EmbeddedChannel(new HttpRequestDecoder());
        channel.writeInbound(Unpooled.wrappedBuffer(head));
        HttpRequest request = channel.readInbound();
        channel.finishAndReleaseAll();
        return request == null || request.decoderResult().isFailure() ? null : request;
    }

    private record Meaning(String method, RequestTarget target, TableId table, String content) {}

    private Optional<Meaning> understand(byte[] head, byte[] body) throws IOException {
        HttpRequest request = decode(head);
        if (request == null) {
            return Optional.empty();
        }
        try {
            RequestTarget target = RequestTarget.parse(request.uri());
            Authenticator.Caller caller = authenticator.authenticate(request, target);
            Payload payload = Payload.read(
                    request.headers(),
                    new ByteArrayInputStream(body),
                    caller.signatures(),
                    DeclaredChecksum.among(request.headers(), ChecksumAlgorithm.HEADER_PREFIX),
                    1000);
            return Optional.of(new Meaning(
                    request.method().name(),
                    target,
                    caller.grant().table(),
                    HexFormat.of().formatHex(payload.content().readAllBytes())));
        } catch (S3Exception refused) {
            assertThat(refused.error().status().code()).isBetween(400, 499);
            return Optional.empty();
        }
    }

    @ParameterizedTest
    @CsvSource({"true,true,true", "true,true,false", "true,false,true", "false,true,false", "false,false,true"})
    void aDamagedUploadIsRefusedOrUnchanged(boolean chunked, boolean signed, boolean checksummed) throws IOException {
        WireRequest request = WireRequest.sign(
                SdkHttpMethod.PUT,
                PREFIX + "a%20b%C3%A9",
                randomBytes(60),
                options -> options.putProperty(AwsV4HttpSigner.CHUNK_ENCODING_ENABLED, chunked)
                        .putProperty(AwsV4HttpSigner.PAYLOAD_SIGNING_ENABLED, signed)
                        .putProperty(
                                AwsV4HttpSigner.CHECKSUM_ALGORITHM,
                                checksummed ? DefaultChecksumAlgorithm.CRC32 : null));
        Meaning intact = understand(request.headBytes(), request.body()).orElseThrow();
        assertThat(intact.content()).isEqualTo(HexFormat.of().formatHex(randomBytes(60)));

        for (int round = 0; round < ROUNDS; round++) {
            assertThat(understand(damage(request.headBytes()), request.body()))
                    .isIn(Optional.empty(), Optional.of(intact));
            assertThat(understand(request.headBytes(), damage(request.body())))
                    .isIn(Optional.empty(), Optional.of(intact));
        }
    }

    /** A tenant can sign whatever it likes, so these reach the parsers behind the signature. */
    @ParameterizedTest
    @ValueSource(
            strings = {"STREAMING-UNSIGNED-PAYLOAD-TRAILER", "STREAMING-AWS4-HMAC-SHA256-PAYLOAD", "UNSIGNED-PAYLOAD"})
    void aSignersOwnNonsenseIsReadOrRefusedAndNeverAServerError(String payloadKind) throws IOException {
        WireRequest signed = WireRequest.sign(SdkHttpMethod.PUT, PREFIX + "a", new byte[0], _ -> {});
        HttpRequest valid = decode(signed.headBytes());
        SignatureChain signatures = authenticator
                .authenticate(valid, RequestTarget.parse(valid.uri()))
                .signatures();
        byte[] head =
                ("PUT /tallyhouse/a%20b?partNumber=1&uploadId=x HTTP/1.1\r\ncontent-length: 50\r\nx-amz-decoded-content-length: 5\r\n"
                                + "x-amz-trailer: x-amz-checksum-crc32\r\nx-amz-content-sha256: " + payloadKind
                                + "\r\n\r\n")
                        .getBytes(UTF_8);
        byte[] body = "3\r\nhel\r\n2\r\nlo\r\n0\r\nx-amz-checksum-crc32:NhCmhg==\r\n\r\n".getBytes(UTF_8);
        for (int round = 0; round < ROUNDS; round++) {
            HttpRequest request = decode(random.nextBoolean() ? damage(head) : head);
            if (request == null || !request.headers().contains(Authenticator.CONTENT_SHA256)) {
                continue;
            }
            try {
                Operation.of(request, RequestTarget.parse(request.uri()));
                Payload payload = Payload.read(
                        request.headers(),
                        new ByteArrayInputStream(random.nextBoolean() ? damage(body) : body),
                        signatures,
                        DeclaredChecksum.among(request.headers(), ChecksumAlgorithm.HEADER_PREFIX),
                        100);
                payload.content().transferTo(OutputStream.nullOutputStream());
            } catch (S3Exception refused) {
                assertThat(refused.error().status().code()).isNotIn(500, 503);
            }
        }
    }

    private static XmlRecords parse(byte[] document) throws IOException {
        return XmlRecords.read(new ByteArrayInputStream(document), "Delete", "Object", 2);
    }

    @Test
    void aDamagedDocumentIsReadOrCalledMalformed() throws IOException {
        String root = "<Delete xmlns='a'><Quiet>true</Quiet><Object><Key>a&amp;é</Key></Object></Delete>";
        List<String> documents = List.of("<?xml version='1.0'?>" + root, "<!DOCTYPE d [<!ENTITY e 'x'>]>" + root);
        int read = 0;
        for (int round = 0; round < ROUNDS; round++) {
            try {
                assertThat(parse(damage(documents.get(round % 2).getBytes(UTF_8)))
                                .records())
                        .hasSizeLessThan(3);
                read++;
            } catch (S3Exception refused) {
                assertThat(refused.error()).isEqualTo(S3Error.MALFORMED_XML);
            }
        }
        assertThat(read).isBetween(1, ROUNDS - 1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "<!DOCTYPE d [<!ENTITY e 'x'>]><Delete><Object><Key>&e;</Key></Object></Delete>",
                "<!DOCTYPE d [<!ENTITY e SYSTEM 'pom.xml'>]><Delete><Object><Key>&e;</Key></Object></Delete>",
                "<Delete><Object><Key><Deeper/></Key></Object></Delete>",
                "<Delete><Object/><Object/><Object/></Delete>",
                "<Delete/><Delete/>",
                "<Other/>"
            })
    void entitiesDepthAndExcessAreRefused(String document) {
        assertThatThrownBy(() -> parse(document.getBytes(UTF_8)))
                .isInstanceOfSatisfying(
                        S3Exception.class,
                        refused -> assertThat(refused.error()).isEqualTo(S3Error.MALFORMED_XML));
    }
}

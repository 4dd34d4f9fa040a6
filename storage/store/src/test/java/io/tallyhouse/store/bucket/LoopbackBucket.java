package io.tallyhouse.store.bucket;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiPredicate;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.gaul.s3proxy.S3Proxy;
import org.gaul.s3proxy.auth.AuthenticationType;
import org.gaul.s3proxy.blobstore.BlobStore;
import org.gaul.s3proxy.nio2blob.TransientNio2BlobStore;
import software.amazon.awssdk.awscore.exception.AwsErrorDetails;
import software.amazon.awssdk.services.s3.model.CreateMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/** A real S3 server on loopback. While it is open the SDK is given everything, so that it looks nowhere else. */
public final class LoopbackBucket implements AutoCloseable {
    public static final String NAME = "bucket";
    public static final String SECRET = "aws.secretAccessKey";
    public static final Map<String, String> SDK_SETTINGS = Map.ofEntries(
            Map.entry("aws.accessKeyId", "key"),
            Map.entry(SECRET, "secret"),
            Map.entry("aws.region", "us-east-1"),
            Map.entry("aws.disableEc2Metadata", "true"),
            Map.entry("aws.configFile", "target/no-aws-config"),
            Map.entry("aws.sharedCredentialsFile", "target/no-aws-credentials"));

    /** What the server does for a request. */
    public enum Step {
        PUT("putBlob"),
        COMPLETE("complete"),
        ABORT("abort"),
        GET("getBlob"),
        HEAD("blobMetadata"),
        DELETE("removeBlob");

        private final String method;

        Step(String method) {
            this.method = method;
        }
    }

    public record Blob(ByteString content, Map<String, String> metadata) {}

    private final BlobStore store = new TransientNio2BlobStore();
    private volatile Consumer<Step> beforeStep = _ -> {};
    private volatile BiPredicate<Step, String> refused = (_, _) -> false;
    private volatile Supplier<RuntimeException> refusal = LoopbackBucket::slowDown;
    private S3Proxy server;
    private int port;

    public LoopbackBucket() {
        SDK_SETTINGS.forEach(System::setProperty);
        store.createContainer(NAME);
        server = listen();
    }

    public String endpoint() {
        return "http://127.0.0.1:" + port;
    }

    /** The action may block or throw. The requests with which a node checks the bucket pass it by. */
    public void before(Consumer<Step> action) {
        beforeStep = action;
    }

    /** The test gets each request's step, and a text that holds its object's key. */
    public void refuse(BiPredicate<Step, String> test) {
        refuse(test, LoopbackBucket::slowDown);
    }

    void refuse(BiPredicate<Step, String> test, Supplier<RuntimeException> error) {
        refusal = error;
        refused = test;
    }

    static RuntimeException internalError() {
        return error(500, "InternalError");
    }

    public static RuntimeException slowDown() {
        return error(503, "SlowDown");
    }

    private static RuntimeException error(int status, String code) {
        return S3Exception.builder()
                .statusCode(status)
                .awsErrorDetails(AwsErrorDetails.builder()
                        .errorCode(code)
                        .errorMessage("by the test")
                        .build())
                .build();
    }

    public void stop() {
        try {
            server.stop();
        } catch (Exception problem) {
            throw new IllegalStateException(problem);
        }
    }

    public void start() {
        server = listen();
    }

    /** The copies of objects that clusters have made. */
    public List<String> copies() {
        return keys().stream().filter(key -> key.matches(".*/\\w{16}-\\w{16}")).toList();
    }

    public List<String> keys() {
        return store.list(NAME).contents().stream().map(S3Object::key).toList();
    }

    void beginUpload(String key) {
        store.initiateMultipartUpload(
                CreateMultipartUploadRequest.builder().bucket(NAME).key(key).build());
    }

    public int unfinishedUploads() {
        return store.listMultipartUploads(NAME).size();
    }

    public Blob get(String key) throws IOException {
        try (var content = store.getBlob(NAME, key)) {
            return new Blob(ByteString.readFrom(content), content.response().metadata());
        }
    }

    public void put(String key, Blob blob) {
        store.putBlob(
                PutObjectRequest.builder()
                        .bucket(NAME)
                        .key(key)
                        .metadata(blob.metadata())
                        .contentLength((long) blob.content().size())
                        .build(),
                blob.content().newInput());
    }

    public void delete(String key) {
        store.removeBlob(NAME, key);
    }

    @Override
    public void close() {
        stop();
        SDK_SETTINGS.keySet().forEach(System::clearProperty);
    }

    private S3Proxy listen() {
        S3Proxy started = S3Proxy.builder()
                .blobStore((BlobStore) Proxy.newProxyInstance(
                        BlobStore.class.getClassLoader(),
                        new Class<?>[] {BlobStore.class},
                        // The server copies an object only within one store.
                        (self, method, arguments) ->
                                method.getName().equals("equals") ? self == arguments[0] : serve(method, arguments)))
                .endpoint(URI.create(endpoint()))
                .awsAuthentication(AuthenticationType.AWS_V4, "key", "secret")
                .build();
        try {
            started.start();
        } catch (Exception problem) {
            throw new IllegalStateException(problem);
        }
        port = started.getPort();
        return started;
    }

    private Object serve(Method method, Object[] arguments) throws Throwable {
        for (Step step : Step.values()) {
            if (method.getName().startsWith(step.method) && refused.test(step, Arrays.toString(arguments))) {
                throw refusal.get();
            }
            if (method.getName().startsWith(step.method)
                    && !Arrays.toString(arguments).matches("(?s).*/(in-use|probe|owners/).*")) {
                beforeStep.accept(step);
            }
        }
        try {
            return method.invoke(store, arguments);
        } catch (InvocationTargetException thrown) {
            throw thrown.getCause();
        }
    }
}

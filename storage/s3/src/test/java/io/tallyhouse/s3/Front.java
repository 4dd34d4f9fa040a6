package io.tallyhouse.s3;

import static io.tallyhouse.model.TableId.BUCKET;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static software.amazon.awssdk.core.sync.RequestBody.fromBytes;

import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.tallyhouse.admission.Admission;
import io.tallyhouse.admission.AdmissionTimers;
import io.tallyhouse.http.HttpPort;
import io.tallyhouse.http.HttpServer;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.CredentialIssuer.Access;
import io.tallyhouse.model.access.SecretId;
import io.tallyhouse.model.store.FoundObject;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.model.store.StorageCredentials;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.model.store.UploadReceipts;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.scheduler.Scheduler;
import io.tallyhouse.s3.auth.SignedCredentials;
import io.tallyhouse.transport.ClientSockets;
import io.tallyhouse.transport.Tls;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import software.amazon.awssdk.auth.credentials.AwsSessionCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.S3ClientBuilder;

/** An S3 front on a loopback port, over a store that other fronts may share, with stock clients for it. */
public final class Front implements AutoCloseable {
    static final TableId TABLE = new TableId(1, 2, 3);
    public static final TableId OTHER_TENANTS_TABLE = new TableId(9, 2, 3);
    static final String PREFIX = TABLE.keyPrefix();
    static final SecretId HOLDER = new SecretId(1, TABLE.tenant(), 1);
    public static final String KEY = PREFIX + "data/a.parquet";
    private static final ClusterSecret SECRET = new ClusterSecret("s".repeat(32));
    static final SignedCredentials ISSUER = new SignedCredentials(SECRET);
    static final UploadReceipts RECEIPTS = new UploadReceipts(SECRET);

    static {
        System.setProperty("aws.disableEc2Metadata", "true");
    }

    final ObjectStore store;
    public final MeterRegistry meters = new SimpleMeterRegistry();
    final SwitchedPermit permit = new SwitchedPermit();
    /** The stored key behind each rendered path. */
    final Map<String, String> renderings = new ConcurrentHashMap<>();

    final S3Client client;
    private final AdmissionTimers pulse;
    /** The node that was told, and the key, receipt and content of each upload that one was told of. */
    final List<List<String>> notedUploads = new CopyOnWriteArrayList<>();

    private final HttpServer server = new HttpServer(Tls.NONE, ClientSockets.ofThisProcess());
    private final HttpPort port;
    private final List<S3Client> clients = new ArrayList<>();

    Front() {
        this(new WatchedStore(), Map.of());
    }

    public Front(ObjectStore store, Map<String, String> settings) {
        this.store = store;
        RenderedObjects rendered = new Renderer("");
        Admission admission = new Admission(new Settings(settings), new Scheduler(), System::nanoTime, meters);
        pulse = new AdmissionTimers(admission);
        port = new S3Server(
                        store,
                        rendered,
                        ISSUER,
                        _ -> permit,
                        RECEIPTS,
                        admission,
                        new Settings(settings),
                        InstantSource.system(),
                        meters)
                .listen(server, new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
        client = client(credentials(TABLE, Access.READ_WRITE), _ -> {});
    }

    public static AwsSessionCredentials credentials(TableId table, Access access) {
        return forSdk(ISSUER.issue(HOLDER, table, access, Instant.now().plus(Duration.ofHours(1))));
    }

    S3Client engineThatLoadedFrom(String node) {
        Instant expiry = Instant.now().plus(Duration.ofHours(1));
        return client(forSdk(ISSUER.issue(HOLDER, TABLE, Access.READ_WRITE, expiry, node)), _ -> {});
    }

    static AwsSessionCredentials forSdk(StorageCredentials issued) {
        return AwsSessionCredentials.create(issued.accessKeyId(), issued.secretAccessKey(), issued.sessionToken());
    }

    public S3Client client(AwsSessionCredentials credentials, Consumer<S3ClientBuilder> options) {
        S3ClientBuilder builder = S3Client.builder()
                .endpointOverride(endpoint())
                .region(Region.of(StorageCredentials.REGION))
                .forcePathStyle(true)
                .credentialsProvider(StaticCredentialsProvider.create(credentials));
        options.accept(builder);
        clients.add(builder.build());
        return clients.getLast();
    }

    int connectionCount() {
        return port.connectionCount();
    }

    URI endpoint() {
        return URI.create("http://127.0.0.1:" + port.address().getPort());
    }

    public Socket connect() throws IOException {
        Socket socket = new Socket(port.address().getAddress(), port.address().getPort());
        socket.setSoTimeout(30_000);
        return socket;
    }

    public String put(String key, byte[] content) {
        return client.putObject(request -> request.bucket(BUCKET).key(key), fromBytes(content))
                .eTag();
    }

    byte[] get(String key) {
        return client.getObjectAsBytes(request -> request.bucket(BUCKET).key(key))
                .asByteArray();
    }

    void seed(String key) {
        store.put(key, new ByteArrayInputStream(key.getBytes(UTF_8)));
    }

    public List<String> storedKeys() {
        return store.list("", "", 10_000).stream().map(StoredObject::key).toList();
    }

    static byte[] randomBytes(int count) {
        byte[] bytes = new byte[count];
        new Random(count).nextBytes(bytes);
        return bytes;
    }

    /** Also that the SDK gave up at once, since resending a refusal only delays the error. */
    static void assertRefused(int status, String code, Runnable call) {
        assertThatThrownBy(call::run).isInstanceOfSatisfying(AwsServiceException.class, refusal -> {
            assertThat(refusal.statusCode()).isEqualTo(status);
            assertThat(refusal.awsErrorDetails().errorCode()).isEqualTo(code);
            assertThat(refusal.numAttempts()).isIn(1, null);
        });
    }

    @Override
    public void close() {
        clients.forEach(S3Client::close);
        server.close();
        pulse.close();
    }

    private final class Renderer implements RenderedObjects {
        private final String node;

        Renderer(String node) {
            this.node = node;
        }

        @Override
        public Optional<FoundObject> resolve(TableId table, String path, String userAgent) {
            return Optional.ofNullable(renderings.get(table.keyPrefix() + path))
                    .flatMap(store::stat)
                    .map(FoundObject::stored);
        }

        @Override
        public void noteUpload(String key, String receipt, ByteString content) {
            notedUploads.add(List.of(node, key, receipt, content.toStringUtf8()));
        }

        @Override
        public RenderedObjects on(String visitNode) {
            return new Renderer(visitNode);
        }
    }
}

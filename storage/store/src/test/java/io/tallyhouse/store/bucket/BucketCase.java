package io.tallyhouse.store.bucket;

import static io.tallyhouse.store.StoreCluster.CLIENT;
import static io.tallyhouse.store.StoreCluster.assertFails;
import static io.tallyhouse.store.StoreCluster.bytes;
import static io.tallyhouse.store.StoreCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import ch.qos.logback.classic.Logger;
import ch.qos.logback.classic.spi.ILoggingEvent;
import ch.qos.logback.core.AppenderBase;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.Setting;
import io.tallyhouse.store.StoreCluster;
import io.tallyhouse.store.StoreSettings;
import io.tallyhouse.store.Uploader;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.bucket.LoopbackBucket.Blob;
import io.tallyhouse.store.bucket.LoopbackBucket.Step;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.awaitility.core.ThrowingRunnable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.slf4j.LoggerFactory;

/** Gives each test a real S3 server, and three holders and a spare that are yet to be started. */
abstract class BucketCase {
    static final int SMALL = 5_000;
    static final int LARGE = 2_500_000;
    static final int IN_PARTS = 34_000_000;
    static final int JUST_LARGE = Uploader.PACKED_BYTES + 1;

    final LoopbackBucket bucket = new LoopbackBucket();
    final CompletableFuture<Void> reached = new CompletableFuture<>();
    final CompletableFuture<Void> released = new CompletableFuture<>();
    StoreCluster cluster;

    @BeforeEach
    void configure(@TempDir Path root) {
        cluster = new StoreCluster(root, 3, 1);
        set(StoreSettings.BUCKET, "s3://bucket/cold");
        set(StoreSettings.BUCKET_ENDPOINT, bucket.endpoint());
        set(StoreSettings.BUCKET_AFTER, 0);
    }

    @AfterEach
    void stop() throws IOException {
        released.complete(null);
        try (bucket) {
            cluster.close();
        }
    }

    void set(Setting<?> setting, Object value) {
        cluster.settings.put(setting.key(), value.toString());
    }

    ObjectStore store() {
        return cluster.via(CLIENT);
    }

    StoredObject put(String key, int size) {
        return cluster.put(CLIENT, key, contentOf(key, size));
    }

    static byte[] contentOf(String key, long size) {
        return bytes(key.hashCode(), (int) size);
    }

    String moverOf(String key) {
        Placement placement = new Placement(cluster.map());
        return placement.assignments().get(placement.groupOf(key)).members().getFirst();
    }

    void holdFirst(Step held) {
        bucket.before(step -> {
            if (step == held && reached.complete(null)) {
                released.join();
            }
        });
    }

    /** As an operator does, with the code from the node's log. */
    void takeOver(String node) {
        CompletableFuture<String> code = new CompletableFuture<>();
        AppenderBase<ILoggingEvent> reader = new AppenderBase<>() {
            @Override
            protected void append(ILoggingEvent event) {
                Matcher advice = Pattern.compile("node " + node + " with store.bucket.take-over=(\\w+)")
                        .matcher(event.getFormattedMessage());
                if (advice.find()) {
                    code.complete(advice.group(1));
                }
            }
        };
        Logger log = (Logger) LoggerFactory.getLogger(BucketOwnership.class);
        reader.start();
        log.addAppender(reader);
        cluster.holders.forEach(cluster::awaitCaughtUp);
        cluster.restart(node);
        eventually(() -> assertThat(code).isDone());
        log.detachAppender(reader);
        set(StoreSettings.BUCKET_TAKE_OVER, code.join());
        cluster.restart(node);
        awaitOwners();
    }

    void awaitOwners() {
        eventually(() -> assertThat(total("store.bucket.owned")).isEqualTo(3));
    }

    String damageTheCopy() throws IOException {
        String copy = bucket.copies().getFirst();
        Blob blob = bucket.get(copy);
        byte[] content = blob.content().toByteArray();
        content[content.length - 10] ^= 1;
        bucket.put(copy, new Blob(ByteString.copyFrom(content), blob.metadata()));
        return copy;
    }

    double total(String metric) {
        return cluster.holders.stream()
                .mapToDouble(node -> cluster.metric(node, metric))
                .sum();
    }

    void awaitMoved(int copies) {
        eventually(() -> {
            assertThat(total("store.bucket.backlog.bytes")).isZero();
            assertThat(bucket.copies()).hasSize(copies);
            for (String node : cluster.holders) {
                assertThat(cluster.dataFiles(node))
                        .noneMatch(
                                file -> file.startsWith(cluster.directory(node).resolve("files")));
            }
        });
    }

    /** For longer than two of the tests' sweeps take. */
    static void staysSo(ThrowingRunnable assertion) {
        await().during(Duration.ofMillis(1_100)).atMost(Duration.ofMinutes(1)).untilAsserted(assertion);
    }

    void assertReadable(StoredObject object) throws IOException {
        assertThat(Arrays.mismatch(cluster.read(CLIENT, object), contentOf(object.key(), object.size())))
                .isEqualTo(-1);
    }

    void assertUnreadable(StoredObject object, String reason) {
        cluster.restartWith(CLIENT, StoreSettings.REQUEST_TIMEOUT, 500);
        eventually(() -> assertFails(Failure.UNAVAILABLE, reason, () -> cluster.read(CLIENT, object)));
        cluster.restart(CLIENT);
    }
}

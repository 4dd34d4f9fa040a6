package io.tallyhouse.query.engine.write;

import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.protocol.KeyLifetimes;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.Renewing;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.Commits;
import io.tallyhouse.query.engine.Change;
import io.tallyhouse.query.engine.StoredBody;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.avro.AvroRuntimeException;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.util.UUIDUtil;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Every statement that changes anything does so with one request. It is saved with its key before it is sent, so a rerun
 * only sends it again, and the catalog applies it once.
 */
public final class StatementCommits {
    private static final Logger LOG = LoggerFactory.getLogger(StatementCommits.class);

    private static final int MAX_INLINE_BYTES = 64 << 10;
    private static final int UUID_CHARS = 36;

    /** A silent request is sent again, here to the same node, which would then parse a large commit twice at once. */
    private static final Duration WORK_PER_MIB = Duration.ofSeconds(5);

    /** Its body does not show how much work it is. */
    static final String REMOVE_PARTITIONS = "remove-partitions";

    /** Nor does a drop with this option. */
    public static final String CASCADE = "cascade";

    private static final Duration WORK_OF_A_REMOVAL = Duration.ofHours(1);

    private StatementCommits() {}

    public static Change.Builder post(RoutePath route, Object body) {
        return Change.newBuilder()
                .setMethod("POST")
                .setPath(route.toString())
                .setBody(ByteString.copyFrom(RestJson.write(body)));
    }

    public static Change.Builder delete(RoutePath route) {
        return Change.newBuilder().setMethod("DELETE").setPath(route.toString());
    }

    public static Change.Builder tolerating(Change.Builder change, Failure... failures) {
        return change.addAllTolerated(Arrays.stream(failures).map(Failure::name).toList());
    }

    /** Iceberg and Avro refuse a bad definition with exceptions of their own, which another try would only repeat. */
    public static <T> T checked(Supplier<T> building) {
        try {
            return building.get();
        } catch (IllegalArgumentException | ValidationException | AvroRuntimeException illegal) {
            throw Failure.INVALID.because(String.valueOf(illegal.getMessage()), illegal);
        } catch (IllegalStateException illegal) {
            throw isIcebergs(illegal)
                    ? Failure.INVALID.because(String.valueOf(illegal.getMessage()), illegal)
                    : illegal;
        }
    }

    /** Anyone else's is a fault of the worker, which is logged and tried again. */
    private static boolean isIcebergs(IllegalStateException illegal) {
        return Arrays.stream(illegal.getStackTrace())
                .map(StackTraceElement::getClassName)
                .dropWhile(name -> name.startsWith("java."))
                .limit(1)
                .anyMatch(name -> name.startsWith("org.apache.iceberg."));
    }

    /**
     * The key is chosen only now, since the catalog may refuse one that is an hour old, as a long query's id would be.
     * A table takes one change under a key, however many it has refused, so all of a statement's tries can share one.
     */
    public static Change seal(Tenant tenant, Change change, Optional<UUID> lastingKey) {
        UUID fresh = newKey(tenant.rest().nodes().clock());
        Change.Builder sealed = change.toBuilder()
                .setKey(KeyLifetimes.forStatement(
                        lastingKey.filter(_ -> change.getWritesRows()).orElse(fresh)));
        if (!change.hasStoredBody() || change.getBody().size() <= MAX_INLINE_BYTES) {
            return sealed.clearStoredBody().build();
        }
        StoredBody.Builder stored =
                sealed.getStoredBodyBuilder().setSizeBytes(change.getBody().size());
        stored.setLocation(stored.getLocation() + "/metadata/" + KeyLifetimes.forStatement(fresh) + ".commit.json");
        storage(tenant, stored.getTableUuid())
                .put(stored.getLocation(), change.getBody().toByteArray());
        return sealed.clearBody().build();
    }

    /**
     * Returns how many rows it changed, which is none if its failure was tolerated.
     *
     * @param onEffect is run for each of its requests that changed something
     */
    public static long send(Tenant tenant, Change change, Runnable onEffect) {
        for (int index = 0; index < change.getFirstCount(); index++) {
            send(
                    tenant,
                    change.getFirst(index).toBuilder()
                            .setKey(keyOfDrop(change.getKey(), index))
                            .build(),
                    onEffect);
        }
        byte[] body = change.hasStoredBody()
                ? read(tenant, change.getStoredBody())
                : change.getBody().toByteArray();
        try {
            tenant.rest()
                    .allowing(
                            change.getPath().endsWith("/" + REMOVE_PARTITIONS)
                                            || change.getPath().contains("?" + CASCADE)
                                    ? WORK_OF_A_REMOVAL
                                    : WORK_PER_MIB.multipliedBy(body.length >> 20))
                    .send(
                            change.getMethod(),
                            new RoutePath(change.getPath(), ""),
                            body,
                            Resend.WITH_KEY,
                            change.getKey());
            onEffect.run();
            return change.getRows();
        } catch (RequestException refused) {
            if (Commits.isForLostUpload(refused)) {
                LOG.warn("A statement must write its files again: {}", refused.getMessage());
            }
            if ((change.getMayBeOvertaken() && refused.failure() == Failure.ALREADY_EXISTS)
                    || (change.getFirstCount() > 0 && refused.failure() == Failure.NOT_EMPTY)
                    || Commits.isForLostUpload(refused)) {
                throw Failure.CONFLICT.because(refused.getMessage(), refused);
            }
            if (change.getWritesRows()
                    && refused.failure() == Failure.INVALID
                    && refused.getMessage().endsWith(KeyLifetimes.REUSED)) {
                throw Failure.EXPIRED.because(
                        "a query with this key changed the table before the cluster was rebuilt; check its effect",
                        refused);
            }
            if (!change.getToleratedList().contains(refused.failure().name())) {
                throw refused;
            }
            return 0;
        }
    }

    /** It reads and writes, also while the table has no name yet. */
    static Storage storage(Tenant tenant, String tableUuid) {
        RoutePath credentials = tenant.prefix().to("tables", tableUuid, "credentials");
        return new Storage(
                tenant.rest().nodes(),
                new Renewing<>(() -> StorageKeys.parse(tenant.rest().get(credentials)), StorageKeys::remainingLife));
    }

    /** Every attempt makes the same one, so a worker that wakes after the statement's end only gets the first answers. */
    private static String keyOfDrop(String statementKey, int index) {
        UUID dated = UUID.fromString(statementKey.substring(0, UUID_CHARS));
        return KeyLifetimes.forStatement(
                new UUID(dated.getMostSignificantBits(), dated.getLeastSignificantBits() ^ (index + 1L)));
    }

    /** A UUIDv7 by the cluster's clock, since this machine's may be wrong. */
    private static UUID newKey(InstantSource clock) {
        UUID random = UUIDUtil.generateUuidV7();
        return new UUID(
                clock.millis() << Short.SIZE | (random.getMostSignificantBits() & 0xFFFF),
                random.getLeastSignificantBits());
    }

    private static byte[] read(Tenant tenant, StoredBody stored) {
        try {
            return storage(tenant, stored.getTableUuid()).read(stored.getLocation(), 0, stored.getSizeBytes());
        } catch (RequestException failed) {
            // The store's refusal must not pass for the catalog's word on the change.
            throw Resend.WITH_KEY.isSettledBy(failed.failure())
                    ? Failure.EXPIRED.because("the commit can no longer be read: " + failed.getMessage(), failed)
                    : failed;
        }
    }
}

package io.tallyhouse.backup.node;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.RateLimiter;
import io.tallyhouse.backup.ObjectParts;
import io.tallyhouse.backup.repository.BucketStorage;
import io.tallyhouse.backup.repository.PackWriter;
import io.tallyhouse.backup.wire.SavedObject;
import io.tallyhouse.backup.wire.StepReply;
import io.tallyhouse.backup.wire.StepRequest.WritePack;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.store.StoreSettings;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.SdkSystemSetting;

/**
 * Writes a backup's packs from this node. It uses only the server and the keys of the cluster's own bucket, so no request
 * can send it anywhere else, and a cluster with no bucket writes nothing.
 */
final class PackSteps {
    private static final Logger LOG = LoggerFactory.getLogger(PackSteps.class);

    /** Each has two parts in memory. */
    private static final int PACKS_AT_ONCE = 4;

    private static final double WARNINGS_PER_SECOND = 0.01;

    private final ObjectSteps objects;
    private final Optional<Supplier<BucketStorage>> server;
    private final Semaphore room = new Semaphore(PACKS_AT_ONCE, true);
    private final RateLimiter warnings = RateLimiter.create(WARNINGS_PER_SECOND);

    PackSteps(ObjectSteps objects, Settings settings) {
        this.objects = objects;
        this.server = settings.get(StoreSettings.BUCKET)
                .map(bucket -> Suppliers.memoize(() -> new BucketStorage(
                        bucket.toString(),
                        settings.get(StoreSettings.BUCKET_ENDPOINT),
                        SdkSystemSetting.AWS_REGION.getStringValue())));
    }

    boolean hasBucket() {
        return server.isPresent();
    }

    StepReply write(int family, WritePack pack) {
        List<SavedObject> saved = pack.getObjectsList();
        if (ObjectParts.grouped(saved).size() != 1) {
            throw Failure.INVALID.because("these objects do not make one pack");
        }
        try {
            BucketStorage place = server.orElseThrow(() -> Failure.UNSUPPORTED.because("a node has no bucket"))
                    .get()
                    .beside(pack.getPlace());
            PackWriter writer = PackWriter.into(place, pack.getBackup(), family);
            return StepReply.newBuilder()
                    .setCopiedByBucket(writeInTurn(saved, writer))
                    .build();
        } catch (RequestException | UncheckedIOException failed) {
            return StepReply.newBuilder()
                    .setUnwrittenBecause(String.valueOf(failed.getMessage()))
                    .build();
        }
    }

    private boolean tryToCopy(SavedObject object, PackWriter writer) {
        try {
            return objects.urlInBucket(object)
                    .filter(url -> writer.copy(object, url))
                    .isPresent();
        } catch (UncheckedIOException refused) {
            if (warnings.tryAcquire()) {
                LOG.warn("The bucket did not copy a file for a backup, so this node does: {}", refused.getMessage());
            }
            return false;
        }
    }

    /** Returns whether the bucket has copied it. */
    private boolean writeInTurn(List<SavedObject> saved, PackWriter writer) {
        room.acquireUninterruptibly();
        try {
            if (ObjectParts.totalBytes(saved) > ObjectParts.PART_BYTES && tryToCopy(saved.getFirst(), writer)) {
                return true;
            }
            writer.write(saved, part -> objects.partOfPack(saved, part));
            return false;
        } finally {
            room.release();
        }
    }
}

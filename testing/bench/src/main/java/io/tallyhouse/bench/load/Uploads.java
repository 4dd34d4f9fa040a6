package io.tallyhouse.bench.load;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.http.Driver;
import io.tallyhouse.bench.http.ObjectCall;
import io.tallyhouse.bench.http.Reply;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.http.UploadRoutes;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Puts a plan's files in the store, signed with their tables' vended credentials and routed as the Java client does. */
final class Uploads {
    private static final int ATTEMPTS = 20;
    private static final Duration PAUSE = Duration.ofMillis(250);

    private final Driver driver;
    private final UploadRoutes routes = new UploadRoutes();
    private final int firstFile;
    private final int[] sizeBytes;
    private final @Nullable String[] receipts;
    private final boolean keepsReceipts;

    Uploads(Driver driver, Plan plan, boolean keepsReceipts) {
        this.driver = driver;
        this.firstFile = plan.firstFile();
        this.sizeBytes = new int[plan.files()];
        this.receipts = new String[plan.files()];
        this.keepsReceipts = keepsReceipts;
    }

    int sizeBytes(EventFile file) {
        return sizeBytes[file.serial() - firstFile];
    }

    @Nullable
    String receipt(EventFile file) {
        return receipts[file.serial() - firstFile];
    }

    /** Receipts would be most of a long run's memory. A resend does without them. */
    void forgetReceipts(Plan.Entry commit) {
        int from = commit.firstFile() - firstFile;
        Arrays.fill(receipts, from, from + commit.files(), null);
    }

    /** Builds and signs on the calling thread. What it returns makes one attempt. */
    Supplier<CompletableFuture<Reply>> prepare(Fleet.Member member, EventFile file) {
        Table table = member.table();
        byte[] content = file.parquet();
        sizeBytes[file.serial() - firstFile] = content.length;
        StorageKeys keys = table.storage().keys();
        String location = file.location(table.location());
        ObjectCall put = ObjectCall.put(routes.frontFor(keys.endpoints(), location), keys, location, content);
        return () -> put.send(driver, member.tenant().name()).thenApply(reply -> {
            if (reply.homeGroups() != null) {
                routes.learn(put.front(), reply.homeGroups());
            }
            if (keepsReceipts) {
                receipts[file.serial() - firstFile] = reply.receipt();
            }
            return reply;
        });
    }

    void putOrFail(Fleet.Member member, EventFile file) {
        for (int attempt = 1; ; attempt++) {
            Reply reply = Futures.await(prepare(member, file).get());
            if (reply.isSuccess()) {
                return;
            }
            if (attempt == ATTEMPTS) {
                throw Failure.UNAVAILABLE.because(
                        "an upload failed %d times: %s %s".formatted(attempt, reply.kind(), reply.text()));
            }
            Uninterruptibles.sleepUninterruptibly(PAUSE);
        }
    }
}

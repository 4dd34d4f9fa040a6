package io.tallyhouse.bench.load;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.buffer.ByteBuf;
import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.http.Driver;
import io.tallyhouse.bench.http.RawRequest;
import io.tallyhouse.bench.http.Reply;
import java.net.URI;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Sends a plan's commits through HTTP, each with its tenant's token and its own request key. */
final class CommitSender {
    /** Describing more on the driver's thread would delay other writers' requests. */
    private static final int MOST_FILES_ON_DRIVER = 8;

    private final Driver driver;
    private final Fleet fleet;
    private final Plan plan;
    private final Uploads uploads;
    private final Leaders leaders;
    private final Writers.Style style;
    private final long keySalt = ThreadLocalRandom.current().nextLong();

    CommitSender(Target target, Fleet fleet, Plan plan, Uploads uploads, Writers.Style style) {
        this.driver = target.driver();
        this.fleet = fleet;
        this.plan = plan;
        this.uploads = uploads;
        this.leaders = new Leaders(target.urls());
        this.style = style;
    }

    /** The same commit and key time always make the same request, so calling again is a resend. */
    CompletableFuture<Reply> send(int index, long keyTimeMs) {
        Plan.Entry commit = plan.commit(index);
        Fleet.Member member = fleet.tables().get(commit.table());
        URI node = style.viaAnyNode() ? leaders.any() : leaders.of(member.shard());
        UUID key = key(keyTimeMs, index);
        Supplier<ByteBuf> request = style.inOneCall() && !commit.isHistory()
                ? post(node, member, plan.file(commit, 0).parquet(), key)
                : () -> request(node, member, commit, key);
        String tenant = member.tenant().name();
        CompletableFuture<Reply> sent = commit.files() <= MOST_FILES_ON_DRIVER
                ? driver.send(node, tenant, request)
                : CompletableFuture.supplyAsync(request, Thread::startVirtualThread)
                        .thenCompose(built -> driver.send(node, tenant, () -> built));
        return sent.thenApply(reply -> {
            leaders.learn(member.shard(), node, reply);
            return reply;
        });
    }

    private static Supplier<ByteBuf> post(URI node, Fleet.Member member, byte[] file, UUID key) {
        String commits = member.commitPath();
        String path = commits.substring(0, commits.lastIndexOf('/')) + "/files?table-uuid="
                + member.table().uuid();
        return () -> new RawRequest("POST", path)
                .to(node, member.tenant().token())
                .header("Idempotency-Key", key)
                .body(file);
    }

    private ByteBuf request(URI node, Fleet.Member member, Plan.Entry commit, UUID key) {
        StringBuilder json = new StringBuilder(1280)
                .append("{\"table-uuid\":\"")
                .append(member.table().uuid())
                .append("\",\"operation\":\"append\",\"add-files\":[");
        for (int ordinal = 0; ordinal < commit.files(); ordinal++) {
            EventFile file = plan.file(commit, ordinal);
            file.describe(
                    json.append(ordinal == 0 ? "" : ","),
                    member.table().location(),
                    uploads.sizeBytes(file),
                    uploads.receipt(file));
        }
        return new RawRequest("POST", member.commitPath())
                .to(node, member.tenant().token())
                .header("Content-Type", "application/json")
                .header("Idempotency-Key", key)
                .body(json.append("]}").toString().getBytes(US_ASCII));
    }

    /** A UUIDv7, whose other bits look as random as a real writer's. */
    private UUID key(long timeMs, int index) {
        SplittableRandom random = new SplittableRandom(keySalt + index);
        return new UUID(timeMs << 16 | 0x7000 | random.nextInt(0x1000), random.nextLong() >>> 2 | Long.MIN_VALUE);
    }
}

package io.tallyhouse.bench.noisy;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallyhouse.bench.data.EventFile;
import io.tallyhouse.bench.http.Driver;
import io.tallyhouse.bench.http.Reply;
import io.tallyhouse.bench.load.Parallel;
import io.tallyhouse.bench.load.Plan;
import io.tallyhouse.bench.load.Target;
import io.tallyhouse.client.Table;
import java.net.URLEncoder;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * A table that takes commits of many files. Its files are uploaded beforehand, so that it can offer them far faster than a
 * writer could; when all have landed it sends the first again, which is read in full before it is refused.
 */
final class BulkTable {
    private static final String NAME = "bulk";
    private static final int TAIL_BYTES = 2 << 10;
    private static final Pattern NEXT_TOKEN = Pattern.compile("\"next-page-token\":\"([^\"]+)\"");

    private final Offence offence;
    private final int columns;
    private final Offender owner;
    private final Table table;
    private final byte[] first;
    private final Queue<byte[]> unsent;

    BulkTable(Target target, Offence offence, int commits, int filesPerCommit, int columns) {
        this.offence = offence;
        this.columns = columns;
        owner = Offender.create(target);
        table = owner.prepareTable(NAME, columns);
        List<String> files = Parallel.map(
                "Uploading the files of " + offence.label(),
                commits * filesPerCommit,
                Parallel.callers(),
                target.progress(),
                this::upload);
        unsent = new ConcurrentLinkedQueue<>(IntStream.range(0, commits)
                .mapToObj(commit -> "{\"table-uuid\":\"%s\",\"operation\":\"append\",\"add-files\":[%s]}"
                        .formatted(
                                table.uuid(),
                                String.join(",", files.subList(commit * filesPerCommit, (commit + 1) * filesPerCommit)))
                        .getBytes(US_ASCII))
                .toList());
        first = unsent.element();
    }

    Table table() {
        return table;
    }

    void commit(Noise noise) {
        byte[] next = unsent.poll();
        Reply reply = noise.count(
                next == null ? "huge commit again" : "huge commit",
                owner.send(noise.driver(offence), "POST", "/" + NAME + "/commits", next == null ? first : next));
        if (next != null && reply.status() == 429) {
            unsent.add(next);
        }
    }

    /** Sends nothing once its files are used up. */
    void commitTimed(Noise noise, long dueNanos) {
        byte[] next = unsent.poll();
        if (next != null) {
            noise.time(
                    "wide commit", dueNanos, owner.send(noise.driver(offence), "POST", "/" + NAME + "/commits", next));
        }
    }

    void loadTimed(Noise noise, long dueNanos) {
        noise.time("load", dueNanos, owner.send(noise.driver(offence), "GET", "/" + NAME, new byte[0]));
    }

    void listAll(Noise noise) {
        Driver driver = noise.driver(offence);
        String token = "";
        do {
            String path = "/" + NAME + "/files?pageSize=1000" + (token.isEmpty() ? "" : "&pageToken=" + token);
            Reply page = noise.count("page of files", owner.send(driver, "GET", path, new byte[0]));
            token = page.isSuccess() ? nextToken(page.body()) : "";
        } while (!token.isEmpty() && noise.pause(Duration.ZERO));
    }

    /** It ends the page. Parsing the rest would take the machine's cores from the nodes. */
    private static String nextToken(byte[] page) {
        int tailBytes = Math.min(page.length, TAIL_BYTES);
        Matcher token = NEXT_TOKEN.matcher(new String(page, page.length - tailBytes, tailBytes, UTF_8));
        return token.find() ? URLEncoder.encode(token.group(1), UTF_8) : "";
    }

    private String upload(int serial) {
        EventFile file = new EventFile(serial, Plan.startOfDayMicros(0), columns, 1);
        byte[] content = file.parquet();
        table.storage().put(file.location(table.location()), content);
        StringBuilder json = new StringBuilder();
        file.describe(json, table.location(), content.length, null);
        return json.toString();
    }
}

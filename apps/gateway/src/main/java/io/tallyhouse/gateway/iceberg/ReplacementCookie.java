package io.tallyhouse.gateway.iceberg;

import com.google.common.base.Ascii;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.netty.handler.codec.http.cookie.Cookie;
import io.netty.handler.codec.http.cookie.ServerCookieDecoder;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.TableProperties;

/**
 * Has a client carry the snapshot that its replacement loaded to the commit, which may reach another node and does not
 * say it. It grants nothing: a wrong value can only get its own sender's replacement refused, or go unchecked.
 *
 * <p>Iceberg's Java client asks whether a view has the name, loads the table, and loads it again before each attempt to
 * commit. The cookies count those requests. While they could be those of two replacements, the oldest load counts for all.
 * Each fact is a cookie with a name of its own, and a reply removes only those that its request brought, so replies may
 * arrive in any order. None lapses while its client lives, since a replacement may stall for any time.
 */
public final class ReplacementCookie {
    /** With the marks, keeps a client's requests to about 10 KB. */
    private static final int MAX_FACTS = 96;

    /** Tables share this many marks of forgotten loads. */
    private static final int MARKS = 64;

    /** A mark is a Bloom filter of its tables, in a number of 18 digits. */
    private static final int MARK_BITS = 59;

    private static final int BITS_A_TABLE = 5;

    private static final Pattern FACT =
            Pattern.compile("tallyhouse-load-(asked|loaded|shared|retries|forgot)-([0-9a-f]{1,16})-\\w+=(\\d{1,18})");

    private enum Kind {
        /** A replacement may have begun. */
        ASKED,
        /** A load gave this snapshot. */
        LOADED,
        /** The oldest load of several replacements. It stays, as one that was abandoned looks like one that runs. */
        SHARED,
        /** How many more times the client will send a refused commit. */
        RETRIES,
        /** The facts of the tables in this mark made room for others. */
        FORGOT
    }

    private record Fact(String cookie, Kind kind, long table, long number) {
        static Optional<Fact> of(Cookie cookie) {
            return Optional.of(FACT.matcher(cookie.name() + "=" + cookie.value()))
                    .filter(Matcher::matches)
                    .map(parts -> new Fact(
                            cookie.name(),
                            Kind.valueOf(Ascii.toUpperCase(parts.group(1))),
                            Long.parseUnsignedLong(parts.group(2), 16),
                            Long.parseLong(parts.group(3))));
        }

        boolean isLoad() {
            return kind == Kind.LOADED || kind == Kind.SHARED;
        }
    }

    private final long table;
    private final List<Fact> facts;

    public ReplacementCookie(Request request) {
        this.table = Hashing.farmHashFingerprint64()
                .hashBytes(request.tableName().toByteArray())
                .asLong();
        this.facts = ServerCookieDecoder.STRICT
                .decodeAll(request.header("Cookie").orElse(""))
                .stream()
                .flatMap(cookie -> Fact.of(cookie).stream())
                .toList();
    }

    public Response awaitLoad(Response noSuchView) {
        makeRoom(noSuchView);
        Optional<Long> running = loadedSnapshotId();
        if (running.isPresent()) {
            return share(noSuchView, running.get());
        }
        remove(noSuchView, own(Kind.ASKED).stream().skip(1).toList());
        return add(noSuchView, Kind.ASKED, 0);
    }

    /** A noted snapshot that is newer than this one was of an earlier table with the name. */
    Response noteLoad(Response load, long snapshotId, Map<String, String> properties) {
        long oldest = loadedSnapshotId().orElse(Long.MAX_VALUE);

        if (own(Kind.ASKED).size() > 1) {
            return share(load, Math.min(oldest, snapshotId));
        }
        if (snapshotId >= oldest || about(table).isEmpty()) {
            return load;
        }
        makeRoom(load);
        if (own(Kind.RETRIES).isEmpty()) {
            Long retries = Longs.tryParse(properties.getOrDefault(TableProperties.COMMIT_NUM_RETRIES, ""));
            add(load, Kind.RETRIES, Objects.requireNonNullElse(retries, (long)
                    TableProperties.COMMIT_NUM_RETRIES_DEFAULT));
        }
        return add(load, Kind.LOADED, snapshotId);
    }

    /** The replacement still runs until its client has given up. Only this attempt's own load is accounted for. */
    Response noteRefusal(Response answer) {
        long retries = own(Kind.RETRIES).stream().mapToLong(Fact::number).max().orElse(0);
        if (retries == 0 || anotherMayRun()) {
            return noteEnd(answer);
        }
        remove(answer, own(Kind.RETRIES));
        remove(
                answer,
                own(Kind.LOADED).stream()
                        .sorted(Comparator.comparingLong(Fact::number))
                        .skip(1)
                        .toList());
        return add(answer, Kind.RETRIES, retries - 1);
    }

    Response noteEnd(Response answer) {
        if (!anotherMayRun()) {
            remove(answer, about(table));
        }
        return answer;
    }

    /** If its load may have been forgotten, any row may be one that it has not seen. */
    Optional<Long> loadedSnapshotId() {
        return isMarked(table)
                ? Optional.of(0L)
                : about(table).stream().filter(Fact::isLoad).map(Fact::number).min(Long::compare);
    }

    /** A commit accounts for one question. The load of another may be yet to come. */
    private boolean anotherMayRun() {
        return !own(Kind.SHARED).isEmpty() || own(Kind.ASKED).size() > 1;
    }

    private Response share(Response response, long oldestLoad) {
        remove(response, about(table));
        return add(response, Kind.SHARED, oldestLoad);
    }

    /** Forgets another table, and if possible one that was only asked about. */
    private void makeRoom(Response response) {
        List<Long> others = facts.stream()
                .filter(fact -> fact.kind() != Kind.FORGOT && fact.table() != table)
                .map(Fact::table)
                .toList();
        int excess = others.size() - MAX_FACTS;
        if (excess < 0) {
            return;
        }
        Map<Integer, Long> forgotten = new HashMap<>();
        for (long other : others.stream()
                .distinct()
                .sorted(Comparator.comparing(this::wasLoaded))
                .limit(excess + 1L)
                .toList()) {
            remove(response, about(other));
            forgotten.merge(mark(other), bits(other), (some, more) -> some | more);
        }
        forgotten.forEach((mark, bits) -> addToMark(response, mark, bits));
    }

    /** Its name follows from its bits, so replies that agree leave one cookie, and none overwrites another's bits. */
    private void addToMark(Response response, int mark, long added) {
        long bits = marks(mark).mapToLong(Fact::number).reduce(added, (some, more) -> some | more);
        set(response, "tallyhouse-load-forgot-%x-%s".formatted(mark, Long.toString(bits, Character.MAX_RADIX)), bits);
        remove(response, marks(mark).filter(fact -> fact.number() != bits).toList());
    }

    private boolean wasLoaded(long subject) {
        return about(subject).stream().anyMatch(Fact::isLoad);
    }

    private boolean isMarked(long subject) {
        return marks(mark(subject)).anyMatch(fact -> (bits(subject) & ~fact.number()) == 0);
    }

    private Stream<Fact> marks(int mark) {
        return facts.stream().filter(fact -> fact.kind() == Kind.FORGOT && fact.table() == mark);
    }

    private static long bits(long subject) {
        return new Random(subject)
                .ints(BITS_A_TABLE, 0, MARK_BITS)
                .mapToLong(bit -> 1L << bit)
                .reduce(0, (some, more) -> some | more);
    }

    private static int mark(long subject) {
        return Math.floorMod(subject, MARKS);
    }

    private List<Fact> about(long subject) {
        return facts.stream().filter(fact -> fact.table() == subject).toList();
    }

    private List<Fact> own(Kind kind) {
        return about(table).stream().filter(fact -> fact.kind() == kind).toList();
    }

    private Response add(Response response, Kind kind, long number) {
        int distinction = ThreadLocalRandom.current().nextInt();
        String name = "tallyhouse-load-%s-%x-%x".formatted(Ascii.toLowerCase(kind.name()), table, distinction);
        return set(response, name, number);
    }

    private static void remove(Response response, List<Fact> outdated) {
        outdated.forEach(fact -> response.cookie(fact.cookie() + "=0; Path=/; Max-Age=0"));
    }

    private static Response set(Response response, String name, long value) {
        return response.cookie("%s=%d; Path=/".formatted(name, value));
    }
}

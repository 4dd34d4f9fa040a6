package io.tallyhouse.catalog.home;

import static io.tallyhouse.catalog.home.MemoryHome.NAMESPACE;
import static io.tallyhouse.catalog.home.MemoryHome.NO_KEY;
import static io.tallyhouse.catalog.home.MemoryHome.assertFails;
import static io.tallyhouse.catalog.home.MemoryHome.name;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.catalog.home.FaultyGroups.Fault;
import io.tallyhouse.catalog.protocol.Page;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tables are renamed between the pages of a listing. */
class NameListingTest {
    private final MemoryHome cluster = new MemoryHome(2);

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 7})
    void thePagesTogetherAreTheNamesAtTheFirst(int pageSize) {
        Random random = new Random(pageSize);
        IntStream.range(0, 20).forEach(number -> cluster.create("t" + 2 * number));
        for (int round = 0; round < 10; round++) {
            List<String> before = cluster.list();

            List<String> listed = listAll(pageSize, () -> {
                for (int attempt = 0; attempt < 5; attempt++) {
                    String to = "t" + random.nextInt(40);
                    if (cluster.find(to).isEmpty()) {
                        rename(cluster.list().get(random.nextInt(20)), to);
                    }
                }
            });

            assertThat(listed).isEqualTo(before);
        }
    }

    /** Its node dies at each of its steps in turn, and the sweeper finishes it after the first page. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aRenameThatWasLeftPendingShowsAsItsTableHasIt(int step) {
        List.of("b", "c").forEach(cluster::create);
        TableId table = cluster.create("z");
        cluster.network.failing(step, Fault.CRASH, () -> rename("z", "a"));
        String present =
                cluster.tables.lifecycle().naming(table).name().orElseThrow().getName();

        assertThat(listAll(1, () -> cluster.sweepAfter(Duration.ofSeconds(10))))
                .containsExactlyInAnyOrder("b", "c", present);
    }

    @Test
    void aSlowListingIsRefusedOnlyIfARenameSinceItBeganIsForgotten() {
        List.of("b", "c", "y").forEach(cluster::create);
        rename("y", "z");
        String after = page("", 1).resumeAfter().orElseThrow();
        cluster.sweepAfter(Duration.ofDays(1));
        assertThat(page(after, 10).items()).containsExactly("c", "z");

        rename("z", "a");
        cluster.sweepAfter(Duration.ofDays(1));

        assertFails(Failure.EXPIRED, () -> page(after, 10));
    }

    /** The page settles the first table's rename before it asks for the second table's name. */
    @Test
    void aTableThatIsRenamedAgainWhileItsPageIsReadIsInItOnce() {
        List.of("a", "x").forEach(cluster::create);
        cluster.network.failing(3, Fault.CRASH, () -> rename("a", "b"));
        cluster.network.failing(3, Fault.CRASH, () -> rename("x", "y"));

        assertThat(listWhile(() -> rename("y", "z"))).containsExactly("b", "z");
    }

    @Test
    void soIsOneWhoseDropCameToNothing() {
        List.of("a", "x").forEach(cluster::create);
        cluster.network.failing(3, Fault.CRASH, () -> cluster.drop("a"));
        cluster.network.failing(2, Fault.CRASH, () -> cluster.drop("x"));

        assertThat(listWhile(() -> rename("x", "y"))).containsExactly("y");
    }

    @Test
    void soIsOneThatHasJustGotItsFirstName() {
        cluster.create("a");
        cluster.network.failing(3, Fault.CRASH, () -> cluster.drop("a"));
        cluster.network.failing(4, Fault.CRASH, () -> cluster.create("x"));

        assertThat(listWhile(() -> rename("x", "y"))).containsExactly("y");
    }

    /** As when the home shard's disks are full. */
    @Test
    void aListingOfOnePageNeedsNoCommand() {
        List.of("a", "x").forEach(cluster::create);
        cluster.network.failing(3, Fault.CRASH, () -> rename("a", "z"));

        cluster.network.during(
                () -> Fault.REFUSE, () -> assertThat(cluster.list()).containsExactly("x", "z"));
    }

    @Test
    void renamesThatAreSettledInOneLogEntryAllCountAndAreAllForgotten() {
        List.of("b", "c", "y").forEach(cluster::create);
        cluster.sweepAfter(Duration.ofDays(7));
        long rowsAtRest = cluster.homeRows();
        String after = page("", 1).resumeAfter().orElseThrow();
        renameAndDelayItsSettlement("b", "z");
        renameAndDelayItsSettlement("y", "a");

        cluster.groups.inOneEntry(cluster.tenant.homeShard(), () -> cluster.network.delayed.forEach(Runnable::run));

        assertThat(page(after, 10).items()).containsExactly("c", "y");
        cluster.sweepAfter(Duration.ofDays(1));
        assertThat(cluster.homeRows()).as("with two entries of the audit log").isEqualTo(rowsAtRest + 2);
    }

    private void renameAndDelayItsSettlement(String from, String to) {
        AtomicInteger sent = new AtomicInteger();
        cluster.network.during(() -> sent.incrementAndGet() == 3 ? Fault.DELAY : Fault.NONE, () -> rename(from, to));
    }

    /** The change comes just before the page's first command. */
    private List<String> listWhile(Runnable change) {
        AtomicBoolean changed = new AtomicBoolean();
        Supplier<Fault> changing = () -> {
            if (!changed.getAndSet(true)) {
                change.run();
            }
            return Fault.NONE;
        };
        List<String> listed = new ArrayList<>();
        cluster.network.during(changing, () -> listed.addAll(page("", 10).items()));
        assertThat(changed).isTrue();
        return listed;
    }

    private List<String> listAll(int pageSize, Runnable betweenPages) {
        List<String> names = new ArrayList<>();
        Optional<String> after = Optional.of("");
        while (after.isPresent()) {
            Page<String> page = page(after.get(), pageSize);
            assertThat(page.items()).hasSizeLessThanOrEqualTo(pageSize);
            names.addAll(page.items());
            after = page.resumeAfter();
            betweenPages.run();
        }
        return names;
    }

    private Page<String> page(String after, int size) {
        return cluster.names.list(cluster.tenant, Kind.TABLE, NAMESPACE, Set.of(), after, size);
    }

    private void rename(String from, String to) {
        cluster.names.rename(cluster.tenant, Kind.TABLE, name(from), name(to), NO_KEY);
    }
}

package io.tallyhouse.catalog.home;

import static io.tallyhouse.catalog.home.MemoryHome.NAMESPACE;
import static io.tallyhouse.catalog.home.MemoryHome.NO_KEY;
import static io.tallyhouse.catalog.home.MemoryHome.assertFails;
import static io.tallyhouse.catalog.home.MemoryHome.name;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.catalog.home.FaultyGroups.Fault;
import io.tallyhouse.catalog.home.Names.Kind;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.TableId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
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
        AtomicBoolean renamed = new AtomicBoolean();
        Supplier<Fault> renamingAgain = () -> {
            if (!renamed.getAndSet(true)) {
                rename("y", "z");
            }
            return Fault.NONE;
        };
        List<String> listed = new ArrayList<>();

        cluster.network.during(renamingAgain, () -> listed.addAll(page("", 10).items()));

        assertThat(cluster.list()).containsExactly("b", "z");
        KnownBug.stillFails(
                "both tables", () -> assertThat(listed).as("both tables").hasSize(2));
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
        return cluster.names.list(cluster.tenant, Kind.TABLE, NAMESPACE, after, size);
    }

    private void rename(String from, String to) {
        cluster.names.rename(cluster.tenant, Kind.TABLE, name(from), name(to), NO_KEY);
    }
}

package io.tallyhouse.catalog.home;

import static io.tallyhouse.catalog.home.MemoryHome.NAMESPACE;
import static io.tallyhouse.catalog.home.MemoryHome.NO_KEY;
import static io.tallyhouse.catalog.home.MemoryHome.assertFails;
import static io.tallyhouse.catalog.home.MemoryHome.name;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.catalog.home.FaultyGroups.Fault;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.KnownBug;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.DropProtection;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A cascade drops all or nothing, whatever meets it and wherever its node dies. */
class CascadesTest {
    private static final List<String> INNER = List.of("ns", "inner");

    private MemoryHome cluster = filled();

    @ParameterizedTest
    @EnumSource(names = {"CRASH", "REFUSE", "LOSE_REPLY", "DELAY"})
    void aFaultAtAnyCommandLeavesAllOrNothing(Fault fault) {
        Set<Integer> left = new HashSet<>();
        for (int command = 1, commands = commandsOfACascade(); command <= commands; command++) {
            cluster = filled();
            int struck = command;
            AtomicInteger sent = new AtomicInteger();
            var _ = catchThrowable(() ->
                    cluster.network.during(() -> sent.incrementAndGet() == struck ? fault : Fault.NONE, this::cascade));
            for (int turn = 0; turn < 3; turn++) {
                cluster.sweepAfter(Duration.ofSeconds(31));
            }
            List.copyOf(cluster.network.delayed).forEach(Runnable::run);
            cluster.sweepAfter(Duration.ofSeconds(31));

            left.add(contents());
            assertThat(contents()).as("after command %d", command).isIn(0, 3);
            if (contents() == 3) {
                protect(cluster.find("t").orElseThrow());
                cluster.create("later");
            } else {
                cluster.home.namespaces().create(cluster.tenant, NAMESPACE, Map.of(), NO_KEY);
            }
        }
        assertThat(left).containsExactlyInAnyOrder(0, 3);
    }

    @Test
    void aProtectionEitherStopsItWholeOrIsRefused() {
        Set<Boolean> outcomes = new HashSet<>();
        for (int command = 1, commands = commandsOfACascade(); command <= commands; command++) {
            cluster = filled();
            TableId table = cluster.find("t").orElseThrow();
            AtomicBoolean isProtected = new AtomicBoolean();
            before(command, () -> isProtected.set(catchThrowable(() -> protect(table)) == null));

            Throwable refusal = catchThrowable(this::cascade);

            assertThat(refusal != null).isEqualTo(isProtected.get());
            assertThat(contents()).isEqualTo(isProtected.get() ? 3 : 0);
            outcomes.add(isProtected.get());
        }
        assertThat(outcomes).hasSize(2);
    }

    @Test
    void anOutageOfOverAnHourLeavesNoCascadeHalfDone() {
        TableId table = cluster.find("t").orElseThrow();
        TableId innerTable =
                cluster.names.find(cluster.tenant, Kind.TABLE, inner()).orElseThrow();
        var _ = catchThrowable(() -> cluster.network.during(
                () -> cluster.tables.lifecycle().naming(innerTable).name().isEmpty() ? Fault.CRASH : Fault.NONE,
                this::cascade));
        cluster.groups.advance(Duration.ofMinutes(61));
        var _ = catchThrowable(() -> protect(table));

        cluster.sweepAfter(Duration.ofSeconds(31));
        cluster.sweepAfter(Duration.ofSeconds(31));

        KnownBug.stillFails("but was: 1", () -> assertThat(contents()).isZero());
    }

    @Test
    void noNameEntersOrLeavesMeanwhile() {
        List<String> other = List.of("other");
        cluster.home.namespaces().create(cluster.tenant, other, Map.of(), NO_KEY);
        TableName outside =
                TableName.newBuilder().addAllNamespace(other).setName("t").build();
        before(2, () -> {
            assertFails(Failure.UNAVAILABLE, () -> cluster.create("late"));
            assertFails(
                    Failure.UNAVAILABLE,
                    () -> cluster.names.rename(cluster.tenant, Kind.TABLE, name("t"), outside, NO_KEY));
            assertFails(
                    Failure.UNAVAILABLE,
                    () -> cluster.home.namespaces().create(cluster.tenant, List.of("ns", "late"), Map.of(), NO_KEY));
        });

        cascade();

        assertThat(contents()).isZero();
    }

    @Test
    void aCopyThatWakesLateDropsNothingOfALaterNamespace() {
        for (int command = 1, commands = commandsOfACascade(); command <= commands; command++) {
            cluster = filled();
            before(command, () -> {
                cascade();
                cluster.home.namespaces().create(cluster.tenant, NAMESPACE, Map.of(), NO_KEY);
                fill(cluster);
            });

            cascade();

            assertThat(contents()).as("woken at command %d", command).isEqualTo(3);
        }
    }

    private int commandsOfACascade() {
        cluster = filled();
        AtomicInteger sent = new AtomicInteger();
        cluster.network.onCommand = _ -> sent.incrementAndGet();
        cascade();
        assertThat(contents()).isZero();
        return sent.get();
    }

    private void before(int command, Runnable other) {
        AtomicInteger sent = new AtomicInteger();
        cluster.network.onCommand = _ -> {
            if (sent.incrementAndGet() == command) {
                other.run();
            }
        };
    }

    private void cascade() {
        cluster.home.cascades().drop(cluster.tenant, NAMESPACE, Map.of(), Duration.ofHours(25), MemoryHome.key("k"));
    }

    private int contents() {
        return (int) Stream.of(
                        cluster.find("t"),
                        cluster.names.find(cluster.tenant, Kind.VIEW, name("v")),
                        cluster.names.find(cluster.tenant, Kind.TABLE, inner()))
                .filter(Optional::isPresent)
                .count();
    }

    private void protect(TableId table) {
        Catalog catalog = cluster.tables.catalog();
        Definition present = catalog.tables().describe(TableRef.byId(table)).getDefinition();
        catalog.commits()
                .commit(
                        TableRef.byId(table),
                        Commit.newBuilder()
                                .setDefinitionVersion(present.getVersion())
                                .setDefinitionChange(DefinitionChange.newBuilder()
                                        .setNext(present.toBuilder().putProperties(DropProtection.PROPERTY, "false")))
                                .build());
    }

    private static MemoryHome filled() {
        MemoryHome cluster = new MemoryHome(3);
        fill(cluster);
        return cluster;
    }

    /** One of a kind in each namespace, so that the cascade's commands come in one order. */
    private static void fill(MemoryHome cluster) {
        cluster.home.namespaces().create(cluster.tenant, INNER, Map.of(), NO_KEY);
        cluster.create("t");
        cluster.names.create(cluster.tenant, Kind.VIEW, name("v"), _ -> MemoryHome.definition(1), NO_KEY);
        cluster.names.create(cluster.tenant, Kind.TABLE, inner(), _ -> MemoryHome.definition(1), NO_KEY);
    }

    private static TableName inner() {
        return TableName.newBuilder().addAllNamespace(INNER).setName("t").build();
    }
}

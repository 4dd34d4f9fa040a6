package io.tallyhouse.simulation.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What full disks must still allow. The random runs check only that they cause no wrong answer, and heal. */
class FullDiskTest extends ScriptedRun {
    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void aFullLeaderHandsOverAndNoCommandFails(int replicas) {
        run(1, replicas, () -> {
            SimulatedMachine leader = leader();
            leader.drive().setFreeBytes(0);
            for (int count = 0; count < 2_000; count++) {
                write(leader);
            }
            assertThat(leader.led()).isEmpty();
            leader.drive().setFreeBytes(Long.MAX_VALUE);
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void fullDisksRefuseCommandsButServeReadsEvenAfterTheLeaderDies(int replicas) {
        run(1, replicas, () -> {
            holders.forEach(machine -> machine.drive().setFreeBytes(0));
            world.sleep(SECOND);
            for (int count = 0; count < 30; count++) {
                assertThatThrownBy(() -> write(holders.getFirst()))
                        .hasMessageContaining("are full")
                        .hasFieldOrPropertyWithValue("failure", Failure.UNAVAILABLE);
                read(holders.getLast());
                world.sleep(SECOND);
            }
            SimulatedMachine leader = leader();
            leader.kill();
            SimulatedMachine survivor =
                    holders.stream().filter(SimulatedMachine::isUp).findFirst().orElseThrow();
            read(survivor);

            holders.forEach(machine -> machine.drive().setFreeBytes(Long.MAX_VALUE));
            world.sleep(2 * SECOND);
            write(survivor);
            leader.start();
        });
    }

    /** Only a command that was applied can find that its table is missing. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void pinsMayTakeHalfOfTheReserveEvenIfTheLeaderHasUsedUpItsOwn(boolean leaderHasNone) {
        run(1, 3, () -> {
            SimulatedMachine leader = leader();
            Pins pins = cluster.tables(leader).catalog().pins();
            ThrowingCallable pin =
                    () -> pins.pin(TableRef.byId(new TableId(1, 1, 1)), OptionalLong.empty(), Duration.ofMinutes(1));
            holders.forEach(
                    machine -> machine.drive().setFreeBytes(machine == leader && leaderHasNone ? 0 : 200 << 20));
            world.sleep(2 * SECOND);

            assertThatThrownBy(() -> write(leader)).hasMessageContaining("are full");
            assertThatThrownBy(pin).hasFieldOrPropertyWithValue("failure", Failure.NO_SUCH_TABLE);

            holders.forEach(machine -> machine.drive().setFreeBytes(100 << 20));
            world.sleep(SECOND);
            assertThatThrownBy(pin).hasMessageContaining("are full");
            holders.forEach(machine -> machine.drive().setFreeBytes(Long.MAX_VALUE));
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void readsGoOnWhenANodeDiesLongAfterAnotherFilled(int dying) {
        run(1, 3, () -> {
            List<SimulatedMachine> others = fillTheLastHolderForLong();
            others.get(dying).kill();
            world.sleep(5 * SECOND);
            read(others.get(1 - dying));

            holders.getLast().drive().setFreeBytes(Long.MAX_VALUE);
            others.get(dying).start();
        });
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void commandsGoOnWhenADiskIsReplacedLongAfterAnotherFilled(int emptied) {
        run(1, 3, () -> {
            SimulatedMachine machine = fillTheLastHolderForLong().get(emptied);
            machine.losePower();
            machine.drive().empty();
            machine.start();
            world.sleep(15 * SECOND);
            write(machine);

            holders.getLast().drive().setFreeBytes(Long.MAX_VALUE);
        });
    }

    @Test
    void aShortPauseOfOneFollowerDoesNotSpendTheReserveOfTheOther() {
        run(1, 3, () -> {
            List<SimulatedMachine> others = fillTheLastHolderForLong();
            SimulatedMachine leader = leader();
            String full = holders.getLast().id();
            long lag = cluster.status(1).orElseThrow().lagEntries().get(full);
            SimulatedMachine follower = others.get(1 - others.indexOf(leader));

            follower.process().pause(SECOND * 9 / 10);
            world.sleep(2 * SECOND);

            assertThat(cluster.status(1).orElseThrow().lagEntries().get(full))
                    .isGreaterThanOrEqualTo(lag)
                    .isPositive();
            holders.getLast().drive().setFreeBytes(Long.MAX_VALUE);
        });
    }

    /** The only whole replica takes no command until another has copied it, so nothing else would show it the error. */
    @ParameterizedTest
    @MethodSource("diskSteps")
    void aReplicaWhoseDiskFillsWhileItLendsItsRowsLendsThemLater(int diskSteps) {
        logRetainedBytes = 8192;
        run(1, 3, () -> {
            SimulatedMachine whole = leader();
            List<SimulatedMachine> others =
                    holders.stream().filter(holder -> holder != whole).toList();
            others.getFirst().kill();
            for (int count = 0; count < 300; count++) {
                write(whole);
            }
            world.sleep(3 * SECOND);
            others.getLast().losePower();
            others.getLast().drive().empty();
            // It now has only the end of its log, so the laggard needs a copy too.
            whole.kill();
            whole.start();
            world.sleep(SECOND);
            whole.drive().inSteps(diskSteps, () -> {
                whole.drive().setFreeBytes(0);
                world.after(SECOND / 2, () -> whole.drive().setFreeBytes(Long.MAX_VALUE));
            });
            others.forEach(SimulatedMachine::start);
        });
    }

    @Test
    void nodesThatStartWithNoFreeByteServeReads() {
        run(1, 3, () -> {
            write(leader());
            world.sleep(2 * SECOND);
            for (SimulatedMachine holder : holders) {
                holder.kill();
                holder.drive().setFreeBytes(0);
                holder.drive().regainSpaceOfDeletedFiles(true);
                holder.start();
            }
            world.sleep(5 * SECOND);
            read(holders.getFirst());
            holders.forEach(holder -> holder.drive().setFreeBytes(Long.MAX_VALUE));
        });
    }

    /** Returns the other holders. */
    private List<SimulatedMachine> fillTheLastHolderForLong() {
        holders.getLast().drive().setFreeBytes(1 << 20);
        world.sleep(SECOND);
        for (int count = 0; count < 20; count++) {
            write(holders.getFirst());
            world.sleep(SECOND);
        }
        return holders.subList(0, 2);
    }

    private static IntStream diskSteps() {
        return IntStream.rangeClosed(1, 30);
    }
}

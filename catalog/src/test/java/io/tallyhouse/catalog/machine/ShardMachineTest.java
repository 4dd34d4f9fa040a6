package io.tallyhouse.catalog.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.catalog.machine.dispatch.TableMachine;
import io.tallyhouse.catalog.machine.home.HomeMachine;
import io.tallyhouse.catalog.protocol.ShardSection;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.replication.LogPosition;
import io.tallyhouse.replication.MemoryRows;
import io.tallyhouse.replication.Rows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class ShardMachineTest {
    private static final LogPosition NOW = new LogPosition(1, 0, 0);
    private static final ByteString FOR_TABLES = ShardSection.TABLES.address(ByteString.EMPTY);

    private final MemoryRows rows = new MemoryRows();

    @Test
    void aCommandThatMeetsABugIsRefusedAndChangesNothing() throws InvalidProtocolBufferException {
        rows.put(new byte[] {1}, new byte[] {1});
        StateMachine buggy = Reflection.newProxy(StateMachine.class, (_, _, arguments) -> {
            ((WritableRows) arguments[2]).delete(new byte[] {1});
            ((WritableRows) arguments[2]).put(new byte[] {2}, new byte[] {2});
            throw new ArithmeticException();
        });

        ByteString reply = new ShardMachine(buggy, buggy).apply(FOR_TABLES, NOW, rows);

        assertThat(TableReply.parseFrom(reply).getRefusal().getFailure()).isEqualTo("UNKNOWN");
        assertThat(rows.keys()).containsExactly(new byte[] {1});
    }

    @Test
    void whatMayBeOneReplicasTroubleStillHaltsIt() {
        ShardMachine machine = new ShardMachine(new TableMachine(), new HomeMachine());
        WritableRows failing = Reflection.newProxy(WritableRows.class, (_, _, _) -> {
            throw new IllegalArgumentException("the disk");
        });
        ByteString release = ShardSection.TABLES.address(
                TableCommand.newBuilder().setReleasePin(1).build().toByteString());

        assertThatThrownBy(() -> machine.apply(release, NOW, failing)).hasMessage("the disk");
        assertThatThrownBy(() -> machine.apply(ShardSection.HOME.address(ByteString.EMPTY), NOW, rows))
                .hasMessageContaining("unknown");
    }

    @Test
    void aCommandReadsItsOwnWritesAsIfTheyWereStored() {
        MemoryRows direct = new MemoryRows();
        for (int seed = 0; seed < 200; seed++) {
            long each = seed;
            List<String> seen = rows.wholeOr(draft -> exercise(draft, each), List::of);
            assertThat(seen).isEqualTo(exercise(direct, seed)).isNotEmpty();
        }
    }

    private static List<String> exercise(WritableRows rows, long seed) {
        Random random = new Random(seed);
        List<String> seen = new ArrayList<>();
        for (int step = 0; step < 30; step++) {
            rows.put(key(random), key(random));
            rows.delete(key(random));
            byte[] found = rows.get(key(random));
            seen.add(found == null ? "none" : HexFormat.of().formatHex(found));
            try (Rows.Cursor cursor = rows.scan(key(random), key(random))) {
                while (cursor.valid()) {
                    seen.add(HexFormat.of().formatHex(cursor.key())
                            + HexFormat.of().formatHex(cursor.value()));
                    if (random.nextInt(4) == 0) {
                        cursor.seek(key(random));
                    } else {
                        cursor.next();
                    }
                }
            }
        }
        return seen;
    }

    private static byte[] key(Random random) {
        return new byte[] {(byte) (110 + random.nextInt(40))};
    }
}

package io.tallyhouse.data.thrift;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Random;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.RowGroup;
import org.junit.jupiter.api.Test;
import shaded.parquet.org.apache.thrift.TException;
import shaded.parquet.org.apache.thrift.protocol.TCompactProtocol;
import shaded.parquet.org.apache.thrift.transport.TIOStreamTransport;

class TapeTest {
    private static final Shape FOOTER = Shape.of(FileMetaData.class);

    private enum Verdict {
        UNREADABLE,
        ODD,
        CANONICAL
    }

    private record Reading(Verdict verdict, int bytes, long rows, String writer, int chunks) {
        static final Reading NONE = new Reading(Verdict.UNREADABLE, 0, 0, "", 0);
    }

    @Test
    void readsWhatParquetsGeneratedCodeReadsAndKnowsWhatThatWouldWriteTheSameWay() throws IOException {
        RandomFooters footers = new RandomFooters(new Random(1));
        Multiset<Verdict> verdicts = HashMultiset.create();
        for (int footer = 0; footer < 300; footer++) {
            byte[] sound = footers.next();
            assertThat(byTape(sound).verdict()).isEqualTo(Verdict.CANONICAL);
            for (int round = 0; round < 100; round++) {
                byte[] damaged = footers.damage(sound);
                Reading expected = byGeneratedCode(damaged);
                assertThat(byTape(damaged))
                        .as(() -> HexFormat.of().formatHex(damaged))
                        .isEqualTo(expected);
                verdicts.add(expected.verdict());
            }
        }
        assertThat(Verdict.values()).allMatch(verdict -> verdicts.count(verdict) > 1_000);
    }

    private static Reading byTape(byte[] bytes) {
        Tape tape = new Tape(bytes, 0, bytes.length);
        try {
            ThriftStruct footer = tape.nextStruct(FOOTER);
            Elements groups = footer.list(FileMetaData._Fields.ROW_GROUPS);
            return new Reading(
                    tape.wire().isCanonical() ? Verdict.CANONICAL : Verdict.ODD,
                    tape.wire().position(),
                    footer.number(FileMetaData._Fields.NUM_ROWS),
                    footer.text(FileMetaData._Fields.CREATED_BY),
                    groups.size() == 0
                            ? 0
                            : groups.struct(0).list(RowGroup._Fields.COLUMNS).size());
        } catch (IllegalArgumentException unreadable) {
            return Reading.NONE;
        }
    }

    private static Reading byGeneratedCode(byte[] bytes) {
        ByteBuffer unread = ByteBuffer.wrap(bytes);
        FileMetaData footer = new FileMetaData();
        try {
            footer.read(BoundedThrift.of(unread));
        } catch (TException | RuntimeException unreadable) {
            return Reading.NONE;
        }
        return new Reading(
                encodesTo(footer, Arrays.copyOf(bytes, unread.position())) ? Verdict.CANONICAL : Verdict.ODD,
                unread.position(),
                footer.num_rows,
                footer.isSetCreated_by() ? footer.created_by : "",
                footer.row_groups.isEmpty()
                        ? 0
                        : footer.row_groups.getFirst().columns.size());
    }

    private static boolean encodesTo(FileMetaData footer, byte[] bytes) {
        ByteArrayOutputStream again = new ByteArrayOutputStream();
        try {
            footer.write(new TCompactProtocol(new TIOStreamTransport(again)));
            return Arrays.equals(again.toByteArray(), bytes);
        } catch (TException | RuntimeException unknownPart) {
            return false;
        }
    }
}

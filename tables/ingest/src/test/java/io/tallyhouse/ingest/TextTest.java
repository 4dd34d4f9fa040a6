package io.tallyhouse.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Bytes;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.events.Receipt;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TextTest {
    private static final String CLEAN = "id,name,price\n1,Zoë,9.99\n2,,10\n";
    private static final List<String> ROWS = List.of("1|Zoë|9.99", "2|null|10.0");

    @AutoClose
    private final Sender sender = new Sender(new Warehouse());

    private final StockTable table = sender.table(
            optional(1, "id", Types.LongType.get()),
            optional(2, "name", Types.StringType.get()),
            optional(3, "price", Types.DoubleType.get()));

    @ParameterizedTest
    @ValueSource(
            strings = {
                CLEAN,
                "\uFEFFid,name,price\r\n1,Zoë,9.99\r\n2,,10",
                "id,name,price\r1,Zoë,9.99\r2,,10\r",
                "\n\nid,name,price\n\n1,Zoë,9.99\n  \n2,,10\n,,\n",
                "id, name, price\n1, 'Zoë', 9.99\n2,, 10",
                "id, name, price\n1, Zoë, 9.99\n2, , 10",
                "'id', 'name', 'price'\n1, 'Zoë', 9.99\n2,, 10",
                "sep=;\r\nid;name;price\r\n1;Zoë;9.99\r\n2;;10",
                "ID; Name ;PRICE;\n1;Zoë; 9.99;\n2;;10;\n",
                "'price'\t'id'\t'name'\n'9.99'\t'1'\t'Zoë'\n10\t2\t\n",
                "\uFEFF{'id':1,'name':'Zo\\u00eb','price':9.99}\r\n\r\n{'Id':2,'price':10}",
                " [\n {\n  'id': 1, 'name': 'Zoë', 'price': 9.99\n },\n {'id': 2, 'name': null, 'price': 10}\n]\n"
            })
    void filesAsPeopleSaveThemGiveTheSameRows(String text) {
        assertThat(sender.send(table, text)).isEqualTo(new Receipt(1, 2));
        assertThat(Sender.rows(table)).isEqualTo(ROWS);
    }

    @Test
    void otherEncodingsAreReadOnlyWhenTheySayWhatTheyAre() throws IOException {
        byte[] windows = CLEAN.getBytes(Charset.forName("windows-1252"));
        sender.refuses(table, windows, "", "charset=windows-1252");
        sender.send(table, windows, "charset=windows-1252");
        sender.send(table, gzip(("\uFEFF" + CLEAN).getBytes(StandardCharsets.UTF_16LE)), "");
        assertThat(Sender.rows(table)).containsExactlyInAnyOrderElementsOf(Iterables.concat(ROWS, ROWS));
    }

    @Test
    void cellsKeepTheirSpacesQuotesAndLineBreaks() {
        sender.send(table, "'name',id\n a ,1\n'',2\n'x,''y''\r\nz',3\n#c,4");
        assertThat(Sender.rows(table)).containsExactly("1| a |null", "2||null", "3|x,\"y\"\r\nz|null", "4|#c|null");
        sender.refuses(table, "'name',id\n'a\nb',1\n\nc,x", "line 5, field 'id'");
    }

    @Test
    void anAmbiguousDecimalMarkMustBeNamed() {
        sender.refuses(table, "id;price\n1;9,99", "line 2, field 'price'", "decimal-mark");
        sender.refuses(table, "id;price\n1;1.234", "decimal-mark");
        sender.refuses(table, "id;tax\n1;9,99", "field 'tax'", "decimal-mark");
        sender.refuses(table, Sender.bytes("id;price\n1;1.234"), "decimal-mark=comma", "thousands=point");
        sender.send(table, Sender.bytes("id;price;tax\n1;9,99;0,5"), "decimal-mark=comma");
        assertThat(Sender.rows(table)).containsExactly("1|null|9.99|0.5");
    }

    @Test
    void brokenTextAddsNothing() {
        sender.refuses(table, "", "no events");
        sender.refuses(table, "[]", "no events");
        sender.refuses(table, "{'id':1}\n{'id':", "line 2");
        sender.refuses(table, "[{'id':1},\n{'id':2}", "line 2");
        sender.refuses(table, "[{'id':1},\n[{'id':2}]]", "line 2", "must be a JSON object");
        sender.refuses(table, "{'id':1,'ID':2}", "two values");
        sender.refuses(table, "{'tax':1,'tax':2}", "two values");
        sender.refuses(table, "id,name\n1,'Zoë\n2,b", "line 2");
        sender.refuses(table, "id,name\n1,a\n2", "line 3 has 1 cells");
        sender.refuses(table, "id,name\n1,a,b", "line 2 has 3 cells");
        sender.refuses(table, "id,\n1,a", "line 2", "name");
        sender.refuses(table, "1,Zoë\n2,Al", "must be a header");
        sender.refuses(table, "Zoë,eu\nAl,us", "must be a header");
        sender.refuses(table, "id,name\n1,a\nid,name\n2,b", "line 3 repeats the header");
        sender.refuses(table, "name,city\na,b\nName,CITY\nc,d", "line 3 repeats the header");
        sender.refuses(table, "\uFEFFname,city\na,b\n\uFEFFname,city\nc,d", "line 3 repeats the header");
        sender.refuses(table, "\uFEFF'name','city'\na,b\n\uFEFF'name','city'\nc,d", "line 3 repeats the header");
        sender.refuses(table, "id,name;price\n1,a;2", "delimiter");
    }

    @Test
    void aGzipThatIsCutAnywhereIsRefused() throws IOException {
        byte[] first = gzip(Sender.bytes("{'id':1}\n"));
        byte[] both = Bytes.concat(first, gzip(Sender.bytes("{'id':2}\n")));
        for (int length = 2; length < both.length; length++) {
            if (length != first.length) {
                sender.refuses(table, Arrays.copyOf(both, length), "", "cut short or damaged");
            }
        }
        assertThat(sender.send(table, both, "").rows()).isEqualTo(2);
    }

    @Test
    void bombsAreRefusedWhateverTheyAreMadeOf() throws IOException {
        sender.refuses(table, bomb("{'id':1}", " "), "", "over 64 MiB");
        sender.refuses(table, bomb("id", ","), "", "at most 10000 fields");
        sender.refuses(table, bomb("{'name':'", "a"), "", "exceeds the maximum");
        sender.refuses(table, bomb("id\n", "a"), "", "exceeds the maximum");
        sender.refuses(table, bomb("{'name':[", "1,"), "", "an event has at most");
        sender.refuses(table, bomb("{'name':", "["), "", "nesting depth");
        StockTable wide = sender.table(IntStream.rangeClosed(1, 1000)
                .mapToObj(id -> optional(id, "c" + id, Types.LongType.get()))
                .toArray(NestedField[]::new));
        sender.refuses(wide, bomb("", "{}"), "", "as rows");
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void longCellsThatAreAlmostNumbersTakeLinearTime() {
        String digits = "1".repeat(500_000);

        sender.send(table, "id,a,b,c,d\n1,%1$sx,'1,%1$sx',0%1$sx,%1$s.%1$se".formatted(digits));
        sender.refuses(table, "id,e\n1,'1%s'".formatted(",111".repeat(250_000)), "ambiguous");

        assertThat(Sender.columns(table)).endsWith("a string", "b string", "c string", "d string");
    }

    @Test
    void aPostWhoseRowsDoNotFitInMemoryTogetherLandsWhole() {
        StockTable wide = sender.table(IntStream.rangeClosed(1, 1000)
                .mapToObj(id -> optional(id, "c" + id, Types.LongType.get()))
                .toArray(NestedField[]::new));
        String events =
                IntStream.range(0, 35_000).mapToObj("%d\n"::formatted).collect(Collectors.joining("", "c1\n", ""));

        sender.refuses(wide, events + "x", "line 35002");
        assertThat(wide.stored()).isEmpty();
        assertThat(sender.send(wide, events).rows()).isEqualTo(35_000);

        assertThat(wide.dataFiles())
                .extracting(FileEntry::getRecordCount)
                .hasSize(2)
                .satisfies(counts -> assertThat(
                                counts.stream().mapToLong(Long::longValue).sum())
                        .isEqualTo(35_000));
    }

    /** A gigabyte of text. */
    private static byte[] bomb(String start, String filler) throws IOException {
        byte[] megabyte = gzip(filler.repeat((1 << 20) / filler.length()).getBytes(UTF_8));
        return Bytes.concat(
                gzip(Sender.bytes(start)),
                Bytes.concat(Collections.nCopies(1024, megabyte).toArray(byte[][]::new)));
    }

    private static byte[] gzip(byte[] text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            out.write(text);
        }
        return bytes.toByteArray();
    }
}

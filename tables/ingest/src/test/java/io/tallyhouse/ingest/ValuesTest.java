package io.tallyhouse.ingest;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.apache.iceberg.types.Types.NestedField.required;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.events.Receipt;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ValuesTest {
    @AutoClose
    private final Sender sender = new Sender(new Warehouse());

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            int | 1e3 | 1000
            long | 9007199254740993 | 9007199254740993
            long | 10.0 | 10
            double | 10 | 10.0
            double | 0.30000000000000004 | 0.30000000000000004
            double | 0.10000000000000001 | 0.1
            double | 'NaN' | NaN
            float | 9.99 | 9.99
            decimal(9,2) | 9.9 | 9.90
            decimal(38,2) | '123456789012345678901234567890.01' | 123456789012345678901234567890.01
            boolean | true | true
            string | 'żółć 😀' | żółć 😀
            string | {'a': [1.10, 1e400]} | {"a":[1.10,1e400]}
            date | '2027/1/5' | 2027-01-05
            time | '12:30:01.5' | 12:30:01.500
            timestamp | '2027-01-05 12:00' | 2027-01-05T12:00
            timestamptz | '2027-01-05T12:00:00.123456000Z' | 2027-01-05T12:00:00.123456Z
            timestamptz | '2027-01-05 13:00:00+01' | 2027-01-05T12:00Z
            timestamptz | '2027-01-05 07:00:00 -0500' | 2027-01-05T12:00Z
            timestamptz | '1969-12-31 23:59:59,5 UTC' | 1969-12-31T23:59:59.500Z
            timestamptz | '2027-01-05 13:00:00.5 +0100 CET' | 2027-01-05T12:00:00.500Z
            timestamptz | '2027-01-05T13:00+01:00[Europe/Berlin]' | 2027-01-05T12:00Z
            timestamptz | 'Tue, 05 Jan 2027 12:00:00 GMT' | 2027-01-05T12:00Z
            timestamptz | 'Tue Jan 05 2027 13:00:00 GMT+0100 (Central European Time)' | 2027-01-05T12:00Z
            timestamp | 'January 5, 2027 12:30 AM' | 2027-01-05T00:30
            timestamp | '2027-01-05 1:30:00 pm' | 2027-01-05T13:30
            date | '4 Mar 2026' | 2026-03-04
            date | '04-SEP-2026' | 2026-09-04
            string | 18 | 18
            string | 1.50 | 1.50
            string | true | true
            double | '9.99' | 9.99
            double | '1e-7' | 1.0E-7
            double | '2e5' | 200000.0
            long | '9007199254740993' | 9007199254740993
            long | '' | null
            boolean | 'true' | true
            boolean | 0 | false
            uuid | '0198c0de-7c1a-7b6e-9d4f-3a5b8c2e1f00' | 0198c0de-7c1a-7b6e-9d4f-3a5b8c2e1f00
            """)
    void aValueThatFitsIsReadBackByStockIceberg(String type, String json, String stored) {
        Schema schema = new Schema(optional(1, "v", Types.fromPrimitiveString(type)));
        StockTable table = sender.warehouse.createTable(
                schema, PartitionSpec.builderFor(schema).identity("v").build(), Map.of());
        sender.send(table, "{'v': " + json + "}");
        assertThat(Sender.rows(table)).containsExactly(stored);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            int | 2147483648 | out of range
            long | 9.99 | fraction
            long | '010' | leading zero
            int | '02134' | leading zero
            float | '+1234567' | plus sign
            double | '1234e56' | hash
            long | true | not a number
            double | 'n/a' | set null=n/a
            double | '9007199254740993' | rounded
            double | '1,234' | decimal-mark
            long | 1e999999999 | not a number
            double | 9007199254740993 | rounded
            double | 0.1234567890123456789012 | rounded
            double | 1e400 | out of range
            double | 1e-400 | rounded
            float | 16777217 | rounded
            decimal(9,2) | 9.999 | rounded
            decimal(4,2) | 100 | out of range
            boolean | 2 | neither true nor false
            date | '01/02/2027' | date-order
            date | '2027-02-30' | FEBRUARY
            date | '2027-01-05 12:00' | time would be lost
            timestamp | '2027-01-05T12:00:00+01:00' | zone would be lost
            timestamptz | '2027-01-05 12:00:00' | timezone=UTC
            timestamptz | 1799150400 | epoch-unit
            timestamp | '2027-01-05 12:00:00 PST' | write it as
            timestamp | '2027-01-05T12:00:00[Asia/Tokyo]' | write it as
            timestamp | '5 Jan 2027 13:00 PM' | 13
            uuid | '1-1-1-1-1' | not a UUID
            """)
    void aValueThatWouldChangeRefusesTheWholePost(String type, String json, String reason) {
        StockTable table = sender.table(optional(1, "v", Types.fromPrimitiveString(type)));
        sender.refuses(table, "{'v': null, 'new': 1}\n\n{'v': " + json + "}", "line 3, field 'v'", reason);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            timestamptz | '2027-01-05T23:59:59.999999999Z' | s | 2027-01-05T23:59:59.999999Z
            timestamp | '1969-12-31 23:59:59.999999999999' | s | 1969-12-31T23:59:59.999999
            time | '23:59:59.9999999' | s | 23:59:59.999999
            timestamptz | 1799150400.1234567 | s | 2027-01-05T12:00:00.123456Z
            timestamptz | 1799150400123456789 | ns | 2027-01-05T12:00:00.123456Z
            timestamptz | -1 | ns | 1969-12-31T23:59:59.999999Z
            """)
    void aTimeFinerThanAMicrosecondIsCutTowardThePastAndCounted(String type, String json, String unit, String stored) {
        StockTable table = sender.table(optional(1, "v", Types.fromPrimitiveString(type)));
        byte[] events = Sender.bytes("{'v': %s, 'note': 'a new column makes a second pass'}".formatted(json));

        sender.refuses(table, events, "exact=true&epoch-unit=" + unit, "finer than a microsecond");

        assertThat(sender.send(table, events, "epoch-unit=" + unit)).isEqualTo(new Receipt(1, 1, 1, 0));
        assertThat(Sender.rows(table)).singleElement().asString().startsWith(stored + "|");
    }

    @Test
    void halfAnEmojiIsReplacedAndCountedWhereverItIs() {
        StockTable table = sender.table(
                optional(1, "text", Types.StringType.get()),
                optional(2, "json", Types.StringType.get(), "JSON"),
                optional(3, "map", Types.MapType.ofOptional(4, 5, Types.StringType.get(), Types.StringType.get())));
        String events =
                "{'text': '😀\\udd25 \\ud83d', 'json': ['\\ud83d'], 'map': {'\\ud83d': '\\ud83d😀'}, 'a\\ud83d': '😀'}";

        sender.refuses(table, Sender.bytes(events), "exact=true", "field 'text'", "surrogate");

        assertThat(sender.sendWithKey(table, "k", events))
                .isEqualTo(sender.sendWithKey(table, "k", events))
                .isEqualTo(new Receipt(1, 1, 0, 5));
        assertThat(Sender.rows(table)).containsExactly("😀? ?|[\"?\"]|{?=?😀}|😀".replace('?', '\uFFFD'));
        assertThat(Sender.columns(table)).endsWith("a\uFFFD string");
    }

    @Test
    void escapesKeepTheirMeaningWhereverABufferEnds() {
        var table = sender.table(optional(1, "v", Types.StringType.get()));
        // Its odd length brings each of its positions to the end of a buffer.
        String event = "{'v':{'\\ud83d':'\\\\ud83d\\u00e9\\ud83d\\ude00'}}  \n";

        assertThat(sender.send(table, event.repeat(10_000)).replacedTexts()).isEqualTo(10_000);
        assertThat(Sender.rows(table)).containsOnly("{\"\uFFFD\":\"\\\\ud83dé😀\"}");
    }

    @Test
    void optionsSettleAmbiguousTimes() {
        StockTable table = sender.table(optional(1, "at", Types.TimestampType.withZone()));
        sender.send(table, Sender.bytes("at\n2027-01-05 13:00\n1799150400000"), "timezone=Europe/Berlin&epoch-unit=ms");
        assertThat(Sender.rows(table)).containsExactly("2027-01-05T12:00Z", "2027-01-05T12:00Z");
        sender.refuses(table, Sender.bytes("at\n2027-10-31 02:30"), "timezone=Europe/Berlin", "skips or repeats");
        sender.refuses(table, Sender.bytes("at\n1799150400000"), "epoch-unit=s", "years 1 to 9999");
    }

    @Test
    void declaredNestedColumnsAreFilledAndChecked() {
        StockTable table = sender.table(
                required(1, "user", Types.StructType.of(required(4, "id", Types.LongType.get()))),
                optional(2, "tags", Types.ListType.ofOptional(5, Types.StringType.get())),
                optional(3, "counts", Types.MapType.ofRequired(6, 7, Types.IntegerType.get(), Types.LongType.get())));
        sender.send(table, "{'user': {'ID': 7}, 'tags': ['a', null], 'counts': {'1': 2}}");
        assertThat(Sender.rows(table)).containsExactly("Record(7)|[a, null]|{1=2}");
        sender.refuses(table, "{'tags': []}", "field 'user'", "required");
        sender.refuses(table, "{'user': {}}", "'id' is required");
        sender.refuses(table, "{'user': {'id': 1, 'plan': 'pro'}}", "no field 'plan'");
        sender.refuses(table, "{'user': {'id': 1}, 'counts': {'1': 2, '01': 3}}", "twice");
    }

    @Test
    void aBinaryKeyMayBeEmpty() {
        StockTable table = sender.table(
                optional(1, "counts", Types.MapType.ofRequired(2, 3, Types.BinaryType.get(), Types.LongType.get())));
        sender.send(table, "{'counts': {'': 2}}");
        assertThat(Sender.rows(table)).singleElement().asString().endsWith("=2}");
    }

    @Test
    void filesArePartitionedAndCarryStatistics() {
        Schema schema = new Schema(
                optional(1, "at", Types.TimestampType.withZone()), optional(2, "page", Types.StringType.get()));
        PartitionSpec spec =
                PartitionSpec.builderFor(schema).day("at").truncate("page", 1).build();
        StockTable table = sender.warehouse.createTable(schema, spec, Map.of());
        sender.send(table, "at,page\n2027-01-05T23:00Z,éa\n2027-01-06T00:30+01,éz\n2027-01-06T00:00Z,éa\n,x");

        assertThat(table.dataFiles())
                .map(entry -> FileEntries.toDataFile(table.id, table.layout(), entry))
                .map(file -> "%s %s %d to %s"
                        .formatted(
                                file.partition().get(0, Integer.class),
                                file.partition().get(1, String.class),
                                file.recordCount(),
                                UTF_8.decode(file.upperBounds().get(2))))
                .containsExactlyInAnyOrder("20823 é 2 to éz", "20824 é 1 to éa", "null x 1 to x");
        sender.refuses(
                table,
                IntStream.range(0, 1001)
                        .mapToObj(day -> "{'at':'" + LocalDate.ofEpochDay(day) + "T00:00Z'}")
                        .collect(Collectors.joining()),
                "at most 1000 partitions");
    }

    @Test
    void aQuotedEmptyCellIsNoBytes() {
        StockTable table = sender.table(optional(1, "v", Types.BinaryType.get()));

        sender.send(table, "v\n''");

        assertThat(table.rows().getFirst().get(0)).isEqualTo(ByteBuffer.allocate(0));
    }

    @Test
    void aPostOfManyPartitionsAndManyColumnsIsRefusedAtOnce() {
        Schema schema = new Schema(IntStream.rangeClosed(1, 990)
                .mapToObj(id -> optional(id, "c" + id, Types.LongType.get()))
                .toList());
        StockTable table = sender.warehouse.createTable(
                schema, PartitionSpec.builderFor(schema).identity("c1").build(), Map.of());

        sender.refuses(
                table,
                IntStream.range(0, 260).mapToObj("{'c1':%d}"::formatted).collect(Collectors.joining()),
                "partitions times");
    }
}

package io.tallyhouse.ingest;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.ingest.rows.EventRows;
import io.tallyhouse.ingest.rows.FirstColumns;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.events.EventPost;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class NewColumnsTest {
    private static final NestedField ID = StockTable.EVENTS.findField("id");

    @AutoClose
    private final Sender sender = new Sender(new Warehouse());

    private final StockTable table = sender.warehouse.createTable(Map.of());

    @Test
    void ordinaryDriftDoesNotBlockAStream() {
        sender.send(table, "{'id':1,'price':10,'userId':7,'props':{'a':1},'later':null}");
        sender.send(table, "{'id':2,'Price':9.99,'userId':9007199254740993,'props':'none','later':true}");
        assertThat(Sender.columns(table))
                .containsExactly(
                        "id long", "region string", "price double", "userId long", "props string", "later boolean");
        assertThat(Sender.rows(table))
                .containsExactly("1|null|10.0|7|{\"a\":1}|null", "2|null|9.99|9007199254740993|none|true");
        assertThat(table.head().getSnapshotId()).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,From,to\n1,,Porto\n2,Turku,Lyon",
                "{'id':1,'from':null,'to':'Porto'}{'id':2,'From':'Turku','to':'Lyon'}"
            })
    void newColumnsKeepThePostsOrderThoughOneStartsWithNoValue(String events) {
        sender.send(table, events);

        assertThat(Sender.columns(table)).endsWith("From string", "to string");
    }

    @Test
    void aFieldThatHadNoValueWhenItsTableWasMadeTakesItsPlaceLater() {
        EventPost first = Sender.post(Sender.bytes("A,b,c,d,e\n,,1,,x"), "", "");
        FirstColumns columns = EventRows.guess(first, Optional.of("none"), _ -> {});
        StockTable made =
                sender.warehouse.createTable(columns.schema(), PartitionSpec.unpartitioned(), columns.properties());

        sender.send(made, "other,d,b,c,e\nnew,4,2,3,five");
        sender.send(made, "{'a':'one'}");

        assertThat(Sender.columns(made))
                .containsExactly("a string", "b double", "c double", "d double", "e string", "other string");
        assertThat(Sender.rows(made))
                .containsExactlyInAnyOrder("null|2.0|3.0|4.0|five|new", "one|null|null|null|null|null");
    }

    @Test
    void aTypeHoldsEveryValueOfThePostThatMakesIt() {
        sender.send(table, """
                id,zip,big,exact,huge,at,day,mixed,nanos
                1,10115,1,1,1,2027-01-05T12:00:00Z,2027-01-05,1,2027-01-05T12:00:00.123456789Z
                2,02134,9007199254740993,0.123456789012345678,123456789012345678901234567890,,,A1,
                """);
        assertThat(Sender.columns(table))
                .endsWith(
                        "zip string",
                        "big long",
                        "exact decimal(38, 18)",
                        "huge string",
                        "at timestamptz",
                        "day date",
                        "mixed string",
                        "nanos timestamptz");
        assertThat(Sender.rows(table).getLast())
                .startsWith("2|null|02134|9007199254740993|0.123456789012345678|123456789012345678901234567890|");
    }

    @Test
    void aStringBesideOtherKindsOfValueHasNoQuotes() {
        sender.send(
                table,
                "{'id':1,'a':'pro','b':'pro','c':'pro','d':1.50}{'id':2,'a':5,'b':true,'c':{'k':'v'},'d':false}");
        sender.send(table, "{'id':3,'a':[1],'b':7,'c':'x','d':'pro'}");
        sender.send(table, "id,a,b,c,d\n4,pro,007,{,pro");
        assertThat(Sender.rows(table))
                .containsExactly(
                        "1|null|pro|pro|pro|1.50",
                        "2|null|5|true|{\"k\":\"v\"}|false",
                        "3|null|[1]|7|x|pro",
                        "4|null|pro|007|{|pro");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
                    .097   | 0.097
                    -.5    | -0.5
                    +.5    | 0.5
                    5.     | 5.0
                    +5     | 5.0
                    +1.5   | 1.5
                    .5e3   | 500.0
                    1.E2   | 100.0
                    inf    | Infinity
                    -Inf   | -Infinity
                    nan    | NaN
                    ' NaN' | NaN
                    """)
    void everySpellingOfANumberIsOneBesideOthers(String cell, String value) {
        sender.send(table, "id,n\n1,%s\n2,9\n3,10".formatted(cell));
        assertThat(Sender.rows(table)).containsExactly("1|null|" + value, "2|null|9.0", "3|null|10.0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "exact=true"})
    void aNumberDoesNotMakeNumbersOfTheStringsBesideIt(String options) {
        sender.send(table, Sender.bytes("{'id':1,'v':2}{'id':2,'v':'1.10'}{'id':3,'v':'1234e56'}"), options);
        sender.send(table, "{'id':4,'v':'beta'}");

        assertThat(Sender.rows(table)).containsExactly("1|null|2", "2|null|1.10", "3|null|1234e56", "4|null|beta");
    }

    @ParameterizedTest
    @ValueSource(strings = {"10.0.1904", "1.2.2027", "1/5/27", "March 3, 2027", "5 kg", "$9.99", "NULL"})
    void aStringThatResemblesAnotherTypeStopsNoStream(String text) {
        sender.send(table, "{'id':1,'search':'%s'}".formatted(text));
        sender.send(table, "{'id':2,'search':'shoes'}");

        assertThat(Sender.rows(table)).containsExactly("1|null|" + text, "2|null|shoes");
    }

    @Test
    void whatMayBeTextIsANumberOnlyBesideNumbers() {
        sender.send(table, "id,dial,name,phone,code\n1,+49,Nan,+4915112345678,01e5\n2,+1,Inf,7,7");
        sender.send(table, "{'id':3,'ratio':'NaN','word':'NaN'}{'id':4,'ratio':0.5}");
        assertThat(Sender.columns(table))
                .endsWith("dial string", "name string", "phone string", "code string", "ratio double", "word string");
    }

    @Test
    void aNumberWithACommaIsReadByItsMarkOrRefused() {
        byte[] events = Sender.bytes("id;n\n1;,097\n2;1,5E+03\n3;9");
        assertThatThrownBy(() -> sender.send(table, events, "")).hasMessageContaining("ambiguous");
        assertThatThrownBy(() -> sender.send(table, Sender.bytes("id;n\n1;1.234,5\n2;9"), "decimal-mark=comma"))
                .hasMessageContaining("thousands=point");
        sender.send(table, events, "decimal-mark=comma");
        assertThat(Sender.rows(table)).containsExactly("1|null|0.097", "2|null|1500.0", "3|null|9.0");
    }

    @Test
    void aColumnGuessedToBeNumbersNeverStripsALaterCode() {
        sender.send(table, "id,zip,phone,exact\n1,10115,4915112345678,0.123456789012345678");
        sender.refuses(table, "id,zip\n2,02134", "line 2, field 'zip'", "leading zero");
        sender.refuses(table, "id,phone\n2,+4915112345678", "field 'phone'", "plus sign");
        sender.refuses(table, "id\n001", "field 'id'", "leading zero");
        sender.refuses(table, "{'id':2,'exact':'007'}", "field 'exact'", "leading zero");
        sender.send(table, "id,zip,phone\n0,0.05,+5");
        assertThat(Sender.rows(table)).contains("0|null|0.05|5.0|null");
    }

    @Test
    void aHugeWholeNumberMakesALongEvenIfADoubleHoldsIt() {
        sender.send(table, "{'id':1,'nanos':1799150400000000000}");
        sender.send(table, "{'id':2,'nanos':1799150400000000001}");
        assertThat(Sender.rows(table)).containsExactly("1|null|1799150400000000000", "2|null|1799150400000000001");
    }

    @Test
    void aSpreadsheetsSpellingsMakeNoSurprisingColumn() {
        sender.send(table, "id,user_id,ratio\n1,7,NaN");
        sender.send(table, "id,User ID,ratio\n2,8,0.5");
        assertThat(Sender.rows(table)).containsExactly("1|null|7|NaN", "2|null|8|0.5");
        sender.refuses(table, "id,day\n3,01/02/2027", "field 'day'", "ambiguous");
    }

    @Test
    void aNestedFieldThatShouldBeIgnoredRefusesThePostInsteadOfLanding() {
        byte[] nested = Sender.bytes("{'id':1}{'id':2,'Context':{'device':{'IP':'10.0.0.1'}}}");

        sender.refuses(table, nested, "ignore=context.device.ip", "field 'Context'", "ignore=Context");
        sender.refuses(table, nested, "ignore=context.device&on-error=skip", "field 'Context'");
        sender.send(table, nested, "ignore=context.device.ip,Context");
        sender.send(table, Sender.bytes("{'id':3,'user.email':'a@b','user':{'plan':'pro'}}"), "ignore=user.email");

        assertThat(Sender.rows(table))
                .containsExactlyInAnyOrder("1|null|null", "2|null|null", "3|null|{\"plan\":\"pro\"}");
    }

    @Test
    void aDroppedColumnStaysDroppedAndARenamedOneKeepsItsStream() {
        sender.send(table, "{'id':1,'email':'a@b'}");
        table.evolve(ID, optional(2, "area", Types.StringType.get()));
        // More schemas than a definition lists.
        for (int column = 0; column < 25; column++) {
            sender.send(table, "{'id':2,'c%d':1}".formatted(column));
        }
        try (Sender another = new Sender(sender.warehouse)) {
            another.refuses(table, "{'id':3,'Email':'a@b'}", "field 'Email'", "dropped");
        }
        sender.send(table, Sender.bytes("{'id':3,'region':'eu','email':'a@b'}"), "ignore=email");
        assertThat(Sender.columns(table)).hasSize(27).noneMatch(column -> column.contains("email"));
        assertThat(Sender.rows(table)).anyMatch(row -> row.startsWith("3|eu|"));
        assertThat(table.layout().schema().findField("c0").fieldId()).isEqualTo(4);
        assertThat(table.layout().definition().getSchemaIdsList()).hasSize(20);
    }

    @Test
    void aBatchThatLosesToASchemaChangeIsMadeAgain() {
        sender.calls.once("before commit", () -> table.evolve(ID, optional(3, "n", Types.IntegerType.get())));
        sender.send(table, "{'id':1,'other':'x','n':5}");
        assertThat(Sender.columns(table)).containsExactly("id long", "n int", "other string");
        assertThat(Sender.rows(table)).containsExactly("1|5|x");
    }

    @Test
    void columnsStopAtTheLimitAndAtNamesThatWouldBreakTheTable() {
        sender.refuses(
                table,
                IntStream.range(0, 999).mapToObj(",'c%d':1"::formatted).collect(Collectors.joining("", "{'id':1", "}")),
                "field 'c998'",
                "up to 1000");
        sender.refuses(table, "{'id':1,'_file':1}", "reserves");
        StockTable nested =
                sender.table(optional(1, "u", Types.StructType.of(optional(2, "name", Types.StringType.get()))));
        sender.refuses(nested, "{'U.name':'x'}", "a nested field has this name");
    }

    @Test
    void namesThatAreEscapedAlikeInFilesStayApart() {
        sender.send(table, "{'id':1,'a-b/':1,'a_x2Db/':2,'a_x2Db_x2F':3,'1st':4,'_1st':5}");

        assertThat(Sender.rows(table)).containsExactly("1|null|1.0|2.0|3.0|4.0|5.0");
    }

    @Test
    void aNewTableIsPartitionedByTheDayOfItsEvents() {
        assertThat(firstSpec("{'seen':'2027-01-05T12:00:00Z','n':1}", Optional.empty()))
                .contains("seen_day", "\"day\"");
        assertThat(firstSpec("{'born':'1990-01-01','Timestamp':'2027-01-05 12:00'}", Optional.empty()))
                .contains("Timestamp_day");
        assertThat(firstSpec("{'t':1799150400}", Optional.of("t"))).contains("t_day");
        assertThat(firstSpec("{'n':1,'timestamp':1799150400}", Optional.empty()))
                .contains("timestamp_day");
        assertThat(firstSpec("{'n':1}", Optional.of("none"))).contains("\"fields\":[]");
        assertThatThrownBy(() -> firstSpec("{'a':'2027-01-05','b':'2027-01-06'}", Optional.empty()))
                .hasMessageContainingAll("partition-by", "[a, b]");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            timestamp  | '2027-01-05 12:00:00 PST' | field 'timestamp'
            eventTime  | 'yesterday'               | field 'eventTime'
            @timestamp | {'seconds': 1799150400}   | field '@timestamp'
            ts         | '05/01/2027 12:00'        | date-order
            time       | 1799150400                | epoch-unit
            created_at | 1799150400000             | [created_at, born]
            ts_ms      | 1799150400000             | epoch-unit
            timeMicros | 1799150400000000          | epoch-unit
            sent_at_ms | 1799150400000             | [sent_at_ms, born]
            t          | 1799150400.5              | [t, born]
            event_date | '20270105'                | [event_date, born]
            logged     | '05/Jan/2027:12:00:00'    | [logged, born]
            timestamp  | null                      | [born, timestamp]
            """)
    void noOtherDateTakesThePlaceOfAnEventTimeThatCannotBeRead(String name, String json, String cause) {
        EventPost post = Sender.post(Sender.bytes("{'%s': %s, 'born': '1990-01-01'}".formatted(name, json)), "", "");

        assertThatThrownBy(() -> sender.ingest.firstDefinition(Warehouse.TENANT, post, Optional.empty()))
                .hasMessageContainingAll(cause, "partition-by");
    }

    @Test
    void theEventsTimeIsFoundBesideOtherDatesAndDurations() {
        assertThat(firstSpec(
                        "{'born':'1990-01-01','timestamp':'2027-01-05T23:30:00.123456789-08:00'}", Optional.empty()))
                .contains("timestamp_day");
        assertThat(firstSpec("{'born':'1990-01-01','time':1799150400}", Optional.empty()))
                .contains("time_day");
        assertThat(firstSpec("{'seen':'2027-01-05','time':1999.5,'load_time':2027}", Optional.empty()))
                .contains("seen_day");
        assertThat(firstSpec("{'born':'1990-01-01','timestamp_s':1799150400}", Optional.empty()))
                .contains("timestamp_s_day");
        assertThat(firstSpec("{'born':'1990-01-01','at':'5 Jan 2027 12:00'}", Optional.empty()))
                .contains("at_day");
        assertThat(firstSpec("{'seen':'2027-01-05','title':'Backup 2027-01-05 12:00'}", Optional.empty()))
                .contains("seen_day");
        assertThat(firstSpec(
                        "{'seen':'2027-01-05T12:00:00Z','modified':'Tue, 05 Jan 2027 12:00:00 GMT'}", Optional.empty()))
                .contains("seen_day");
    }

    @Test
    void guessingAndRehearsingKeepNoRows() {
        EventPost post = Sender.post(Sender.bytes("a,b\n" + "1,-2.5\n".repeat(200_000)), "", "");
        AtomicLong held = new AtomicLong();
        LongConsumer memory = bytes -> assertThat(held.addAndGet(bytes)).isLessThan(4 << 20);

        Schema schema = EventRows.guess(post, Optional.empty(), memory).schema();

        assertThat(EventRows.rehearse(post, PartitionSpec.builderFor(schema).build(), memory))
                .isEqualTo(200_000);
    }

    private String firstSpec(String events, Optional<String> partitionBy) {
        EventPost post = Sender.post(Sender.bytes(events), "", "epoch-unit=s");
        return sender.ingest
                .firstDefinition(Warehouse.TENANT, post, partitionBy)
                .getAddedParts(1)
                .getJson();
    }
}

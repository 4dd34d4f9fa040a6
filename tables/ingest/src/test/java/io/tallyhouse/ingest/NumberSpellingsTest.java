package io.tallyhouse.ingest;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Numbers as JavaScript, Python and spreadsheets write them. */
class NumberSpellingsTest {
    @AutoClose
    private final Sender sender = new Sender(new Warehouse());

    private final StockTable table = sender.warehouse.createTable(Map.of());

    @Test
    void largeDoublesAreTakenAsJavaScriptPrintsThemAlsoInANewColumn() {
        List<Double> numbers = new Random(1)
                .doubles(200, 16, 21)
                .map(power -> Math.pow(10, power))
                .boxed()
                .toList();
        String events = numbers.stream()
                .map(number ->
                        "{'id':1,'n':%s}".formatted(BigDecimal.valueOf(number).toPlainString()))
                .collect(Collectors.joining());

        sender.send(table, "{'id':1,'n':246801357913579140}{'id':1,'n':0.0012345678901234567}");
        sender.send(table, events);

        assertThat(table.rows().stream().map(row -> row.get(2)).toList()).containsAll(numbers);
        sender.refuses(table, "{'id':1,'n':246801357913579141}", "rounded");
    }

    @ParameterizedTest
    @CsvSource({"double,1234567890123456800,1234567890123456768", "float,123456790,123456792"})
    void anExactPostTakesOnlyTheWholeNumbersThatItsColumnHolds(String type, String shortest, String held) {
        StockTable typed = sender.table(optional(1, "v", Types.fromPrimitiveString(type)));

        sender.refuses(typed, Sender.bytes("{'v':%s}".formatted(shortest)), "exact=true", "rounded");
        sender.send(typed, Sender.bytes("{'v':%s}".formatted(held)), "exact=true");
    }

    @Test
    void idsBeyondALongMakeNoDoubleThoughOneCouldPassForTheFirst() {
        sender.send(table, "{'id':1,'order_id':12345678901234567000,'sim':89014103211118510000}");
        sender.send(table, "{'id':2,'order_id':12345678901234567001,'sim':89014103211118510001}");
        sender.send(table, "{'id':3,'ratio':12345678901234567000,'huge':123456789012345680000}{'id':4,'ratio':0.5}");

        assertThat(Sender.columns(table))
                .endsWith("order_id decimal(38, 18)", "sim decimal(38, 18)", "ratio double", "huge double");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            double      | NaN             |            | NaN
            double      | NaN             | null=NaN   | null
            double      | NaN             | exact=true | NaN
            float       | -Infinity       |            | -Infinity
            double      | +INF            |            | Infinity
            long        | NaN             |            | null
            string      | NaN             |            | null
            timestamptz | NaN             |            | null
            string      | 'NaN'           |            | NaN
            string      | [NaN, Infinity] |            | [NaN,Infinity]
            """)
    void aBareNanIsANumberWhereItCanBeAndOtherwiseNoValue(String type, String json, String options, String stored) {
        StockTable typed = sender.table(optional(1, "v", Types.fromPrimitiveString(type)));

        sender.send(typed, Sender.bytes("{'v': " + json + "}"), Strings.nullToEmpty(options));

        assertThat(Sender.rows(typed)).containsExactly(stored);
    }

    @Test
    void itChoosesNoNewColumnsTypeAndInfinityIsNeverLeftOut() {
        sender.send(table, "{'id':1,'n':NaN,'user_id':NaN,'plan':NaN}{'id':2,'n':Infinity,'user_id':7.0,'plan':NaN}");
        sender.send(table, "{'id':3,'plan':'pro'}");

        assertThat(Sender.rows(table))
                .containsExactlyInAnyOrder("1|null|NaN|null|null", "2|null|Infinity|7|null", "3|null|null|null|pro");
        sender.refuses(table, "{'id':Infinity}", "does not fit long");
        sender.refuses(table, Sender.bytes("{'id':NaN}"), "exact=true", "does not fit long");
    }

    @ParameterizedTest
    @ValueSource(strings = {"// a comment", "```"})
    void brokenJsonIsRefusedWithoutTheParsersOwnSettings(String line) {
        assertThatThrownBy(() -> sender.send(table, "{'id':1}\n" + line))
                .hasMessageContaining("line 2")
                .hasMessageNotContainingAny("Feature", "+INF");
    }

    /** Each option is the one that the refusal before it names. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            1,250.5       |                                    | 1250.5
            -1,25,000.50  |                                    | -125000.5
            1,250         | thousands=comma                    | 1250.0
            1,250         | decimal-mark=comma                 | 1.25
            1,250,000     | thousands=comma                    | 1250000.0
            1.250,5       | thousands=point                    | 1250.5
            1’250.50      | thousands=apostrophe               | 1250.5
            1\u202F250,5 | thousands=space decimal-mark=comma | 1250.5
            $19.99        | unit=$                             | 19.99
            -$1,250.50    | unit=$                             | -1250.5
            $.50          | unit=$                             | 0.5
            -€,75         | unit=€ decimal-mark=comma          | -0.75
            $-5           | unit=$                             | -5.0
            ($1,250)      | unit=$ thousands=comma             | -1250.0
            1.250,50 €    | unit=€ thousands=point             | 1250.5
            USD 7         | unit=USD                           | 7.0
            12.5%         | unit=%                             | 12.5
            5 kg          | unit=kg                            | 5.0
            """)
    void aFormattedNumberIsReadOnceItsRefusalsAreFollowed(String cell, String advice, String stored) {
        byte[] events = Sender.bytes("id,n\n1,5\n2,'%s'".formatted(cell));
        for (StockTable each : List.of(table, tableWithNumbers())) {
            String options = "";
            for (String option : Splitter.on(' ').omitEmptyStrings().split(Strings.nullToEmpty(advice))) {
                sender.refuses(each, events, options, "line 3, field 'n'", option);
                options += "&" + option;
            }
            sender.send(each, events, options);

            assertThat(Sender.rows(each)).containsExactly("1|null|5.0", "2|null|" + stored);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"€5", "$5 kg", "$1,25", "12,50.5", "0,250", "1,2500", "1.250,5", "$(5", "-$-5", "$007", "$"})
    void noOtherUnitOrGroupingIsLeftOff(String cell) {
        byte[] events = Sender.bytes("id,n\n1,'%s'".formatted(cell));

        sender.refuses(tableWithNumbers(), events, "unit=$&thousands=comma", "line 2, field 'n'");
    }

    @Test
    void aPointAfterACurrencySignIsNoPartOfTheUnitButOneAfterAWordIs() {
        StockTable numbers = tableWithNumbers();

        sender.refuses(numbers, Sender.bytes("id,n\n1,$.50"), "unit=$.", "line 2, field 'n'");
        sender.send(numbers, Sender.bytes("id,n\n1,Rs.500"), "unit=Rs.");

        assertThat(Sender.rows(numbers)).containsExactly("1|null|500.0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"$-", "$ -", "-   €"})
    void theDashOfAnAccountingFormatMakesNoColumnText(String dash) {
        byte[] events = Sender.bytes("id,n\n1,5\n2, %s  ".formatted(dash));

        sender.refuses(table, events, "", "line 3, field 'n'", "null=" + dash);
        sender.send(table, events, "null=" + dash);

        assertThat(Sender.rows(table)).containsExactly("1|null|5.0", "2|null|null");
    }

    @Test
    void textKeepsItsUnitAndMarks() {
        sender.send(table, Sender.bytes("id,region\n'1,250','$1,250'"), "unit=$&thousands=comma");

        assertThat(Sender.rows(table)).containsExactly("1250|$1,250");
    }

    private StockTable tableWithNumbers() {
        return sender.table(
                optional(1, "id", Types.LongType.get()),
                optional(2, "region", Types.StringType.get()),
                optional(3, "n", Types.DoubleType.get()));
    }
}

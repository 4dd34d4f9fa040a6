package io.tallyhouse.ingest;

import static org.apache.iceberg.types.Types.NestedField.optional;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.primitives.Bytes;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.events.Receipt;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files as databases, spreadsheets and scripts write them give the right rows, or a refusal whose advice works. */
class ExportedFilesTest {
    @AutoClose
    private final Sender sender = new Sender(new Warehouse());

    private final StockTable table = sender.warehouse.createTable(Map.of());

    @ParameterizedTest
    @ValueSource(strings = {"\t", ",", "|"})
    void aStrayQuoteSwallowsNoRecords(String delimiter) {
        String events = "id,region,n\n1,'red shoes,1\n2,boots,2\n3,monitor 27',3\n".replace(",", delimiter);

        sender.refuses(table, events, "line 2", "quote=none");
        send(events, "quote=none");

        assertThat(Sender.rows(table)).containsExactly("1|\"red shoes|1.0", "2|boots|2.0", "3|monitor 27\"|3.0");
        assertThat(send(events, "quote=double").rows()).isOne();
    }

    @ParameterizedTest
    @ValueSource(strings = {"'red shoes'", "'red' shoes", "'red shoes", "'red\n2\tshoes'"})
    void quotesBetweenTabsThatMayBeTextAreNotDropped(String cell) {
        sender.refuses(table, "id\tregion\n1\t" + cell, "line 2", "quote=none");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,region\n1,'Thanks\n'",
                "id|region\n1|'Thanks\r\n\r\n'",
                "id,region,n\n1,'12 Main St, Apt 4\nSpringfield',5",
                "'region','note'\n'eu','1 Main St\nBoston,MA'"
            })
    void aCellOfSeveralLinesThatAreNoRecordsNeedsNoOption(String events) {
        assertThat(sender.send(regions(), events).rows()).isOne();
    }

    @Test
    void quotesThatAProgramPutAroundCellsNeedNoOption() {
        send("id\tregion\n1\t'a\nb'\n2\t'a\tb'\n3\t'27\"\"'\n4\t'a, b'", "");
        send("'id'\t'region'\n5\t'a'\n6\t'a\n\tb'", "");
        send("'id','region'\n7,'Hello\nthanks, Al'", "");

        assertThat(Sender.rows(table))
                .containsExactlyInAnyOrder(
                        "1|a\nb", "2|a\tb", "3|27\"", "4|a, b", "5|a", "6|a\n\tb", "7|Hello\nthanks, Al");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            \\N   | null
            '\\N' | null
            ''    | null
            ' '   | null
            −0.25 | -0.25
            １２．５ | 12.5
            """)
    void numbersStayNumbersBesideNullsAndOtherScripts(String cell, String value) {
        send("id,n\n1,5\n2," + cell, "");

        assertThat(Sender.rows(table)).containsExactly("1|null|5.0", "2|null|" + value);
    }

    @Test
    void numbersInJsonStayNumbersBesideBlanks() {
        send("{'id':1,'n':5}{'id':2,'n':''}", "");

        assertThat(Sender.rows(table)).containsExactly("1|null|5.0", "2|null|null");
    }

    @ParameterizedTest
    @ValueSource(strings = {"4g", "5m", "64GB", "10.0.1904", "50/25/25", "20/20/60", "none"})
    void aLabelIsNoMeasureOrDate(String cell) {
        send("id,label\n1," + cell, "");

        assertThat(Sender.rows(table)).containsExactly("1|null|" + cell);
    }

    @Test
    void aColumnOfOnlyTheWordNullIsTextOnlyOnRequest() {
        sender.refuses(table, "id,n\n1,NULL", "field 'n'", "null=NULL", "types=n:string");
        send("id,n\n1,NULL", "null=NULL");
        send("id,n,word\n2,5,NULL", "types=word:string");

        assertThat(Sender.rows(table)).containsExactly("1|null|null|null", "2|null|5.0|NULL");
    }

    @ParameterizedTest
    @ValueSource(strings = {"2027-01-05T12:00:00Z", "2027/1/5", "5.1.2027", "5 Jan 2027"})
    void aLastLineWithADateIsNoRowOfTotals(String time) {
        assertThat(send("region,id,at\nAVG,1,%1$s\nSUM,2,%1$s".formatted(time), "date-order=dmy")
                        .rows())
                .isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"'User Agent'\n'X11; Linux'", "User Agent\n'X11; Linux'", "user_agent\nX11; Linux"})
    void oneColumnMayHoldOtherDelimiters(String events) {
        StockTable agents = sender.table(optional(1, "user_agent", Types.StringType.get()));

        sender.send(agents, events);

        assertThat(Sender.rows(agents)).containsExactly("X11; Linux");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,region\n1,'red\n2,27'",
                "region;id\n'red;1\n27';20",
                "region\n'red\n27'",
                "region,note\neu,'Great app\nThanks, Bob'",
                "region,note\n'Hi,\nthanks',x",
                "region,note\neu,'Paid\n$1,200'",
                "region,note\neu,'a ''b\nus,27'",
                "id|a|region|b\n1|x|'red|y\n2|x|27'|z",
                "region,note\neu,'great\nus,bad'",
                "note;region\r\n'great;eu\r\nbad';us",
                "region,note,who,plan\neu,'so good,al,pro\nus,a 27',bo,free",
                "region, note\neu, 'great\nus, bad'",
                "at,region\n2027-01-05,'red\n2027-01-06, 27'",
                "at,region,id\n2027-01-05T12:00:00Z,'red,1\n2027-01-05T12:00:00.5Z,27',2"
            })
    void aStrayQuoteSwallowsNoRecordOfANarrowFile(String events) {
        StockTable regions = regions();

        sender.refuses(regions, events, "line 2", "quote=none");

        assertThat(sender.send(regions, Sender.bytes(events), "quote=none").rows())
                .isEqualTo(2);
    }

    @Test
    void aStrayQuoteHidesNoLineOfAnotherWidth() {
        sender.refuses(table, "id,region\n1,'red, I think\n2,blue\n3,27'", "line 2", "quote=none");
        sender.refuses(table, "id,region\n1,'red\n2,big, blue\n3,27'", "line 2", "quote=none");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "region,note\neu,'Paris,FR'\nus,'5 stars\nuk,a 27'",
                "region,note\neu,'27'''\nus,'Works well, I think\nuk,slow\nfr,big, at 27'",
                "'region','note'\nus,'great\nuk,bad'",
                "region,note\n1,'Paris,FR'\n2,'Works, I think\n3,a 27'",
                "region,note\n1,'Paris,FR'\n2,'great\n,bad'",
                "region,note\n'Paris,FR',a\n'great,b\nbad',c"
            })
    void norOfAFileThatQuotesOtherCells(String events) {
        StockTable regions = regions();

        sender.refuses(regions, events, "look like records", "quote=double", "double them");

        assertThat(sender.send(regions, Sender.bytes(events), "quote=double").rows())
                .isLessThan(events.lines().count() - 1);
    }

    @Test
    void proseOfSeveralLinesNeedsNoOptionThereIfItCannotBeRecords() {
        StockTable regions = regions();

        sender.send(
                regions, "region,note\neu,'Paris,FR'\nus,'Hello\nwell, well\nBob'\n17,'1 Main St\nBoston, MA 02134'");

        assertThat(Sender.rows(regions))
                .containsExactly("eu|Paris,FR", "us|Hello\nwell, well\nBob", "17|1 Main St\nBoston, MA 02134");
    }

    @ParameterizedTest
    @ValueSource(strings = {"int", "long", "float", "double", "decimal(9,0)"})
    void noColumnOfNumbersTakesACodeUnlessItsZerosAreCalledPadding(String type) {
        StockTable codes = sender.table(optional(1, "v", Types.fromPrimitiveString(type)));

        for (String code : List.of("02134", "'02134'", " 007", "０２１３４", "-0012", "+1234567")) {
            sender.refuses(codes, "v\n5\n" + code, "line 3, field 'v'", "leading-zeros=drop");
        }
        sender.refuses(codes, "v\n1234e2", "hash");
        sender.refuses(codes, "{'v':'1234e2'}", "hash");
        sender.send(codes, Sender.bytes("v,zip\n02134,02134"), "leading-zeros=drop");

        assertThat(Sender.rows(codes)).singleElement().asString().matches("2134(\\.0)?\\|02134");
    }

    @Test
    void anIntTakesAMonthOrAnHourOfTwoDigits() {
        StockTable hours = sender.table(optional(1, "hour", Types.IntegerType.get()));

        sender.send(hours, "hour\n00\n09");

        assertThat(Sender.rows(hours)).containsExactly("0", "9");
    }

    @Test
    void aColumnOfOnlyQuotedBlanksGetsNoTypeYet() {
        send("'id','n'\n'1',''", "");
        send("'id','n'\n'2','40'", "");

        assertThat(Sender.rows(table)).containsExactly("1|null|null", "2|null|40.0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"NULL", "NA", "n/a", "None", "-", "#DIV/0!", "$", "(kg)"})
    void aWordForNoValueMustBeNamed(String word) {
        String events = "id,region,n,paid,day\n1,'%1$s',5,true,2027-01-05\n2,%1$s,%1$s,%1$s,'%1$s'".formatted(word);

        sender.refuses(table, events, "line 3, field 'n'", "null=" + word, "types=n:string");
        sender.refuses(table, Sender.bytes(events), "ignore=n", "field 'paid'", "null=" + word);
        sender.refuses(table, Sender.bytes(events), "ignore=n,paid", "field 'day'", "null=" + word);
        send(events, "null=" + word);

        assertThat(Sender.rows(table)).containsExactly("1|" + word + "|5.0|true|2027-01-05", "2|null|null|null|null");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "$9.99",
                "$-0.25",
                "9.99 €",
                "(0.25)",
                "0.25-",
                "12%",
                "5 kg",
                "1 200",
                "1\u00A0234,5",
                "1,234",
                "about 7",
                "1/5/27",
                "5-Jan-27"
            })
    void aFormattedNumberOrDateIsTextOnlyOnRequest(String cell) {
        String events = "id,n\n1,'%s'".formatted(cell);

        sender.refuses(table, events, "line 2, field 'n'", "types=n:string");
        send(events, "types=N:string");

        assertThat(Sender.rows(table)).containsExactly("1|null|" + cell);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "anon-7",
                "SW1A 1AA",
                "1.2.3",
                "192.168.100.200",
                "10.100.200.5",
                "12a",
                "030 123 456",
                "18-24",
                "007"
            })
    void codesBesideNumbersAreText(String cell) {
        send("id,n\n1,17\n2,n/a\n3," + cell, "");

        assertThat(Sender.rows(table)).containsExactly("1|null|17", "2|null|n/a", "3|null|" + cell);
    }

    @Test
    void theOtherMarkDoesNotTurnNumbersToText() {
        sender.refuses(table, Sender.bytes("id;n\n1;5\n2;1.200"), "decimal-mark=comma", "line 3", "thousands=point");
        sender.refuses(table, Sender.bytes("id;n\n1;5\n2;9,99"), "decimal-mark=point", "line 3", "decimal mark");
    }

    @Test
    void theOrderOfDayAndMonthMustBeNamed() {
        String events = "id,day\n1,04/03/2026";

        sender.refuses(table, events, "field 'day'", "date-order", "types=day:string");
        send("{'id':1,'day':'4.3.2026'}", "date-order=dmy");
        send(events, "date-order=mdy");

        assertThat(Sender.rows(table)).containsExactly("1|null|2026-03-04", "1|null|2026-04-03");
    }

    @Test
    void oneBadNumberDoesNotTurnTheOthersToText() {
        sender.refuses(table, "id,n\n1,5\n2,1O\n3,300", "line 3", "types=n:string");
    }

    @Test
    void oneBadDateDoesNotTurnTheOthersToText() {
        sender.refuses(
                table, "id,day\n1,2027-01-05\n2,2027-01-06\n3,2027-02-30", "line 4", "FEBRUARY", "types=day:string");
    }

    @Test
    void aSpreadsheetsCountOfDaysIsANumberOnlyOnRequest() {
        String events = "id,salary,signup_date\n1,46085,46085";

        sender.refuses(table, events, "field 'signup_date'", "count of days", "types=signup_date:double");
        send(events, "types=salary:decimal(9,2),signup_date:double,id:string");

        assertThat(Sender.columns(table))
                .containsExactly("id long", "region string", "salary decimal(9, 2)", "signup_date double");
    }

    @Test
    void aRowOfTotalsIsAnEventOnlyOnRequest() {
        String events = "region,id\neu,1\nTotal,2\nus,3\nTotal,6\n\n";

        sender.refuses(table, events, "line 5", "total-row=skip");
        send(events, "total-row=skip");

        assertThat(table.ids()).containsExactly(1L, 2L, 3L);
        assertThat(send(events, "total-row=keep").rows()).isEqualTo(4);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {"# Exported today\r\n# by Al\r\n", "\n```tsv\n", "Sales report\n\n", "Sales report\t\n\t\n"})
    void linesBeforeTheHeaderMustBeNamed(String title) {
        byte[] events = Sender.bytes(title + "id\tregion\n1\teu\n");

        assertThatThrownBy(() -> sender.ingest.firstDefinition(
                        Warehouse.TENANT, Sender.post(events, "", ""), Optional.of("none")))
                .hasMessageContaining("skip-lines");
        sender.refuses(table, Bytes.concat(events, Sender.bytes("x\tus")), "skip-lines=2", "line 5, field 'id'");
        sender.send(table, events, "skip-lines=2");

        assertThat(Sender.rows(table)).containsExactly("1|eu");
    }

    @ParameterizedTest
    @ValueSource(strings = {"f09f", "f09f94", "eda0bd"})
    void theBytesOfHalfAnEmojiAreReplacedWhereverABufferEnds(String hex) {
        byte[] events = Sender.bytes("id,region\n");
        byte[] half = HexFormat.of().parseHex(hex);
        // Lines of seven bytes meet the end of a buffer at each of their positions.
        byte[] line = Bytes.concat(Sender.bytes(half.length == 2 ? "11,a" : "1,a"), half, Sender.bytes("\n"));
        byte[] lines = Bytes.concat(Stream.generate(() -> line).limit(10_000).toArray(byte[][]::new));

        assertThat(sender.send(table, Bytes.concat(events, lines), "")).isEqualTo(new Receipt(1, 10_000, 0, 10_000));
        assertThat(sender.send(table, Bytes.concat(events, Sender.bytes("1,a"), half), ""))
                .isEqualTo(new Receipt(2, 1, 0, 1));
        assertThat(Sender.rows(table)).allMatch(row -> row.endsWith("|a\uFFFD"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "types=n",
                "types=n:variant",
                "types=n:decimal(2,3)",
                "types=n:decimal(39,0)",
                "skip-lines=-1",
                "quote=single"
            })
    void aBadOptionIsRefusedByName(String option) {
        sender.refuses(table, Sender.bytes("id\n1"), option, option.substring(0, option.indexOf('=')));
    }

    @Test
    void aKeyCoversEachOptionThatChangesTheRows() {
        assertThat(Stream.of(
                                "",
                                "quote=none",
                                "skip-lines=1",
                                "total-row=skip",
                                "null=NA",
                                "date-order=dmy",
                                "date-order=mdy",
                                "types=n:long")
                        .map(options ->
                                Sender.post(new byte[0], "", options).options().fingerprint(new byte[0])))
                .doesNotHaveDuplicates();
    }

    /** The sender's keys ignore options, so the first post stands for one that an earlier release took. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,region,n\n1,'[[1, 2\n3, 4]]',5",
                "id,region,n\n1,'Jan, 20\nFeb, 30',5",
                "id,region\n1,'Rooms\n12, 14'",
                "id,region\n1,'Tags\nred,green\nblue'"
            })
    void aPostThatHasLandedGetsItsFirstAnswerThoughItsQuotesAreInDoubt(String text) {
        Receipt first = sender.ingest.append(table.ref, Sender.post(Sender.bytes(text), "k", "quote=double"));

        assertThat(first.rows()).isOne();
        assertThat(sender.ingest.append(table.ref, Sender.post(Sender.bytes(text), "k", "")))
                .isEqualTo(first);
    }

    private StockTable regions() {
        return sender.table(optional(1, "region", Types.StringType.get()));
    }

    private Receipt send(String events, String options) {
        return sender.send(table, Sender.bytes(events), options);
    }
}

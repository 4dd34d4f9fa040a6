package io.tallyhouse.ingest;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tallyhouse.ingest.rows.EventRows;
import io.tallyhouse.maintenance.StockTable;
import io.tallyhouse.maintenance.Warehouse;
import io.tallyhouse.model.events.Receipt;
import io.tallyhouse.model.events.RejectedEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** With {@code on-error=skip}, each event either lands or is named in the receipt. */
class SkippedEventsTest {
    private static final String SKIP = "on-error=skip";

    @AutoClose
    private final Sender sender = new Sender(new Warehouse());

    private final StockTable table = sender.warehouse.createTable(Map.of());

    @ParameterizedTest
    @ValueSource(strings = {"\n", "\r\n", "\r"})
    void linesThatAreCutAnywhereCostNoOtherLine(String lineBreak) {
        Random random = new Random(lineBreak.hashCode());
        List<String> others = List.of(
                "{'id':'anon-1'}",
                "{'region':'eu'}",
                "[WARN] slow",
                "[12] x",
                "[2027-01-05 10:00] x",
                "null",
                "17",
                "'a' b",
                "oops");
        StringBuilder text = new StringBuilder("{'id':1}" + lineBreak);
        List<Long> good = new ArrayList<>(List.of(1L));
        List<Long> bad = new ArrayList<>();
        for (long line = 2; line < 5000; line++) {
            String event = "{'id':%d,'region':'\\ud83d\\ude00','cart':[{'n':1.5},null]}".formatted(line);
            int kind = random.nextInt(5);
            (kind < 2 ? bad : good).add(line);
            text.append(
                            switch (kind) {
                                case 0 -> event.substring(0, random.nextInt(1, event.length()));
                                case 1 -> others.get(random.nextInt(others.size()));
                                default -> event;
                            })
                    .append(lineBreak);
        }

        Receipt receipt = send(text.toString(), SKIP);

        assertThat(receipt.rejected()).extracting(RejectedEvent::line).isEqualTo(bad);
        assertThat(receipt.rejected()).allMatch(event -> event.index() == event.line() - 1);
        assertThat(receipt.rows()).isEqualTo(good.size());
        assertThat(table.ids()).containsExactlyElementsOf(good);
    }

    @ParameterizedTest
    @ValueSource(strings = {"[WARN] slow", "[12]", "[2027-01-05 10:00] {x}", "Starting, at last", "d':0,'n':5}"})
    void aBrokenLineCostsNoOtherThoughItComesFirst(String broken) {
        Receipt receipt = send(broken + "\n" + broken + "\n{'id':1,'region':'eu'}\n{'id':2}\n", SKIP);

        assertThat(table.ids()).containsExactly(1L, 2L);
        assertThat(receipt.rejected()).extracting(RejectedEvent::line).containsExactly(1L, 2L);
    }

    @Test
    void norDoesOneLineOfJsonInACsv() {
        send("id,region\n1,eu\n{'error':'slow down'}\n", SKIP);

        assertThat(table.ids()).containsExactly(1L);
    }

    @Test
    void norDoCellsOfJsonBeforeEmptyOnes() {
        Receipt receipt = send("region\tid\n{'id':7}\t\n{'id':8}\t\n{'id':9}\t1\n", SKIP);

        assertThat(table.ids()).containsExactly(1L);
        assertThat(receipt.rejected()).hasSize(2);
    }

    @Test
    void aLongPreambleCouldBeAColumnOfText() {
        String text = "Search term\nshoes\nhats\n{\"id\":1}\n";

        sender.refuses(table, Sender.bytes(text), SKIP, "set format to json or csv");
        assertThat(send(text, "format=json&" + SKIP).rows()).isEqualTo(1);
        sender.refuses(table, Sender.bytes(text), "", "the first line must be a header");
    }

    @Test
    void aLabelBeforeNumbersIsNoFooter() {
        send("region,id\neu,1\nTotal,2\nC:,3\n", SKIP);

        assertThat(table.ids()).containsExactly(1L, 2L, 3L);
    }

    @Test
    void noPartOfABrokenEventOfSeveralLinesLands() {
        Receipt receipt = send("{\n 'id':1 'cart':[\n  {'id':7}\n ]\n}\n{\n 'id':2\n}\n{'id':3},", SKIP);

        assertThat(table.ids()).containsExactly(2L, 3L);
        assertThat(receipt.rejected())
                .extracting(
                        event -> event.message().substring(0, event.message().indexOf(':')))
                .containsExactly("line 1, through line 5", "line 9, after its last whole event");
    }

    @ParameterizedTest
    @ValueSource(strings = {"}", "]}", " ,{'id':8}]}", ",'region':'eu'}"})
    void norDoesAnObjectWithinALineWhoseStartIsCutOff(String rest) {
        Receipt receipt = send("{'id':7}" + rest + "\n{'id':1}\n]}\n{'id':7}" + rest, SKIP);

        assertThat(table.ids()).containsExactly(1L);
        assertThat(receipt.rejected()).extracting(RejectedEvent::line).containsExactly(1L, 3L, 4L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"Exported today", "Exported today,,\nPage 1", "Exported:,2027-01-01,"})
    void aRowOfTotalsIsKnownAboveAFooter(String footer) {
        String report = "region,id,n\neu,1,5\nTotal,9,5\n" + footer;
        sender.refuses(table, Sender.bytes(report), SKIP, "line 3 looks like a row of totals");

        Receipt receipt = send(report, SKIP + "&total-row=skip");

        assertThat(table.ids()).containsExactly(1L);
        assertThat(receipt.rejected()).hasSize((int) footer.lines().count());
    }

    @Test
    void oneTextAmongTheNumbersOfANewFieldPutsItsTypeInDoubt() {
        String events = "{'id':1,'n':5}\n{'id':2,'n':'n/a'}\n{'id':3,'n':40}";
        sender.refuses(table, Sender.bytes(events), "", "line 2", "types=n:string");
        sender.refuses(table, Sender.bytes("id,n\n1,1.10\n2,1.1\n3,1.10.1"), SKIP, "line 4", "types=n:string");

        assertThat(send(events, SKIP + "&types=n:double").rejected())
                .extracting(RejectedEvent::line)
                .containsExactly(2L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"1.10", "pro"})
    void butOtherStringsOfJsonAreKeptAmongNumbers(String text) {
        send("{'id':1,'n':2}{'id':2,'n':1.1}{'id':3,'n':'" + text + "'}", "");

        assertThat(Sender.rows(table)).containsExactly("1|null|2", "2|null|1.1", "3|null|" + text);
    }

    @Test
    void aBadEventAddsNoColumnChoosesNoTypeAndCountsNoChange() {
        Receipt receipt = send("[{'region':'\\ud83d','junk':1,'n':'x','id':'anon'},[5],{'id':2,'n':3}]", SKIP);

        assertThat(Sender.columns(table)).containsExactly("id long", "region string", "n double");
        assertThat(receipt.replacedTexts()).isZero();
        assertThat(receipt.rejected())
                .extracting(RejectedEvent::line, RejectedEvent::index)
                .containsExactly(tuple(1L, 0L), tuple(1L, 1L));
    }

    @Test
    void norDoesOneThatOnlyANewColumnRefuses() {
        String events = "{'id':1,'at':'2027-01-05T10:00:00Z','n':9}{'id':2,'at':'never','n':'x','junk':1}";
        String options = SKIP + "&types=at:timestamptz";

        assertThat(EventRows.guess(Sender.post(Sender.bytes(events), "", options), Optional.empty(), _ -> {})
                        .schema()
                        .columns())
                .extracting(column -> column.name() + " " + column.type())
                .endsWith("at timestamptz", "n double");
        assertThat(send(events, options).rejected()).hasSize(1);
        assertThat(Sender.columns(table)).endsWith("at timestamptz", "n double");
    }

    @Test
    void recordsOfCsvAreSkippedForTheirValuesOrTheirWidth() {
        Receipt receipt = send("id,n\n1\n2,5\nx,6\nid,n\n4,n/a\n5,7,8\n6,9", SKIP);

        assertThat(Sender.rows(table)).containsExactly("2|null|5.0", "6|null|9.0");
        assertThat(receipt.rejected()).extracting(RejectedEvent::line).containsExactly(2L, 4L, 5L, 6L, 7L);
    }

    @Test
    void onlyBadEventsChangeNothing() {
        send("{'id':1}", "");

        Receipt receipt = send("{'id':2,'n':'x'}", SKIP + "&types=n:long");

        assertThat(receipt).extracting(Receipt::snapshotId, Receipt::rows).containsExactly(1L, 0L);
        assertThat(receipt.rejected()).hasSize(1);
        assertThat(Sender.columns(table)).containsExactly("id long", "region string");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "[{'id':1},\n{'id':2,\n{'id':3}]",
                "[\n{'id':1,\n{'id':3}]",
                "id,region\n1,'red\n2,27'",
                "id,region,n\n1,'red,1\n2,b,2\n3,c,27'",
                "id,price\n1,$5\n2,$6"
            })
    void doubtAboutTheWholeTextStillRefusesIt(String events) {
        sender.refuses(table, Sender.bytes(events), SKIP, "line ");
    }

    @Test
    void noBadEventGoesUnnamed() {
        String events = "{'id':1}" + "{'id':'x'}".repeat(10_000);

        sender.refuses(table, Sender.bytes(events + "{}"), SKIP, "field 'id'", "over 10000 events");

        assertThat(send(events, SKIP).rejected()).hasSize(10_000);
    }

    @Test
    void anEnvelopeGivesOnlyTheEventsOfTheNamedArray() {
        send(
                "{'context':{'batch':[{'id':9}]},'batch':[{'id':1},{'id':2}],'writeKey':'k'}\n{'batch':[{'id':3}]}",
                "events-path=batch");
        Receipt receipt =
                send("{'events':[{'id':9}],'data':{'events':[{},{'id':4}],'n':2}}", SKIP + "&events-path=data.events");

        assertThat(Sender.rows(table)).containsExactlyInAnyOrder("1|null", "2|null", "3|null", "4|null");
        assertThat(receipt.rejected()).extracting(RejectedEvent::index).containsExactly(0L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"{'id':1}", "[{'id':1}]", "{'batch':{'id':1}}", "{'batch':[{'id':1}]}{'id':2}"})
    void anEnvelopeWithoutTheNamedArrayIsRefused(String events) {
        sender.refuses(table, Sender.bytes(events), SKIP + "&events-path=batch", "events-path 'batch'");
    }

    @Test
    void aSkippedValueIsForgottenThoughTheReceiptStays() {
        var post = Sender.post(Sender.bytes("{'id':1}\n{'id':'zed'}"), "key", SKIP);
        Receipt first = sender.ingest.append(table.ref, post);
        assertThat(first.toString()).contains("zed");
        assertThat(sender.ingest.append(table.ref, post)).isEqualTo(first);

        sender.warehouse.collectForDays();

        Receipt later = sender.ingest.append(table.ref, post);
        assertThat(later.toString()).doesNotContain("zed");
        assertThat(later)
                .usingRecursiveComparison()
                .ignoringFields("rejected.message")
                .isEqualTo(first);
    }

    private Receipt send(String events, String options) {
        return sender.send(table, Sender.bytes(events), options);
    }
}

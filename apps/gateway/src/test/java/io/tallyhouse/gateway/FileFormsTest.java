package io.tallyhouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.MissingNode;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SingleValueParser;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Files go in as the specification or Iceberg's Java library writes them, and come out as that library reads them. */
class FileFormsTest extends GatewayTestBase {
    private int tables;

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            boolean      | true
            int          | -7
            long         | 1234567890123456
            float        | 1.5
            double       | 0.1
            decimal(9,2) | '-12.34'
            decimal(9,0) | '12'
            date         | '2027-01-05'
            time         | '10:15:30.000001'
            timestamp    | '2027-01-05T10:15:30'
            timestamptz  | '2027-01-05T10:15:30+00:00'
            string       | 'zürich'
            string       | '4142'
            uuid         | 'f79c3e09-677c-4bbd-a479-3f349cb785e7'
            fixed[2]     | '0AFF'
            binary       | '00FF10'
            """)
    void bothSpellingsOfABoundMeanTheSame(String typeName, String typed) {
        Type type = Types.fromPrimitiveString(typeName);
        ByteBuffer binary = Conversions.toByteBuffer(type, SingleValueParser.fromJson(type, json(typed)));
        TestTable typedTable = tableOf(type);
        TestTable hexTable = tableOf(type);
        Map<Integer, ByteBuffer> bounds = Map.of(1, Conversions.toByteBuffer(Types.LongType.get(), 3L), 2, binary);
        hexTable.file("a", "");
        DataFile file = DataFiles.builder(PartitionSpec.unpartitioned())
                .withPath(hexTable.uri("a"))
                .withFormat("parquet")
                .withFileSizeInBytes(TestTable.FILE_BYTES)
                .withMetrics(new Metrics(5L, null, null, Map.of(2, 1L), null, bounds, bounds))
                .build();

        typedTable
                .commit(typedTable.body("append", typedTable.file("a", bounds("1,2", "3," + typed, "3," + typed)), ""))
                .ok();
        hexTable.commit(hexTable.body("append", ContentFileParser.toJson(file, PartitionSpec.unpartitioned()), ""))
                .ok();

        for (TestTable each : List.of(typedTable, hexTable)) {
            ContentFile<?> listed = listed(each, "data-files", PartitionSpec.unpartitioned());
            assertThat(listed.lowerBounds()).isEqualTo(bounds);
            assertThat(listed.upperBounds()).isEqualTo(bounds);
            assertThat(each.get("/statistics").ok().at("/columns/1/lower-bound"))
                    .isEqualTo(typeName.equals("uuid") ? MissingNode.getInstance() : json(typed));
        }
        assertThat(hexTable.get("/statistics").ok().at("/columns/1/null-count").asLong())
                .isEqualTo(1);
        assertThat(typedTable.get("/statistics").ok().at("/columns/1").has("null-count"))
                .isFalse();
    }

    @Test
    void aBoundThatCouldBeEitherPrunesNothing() {
        table.commit(table.body("append", table.file("a", bounds("2", "'4142'", "'4143'")), ""))
                .ok();

        for (String value : List.of("4142", "AB")) {
            assertThat(table.files("filter=" + encode("{'type':'eq','term':'name','value':'" + value + "'}")))
                    .containsExactly("a");
        }
    }

    @ParameterizedTest
    @CsvSource({"1799164800000000,1799164800000000", "20270105,20270106"})
    void soDoesANumberInQuotesThatLooksLikeHex(String lower, String upper) {
        table.commit(table.body("append", table.file("a", bounds("1", "'" + lower + "'", "'" + upper + "'")), ""))
                .ok();

        assertThat(table.files("filter=" + encode("{'type':'eq','term':'id','value':" + lower + "}")))
                .containsExactly("a");
    }

    @Test
    void aCommitMaySayThatSuchBoundsAreHex() {
        String file = table.file("a", bounds("1", "'1100000000000000'", "'1200000000000000'"));
        table.commit(table.body("append", file, ",'hex-bounds':true")).ok();

        assertThat(table.files("filter=" + encode("{'type':'eq','term':'id','value':17}")))
                .containsExactly("a");
        assertThat(table.files("filter=" + encode("{'type':'eq','term':'id','value':19}")))
                .isEmpty();
    }

    @Test
    void boundsThatCannotBeRightAreRefused() {
        Map.of(
                        bounds("1", "9", "3"), "above its upper bound",
                        bounds("1", "1.5", "3"), "not of type long",
                        bounds("1", "'123'", "'456'"), "not of type long",
                        bounds("1", "'12'", "'34'"), "not a value of type long",
                        bounds("1,2", "'20270105','apple'", "'20270106','pear'"), "not of type long",
                        bounds("1,2", "'0A000000','apple'", "'0B000000','pear'"), "mix typed values with hex",
                        bounds("2", "1", "2"), "not of type string",
                        bounds("1,1", "1,1", "2,2"), "distinct")
                .forEach((bounds, cause) -> table.commit(table.body("append", table.file("a", bounds), ""))
                        .refused(400, cause));
    }

    @Test
    void statisticsLeaveOutTheNullsOfAFloatInAStruct() {
        TestTable nested = tableOf(Types.StructType.of(Types.NestedField.optional(3, "x", Types.DoubleType.get())));
        String counts = ",'null-value-counts':{'keys':[1,3],'values':[0,0]}";

        nested.commit(nested.body("append", nested.file("a", counts), "")).ok();

        assertThat(nested.get("/statistics").ok().get("columns"))
                .isEqualTo(json("[{'field-id':1,'name':'id','null-count':0},{'field-id':3,'name':'value.x'}]"));
    }

    @Test
    void aWholeOrInfiniteNumberIsAFloat() {
        TestTable floats = tableOf(Types.DoubleType.get());

        floats.commit(floats.body("append", floats.file("a", bounds("2", "2", "'Infinity'")), ""))
                .ok();

        assertThat(floats.get("/statistics").ok().at("/columns/0"))
                .isEqualTo(json("{'field-id':2,'name':'value','lower-bound':2.0,'upper-bound':'Infinity'}"));
    }

    @Test
    void partitionsPruneAndDeleteFilesKeepTheirFields() {
        Schema schema = schemaOf(Types.TimestampType.withZone());
        PartitionSpec spec =
                PartitionSpec.builderFor(schema).day("value").identity("id").build();
        TestTable daily = acme.table("daily", schema, spec, Map.of());
        String files = daily.file("a", "").replace("[]", "['2027-01-05',1]") + ","
                + daily.file("b", "").replace("[]", "[20824,null]");
        daily.commit(daily.body("append", files, "")).ok();
        daily.file("deletes", "");
        DeleteFile deletes = FileMetadata.deleteFileBuilder(spec)
                .ofEqualityDeletes(1)
                .withPath(daily.uri("deletes"))
                .withFormat("avro")
                .withPartitionPath("value_day=2027-01-05/id=1")
                .withFileSizeInBytes(TestTable.FILE_BYTES)
                .withRecordCount(1)
                .withSplitOffsets(List.of(4L))
                .withEncryptionKeyMetadata(ByteBuffer.wrap(new byte[] {-1}))
                .build();
        String posted = ContentFileParser.toJson(deletes, spec);

        daily.commit(daily.body("delete", posted, ",'read-snapshot-id':1")).ok();

        assertThat(daily.files(
                        "filter=" + encode("{'type':'gt-eq','term':'value','value':'2027-01-06T00:00:00+00:00'}")))
                .containsExactly("b");
        assertThat(ContentFileParser.toJson(listed(daily, "delete-files", spec), spec))
                .isEqualTo(posted);
        assertThat(daily.get("/files")
                        .ok()
                        .at("/delete-files/0/data-sequence-number")
                        .asLong())
                .isEqualTo(2);
        daily.commit(daily.body("append", daily.file("c", ""), "")).refused(400, "has 2 fields");
    }

    private static ContentFile<?> listed(TestTable of, String field, PartitionSpec spec) {
        return ContentFileParser.fromJson(of.get("/files").ok().get(field).get(0), spec);
    }

    private TestTable tableOf(Type type) {
        return acme.table("typed" + tables++, schemaOf(type), PartitionSpec.unpartitioned(), Map.of());
    }

    private static Schema schemaOf(Type type) {
        return new Schema(
                Types.NestedField.optional(1, "id", Types.LongType.get()),
                Types.NestedField.optional(2, "value", type));
    }

    private static String bounds(String keys, String lower, String upper) {
        return ",'lower-bounds':{'keys':[%s],'values':[%s]},'upper-bounds':{'keys':[%s],'values':[%s]}"
                .formatted(keys, lower, keys, upper);
    }
}

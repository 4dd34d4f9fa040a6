package io.tallyhouse.tests.sql;

import static io.tallyhouse.model.Failure.INVALID;
import static io.tallyhouse.model.Failure.UNSUPPORTED;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.backup.wire.StepRequest;
import io.tallyhouse.client.Commit;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TablePaths;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.util.UUIDUtil;
import org.junit.jupiter.api.Test;

/** A value never shows under another column, whatever ids its file has and whatever became of its column's name. */
class ColumnIdentityIT extends ColumnsTest {
    private static final String PEOPLE = "CREATE TABLE t (id BIGINT, city VARCHAR, note VARCHAR)" + UNCOMPACTED;
    private static final String OSLO = "1::BIGINT AS id, 'Oslo' AS city, 'secret' AS note";

    @Test
    void aFileWithoutIdsKeepsItsMeaningWhenItsNamesAreUsedAgain() {
        run(PEOPLE);
        add(OSLO, "");
        alter("RENAME city TO town", "DROP note", "ADD city VARCHAR", "ADD note VARCHAR");
        run("INSERT INTO t VALUES (2, 'Bergen', 'Rome', 'new')");
        assertEveryReaderGives("1|Oslo|null|null", "2|Bergen|Rome|new");
        assertThat(problems()).isEmpty();

        compact();
        assertThat(table("t").files().dataFiles()).hasSize(1);
        run("DELETE FROM t WHERE id = -1");
        assertEveryReaderGives("1|Oslo|null|null", "2|Bergen|Rome|new");
        assertRows("FROM t AT (VERSION => 1)", "1|Oslo|secret");
    }

    @Test
    void aNewFileNeedsAnIdForANameThatHasChangedHands() {
        run(PEOPLE);
        add(OSLO, "");
        DataFile late = uploadUnder(TablePaths.COMPACTED, "2::BIGINT AS id, 'Rome' AS city", "");
        alter("RENAME city TO town", "ADD City VARCHAR");

        assertFails(INVALID, "no field id for 'city'", () -> table("t").commit(Commit.append(List.of(late))));
        assertFails(INVALID, "no field id for 'city'", () -> add("2::BIGINT AS id, 'Rome' AS city", "id: 1"));
        add("3::BIGINT AS id, 'Bergen' AS town, 'Rome' AS City", "");
        add("4::BIGINT AS id, 'Paris' AS city", "id: 1, city: 2");
        assertEveryReaderGives("1|Oslo|secret|null", "3|Bergen|null|Rome", "4|Paris|null|null");
    }

    @Test
    void aMappingThatIsSetOnPurposeGivesANameToItsNewColumn() {
        run(PEOPLE);
        run("INSERT INTO t SELECT " + OSLO);
        alter("DROP note", "ADD note VARCHAR");
        assertFails(INVALID, "no field id for 'note'", () -> add("2::BIGINT AS id, 'new' AS note", ""));

        assertRefused(INVALID, "it is the name of field 2", "ALTER TABLE t " + mapping(1, "city"));
        assertRefused(INVALID, "does not have in that place", "ALTER TABLE t " + mapping(9, "other"));
        alter(mapping(4, "note"));
        add("2::BIGINT AS id, 'new' AS note", "");
        assertEveryReaderGives("1|Oslo|null", "2|null|new");
    }

    @Test
    void namesMeanNothingUntilTheFirstFile() {
        run(PEOPLE);
        alter("DROP note", "ADD note VARCHAR");
        add(OSLO, "");
        assertEveryReaderGives("1|Oslo|secret");
    }

    @Test
    void swappedNamesKeepTheirValuesWithAndWithoutIds() {
        run(PEOPLE);
        add(OSLO, "");
        add("2::BIGINT AS id, 'Rome' AS city, 'old' AS note", "id: 1, city: 2, note: 3");
        alter(
                "RENAME city TO spare",
                "RENAME note TO city",
                "RENAME spare TO note",
                "RESET ('schema.name-mapping.default')");
        run("INSERT INTO t (id, note, city) VALUES (3, 'Bergen', 'new')");

        assertEveryReaderGives("1|Oslo|secret", "2|Rome|old", "3|Bergen|new");
        assertFails(INVALID, "no field id for 'city'", () -> add(OSLO, ""));
    }

    @Test
    void fieldsInStructsListsAndMapsKeepTheirMeaningToo() {
        String row =
                "1::BIGINT AS id, {'a': 1, 'b': 2} AS s, [{'a': 3, 'b': 4}] AS l, MAP {'k': {'a': 5, 'b': 6}} AS m";
        run("CREATE TABLE t" + UNCOMPACTED + " AS SELECT " + row + " WHERE false");
        add(row, "");
        for (String struct : List.of("s", "l.element", "m.value")) {
            alter("RENAME %s.a TO c".formatted(struct), "ADD %s.a INTEGER".formatted(struct));
            alter("DROP %s.b".formatted(struct), "ADD %s.b INTEGER".formatted(struct));
        }
        String values =
                "SELECT s.c, s.a, s.b, l[1].c, l[1].a, l[1].b, m['k'].c, m['k'].a, m['k'].b FROM t WHERE id = 1";
        String record = "1|Record(1, null, null)|[Record(3, null, null)]|{k=Record(5, null, null)}";
        assertRows(values, "1|null|null|3|null|null|5|null|null");
        assertThat(clientRows()).containsExactly(record);
        assertThat(stockRows()).containsExactly(record);
        assertFails(INVALID, "no field id for 'a'", () -> add("[{'a': 3}] AS l", ""));

        compact();
        assertThat(table("t").files().dataFiles()).hasSize(1);
        assertRows(values, "1|null|null|3|null|null|5|null|null");
    }

    @Test
    void aRestoreMayCommitAFileThatOnlyEarlierReleasesAccepted() throws IOException {
        run("CREATE TABLE t (id BIGINT, city VARCHAR)" + UNCOMPACTED);
        DataFile old = upload("1::BIGINT AS id, 'Oslo' AS city", "id: 1");

        restore(old);

        assertRows("SELECT id FROM t", "1");
    }

    @Test
    void aFileHasIdsForAllItsColumnsOrForNone() {
        run("CREATE TABLE t (id BIGINT, s STRUCT(a INTEGER), city VARCHAR)" + UNCOMPACTED);
        String row = "1::BIGINT AS id, {'a': 7} AS s, 'Oslo' AS city";
        assertFails(INVALID, "has field ids, but none for 'id'", () -> add(row, "s: 2"));
        assertFails(INVALID, "has field ids, but none for 'a'", () -> add(row, "id: 1, s: 2, city: 3"));

        add(row, "");
        alter("RENAME city TO town", "RENAME s.a TO b");
        assertRows("SELECT id, s.b, town FROM t", "1|7|Oslo");
        assertThat(clientRows()).containsExactly("1|Record(7)|Oslo");

        compact();
        assertThat(stockRows()).contains("1|Record(7)|Oslo");
    }

    @Test
    void anEqualityDeleteWithoutIdsDeletesByTheColumnThatHadTheName() {
        run(PEOPLE);
        run("INSERT INTO t VALUES (1, 'Oslo', 'Rome'), (2, 'Rome', 'Oslo')");
        table("t").commit(Commit.delete(List.of(deleteByCity()), List.of()).onBase(1));
        alter("RENAME city TO town", "RENAME note TO city");
        assertRows("FROM t", "2|Rome|Oslo");
        assertThat(clientRows()).containsExactly("2|Rome|Oslo");

        Commit late = Commit.delete(List.of(deleteByCity()), List.of()).onBase(2);
        assertFails(INVALID, "no field id for 'city'", () -> table("t").commit(late));
    }

    @Test
    void aNameInAnotherCaseIsAnErrorUntilTheMappingSettlesIt() {
        run(PEOPLE);
        DataFile file = add("1::BIGINT AS id, 'Oslo' AS City, 'a' AS note", "");
        assertRefusedEverywhere(file, "the table's is spelled 'city'");

        alter(mapping(2, "City"));
        assertEveryReaderGives("1|Oslo|a");
        run("UPDATE t SET note = 'b'");
        assertEveryReaderGives("1|Oslo|b");
    }

    @Test
    void aFileThatWasNumberedForAnotherTableIsRefused() {
        run("CREATE TABLE t (id BIGINT)" + UNCOMPACTED);
        DataFile file = add("1::BIGINT AS id, 'a@b.c' AS email, 'NO' AS country", "id: 1, email: 3, country: 4");
        alter("ADD email VARCHAR", "ADD country VARCHAR");
        assertRefusedEverywhere(file, "'email' has the field id 3, but in the table that name is field 2");

        alter("RENAME email TO mail", "RENAME country TO land", "ADD age VARCHAR");
        assertRefusedEverywhere(file, "written for another table");
        compact();
        assertThat(table("t").files().paths()).hasSize(2).contains(file.location());
    }

    @Test
    void soIsItsCommitIfTheTableCanTellAlready() {
        run("CREATE TABLE t (email VARCHAR, country VARCHAR, s STRUCT(a INTEGER, b INTEGER))" + UNCOMPACTED);

        Map.of(
                        "email: 2, country: 1",
                        "'a@b.c' AS email, 'NO' AS country",
                        "email: 1, country: 9",
                        "'a@b.c' AS email, 'NO' AS country",
                        "s: {__duckdb_field_id: 3, a: 5}",
                        "{'a': 1} AS s",
                        "other: 4",
                        "7 AS other",
                        "EMAIL: 2",
                        "'x' AS EMAIL")
                .forEach((ids, row) -> assertFails(INVALID, "written for another table", () -> add(row, ids)));
    }

    @Test
    void aFilterDoesNotSkipSuchAFileByTheBoundsOfAnotherColumn() {
        run("CREATE TABLE t (id BIGINT)" + UNCOMPACTED);
        Map<Integer, ByteBuffer> bounds = Map.of(3, UTF_8.encode("a@b.c"), 4, UTF_8.encode("NO"));
        DataFile file = DataFiles.builder(table("t").spec())
                .copy(upload("1::BIGINT AS id, 'a@b.c' AS email, 'NO' AS country", "id: 1, email: 3, country: 4"))
                .withMetrics(new Metrics(1L, null, null, null, null, bounds, bounds))
                .build();
        table("t").commit(Commit.append(List.of(file)));
        alter("ADD email VARCHAR", "ADD country VARCHAR");

        assertRefused(UNSUPPORTED, "written for another table", "FROM t WHERE country = 'NO'");
    }

    @Test
    void soAreOtherFilesWhoseColumnsCannotBeTold() throws IOException {
        run("CREATE TABLE t (id BIGINT, s STRUCT(a INTEGER, b INTEGER), note VARCHAR)" + UNCOMPACTED);
        alter("RENAME note TO remark");
        List<List<String>> files = List.of(
                List.of("{'a': 1} AS s", "s: {__duckdb_field_id: 2, a: 5}", "that name is field 4"),
                List.of("1::BIGINT AS id, 7 AS other", "id: 1, other: 4", "in another place"),
                List.of("'x' AS ID", "ID: 3", "that name is field 1"),
                List.of("'x' AS note, 'y' AS remark", "", "are both field 3"),
                List.of("1 AS column0", "", "none of its columns"));
        for (List<String> each : files) {
            DataFile file = upload(each.get(0), each.get(1));
            restore(file);
            assertRefusedEverywhere(file, each.get(2));
            table("t")
                    .commit(Commit.delete(List.of(), List.of(file.location()))
                            .onBase(table("t").head().snapshotId()));
        }
        assertThat(problems()).isEmpty();
    }

    @Test
    void aPlainFileStillReadsOnceAnEventHasAddedAColumn() {
        run(PEOPLE);
        add("'secret' AS note, 'Oslo' AS city, 1::BIGINT AS id", "");
        table("t").events().post("{\"id\": 2, \"plan\": \"pro\"}");
        add("3::BIGINT AS id, 'free' AS plan", "");
        assertEveryReaderGives("1|Oslo|secret|null", "2|null|null|pro", "3|null|null|free");
    }

    @Test
    void aDroppedNameThatSpellsANestedOneLeavesTheMappingValid() {
        run("CREATE TABLE t" + UNCOMPACTED + " AS SELECT 1 AS id, 2 AS \"a.b\"");
        run("CREATE OR REPLACE TABLE t AS SELECT 1 AS id, {'b': 3} AS a");
        assertThat(stockRows()).containsExactly("1|Record(3)");
    }

    private void assertRefusedEverywhere(DataFile file, String reason) {
        assertRefused(UNSUPPORTED, reason, "FROM t");
        assertRefused(UNSUPPORTED, file.location(), "UPDATE t SET id = 5");
        assertThatThrownBy(this::clientRows).hasMessageContaining(reason);
        assertThat(problems()).singleElement().satisfies(problem -> {
            assertThat(problem.kind()).isEqualTo("WRONG_COLUMNS");
            assertThat(file.location()).endsWith(problem.subject());
            assertThat(problem.detail()).contains(reason);
        });
    }

    private DeleteFile deleteByCity() {
        DataFile file = upload("'Oslo' AS city", "");
        return FileMetadata.deleteFileBuilder(table("t").spec())
                .ofEqualityDeletes(2)
                .withPath(file.location())
                .withFormat(FileFormat.PARQUET)
                .withFileSizeInBytes(file.fileSizeInBytes())
                .withRecordCount(1)
                .build();
    }

    private static String mapping(int id, String name) {
        return "SET ('schema.name-mapping.default' = '[{\"field-id\": %d, \"names\": [\"%s\"]}]')".formatted(id, name);
    }

    /** Commits a file unchecked, as an earlier release did. */
    private void restore(DataFile old) throws IOException {
        SnapshotDraft.Builder batch = SnapshotDraft.newBuilder();
        FileEntry.Builder entry = batch.addAddBuilder()
                .setPath(old.location().substring(table("t").location().length() + 1))
                .setSizeBytes(old.fileSizeInBytes())
                .setRecordCount(1);
        String path = entry.getPath() + ".batch";
        table("t")
                .storage()
                .put(
                        table("t").location() + "/" + path,
                        Files.write(scratch.resolve("batch"), batch.build().toByteArray()));
        StepRequest.Builder step = StepRequest.newBuilder();
        step.getNewTableBuilder()
                .setTenant(tenant.name())
                .setTableUuid(table("t").uuid().toString())
                .setKey(RequestKey.newBuilder().setKey(UUIDUtil.generateUuidV7().toString()))
                .addBatches(path)
                .getCommitBuilder()
                .addSnapshotsBuilder();

        CLUSTER.admin().backupStep(step.build().toByteArray(), Duration.ZERO);
    }
}

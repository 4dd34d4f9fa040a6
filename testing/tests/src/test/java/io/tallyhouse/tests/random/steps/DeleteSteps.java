package io.tallyhouse.tests.random.steps;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.tallyhouse.tests.random.draw.Dice;
import io.tallyhouse.tests.random.draw.RowDraws;
import io.tallyhouse.tests.random.model.Column;
import io.tallyhouse.tests.random.model.EqualityDelete;
import io.tallyhouse.tests.random.model.Field;
import io.tallyhouse.tests.random.model.ModelFilter;
import io.tallyhouse.tests.random.model.Row;
import io.tallyhouse.tests.random.model.Times;
import io.tallyhouse.tests.random.model.Values;
import io.tallyhouse.tests.random.subject.DescribedFile;
import io.tallyhouse.tests.random.subject.FilesReply;
import io.tallyhouse.tests.random.subject.Subject;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Both kinds of delete file. */
record DeleteSteps(Subject subject, Dice dice, RowDraws rows) {
    /** A delete file that names its data file, or one for each partition. */
    void byPosition() {
        List<Row> doomed = dice.some(dice.between(1, 3), subject.contents().rows());
        boolean shareFiles = dice.oneIn(2);
        if (doomed.isEmpty()) {
            return;
        }
        List<Long> ids = Lists.transform(doomed, Row::id);
        subject.note("position delete of %s", ids);
        FilesReply listing = subject.list(ModelFilter.ALL);
        DeleteFiles files = new DeleteFiles(subject);
        List<JsonNode> written = listing.data().stream()
                .filter(file -> !positions(file, ids).isEmpty())
                .collect(Collectors.groupingBy(file -> shareFiles ? file.place() : file.path()))
                .values()
                .stream()
                .map(group -> files.positions(
                        DeleteFiles.Place.of(group.getFirst()),
                        new TreeMap<>(group.stream()
                                .collect(Collectors.toMap(DescribedFile::path, file -> positions(file, ids)))),
                        !shareFiles))
                .toList();
        Writes.attempt(
                subject,
                "position delete",
                doomed.stream()
                        .anyMatch(row ->
                                hasLostASource(listing, fileOf(listing, row).specId())),
                () -> files.commit("delete", listing, written),
                subject.contents().without(doomed));
    }

    /**
     * In one partition, or in all. Some keys come from other partitions, whose
     * rows must stay. So must a row with a deleted key that arrives in the same commit.
     */
    void byEquality() {
        List<Row> keys = dice.some(
                dice.between(1, 3),
                subject.contents().rows().stream()
                        .filter(row -> !Values.any(subject.schema(), row, Times::isEndOfDay))
                        .toList());
        if (keys.isEmpty()) {
            return;
        }
        EqualityDelete delete = new EqualityDelete(dice.some(dice.pick(List.of(1, 1, 2)), keyColumns()), keys);
        FilesReply listing = subject.list(ModelFilter.ALL);
        DeleteFiles.Place place =
                dice.oneIn(3) ? DeleteFiles.Place.EVERYWHERE : DeleteFiles.Place.of(fileOf(listing, keys.getFirst()));
        List<Row> added = dice.oneIn(3) ? List.of(keys.getFirst().with(Field.ID, rows.nextId())) : List.<Row>of();
        subject.note(
                "equality delete in %s by the %s of %s, adding the first again as %s",
                place, delete.columns(), Lists.transform(keys, Row::id), Lists.transform(added, Row::id));
        List<Row> doomed = listing.data().stream()
                .filter(file -> listing.isUnpartitioned(place.specId())
                        || DeleteFiles.Place.of(file).equals(place))
                .flatMap(file -> subject.files().rows(subject.contents(), file, List.of()).stream())
                .filter(delete::matches)
                .toList();
        Writes.attempt(
                subject,
                listing.isUnpartitioned(place.specId())
                        ? "equality delete everywhere"
                        : "equality delete in a partition",
                Writes.mayBeRefused(subject, added) || hasLostASource(listing, place.specId()),
                () -> commit(listing, place, delete, added),
                subject.contents().without(doomed).with(added));
    }

    private void commit(FilesReply listing, DeleteFiles.Place place, EqualityDelete delete, List<Row> added) {
        DeleteFiles files = new DeleteFiles(subject);
        List<JsonNode> written = new ArrayList<>(List.of(files.equalities(place, delete)));
        subject.table()
                .write(Inserts.records(subject, added))
                .forEach(file ->
                        written.add(DeleteFiles.describe(file, subject.table().spec())));
        files.commit(added.isEmpty() ? "delete" : "overwrite", listing, written);
    }

    /** Iceberg's specification allows no floating-point key. */
    private List<Column> keyColumns() {
        return subject.schema().columns().stream()
                .filter(column -> column.isSingle()
                        && !column.kind().isNested()
                        && !column.kind().isFloating())
                .toList();
    }

    private DescribedFile fileOf(FilesReply listing, Row row) {
        return listing.data().stream()
                .filter(file -> subject.files().ids(file).contains(row.id()))
                .findAny()
                .orElseThrow(() -> new IllegalStateException("no file holds the row " + row.id()));
    }

    /** A partition value has no type once its source is dropped, so no file can be added to that partition. */
    private boolean hasLostASource(FilesReply listing, int specId) {
        return listing.fieldsOf(specId)
                .valueStream()
                .anyMatch(field -> subject.partitioning(field).isEmpty());
    }

    private List<Integer> positions(DescribedFile data, List<Long> wanted) {
        List<Long> ids = subject.files().ids(data);
        return IntStream.range(0, ids.size())
                .filter(position -> wanted.contains(ids.get(position)))
                .boxed()
                .toList();
    }
}

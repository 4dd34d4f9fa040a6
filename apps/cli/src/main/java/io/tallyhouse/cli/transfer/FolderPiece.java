package io.tallyhouse.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Maps;
import com.google.common.collect.SetMultimap;
import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.data.parquet.RowReader;
import io.tallyhouse.model.Failure;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;

/**
 * A file in a folder of Parquet. Its columns are matched by name, whatever field ids it has.
 *
 * @param folders the values of the Hive columns
 */
record FolderPiece(SourceFooter footer, String version, Map<String, String> folders) implements ImportSource.Piece {
    /** Writers keep their markers, checksums and unfinished files under such names. S3 has markers for folders too. */
    private static final Pattern NOT_DATA = Pattern.compile("(^|/)(\\.[^/]*|_[^/=]*)(/|$)|(^|/|_\\$folder\\$)$");

    /** Such a folder also holds files whose rows have been deleted or replaced. */
    private static final Pattern TABLE_FORMAT =
            Pattern.compile("(^|/)(_delta_log|_spark_metadata|\\.hoodie)/|\\.metadata\\.json(\\.gz)?$");

    static ImportSource source(SourceFiles files, String location) {
        Set<String> listed = files.list(location);
        listed.stream()
                .filter(TABLE_FORMAT.asPredicate())
                .findFirst()
                .or(() -> logAbove(files, location, listed))
                .ifPresent(log -> {
                    throw Failure.INVALID.because(
                            "%s has a log that says which of its files count (%s); name an Iceberg table by its newest .metadata.json file, and export any other to plain Parquet first"
                                    .formatted(location, log));
                });
        List<String> paths = files.isFile(location, listed)
                ? List.of("")
                : listed.stream()
                        .filter(NOT_DATA.asPredicate().negate())
                        .map(path -> "/" + path)
                        .toList();
        checkArgument(!paths.isEmpty(), "there are no files in %s", location);
        List<FolderPiece> pieces = paths.stream()
                .gather(Gatherers.mapConcurrent(SourceFiles.LOOKUPS_AT_ONCE, path -> {
                    SourceFiles.Found found = files.find(location + path);
                    SourceFooter footer = SourceFooter.of(found.file());
                    return new FolderPiece(footer, found.version(), HiveColumns.of(location, path, footer.writer()));
                }))
                .toList();
        return new ImportSource(
                () -> spec(pieces),
                pieces.stream().filter(piece -> piece.footer.rows() > 0).toList());
    }

    /** A partition, or one file, has its table's log in a folder above it. So has whatever a link in the source leads to. */
    private static Optional<String> logAbove(SourceFiles files, String location, Set<String> listed) {
        String source = SourceFiles.withoutLinks(location) + "/";
        Stream<String> linked = listed.stream()
                .filter(NOT_DATA.asPredicate().negate())
                .map(path -> SourceFiles.withoutLinks(location + "/" + path))
                .filter(path -> !path.startsWith(source));
        return Stream.concat(Stream.of(source), linked)
                .flatMap(FolderPiece::placesOfLogs)
                .distinct()
                .filter(log -> files.listIfAllowed(log).stream()
                        .anyMatch(name -> TABLE_FORMAT.matcher(log + "/" + name).find()))
                .findFirst();
    }

    private static Stream<String> placesOfLogs(String path) {
        return IntStream.range(path.startsWith("s3://") ? "s3://".length() : 0, path.length() - 1)
                .filter(end -> path.charAt(end) == '/')
                .boxed()
                .flatMap(end -> Stream.of("_delta_log", "_spark_metadata", ".hoodie", "metadata")
                        .filter(log -> !log.equals("metadata") || path.startsWith("/data/", end))
                        .map(log -> path.substring(0, end + 1) + log));
    }

    /** Has the columns of all the files, and is partitioned as the folders are. */
    private static PartitionSpec spec(List<FolderPiece> pieces) {
        Types.StructType[] stored = {Types.StructType.of()};
        SetMultimap<String, String> folders = LinkedHashMultimap.create();
        for (FolderPiece piece : pieces) {
            piece.naming(() -> stored[0] = MergedTypes.merge(stored[0], piece.footer.types()));
            piece.folders.forEach(folders::put);
        }
        Map<String, Type> guessed = Maps.transformValues(
                Maps.filterKeys(folders.asMap(), name -> stored[0].field(name) == null), HiveColumns::guess);
        PartitionSpec.Builder spec =
                PartitionSpec.builderFor(MergedTypes.schema(MergedTypes.merge(stored[0], MergedTypes.struct(guessed))));
        folders.keySet().forEach(spec::identity);
        return spec.build();
    }

    /** Files of different names may be meant to have the same rows. */
    @Override
    public String fingerprint() {
        String location = footer.file().location();
        return ImportLog.digest(
                folders + location.substring(location.lastIndexOf('/')) + "\n" + footer.contentDigest());
    }

    @Override
    public void requireFit(Schema table) {
        footer.notes().requireDispensable(footer.columns()::containsField, name -> !folders.containsKey(name));
        for (Types.NestedField stored : footer.types().fields()) {
            Type wanted = column(table, stored.name()).type();
            checkArgument(
                    MergedTypes.fits(stored.type(), wanted),
                    "column '%s' holds %s in the file, and %s in the table",
                    stored.name(),
                    stored.type(),
                    wanted);
        }
        RowReader.requireReadable(TableColumns.identifyByName(footer.columns(), table), table);
        folders.forEach((name, text) -> {
            var _ = HiveColumns.value(column(table, name), text);
        });
    }

    @Override
    public boolean standsAlone() {
        return folders.isEmpty();
    }

    @Override
    public void forEachRow(Schema table, Consumer<StructLike> each) {
        Consumer<StructLike> completed = each;
        for (Map.Entry<String, String> folder : folders.entrySet()) {
            completed = completion(table, folder.getKey(), folder.getValue()).andThen(completed);
        }
        StoredRows.byName(footer, table).forEach(completed);
    }

    /** Readers disagree on which counts if both a file and its folder have a column, so the two must be the same. */
    private Consumer<StructLike> completion(Schema table, String name, String text) {
        Types.NestedField column = column(table, name);
        int position = table.columns().indexOf(column);
        Object value = HiveColumns.value(column, text);
        if (!footer.columns().containsField(name)) {
            return row -> row.set(position, value);
        }
        return row -> checkArgument(
                Objects.equals(value, row.get(position, Object.class)),
                "column '%s' has another value in the file than in the name of its folder",
                name);
    }

    private static Types.NestedField column(Schema table, String name) {
        Types.NestedField column = table.asStruct().field(name);
        checkArgument(column != null, "the table has no column '%s'; add it first", name);
        return column;
    }
}

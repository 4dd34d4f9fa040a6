package io.tallyhouse.client;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.data.deletes.RowSource;
import io.tallyhouse.data.deletes.ScanDeletes;
import io.tallyhouse.data.parquet.OtherFormat;
import io.tallyhouse.data.parquet.ParquetFile;
import io.tallyhouse.data.parquet.Records;
import io.tallyhouse.data.parquet.RowReader;
import io.tallyhouse.data.pruning.Filter;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.FileKind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Collections;
import java.util.Iterator;
import java.util.PrimitiveIterator;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.expressions.Expression;
import org.apache.iceberg.io.CloseableGroup;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.CloseableIterator;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Turns a listing into rows: by field id, without deleted rows, and filtered exactly. */
final class SnapshotRows<T> extends CloseableGroup implements CloseableIterable<T> {
    private final FileListing listing;
    private final Schema schema;
    private final Filter filter;
    private final Storage storage;
    private final Predicate<ListedFile> takes;
    private final BiFunction<Types.StructType, StructLike, T> form;

    SnapshotRows(
            FileListing listing,
            Expression filter,
            Storage storage,
            Predicate<ListedFile> takes,
            BiFunction<Types.StructType, StructLike, T> form) {
        this.takes = takes;
        this.form = form;
        this.listing = listing;
        this.schema = listing.schema();
        this.filter = Filter.of(schema, filter);
        this.storage = storage;
        HadoopClasses.initialize();
    }

    @Override
    public CloseableIterator<T> iterator() {
        Scan scan = new Scan();
        addCloseable(scan);
        return scan;
    }

    private final class Scan extends AbstractIterator<T> implements CloseableIterator<T> {
        private final Iterator<ListedFile> files = listing.iterator();
        private final RowReader reader = new RowReader(schema, listing.columns());
        private final ScanDeletes<ListedFile> deletes = new ScanDeletes<>(ListedFile::entry, this::read);
        private final Predicate<StructLike> matches = filter.rows();
        private final CloseableGroup open = new CloseableGroup() {};
        private Iterator<StructLike> rows = Collections.emptyIterator();
        private String location = "";

        @Override
        protected @Nullable T computeNext() {
            try {
                while (rows.hasNext() || openNext()) {
                    StructLike row = rows.next();
                    if (matches.test(Records.withText(schema.asStruct(), row))) {
                        return form.apply(schema.asStruct(), row);
                    }
                }
                close();
                return endOfData();
            } catch (IOException problem) {
                throw new UncheckedIOException("cannot read " + location, problem);
            } catch (IllegalArgumentException unfit) {
                throw Failure.UNSUPPORTED.because("cannot read %s: %s".formatted(location, unfit.getMessage()), unfit);
            }
        }

        @Override
        public void close() throws IOException {
            rows = Collections.emptyIterator();
            try (reader) {
                open.close();
            }
        }

        /** The listing gives every delete file before any data file. */
        private boolean openNext() throws IOException {
            while (!rows.hasNext() && files.hasNext()) {
                open.close();
                ListedFile file = files.next();
                if (file.entry().getKind() != FileKind.DATA) {
                    deletes.add(file.withoutStatistics());
                } else if (takes.test(file)) {
                    rows = rowsOf(file, deletes.in(file, file.file().location()));
                }
            }
            return rows.hasNext();
        }

        private Iterator<StructLike> rowsOf(ListedFile file, RoaringBitmap deleted) throws IOException {
            if (file.file().format() == FileFormat.PARQUET) {
                ParquetFile parquet = parquet(file);
                open.addCloseable(parquet);
                return parquet.rows(filter, deleted::contains);
            }
            CloseableIterable<StructLike> all =
                    new OtherFormat(file.entry(), file.spec(), content(file), schema).rows(schema);
            open.addCloseable(all);
            PrimitiveIterator.OfInt positions =
                    IntStream.range(0, Integer.MAX_VALUE).iterator();
            return Iterators.filter(all.iterator(), _ -> !deleted.contains(positions.nextInt()));
        }

        private void read(ListedFile file, Consumer<RowSource> reading) {
            if (file.file().format() != FileFormat.PARQUET) {
                reading.accept(new OtherFormat(file.entry(), file.spec(), content(file), schema));
                return;
            }
            try (ParquetFile parquet = parquet(file)) {
                reading.accept(parquet);
            } catch (IOException problem) {
                throw new UncheckedIOException("cannot read " + location, problem);
            }
        }

        private ParquetFile parquet(ListedFile file) throws IOException {
            return reader.open(file.entry(), file.spec(), content(file).newStream());
        }

        private InputFile content(ListedFile file) {
            location = file.file().location();
            return storage.open(location, file.file().fileSizeInBytes());
        }
    }
}

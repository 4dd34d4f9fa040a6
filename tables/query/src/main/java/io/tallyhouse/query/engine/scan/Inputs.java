package io.tallyhouse.query.engine.scan;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.client.storage.Storage;
import io.tallyhouse.data.columns.StoredColumn;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.child.InputRange;
import io.tallyhouse.query.engine.child.SparseInput;
import io.tallyhouse.query.engine.sandbox.Audience;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.SoftReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The files that one statement's child can see: links to those that it holds in the cache, and no others. */
final class Inputs implements AutoCloseable {
    private static final int FILES_AT_ONCE = 16;
    private static final int FOOTERS_AT_ONCE = 256;
    private static final Pattern INPUT =
            Pattern.compile(Sandbox.INPUTS + "/[-0-9a-f]{36}(" + Pattern.quote(SparseInput.SUFFIX) + ")?");

    /** A file in the child's directory. The lock of the inputs guards its count. */
    private static final class Link {
        final TableFile file;
        final CachedFile cached;
        final Storage storage;
        int holds;

        Link(TableFile file, CachedFile cached, Storage storage) {
            this.file = file;
            this.cached = cached;
            this.storage = storage;
        }
    }

    /** Files of one table that are held together. */
    final class Hold {
        private final PinnedTable table;
        private final List<TableFile> files;
        private final List<CachedFile> cached;
        private final boolean inPassing;
        private final List<TableFile> linked = new ArrayList<>();

        private Hold(PinnedTable table, List<TableFile> files, List<CachedFile> cached, boolean inPassing) {
            this.table = table;
            this.files = files;
            this.cached = cached;
            this.inPassing = inPassing;
        }

        /**
         * Brings the files in, and hands on the query that reads them.
         *
         * @param wanted as for {@link ReadQuery#of}
         * @return false if the files are too unlike each other to be read at once, and then they are let go
         */
        boolean read(Scan scan, IntPredicate wanted, List<ScanTask> tasks, Consumer<String> reader) {
            fetch();
            // One at a time, so that a statement takes one allowance however many threads it has.
            synchronized (writing) {
                try {
                    Allowance allowance = new Allowance();
                    reader.accept(ReadQuery.of(scan, wanted, !inPassing, tasks, layouts(allowance), allowance));
                    return true;
                } catch (Allowance.Exceeded _) {
                    withdraw(this);
                    return false;
                }
            }
        }

        private void fetch() {
            List<Integer> absent = IntStream.range(0, files.size())
                    .filter(index -> !cached.get(index).isFilled)
                    .boxed()
                    .toList();
            ParallelSteps.map(absent, FILES_AT_ONCE, index -> {
                downloads.fill(cached.get(index), files.get(index), table.storage());
                return index;
            });
            for (int index = 0; index < files.size(); index++) {
                // Or a file that is being made anew could be linked with its successor's map.
                cached.get(index).filling.lock();
                try {
                    link(this, files.get(index), cached.get(index));
                } finally {
                    cached.get(index).filling.unlock();
                }
            }
        }

        private Map<UUID, StoredColumn> layouts(Allowance allowance) {
            Map<UUID, StoredColumn> layouts = new HashMap<>();
            Set<StoredColumn> counted = Sets.newIdentityHashSet();
            BiConsumer<TableFile, StoredColumn> keep = (file, layout) -> {
                if (counted.add(layout)) {
                    Traverser.forTree(StoredColumn::children)
                            .breadthFirst(layout)
                            .forEach(column -> allowance.storedColumn(column.name()));
                }
                layouts.put(file.id(), layout);
            };
            IdentityHashMap<TableFile, CachedFile> unread = new IdentityHashMap<>();
            for (int index = 0; index < files.size(); index++) {
                StoredColumn known = cached.get(index).layout.get();
                if (known == null) {
                    unread.put(files.get(index), cached.get(index));
                } else {
                    keep.accept(files.get(index), known);
                }
            }
            for (List<TableFile> some : Iterables.partition(unread.keySet(), FOOTERS_AT_ONCE)) {
                FooterQuery.run(
                        some,
                        sandbox,
                        keep.andThen((file, layout) ->
                                Objects.requireNonNull(unread.get(file)).layout = new SoftReference<>(layout)));
            }
            return layouts;
        }

        private long eagerBytes() {
            return files.stream().mapToLong(TableFile::eagerBytes).sum();
        }

        private long sizeBytes() {
            return files.stream().mapToLong(TableFile::sizeBytes).sum();
        }
    }

    private final FileCache cache;
    private final Audience audience;
    private final Sandbox sandbox;
    private final Downloads downloads;
    private final Object writing = new Object();
    private final Set<Hold> holds = new HashSet<>();
    private final Map<String, Link> links = new HashMap<>();
    /** How much more of the cache the statement may take, so that one large scan does not push all else out. */
    private long shareBytes;

    private long passingBytes;
    private long filesRead;
    private long bytesRead;

    Inputs(FileCache cache, Audience audience, Sandbox sandbox, BooleanSupplier isCheapToRerun) {
        this.audience = audience;
        this.cache = cache;
        this.sandbox = sandbox;
        this.downloads = new Downloads(cache.fetchedBytes(), isCheapToRerun);
        this.shareBytes = cache.capacityBytes() / 2;
    }

    /** For the rest of the statement, if the cache has room. */
    synchronized Optional<Hold> tryHold(PinnedTable table, List<TableFile> files) {
        return cache.tryHold(audience, files, shareBytes).map(cached -> {
            shareBytes -= cache.chargedBytes(cached);
            return add(new Hold(table, files, cached, false));
        });
    }

    /** For one batch of a stream. What the cache has no room for counts as the statement's own disk. */
    synchronized Hold holdInPassing(PinnedTable table, List<TableFile> files) {
        Hold hold = add(new Hold(table, files, cache.hold(audience, files), true));
        passingBytes += hold.eagerBytes();
        if (passingBytes > sandbox.limits().diskBytes()) {
            throw Failure.TOO_LARGE.because("the files that are read at once take more than sql.disk-bytes");
        }
        return hold;
    }

    synchronized void release(Hold hold) {
        if (!holds.remove(hold)) {
            return;
        }
        passingBytes -= hold.inPassing ? hold.eagerBytes() : 0;
        try {
            for (TableFile file : hold.linked) {
                if (--Objects.requireNonNull(links.get(file.input())).holds == 0) {
                    links.remove(file.input());
                    for (Path path : withMap(file, sandbox.resolve(file.input()))) {
                        Files.deleteIfExists(path);
                    }
                }
            }
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        } finally {
            cache.release(hold.cached, cache.forgetBy(hold.table), hold.inPassing);
        }
    }

    /**
     * Fetches a range into its input, and then gives the child no bytes; or gives it the bytes, if the cache has no room.
     * It gives nothing for a range that is no part of a file that the statement holds.
     */
    void supply(InputRange range, Consumer<ByteString> child) throws IOException, InterruptedException {
        Link link = linkOf(range);
        if (link == null) {
            return;
        }
        // By the child's own link, since the cache may have had to make the file anew.
        Path input = sandbox.resolve(link.file.input());
        downloads.fetch(link.file, range.getOffset(), range.getLength(), link.storage, bytes -> {
            boolean isStored;
            link.cached.filling.lock();
            try {
                Optional<InputRange> missing = SparseInput.missing(input, range.getOffset(), bytes.length);
                isStored =
                        missing.isEmpty() || tryGrow(link.cached, missing.get().getLength());
                if (isStored && missing.isPresent()) {
                    Downloads.store(link.file, input, range.getOffset(), bytes);
                }
            } finally {
                link.cached.filling.unlock();
            }
            child.accept(isStored ? ByteString.empty() : UnsafeByteOperations.unsafeWrap(bytes));
        });
    }

    /** DuckDB names a file that it cannot read by the link. */
    synchronized String withLocations(String message) {
        return INPUT.matcher(message)
                .replaceAll(input -> Matcher.quoteReplacement(Optional.ofNullable(links.get(input.group()))
                        .map(link -> link.file.location())
                        .orElse(input.group())));
    }

    synchronized long filesRead() {
        return filesRead;
    }

    synchronized long bytesRead() {
        return bytesRead;
    }

    @Override
    public synchronized void close() {
        List.copyOf(holds).forEach(this::release);
    }

    private synchronized @Nullable Link linkOf(InputRange range) {
        Link link = links.get(Sandbox.INPUTS + "/" + range.getInput());
        boolean isSound = link != null
                && link.file.isSparse()
                && range.getOffset() >= 0
                && range.getOffset() < link.file.sizeBytes()
                && range.getLength() > 0
                && range.getLength() <= SparseInput.MAX_RANGE_BYTES
                && range.getOffset() % SparseInput.BLOCK_BYTES == 0
                && range.getLength() % SparseInput.BLOCK_BYTES == 0;
        return isSound ? link : null;
    }

    private synchronized boolean tryGrow(CachedFile cached, int bytes) {
        boolean hasGrown = cache.tryGrow(cached, bytes, shareBytes);
        shareBytes -= hasGrown ? bytes : 0;
        return hasGrown;
    }

    private static List<Path> withMap(TableFile file, Path path) {
        return file.isSparse() ? List.of(path, SparseInput.mapOf(path)) : List.of(path);
    }

    private synchronized void withdraw(Hold hold) {
        filesRead -= hold.files.size();
        bytesRead -= hold.sizeBytes();
        shareBytes += hold.inPassing ? 0 : cache.chargedBytes(hold.cached);
        release(hold);
    }

    private Hold add(Hold hold) {
        holds.add(hold);
        filesRead += hold.files.size();
        bytesRead += hold.sizeBytes();
        sandbox.forgetBy(cache.forgetBy(hold.table));
        return hold;
    }

    private synchronized void link(Hold hold, TableFile file, CachedFile cached) {
        try {
            if (!links.containsKey(file.input())) {
                Iterator<Path> inputs =
                        withMap(file, sandbox.resolve(file.input())).iterator();
                for (Path path : withMap(file, cached.path)) {
                    Files.createLink(inputs.next(), path);
                }
            }
        } catch (IOException problem) {
            // Someone may have cleared the cache's directory.
            cached.isFilled = false;
            RequestException failure =
                    Failure.UNAVAILABLE.because("the worker cannot use its cache: " + problem, problem);
            sandbox.kill(failure); // It may have a file without its map.
            throw failure;
        }
        links.computeIfAbsent(file.input(), _ -> new Link(file, cached, hold.table.storage())).holds++;
        hold.linked.add(file);
    }
}

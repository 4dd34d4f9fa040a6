package io.tallyhouse.query.engine.scan;

import com.google.common.collect.Iterables;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import io.tallyhouse.data.columns.StoredColumn;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.sandbox.Sandbox;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ref.SoftReference;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** The files that one statement's child can see: links to those that it holds in the cache, and no others. */
final class Inputs implements AutoCloseable {
    private static final int FILES_AT_ONCE = 8;
    private static final int FOOTERS_AT_ONCE = 256;
    private static final Pattern INPUT = Pattern.compile(Sandbox.INPUTS + "/[-0-9a-f]{36}");

    private record Link(String location, int holds) {}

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
                    reader.accept(ReadQuery.of(scan, wanted, tasks, layouts(allowance), allowance));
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
                link(this, files.get(index), cached.get(index));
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

        private long sizeBytes() {
            return files.stream().mapToLong(TableFile::sizeBytes).sum();
        }
    }

    private final FileCache cache;
    private final Sandbox sandbox;
    private final Downloads downloads = new Downloads();
    private final Object writing = new Object();
    private final Set<Hold> holds = new HashSet<>();
    private final Map<String, Link> links = new HashMap<>();
    private long passingBytes;
    private long filesRead;
    private long bytesRead;

    Inputs(FileCache cache, Sandbox sandbox) {
        this.cache = cache;
        this.sandbox = sandbox;
    }

    /** For the rest of the statement, if the cache has room. */
    synchronized Optional<Hold> tryHold(PinnedTable table, List<TableFile> files) {
        return cache.tryHold(files).map(cached -> add(new Hold(table, files, cached, false)));
    }

    /** For one batch of a stream. What the cache has no room for counts as the statement's own disk. */
    synchronized Hold holdInPassing(PinnedTable table, List<TableFile> files) {
        Hold hold = add(new Hold(table, files, cache.hold(files), true));
        passingBytes += hold.sizeBytes();
        if (passingBytes > sandbox.limits().diskBytes()) {
            throw Failure.TOO_LARGE.because("the files that are read at once take more than sql.disk-bytes");
        }
        return hold;
    }

    synchronized void release(Hold hold) {
        if (!holds.remove(hold)) {
            return;
        }
        passingBytes -= hold.inPassing ? hold.sizeBytes() : 0;
        try {
            for (TableFile file : hold.linked) {
                if (links.computeIfPresent(
                                file.input(),
                                (_, link) -> link.holds == 1 ? null : new Link(link.location, link.holds - 1))
                        == null) {
                    Files.deleteIfExists(sandbox.resolve(file.input()));
                }
            }
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        } finally {
            cache.release(hold.cached, cache.forgetBy(hold.table), hold.inPassing);
        }
    }

    /** DuckDB names a file that it cannot read by the link. */
    synchronized String withLocations(String message) {
        return INPUT.matcher(message)
                .replaceAll(input -> Matcher.quoteReplacement(
                        links.getOrDefault(input.group(), new Link(input.group(), 0)).location));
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

    private synchronized void withdraw(Hold hold) {
        filesRead -= hold.files.size();
        bytesRead -= hold.sizeBytes();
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
                Files.createLink(sandbox.resolve(file.input()), cached.path);
            }
        } catch (IOException problem) {
            // Someone may have cleared the cache's directory.
            cached.isFilled = false;
            throw Failure.UNAVAILABLE.because("the worker cannot use its cache: " + problem, problem);
        }
        links.merge(file.input(), new Link(file.location(), 1), (link, _) -> new Link(link.location, link.holds + 1));
        hold.linked.add(file);
    }
}

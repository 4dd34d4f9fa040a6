package io.tallyhouse.catalog.machine.files;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ScannedRow;
import io.tallyhouse.catalog.machine.rows.StepBudget;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.PathBlock;
import io.tallyhouse.catalog.protocol.tables.PathDirectory;
import io.tallyhouse.catalog.protocol.tables.PathRow;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds what a table knows of an object by its path. Most small files are forgotten within an hour or so, and a row for each
 * would cost more than all the rest of their lives. So the paths that are sealed together share a block, and one row has the
 * hashes of all the blocks' paths. Paths get rows of their own only when newer blocks have pushed theirs out.
 *
 * <p>A path is in exactly one place: the {@link OpenChunk}, a block, or its own row. This remembers what it has read, so it
 * serves one request.
 */
public final class PathIndex {
    private static final int MIN_BLOCK_PATHS = 8;

    /** Twice what a table that is compacted keeps under the default retention. */
    private static final int KEPT_PATHS = 2_048;

    private static final int KEPT_BLOCKS = 32;

    /** While tidying is this many times behind those, new paths get rows at once. So a block's number fits a byte. */
    private static final int MOST_OVER = 2;

    private static final int SPILLED_A_UNIT = 2;

    private final TableView table;

    /** By number, the blocks that were read: each path's encoded {@code PathRow}. */
    private final Map<Integer, SequencedMap<String, ByteString>> blocks = new HashMap<>();

    private final Set<Integer> changed = new HashSet<>();

    /** The hashes of a changed block may name more paths than it has, until it is saved. */
    private @Nullable PathDirectory directory;

    public PathIndex(TableView table) {
        this.table = table;
    }

    public @Nullable PathRow find(String path) {
        PathRow young = table.openChunk.findObject(path);
        if (young != null) {
            return young;
        }
        OptionalInt block = blockOf(path);
        return block.isEmpty()
                ? table.find(rowKey(path), PathRow.parser())
                : parse(Objects.requireNonNull(paths(block.getAsInt()).get(path)));
    }

    /** Up to {@code limit} of the paths after one, in the order of their bytes. */
    List<Map.Entry<String, PathRow>> page(String afterPath, int limit) {
        NavigableMap<byte[], Supplier<PathRow>> found = new TreeMap<>(Arrays::compareUnsigned);
        for (ScannedRow row : table.take(
                rowKey(afterPath).addByte(0).bytes(), table.key(RowKind.PATH).end(), limit)) {
            found.put(row.suffix(), () -> StoredMessages.parse(PathRow.parser(), row.value()));
        }
        table.openChunk.files().forEach(file -> found.put(file.path().getBytes(UTF_8), file::object));
        for (int block : directory().getBlocksList()) {
            paths(block).forEach((path, object) -> found.put(path.getBytes(UTF_8), () -> parse(object)));
        }
        return found.tailMap(afterPath.getBytes(UTF_8), false).entrySet().stream()
                .limit(limit)
                .map(each -> Map.entry(
                        new String(each.getKey(), UTF_8), each.getValue().get()))
                .toList();
    }

    /** Not for a path of the open chunk. */
    void put(TableEdit edit, String path, PathRow object) {
        takeOutOfBlock(path);
        edit.put(rowKey(path), object);
    }

    void delete(TableEdit edit, String path) {
        if (!takeOutOfBlock(path)) {
            edit.delete(rowKey(path));
        }
    }

    public void addAll(TableEdit edit, List<IncomingFile> files) {
        SequencedMap<String, ByteString> fresh = new LinkedHashMap<>();
        for (IncomingFile file : files) {
            if (file.isRevived()) {
                put(edit, file.path(), file.object());
            } else {
                fresh.put(file.path(), file.object().toByteString());
            }
        }
        if (fresh.size() < MIN_BLOCK_PATHS || isOver(MOST_OVER)) {
            fresh.forEach((path, object) -> edit.put(rowKey(path), object.toByteArray()));
            return;
        }
        int block = 0;
        while (directory().getBlocksList().contains(block)) {
            block++;
        }
        directory = directory().toBuilder().addBlocks(block).build();
        blocks.put(block, fresh);
        noteChange(block, fresh.size());
        save(edit);
        if (isOver(1)) {
            edit.tidySoon();
        }
    }

    /** Gives the paths of the oldest blocks rows of their own, while there are too many. */
    public void tidy(TableEdit edit, StepBudget budget) {
        while (!budget.isSpent()) {
            save(edit);
            if (!isOver(1)) {
                return;
            }
            int oldest = directory().getBlocks(0);
            SequencedMap<String, ByteString> paths = paths(oldest);
            int count = Math.min(paths.size(), budget.left() * SPILLED_A_UNIT);
            for (int each = 0; each < count; each++) {
                Map.Entry<String, ByteString> path = paths.pollFirstEntry();
                edit.put(rowKey(path.getKey()), path.getValue().toByteArray());
            }
            noteChange(oldest, -count);
            budget.spend(Math.ceilDiv(count, SPILLED_A_UNIT));
        }
    }

    /** Writes the blocks that have changed, each once. */
    public void save(TableEdit edit) {
        if (changed.isEmpty()) {
            return;
        }
        PathDirectory.Builder saved = PathDirectory.newBuilder()
                .setPathHashes(PathHashes.directoryWith(
                        directory().getPathHashes(),
                        Maps.asMap(changed, block -> paths(block).keySet())));
        for (int block : directory().getBlocksList()) {
            if (!changed.remove(block)) {
                saved.addBlocks(block);
            } else if (paths(block).isEmpty()) {
                edit.delete(blockKey(block));
            } else {
                Map<String, ByteString> paths = paths(block);
                edit.put(
                        blockKey(block),
                        PathBlock.newBuilder()
                                .addAllPaths(paths.keySet())
                                .addAllObjects(paths.values())
                                .build());
                saved.addBlocks(block);
            }
        }
        directory = saved.build();
        if (saved.getBlocksCount() == 0) {
            edit.delete(edit.key(RowKind.PATH_DIRECTORY));
        } else {
            edit.put(edit.key(RowKind.PATH_DIRECTORY), directory);
        }
    }

    private boolean isOver(int times) {
        return table.row.getPathsInBlocks() > times * KEPT_PATHS || directory().getBlocksCount() > times * KEPT_BLOCKS;
    }

    private boolean takeOutOfBlock(String path) {
        OptionalInt block = blockOf(path);
        block.ifPresent(found -> {
            paths(found).remove(path);
            noteChange(found, -1);
        });
        return block.isPresent();
    }

    private void noteChange(int block, int pathsGained) {
        changed.add(block);
        table.row.setPathsInBlocks(table.row.getPathsInBlocks() + pathsGained);
    }

    private OptionalInt blockOf(String path) {
        return PathHashes.findBlock(
                directory().getPathHashes(), path, block -> paths(block).containsKey(path));
    }

    private PathDirectory directory() {
        if (directory == null) {
            directory = table.row.getPathsInBlocks() == 0
                    ? PathDirectory.getDefaultInstance()
                    : table.require(table.key(RowKind.PATH_DIRECTORY), PathDirectory.parser());
        }
        return directory;
    }

    private SequencedMap<String, ByteString> paths(int block) {
        return blocks.computeIfAbsent(block, _ -> {
            PathBlock row = table.require(blockKey(block), PathBlock.parser());
            SequencedMap<String, ByteString> paths = LinkedHashMap.newLinkedHashMap(row.getPathsCount());
            for (int index = 0; index < row.getPathsCount(); index++) {
                paths.put(row.getPaths(index), row.getObjects(index));
            }
            return paths;
        });
    }

    private static PathRow parse(ByteString object) {
        return StoredMessages.parse(PathRow.parser(), object);
    }

    private Key blockKey(int block) {
        return table.key(RowKind.PATH_BLOCK).addLong(block);
    }

    private Key rowKey(String path) {
        return table.key(RowKind.PATH).add(path);
    }
}

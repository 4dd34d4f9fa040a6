package io.tallyhouse.cli.transfer;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.model.Failure;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** What the imports of one source into one table have uploaded and committed. Each line is durable before it is used. */
final class ImportLog implements AutoCloseable {
    /**
     * A commit that is about to be sent, or has been.
     *
     * @param pieces the ids of the source's files that it holds
     * @param files as Iceberg's JSON, so that a resend has the same body
     * @param headBefore the table's snapshot before it was sent; null in the log of an earlier release
     * @param schemaId of a schema that has all its files' columns; likewise null there
     * @param marks of its source's files, for the snapshot's summary; likewise null there
     */
    record Attempt(
            UUID key,
            List<String> pieces,
            int specId,
            List<String> files,
            @Nullable Long headBefore,
            @Nullable Integer schemaId,
            @Nullable String marks) {}

    private final UUID table;
    private final Path path;
    private final RandomAccessFile file;
    private final Map<String, List<String>> uploaded = new HashMap<>();
    private final SetMultimap<String, Long> snapshotsByPiece = HashMultimap.create();
    private final Set<String> inDoubtElsewhere = new HashSet<>();
    private @Nullable Attempt inDoubt;

    ImportLog(Path directory, UUID table, String source) throws IOException {
        this.table = table;
        path = Files.createDirectories(directory).resolve(table + "-" + digest(source) + ".jsonl");
        file = new RandomAccessFile(path.toFile(), "rwd");
        try (FileChannel folder = FileChannel.open(directory)) {
            checkArgument(file.getChannel().tryLock() != null, "the same import is running in another process");
            folder.force(true);
            byte[] content = new byte[Math.toIntExact(file.length())];
            file.readFully(content);
            file.setLength(wholeLinesLength(content));
            recallAll(content);
        } catch (IOException | RuntimeException problem) {
            file.close();
            throw Failure.INVALID.because("cannot use %s: %s".formatted(path, problem.getMessage()), problem);
        }
    }

    Path path() {
        return path;
    }

    static String digest(String text) {
        return Hashing.murmur3_128().hashString(text, UTF_8).toString();
    }

    /** The files that a batch has become, if it has been uploaded since the last commit. */
    synchronized Optional<List<String>> uploaded(String batch) {
        return Optional.ofNullable(uploaded.get(batch));
    }

    synchronized Set<Long> snapshotsWith(String piece) {
        return Set.copyOf(snapshotsByPiece.get(piece));
    }

    synchronized boolean hasSnapshot(long snapshotId) {
        return snapshotsByPiece.containsValue(snapshotId);
    }

    synchronized Optional<Attempt> inDoubt() {
        return Optional.ofNullable(inDoubt);
    }

    /** Whether an import from another source, such as a folder inside this one, may have committed the piece. */
    boolean isInDoubtElsewhere(String piece) {
        return inDoubtElsewhere.contains(piece);
    }

    void addUpload(String batch, List<String> files) {
        append(Map.of("batch", batch, "files", files));
    }

    void addAttempt(Attempt attempt) {
        append(Map.of("attempt", attempt));
    }

    void addSuccess(long snapshotId) {
        append(Map.of("snapshot-id", snapshotId));
    }

    /** Gives up the attempt, but keeps its uploads. */
    void addConflict() {
        append(Map.of("conflict", true));
    }

    /** Gives up the attempt and its uploads, which may be too old to commit. */
    void addFailure() {
        append(Map.of("failed", true));
    }

    @Override
    public void close() throws IOException {
        file.close();
    }

    private synchronized void append(Map<String, Object> fields) {
        JsonNode line = RestJson.MAPPER.valueToTree(fields);
        try {
            file.write((line + "\n").getBytes(UTF_8));
        } catch (IOException problem) {
            throw new UncheckedIOException("cannot save the import's progress: " + problem.getMessage(), problem);
        }
        recall(line);
    }

    /** Reads what the table's imports from other sources have done until now. */
    synchronized void recallOtherSources() {
        Attempt own = inDoubt;
        Map<String, List<String>> ownUploads = Map.copyOf(uploaded);
        try (DirectoryStream<Path> logs =
                Files.newDirectoryStream(path.toAbsolutePath().getParent(), table + "-*.jsonl")) {
            for (Path other : logs) {
                if (!other.getFileName().equals(path.getFileName())) {
                    inDoubt = null;
                    recallAll(Files.readAllBytes(other));
                    inDoubt().ifPresent(attempt -> inDoubtElsewhere.addAll(attempt.pieces()));
                }
            }
        } catch (IOException problem) {
            throw new UncheckedIOException("cannot read the other imports' progress: " + problem.getMessage(), problem);
        }
        inDoubt = own;
        uploaded.clear();
        uploaded.putAll(ownUploads);
    }

    private void recallAll(byte[] content) throws IOException {
        for (String line :
                new String(content, 0, wholeLinesLength(content), UTF_8).lines().toList()) {
            recall(RestJson.MAPPER.readTree(line));
        }
    }

    /** A crash may have cut the last line short. */
    private static int wholeLinesLength(byte[] content) {
        return Bytes.lastIndexOf(content, (byte) '\n') + 1;
    }

    private void recall(JsonNode line) {
        if (line.has("batch")) {
            uploaded.put(line.required("batch").asText(), List.of(RestJson.as(String[].class, line.required("files"))));
        } else if (line.has("attempt")) {
            inDoubt = RestJson.as(Attempt.class, line.required("attempt"));
        } else if (line.has("conflict")) {
            inDoubt = null;
        } else {
            if (line.has("snapshot-id")) {
                requireNonNull(inDoubt)
                        .pieces()
                        .forEach(piece -> snapshotsByPiece.put(
                                piece, line.required("snapshot-id").asLong()));
            }
            inDoubt = null;
            uploaded.clear();
        }
    }
}

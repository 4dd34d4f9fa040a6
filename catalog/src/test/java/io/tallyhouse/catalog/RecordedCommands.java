package io.tallyhouse.catalog;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import io.tallyhouse.replication.CommandTape.Step;
import io.tallyhouse.replication.MemoryRows;
import io.tallyhouse.replication.StateMachine;
import io.tallyhouse.replication.WritableRows;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Supplier;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/** Histories of one shard, with a digest of its rows after each step. It knows nothing of the catalog but its bytes. */
final class RecordedCommands {
    private static final Pattern REASON = Pattern.compile("([a-z]{1,15} ){3}");

    record Played(Step step, long digest) {}

    private RecordedCommands() {}

    static List<List<Played>> read(Path file) throws IOException {
        List<List<Played>> histories = new ArrayList<>();
        try (DataInputStream in =
                new DataInputStream(new BufferedInputStream(new GZIPInputStream(Files.newInputStream(file))))) {
            for (int steps = in.readInt(); steps > 0; steps = in.readInt()) {
                List<Played> history = new ArrayList<>();
                while (history.size() < steps) {
                    history.add(new Played(Step.read(in), in.readLong()));
                }
                histories.add(history);
            }
        }
        return histories;
    }

    /** Takes the shortest tapes first, and each only as far as its last step that does something new. */
    static void keep(Path tapes, Supplier<StateMachine> machines, Path file) throws IOException {
        Set<List<Object>> seen = new HashSet<>();
        try (Stream<Path> listed = Files.list(tapes);
                DataOutputStream out = new DataOutputStream(new GZIPOutputStream(Files.newOutputStream(file)))) {
            for (Path tape : listed.sorted(
                            Comparator.comparing(each -> each.toFile().length()))
                    .toList()) {
                List<Played> history = novelPart(tape, machines.get(), seen);
                if (!history.isEmpty()) {
                    out.writeInt(history.size());
                }
                for (Played played : history) {
                    played.step().write(out);
                    out.writeLong(played.digest());
                }
            }
            out.writeInt(0);
        }
    }

    /** The numbers of a message's fields, if it is one. */
    static Set<Integer> fields(ByteString message) {
        try {
            return UnknownFieldSet.parseFrom(message).asMap().keySet();
        } catch (InvalidProtocolBufferException other) {
            return Set.of();
        }
    }

    private static List<Played> novelPart(Path tape, StateMachine machine, Set<List<Object>> seen) throws IOException {
        List<Played> history = new ArrayList<>();
        int novel = 0;
        DigestedRows rows = new DigestedRows();
        try (DataInputStream in = new DataInputStream(new BufferedInputStream(Files.newInputStream(tape)))) {
            while (in.available() > 0) {
                Step step = Step.read(in);
                rows.written.clear();
                ByteString reply = step.play(machine, rows);
                history.add(new Played(step, rows.digest()));
                Set<Integer> kind = fields(
                        step.command().substring(Math.min(1, step.command().size())));
                List<Object> effects = new ArrayList<>(rows.written);
                effects.add(fields(reply));
                REASON.matcher(reply.toStringUtf8())
                        .results()
                        .map(MatchResult::group)
                        .findFirst()
                        .ifPresent(effects::add);
                if (seen.addAll(
                        effects.stream().map(effect -> List.of(kind, effect)).toList())) {
                    novel = history.size();
                }
            }
        } catch (IllegalArgumentException | IllegalStateException halted) {
            // Some tests send what no node would, to see a replica halt.
        }
        return history.subList(0, novel);
    }

    /** The digest depends on what the rows are, and not on how they came to be so. */
    static final class DigestedRows implements WritableRows {
        private final MemoryRows rows = new MemoryRows();
        private final Set<String> written = new TreeSet<>();
        private long digest;

        long digest() {
            return digest;
        }

        @Override
        public byte[] get(byte[] key) {
            return rows.get(key);
        }

        @Override
        public Cursor scan(byte[] from, byte[] to) {
            return rows.scan(from, to);
        }

        @Override
        public void put(byte[] key, byte[] value) {
            digest += hash(key, value) - hash(key, rows.get(key));
            rows.put(key, value);
            fields(ByteString.copyFrom(value)).forEach(field -> written.add(kindOf(key) + " has " + field));
        }

        @Override
        public void delete(byte[] key) {
            digest -= hash(key, rows.get(key));
            rows.delete(key);
            written.add(kindOf(key) + " is deleted");
        }

        /** A table's rows have their kind after its serial. */
        private static String kindOf(byte[] key) {
            return key.length > 13 && key[0] != BULKY && key[4] >= 0 && key[3] != 0 ? "table " + key[12] : "" + key[4];
        }

        private static long hash(byte[] key, byte[] value) {
            return value == null
                    ? 0
                    : Hashing.murmur3_128()
                            .newHasher()
                            .putInt(key.length)
                            .putBytes(key)
                            .putBytes(value)
                            .hash()
                            .asLong();
        }
    }
}

package io.tallyhouse.model.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What every {@link ObjectStore} does. Each test keeps to a prefix of its own, so tests may share a store. */
public abstract class ObjectStoreContract {
    private static final int LARGE = 5_000_001;

    private String prefix;

    protected abstract ObjectStore store();

    @BeforeEach
    void choosePrefix() {
        prefix = UUID.randomUUID() + "/";
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 5_000, 65_536, 65_537, 262_144, 262_145, 1 << 20, 2 << 20, LARGE})
    void readsBackWhatWasPut(int size) throws IOException {
        byte[] bytes = bytes(size, size);
        StoredObject object = put("a", bytes);

        assertThat(object.key()).isEqualTo(prefix + "a");
        assertThat(object.size()).isEqualTo(size);
        assertThat(object.writeId()).isNotZero();
        assertThat(object.crc32c()).isEqualTo(Hashing.crc32c().hashBytes(bytes).asInt());
        assertThat(store().stat(prefix + "a")).contains(object);
        assertThat(read(object, 0, size)).isEqualTo(bytes);
    }

    @Test
    void readsManyWritesInOrderAndOnlyThoseNamed() {
        List<SizedVersion> versions = new ArrayList<>();
        List<ByteString> contents = new ArrayList<>();
        for (int size : new int[] {5_000, 0, 65_536, 262_144, 1, 262_145, 65_537, 250_000, 250_001, 250_002, 7}) {
            StoredObject object = put("size " + size, bytes(size, size));
            versions.addAll(List.of(sized(object, size), sized(object, size)));
            contents.addAll(List.of(ByteString.copyFrom(bytes(size, size)), ByteString.copyFrom(bytes(size, size))));
        }
        StoredObject longer = store().stat(prefix + "size 65537").orElseThrow();

        assertThat(store().readAll(versions)).isEqualTo(contents);
        for (SizedVersion wrong : List.of(
                sized(longer, 65_536),
                sized(longer, 65_538),
                sized(longer, 0),
                new SizedVersion(longer.key(), longer.writeId() ^ 1, longer.size()),
                new SizedVersion(prefix + "absent", longer.writeId(), longer.size()))) {
            assertFails(Failure.NOT_FOUND, () -> store().readAll(List.of(versions.getFirst(), wrong)));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, 200_000, LARGE})
    void readsAnyRangeInsideAnObjectAndNoOther(int size) throws IOException {
        byte[] bytes = bytes(1, size);
        StoredObject object = put("a", bytes);
        Random random = new Random(size);
        for (int round = 0; round < 20; round++) {
            int from = random.nextInt(size + 1);
            int to = random.nextInt(from, size + 1);
            assertThat(read(object, from, to - from)).isEqualTo(Arrays.copyOfRange(bytes, from, to));
        }
        assertFails(Failure.INVALID, () -> read(object, 1, size));
        assertFails(Failure.INVALID, () -> read(object, -1, 1));
    }

    @ParameterizedTest
    @ValueSource(ints = {100, LARGE})
    void theSameBytesAgainGiveTheFirstObjectAndOtherBytesAreRefused(int size) throws IOException {
        StoredObject first = put("a", bytes(1, size));

        assertThat(put("a", bytes(1, size))).isEqualTo(first);
        assertFails(Failure.ALREADY_EXISTS, () -> put("a", bytes(2, size)));
        assertThat(read(first, 0, size)).isEqualTo(bytes(1, size));
    }

    @Test
    void otherBytesWithTheSameChecksumAreRefused() {
        byte[] other = {(byte) 0xF1, 0x76, (byte) 0xEC, 0x05, 0x01};
        assertThat(put("a", new byte[5]).crc32c())
                .isEqualTo(Hashing.crc32c().hashBytes(other).asInt());

        assertFails(Failure.ALREADY_EXISTS, () -> put("a", other));
    }

    @Test
    void exactlyOneOfRacingWritesWins() throws IOException {
        for (int round = 0; round < 20; round++) {
            String name = "race" + round;
            Map<Integer, Object> outcomes = new ConcurrentHashMap<>();
            try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
                IntStream.range(0, 4)
                        .forEach(racer -> threads.execute(() -> {
                            try {
                                outcomes.put(racer, put(name, bytes(racer, 1_000)));
                            } catch (RequestException refusal) {
                                outcomes.put(racer, refusal.failure());
                            }
                        }));
            }
            StoredObject winner = store().stat(prefix + name).orElseThrow();
            assertThat(outcomes.values())
                    .containsExactlyInAnyOrder(
                            winner, Failure.ALREADY_EXISTS, Failure.ALREADY_EXISTS, Failure.ALREADY_EXISTS);
            outcomes.values().removeIf(Failure.class::isInstance);
            assertThat(read(winner, 0, 1_000))
                    .isEqualTo(bytes(outcomes.keySet().iterator().next(), 1_000));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {100, LARGE})
    void aStreamThatFailsStoresNothing(int size) {
        IllegalStateException refusal = new IllegalStateException("wrong digest");
        IOException broken = new IOException("connection lost");

        assertThatThrownBy(() -> store().put(prefix + "a", failingAfter(size, refusal)))
                .isSameAs(refusal);
        assertThatThrownBy(() -> store().put(prefix + "a", failingAfter(size, broken)))
                .isInstanceOf(UncheckedIOException.class)
                .cause()
                .isSameAs(broken);
        assertThat(store().stat(prefix + "a")).isEmpty();
        assertThat(put("a", bytes(2, 10)).size()).isEqualTo(10);
    }

    @Test
    void refusesKeysOfABadLength() {
        String longest = "x".repeat(ObjectStore.MAX_KEY_BYTES - prefix.length());

        assertThat(put(longest, bytes(1, 1)).size()).isEqualTo(1);
        assertFails(Failure.INVALID, () -> put(longest + "x", bytes(1, 1)));
        assertFails(Failure.INVALID, () -> store().put("", InputStream.nullInputStream()));
        assertThat(store().stat(prefix + longest + "x")).isEmpty();
    }

    @Test
    void answersEachKeyInOrder() {
        StoredObject a = put("a", bytes(1, 1));
        StoredObject b = put("b", bytes(2, 2));

        assertThat(store().statAll(List.of(b.key(), prefix + "none", a.key(), b.key())))
                .containsExactly(Optional.of(b), Optional.empty(), Optional.of(a), Optional.of(b));
        assertThat(store().statAll(List.of())).isEmpty();
    }

    @Test
    void listsAPrefixInPagesInByteOrder() {
        // In UTF-16 order the last two would be swapped.
        List<StoredObject> expected = List.of("d/a", "d/a/b", "d/b", "d/z", "d/\uFFFD", "d/\uD83D\uDE00").stream()
                .map(name -> put(name, bytes(1, 10)))
                .toList();
        put("c", bytes(1, 10));
        put("d0", bytes(1, 10));

        List<StoredObject> listed = new ArrayList<>(store().list(prefix + "d/", "", 4));
        assertThat(listed).hasSize(4);
        listed.addAll(store().list(prefix + "d/", listed.getLast().key(), 4));
        assertThat(listed).isEqualTo(expected);
        assertThat(store().list(prefix + "d/", prefix + "e", 4)).isEmpty();
        assertThat(store().list(prefix.substring(0, 30), "", 100)).hasSize(8);
    }

    @ParameterizedTest
    @ValueSource(ints = {100, LARGE})
    void deletesOnlyTheNamedWrite(int size) throws IOException {
        StoredObject first = put("a", bytes(1, size));
        store().deleteAll(List.of(new ObjectVersion(first.key(), ~first.writeId()), new ObjectVersion(prefix, 1)));
        assertThat(store().stat(first.key())).contains(first);

        store().deleteAll(List.of(first.version()));
        assertThat(store().stat(first.key())).isEmpty();
        assertThat(store().list(prefix, "", 10)).isEmpty();
        assertFails(Failure.NOT_FOUND, () -> read(first, 0, size));

        StoredObject second = put("a", bytes(2, size));
        store().deleteAll(List.of(first.version()));
        assertThat(read(second, 0, size)).isEqualTo(bytes(2, size));
        assertFails(Failure.NOT_FOUND, () -> read(first, 0, size));
    }

    private StoredObject put(String name, byte[] bytes) {
        return store().put(prefix + name, new ByteArrayInputStream(bytes));
    }

    private byte[] read(StoredObject object, long offset, long length) throws IOException {
        try (InputStream content = store().read(object, offset, length)) {
            return content.readAllBytes();
        }
    }

    private static SizedVersion sized(StoredObject object, long size) {
        return new SizedVersion(object.key(), object.writeId(), size);
    }

    private static byte[] bytes(long seed, int size) {
        byte[] bytes = new byte[size];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }

    private static InputStream failingAfter(int size, Exception failure) {
        return new SequenceInputStream(new ByteArrayInputStream(bytes(1, size)), new InputStream() {
            @Override
            public int read() throws IOException {
                if (failure instanceof IOException checked) {
                    throw checked;
                }
                throw (RuntimeException) failure;
            }
        });
    }

    private static void assertFails(Failure expected, ThrowingCallable call) {
        assertThatThrownBy(call)
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.failure()).isEqualTo(expected));
    }
}

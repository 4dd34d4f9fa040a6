package io.tallyhouse.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.tallyhouse.store.disk.IndexDatabase.Edit;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class RedoEditsTest {
    private final Random random = new Random(1);
    private final RedoEdits edits = new RedoEdits(0);
    private final NavigableMap<byte[], Edit> model = new TreeMap<>(Arrays::compareUnsigned);

    @Test
    void itAgreesWithASortedMapWhileItGrows() {
        for (int step = 0; step < 60_000; step++) {
            add(new Edit(anyKey(), random.nextInt(3) == 0 ? null : anyValue()));
            byte[] key = anyKey();
            assertThat(text(edits.get(key, RedoEdits.hash(key)))).isEqualTo(text(model.get(key)));
            if (random.nextInt(200) == 0) {
                checkAScan();
            }
        }

        assertThat(edits.size()).isEqualTo(model.size());
        assertThat(ImmutableList.copyOf(edits.all()).stream()
                        .map(RedoEditsTest::text)
                        .toList())
                .isEqualTo(model.values().stream().map(RedoEditsTest::text).toList());
    }

    @Test
    void keysThatBeginAlikeOrEndInZerosComeInOrder() {
        for (int step = 0; step < 5_000; step++) {
            StringBuilder key = new StringBuilder("t/".repeat(10 * random.nextInt(3)));
            random.ints(random.nextInt(30), 0, 9).forEach(pick -> key.append("\0\0\0\0\0\0\0a\u00ff".charAt(pick)));
            add(new Edit(Section.ROWS.key(key.toString()), anyValue()));
        }

        List<byte[]> sorted = List.copyOf(model.keySet());
        assertThat(ImmutableList.copyOf(edits.all())).map(Edit::key).containsExactlyElementsOf(sorted);
        assertThat(ImmutableList.copyOf(edits.keysPut(Section.ROWS.key(), Section.ROWS.end())))
                .containsExactlyElementsOf(sorted);
    }

    private void add(Edit edit) {
        edits.add(edit);
        if (isPut(model.put(edit.key(), edit)) && !isPut(edit) && Section.isPutOnce(edit.key())) {
            model.remove(edit.key());
        }
    }

    private void checkAScan() {
        String prefix = "t/" + random.nextInt(100);
        byte[] from = Section.ROWS.key(prefix);
        byte[] to = Section.ROWS.key(prefix + "9");
        List<byte[]> keys = ImmutableList.copyOf(edits.keysPut(from, to));

        assertThat(keys).isSortedAccordingTo(Arrays::compareUnsigned);
        assertThat(keys.stream()
                        .map(model::get)
                        .filter(RedoEditsTest::isPut)
                        .distinct()
                        .toList())
                .isEqualTo(model.subMap(from, to).values().stream()
                        .filter(RedoEditsTest::isPut)
                        .toList());
    }

    private byte[] anyKey() {
        int number = random.nextInt(15_000);
        return random.nextBoolean() ? Section.ROWS.key("t/" + number) : Section.FEED.key(number);
    }

    private byte[] anyValue() {
        byte[] value = new byte[random.nextInt(5_000) == 0 ? 200_000 : random.nextInt(40)];
        random.nextBytes(value);
        return value;
    }

    private static boolean isPut(@Nullable Edit edit) {
        return edit != null && edit.value() != null;
    }

    private static String text(@Nullable Edit edit) {
        return edit == null ? "none" : Arrays.toString(edit.key()) + Arrays.hashCode(edit.value());
    }
}

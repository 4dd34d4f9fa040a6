package io.tallyhouse.s3;

import static io.tallyhouse.model.TableId.BUCKET;
import static io.tallyhouse.s3.Front.PREFIX;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

class ListingTest {
    private final WatchedStore store = new WatchedStore();

    @AutoClose
    private final Front front = new Front(store, Map.of());

    private List<String> listAll(String prefix, String delimiter, int pageSize) {
        List<String> names = new ArrayList<>();
        for (ListObjectsV2Response page : front.client.listObjectsV2Paginator(request -> request.bucket(BUCKET)
                .prefix(prefix)
                .delimiter(delimiter)
                .maxKeys(pageSize)
                .encodingType(EncodingType.URL))) {
            page.contents().forEach(object -> names.add(object.key()));
            page.commonPrefixes().forEach(directory -> names.add(directory.prefix()));
            assertThat(page.keyCount())
                    .isEqualTo(page.contents().size() + page.commonPrefixes().size())
                    .isLessThanOrEqualTo(pageSize);
        }
        return names;
    }

    @Test
    void agreesWithAPlainModel() {
        Random random = new Random(1);
        List<String> segments = List.of("a", "b c", "é+&", "re", "rendered", "uploads", "up", "z😀");
        Set<String> visible = new TreeSet<>();
        for (int count = 0; count < 300; count++) {
            String path = random.ints(1 + random.nextInt(3), 0, segments.size())
                    .mapToObj(segments::get)
                    .collect(Collectors.joining("/"));
            front.seed(PREFIX + path);
            front.seed(Front.OTHER_TENANTS_TABLE.keyPrefix() + path);
            if (!path.startsWith("uploads/") && !path.startsWith("rendered/")) {
                visible.add(PREFIX + path);
            }
        }
        for (String prefix : List.of(Front.TABLE.toString(), PREFIX, PREFIX + "up", PREFIX + "é+&/", PREFIX + "none")) {
            for (String delimiter : List.of("", "/", "e", "/a")) {
                List<String> expected = visible.stream()
                        .filter(key -> key.startsWith(prefix))
                        .map(key -> {
                            int found = delimiter.isEmpty() ? -1 : key.indexOf(delimiter, prefix.length());
                            return found < 0 ? key : key.substring(0, found + delimiter.length());
                        })
                        .distinct()
                        .toList();
                for (int pageSize : List.of(3, 40, 1000)) {
                    assertThat(listAll(prefix, delimiter, pageSize))
                            .as("%s by '%s'", prefix, delimiter)
                            .containsExactlyInAnyOrderElementsOf(expected);
                }
            }
        }
    }

    @Test
    void aPageCostsWhatItReturns() {
        for (String directory : List.of("data/", "metadata/", "uploads/")) {
            IntStream.range(0, 5_000).forEach(number -> front.seed(PREFIX + directory + number));
        }

        assertThat(listAll(PREFIX, "/", 1000)).containsExactly(PREFIX + "data/", PREFIX + "metadata/");
        assertThat(store.listedObjects).hasValueLessThan(100);
    }

    @Test
    void startsAfterAKeyAndNeverLeavesThePrefix() {
        List.of(PREFIX + "a", PREFIX + "b", Front.OTHER_TENANTS_TABLE.keyPrefix() + "c")
                .forEach(front::seed);
        Function<String, List<S3Object>> after = key -> front.client
                .listObjectsV2(request -> request.bucket(BUCKET).prefix(PREFIX).startAfter(key))
                .contents();

        assertThat(after.apply(PREFIX + "a")).extracting(S3Object::key).containsExactly(PREFIX + "b");
        assertThat(after.apply("0")).hasSize(2);
        assertThat(after.apply(Front.OTHER_TENANTS_TABLE.keyPrefix())).isEmpty();
    }
}

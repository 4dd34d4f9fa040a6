package io.tallyhouse.iceberg.render;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.apache.avro.Schema;
import org.apache.iceberg.GenericManifestFile;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.junit.jupiter.api.Test;

class ManifestTiersTest {
    private static final Schema AVRO_SCHEMA = AvroSchemaUtil.convert(ManifestFile.schema(), "manifest_file");
    private static final Map<Integer, RenderedManifest> RUNS = new HashMap<>();

    private List<Integer> sizes = List.of();
    private long rewrittenFiles;

    @Test
    void singleFilesEndUpInFewManifestsAndAreSeldomRewritten() {
        int most = 0;
        for (int commit = 0; commit < 50_000; commit++) {
            render(1);
            most = Math.max(most, sizes.size());
        }
        assertThat(most).isLessThanOrEqualTo(50_000 / ManifestTiers.FULL_FILES + 29);
        assertThat(rewrittenFiles).isLessThanOrEqualTo(4 * 50_000L);
    }

    @Test
    void commitsOfMixedSizesLeaveAtMostOneSmallManifestBetweenFullOnes() {
        Random random = new Random(1);
        long files = 0;
        for (int commit = 0; commit < 3000; commit++) {
            int added = 1 + random.nextInt(1 << random.nextInt(14));
            files += added;
            render(added);
            assertThat((long) sizes.size()).isLessThanOrEqualTo(2 * files / ManifestTiers.FULL_FILES + 30);
        }
        assertThat(sizes.stream().mapToLong(Integer::longValue).sum()).isEqualTo(files);
        assertThat(Collections.max(sizes)).isLessThan(8 * ManifestTiers.FULL_FILES);
        assertThat(rewrittenFiles).isLessThan(3 * files);
    }

    private void render(int addedFiles) {
        List<Integer> next = new ArrayList<>();
        for (List<RenderedManifest> group : ManifestTiers.plan(sizes.stream()
                .map(files -> RUNS.computeIfAbsent(files, ManifestTiersTest::run))
                .toList())) {
            int files =
                    group.stream().mapToInt(RenderedManifest::remainingFiles).sum();
            rewrittenFiles += group.size() > 1 ? files : 0;
            next.add(files);
        }
        next.add(addedFiles);
        sizes = next;
    }

    private static RenderedManifest run(int files) {
        GenericManifestFile manifest = new GenericManifestFile(AVRO_SCHEMA);
        manifest.put(AVRO_SCHEMA.getField("manifest_path").pos(), "m.avro");
        manifest.put(AVRO_SCHEMA.getField("manifest_length").pos(), 100L * files);
        manifest.put(AVRO_SCHEMA.getField("added_files_count").pos(), files);
        manifest.put(AVRO_SCHEMA.getField("existing_files_count").pos(), 0);
        return new RenderedManifest(manifest, new Shelf(ManifestContent.DATA, 0, 0), new Position(0, 0), Set.of());
    }
}

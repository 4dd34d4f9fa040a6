package io.tallyhouse.bench.scale;

import com.google.common.base.Preconditions;
import io.tallyhouse.cli.local.LocalCluster;
import java.io.File;
import java.io.IOException;

/** Makes a machine with memory to spare read rows from its disk, as one with a far larger catalog would. */
public final class PageCache {
    private PageCache() {}

    public static void evictRows(LocalCluster cluster) throws IOException, InterruptedException {
        for (File file : Census.rowFiles(cluster).toList()) {
            Process advice = new ProcessBuilder("dd", "if=" + file, "iflag=nocache", "count=0", "status=none")
                    .redirectError(ProcessBuilder.Redirect.DISCARD)
                    .start();
            Preconditions.checkState(advice.waitFor() == 0 || !file.exists(), "GNU dd could not evict %s", file);
        }
    }
}

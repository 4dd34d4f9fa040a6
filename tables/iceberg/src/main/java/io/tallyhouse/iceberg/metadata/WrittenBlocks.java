package io.tallyhouse.iceberg.metadata;

import com.google.common.cache.Cache;
import io.tallyhouse.runtime.scheduler.Scheduler;

/** The text of the blocks that compressed replies have shown, for the next reply to copy. */
public final class WrittenBlocks {
    private static final int OVERHEAD_BYTES = 200;

    enum Form {
        PLAIN,
        GUARDED,
        LOG
    }

    private record Key(long blockSerial, Form form, int edition) {}

    private final Cache<Key, DeflatedText> texts;

    public WrittenBlocks(long cacheBytes) {
        texts = RecentlyUsed.cache(cacheBytes, (Key _, DeflatedText text) -> OVERHEAD_BYTES + text.deflatedBytes());
    }

    /** @param writer writes the stretch's elements. A block is never last, so a comma follows each of its own */
    void write(MetadataText out, Form form, int edition, Stretch stretch, Runnable writer) {
        Scheduler.giveWay();
        PackedBlock block = stretch.block();
        if (block == null || !out.mayGzip()) {
            writer.run();
            return;
        }
        out.cut();
        Key key = new Key(block.serial, form, edition);
        DeflatedText known = texts.getIfPresent(key);
        if (known == null) {
            writer.run();
            texts.put(key, out.cut());
        } else {
            out.splice(known);
        }
    }
}

package io.tallyhouse.iceberg.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.util.Collection;

/** Writes a load's schemas. A table that gains columns often lists hundreds, which would be most of a compressed reply. */
final class SchemaTexts {
    /** Below this, zlib costs more than the bytes that it saves. */
    private static final int MANY_CHARS = 64 << 10;

    /** Each lasts as long as {@link DefinitionJson} keeps that very string. */
    private static final LoadingCache<String, DeflatedText> DEFLATED = Caffeine.newBuilder()
            .executor(Runnable::run)
            .weakKeys()
            .build(json -> DeflatedText.of(json.getBytes(UTF_8)));

    private SchemaTexts() {}

    static void write(Collection<String> schemas, MetadataText out) {
        boolean deflates =
                out.mayGzip() && schemas.stream().mapToLong(String::length).sum() > MANY_CHARS;
        int left = schemas.size();
        for (String json : schemas) {
            Scheduler.giveWay();
            if (deflates) {
                out.cut();
                out.splice(DEFLATED.get(json));
            } else {
                out.write(json.getBytes(UTF_8));
            }
            if (--left > 0) {
                out.write(',');
                out.endRecord();
            }
        }
    }
}

package io.tallyhouse.iceberg.metadata;

import com.google.common.cache.Cache;
import com.google.common.collect.Lists;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.Tables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** The JSON of schemas, specs and sort orders, which never change. */
public final class DefinitionJson {
    private record Key(TableEra era, DefinitionPart.Kind kind, int id) {}

    /** Schemas can be large, and a reply must fit in one message. */
    static final int SCHEMAS_A_READ = 8;

    private static final int ENTRY_BYTES = 200;

    private final Tables tables;
    private final Cache<Key, String> cache;

    public DefinitionJson(Tables tables, long cacheBytes) {
        this.tables = tables;
        this.cache = RecentlyUsed.cache(cacheBytes, (Key _, String json) -> ENTRY_BYTES + json.length());
    }

    void remember(TableEra era, DefinitionPart part) {
        cache.put(new Key(era, part.getKind(), part.getId()), part.getJson());
    }

    boolean hasSchema(TableEra era, int id) {
        return cache.getIfPresent(new Key(era, DefinitionPart.Kind.SCHEMA, id)) != null;
    }

    /** Those of the ids that exist, in order. */
    public NavigableMap<Integer, String> get(TableEra era, DefinitionPart.Kind kind, Collection<Integer> ids) {
        NavigableMap<Integer, String> found = new TreeMap<>();
        List<Integer> missing = new ArrayList<>();
        for (int id : ids) {
            String json = cache.getIfPresent(new Key(era, kind, id));
            if (json == null) {
                missing.add(id);
            } else {
                found.put(id, json);
            }
        }
        for (List<Integer> batch :
                Lists.partition(missing, kind == DefinitionPart.Kind.SCHEMA ? SCHEMAS_A_READ : 256)) {
            for (DefinitionPart part : tables.parts(era.table(), kind, batch)) {
                remember(era, part);
                found.put(part.getId(), part.getJson());
            }
        }
        return found;
    }
}

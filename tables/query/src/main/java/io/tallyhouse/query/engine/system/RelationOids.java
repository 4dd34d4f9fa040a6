package io.tallyhouse.query.engine.system;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import com.google.common.hash.Hashing;
import io.tallyhouse.model.Failure;
import io.tallyhouse.query.engine.system.TenantContents.Relation;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Numbers namespaces, tables and views. A tool asks for an oid in one query and uses it in the next, so it is a hash of the name. A query
 * that lists no others cannot know that two names share a hash, so neither of them has that number in a query that does.
 */
final class RelationOids {
    /** Lower ones are PostgreSQL's own. */
    private static final int FIRST_OID = 16_384;

    private final BiMap<Object, Integer> given = HashBiMap.create();
    private final Set<Long> contested = new HashSet<>();

    void noteAll(List<Relation> relations) {
        Set<Integer> seen = new HashSet<>();
        relations.stream()
                .map(RelationOids::hash)
                .filter(hash -> !seen.add(hash))
                .forEach(hash -> contested.add((long) hash));
        relations.forEach(this::of);
    }

    int of(Object named) {
        Integer known = given.get(named);
        if (known != null) {
            return known;
        }
        int oid = hash(named);
        while (given.containsValue(oid) || contested.contains((long) oid)) {
            oid++;
        }
        given.put(named, oid);
        return oid;
    }

    boolean has(Relation relation, long oid) {
        if (contested.contains(oid)) {
            throw Failure.UNSUPPORTED.because(
                    "two tables share the oid %d; ask for this one by its name".formatted(oid));
        }
        return of(relation) == oid;
    }

    private static int hash(Object named) {
        return FIRST_OID
                + (Hashing.murmur3_32_fixed()
                                .hashString(named.toString(), UTF_8)
                                .asInt()
                        >>> 2);
    }
}

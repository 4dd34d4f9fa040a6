package io.tallyhouse.query.engine.system;

import io.tallyhouse.query.engine.system.TenantContents.Relation;
import java.util.Set;
import java.util.function.BiPredicate;

/** A condition on the tables and views that some part of a query can be about. */
sealed interface Wanted {
    Wanted NONE = new Names(Set.of());

    /** @param hasOid whether a table or view has an oid */
    boolean allows(Relation relation, BiPredicate<Relation, Long> hasOid);

    record Names(Set<String> names) implements Wanted {
        @Override
        public boolean allows(Relation relation, BiPredicate<Relation, Long> hasOid) {
            return names.contains(relation.name().name());
        }
    }

    record Namespaces(Set<String> names) implements Wanted {
        @Override
        public boolean allows(Relation relation, BiPredicate<Relation, Long> hasOid) {
            return names.contains(relation.name().namespace().toString());
        }
    }

    record Oid(long oid) implements Wanted {
        @Override
        public boolean allows(Relation relation, BiPredicate<Relation, Long> hasOid) {
            return hasOid.test(relation, oid);
        }
    }

    /** A pattern of LIKE that has no backslash. Only what comes before its first % counts. */
    record NamesLike(String pattern) implements Wanted {
        @Override
        public boolean allows(Relation relation, BiPredicate<Relation, Long> hasOid) {
            int[] name = relation.name().name().codePoints().toArray();
            int at = 0;
            for (int sign : pattern.codePoints().toArray()) {
                if (sign == '%') {
                    return true;
                }
                if (at == name.length || (name[at++] != sign && sign != '_')) {
                    return false;
                }
            }
            return at == name.length;
        }
    }
}

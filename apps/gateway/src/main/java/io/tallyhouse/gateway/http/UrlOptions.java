package io.tallyhouse.gateway.http;

import com.google.common.base.CharMatcher;
import io.tallyhouse.model.Failure;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The options that one route takes in its URL. Many are guards, so one that is misspelt must not be passed over. They
 * are declared before the server starts.
 */
public final class UrlOptions {
    private static final CharMatcher SEPARATORS = CharMatcher.anyOf("-_. ");

    private final SortedSet<String> names = new TreeSet<>();
    private boolean refusesOthers;

    UrlOptions(boolean refusesOthers) {
        this.refusesOthers = refusesOthers;
    }

    public UrlOptions taking(String... more) {
        return taking(List.of(more));
    }

    public UrlOptions taking(Collection<String> more) {
        names.addAll(more);
        return this;
    }

    /** For a route of Iceberg's to which we have added a guard against loss. */
    public void refusingOthers() {
        refusesOthers = true;
    }

    /** For a route of Iceberg's, to which a later version of the specification may add options. */
    public void ignoringOthers() {
        refusesOthers = false;
    }

    public Set<String> names() {
        return Collections.unmodifiableSet(names);
    }

    void check(Set<String> given) {
        for (String name : given) {
            if (!names.contains(name) && (refusesOthers || isMisspelt(name))) {
                throw Failure.INVALID.because("unknown option %s in the URL; this route takes %s"
                        .formatted(name, names.isEmpty() ? "none" : String.join(", ", names)));
            }
        }
    }

    private boolean isMisspelt(String name) {
        String letters = SEPARATORS.removeFrom(name);
        return names.stream().map(SEPARATORS::removeFrom).anyMatch(letters::equalsIgnoreCase);
    }
}

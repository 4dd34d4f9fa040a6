package io.tallyhouse.model.access;

import com.google.common.base.Splitter;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.HeadOrBuilder;
import io.tallyhouse.model.catalog.TableName;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Narrows a credential's role to some namespaces and tables. A path is a namespace's levels, followed by a table's or
 * view's name if it means one. A grant covers its path and all below it.
 */
public record Grants(List<Entry> entries) {
    /** The role covers the whole tenant. */
    public static final Grants WHOLE_TENANT = new Grants(List.of());

    /** They travel in each access token, which must fit a header. */
    private static final int MAX_BYTES = 2048;

    private static final Pattern FORM = Pattern.compile("(read|append|write):(\\P{Cc}+)");

    private static final Pattern MISSPELLED = Pattern.compile("[,; ](read|append|write):|^[ \"]| $");

    /** One grant, written as in {@code read:marts}. */
    public record Entry(Privilege privilege, List<String> path) {
        @Override
        public String toString() {
            return privilege.key() + ":" + String.join(".", path);
        }
    }

    public static Grants parse(List<String> texts) {
        if (String.join(", ", texts).getBytes(StandardCharsets.UTF_8).length > MAX_BYTES) {
            throw Failure.TOO_LARGE.because("a credential's grants take at most 2 KiB; grant whole namespaces");
        }
        return new Grants(texts.stream().map(Grants::entry).toList());
    }

    public static List<String> path(TableName name) {
        return Stream.concat(name.getNamespaceList().stream(), Stream.of(name.getName()))
                .toList();
    }

    /** The name by which grants apply to a table, even one that is staged or dropped. */
    public static TableName nameOf(HeadOrBuilder head) {
        if (head.hasName()) {
            return head.getName();
        }
        return head.hasStagedName() ? head.getStagedName() : head.getDroppedName();
    }

    public List<String> texts() {
        return entries.stream().map(Entry::toString).toList();
    }

    public boolean isNarrowed() {
        return !entries.isEmpty();
    }

    /** Only for new grants, since stored ones must go on being read. */
    public void requirePlainNames() {
        for (Entry grant : entries) {
            if (grant.path().stream().anyMatch(MISSPELLED.asPredicate())) {
                throw Failure.INVALID.because(
                        "give each grant by itself, with no quotes or spaces around its names, not '%s'"
                                .formatted(grant));
            }
        }
    }

    public void requireWithin(TenantRole role) {
        if (isNarrowed() && role == TenantRole.ADMIN) {
            throw Failure.INVALID.because(
                    "an admin cannot have grants, since it could make itself a credential with none");
        }
        if (role == TenantRole.READ && entries.stream().anyMatch(grant -> grant.privilege() != Privilege.READ)) {
            throw Failure.INVALID.because("a grant to append or write needs the role write");
        }
    }

    public boolean allows(Privilege needed, List<String> path) {
        return !isNarrowed()
                || covering(path).anyMatch(grant -> grant.privilege().includes(needed));
    }

    public void require(Privilege needed, List<String> path) {
        if (!allows(needed, path)) {
            throw Failure.FORBIDDEN.because(
                    "this needs the grant %s, which the credential lacks".formatted(new Entry(needed, path)));
        }
    }

    public boolean allowsAny(Privilege needed) {
        return !isNarrowed()
                || entries.stream().anyMatch(grant -> grant.privilege().includes(needed));
    }

    /** Whether any grant covers it. */
    public boolean covers(List<String> path) {
        return !isNarrowed() || covering(path).findAny().isPresent();
    }

    /** Whether any grant covers it, or something in it. */
    public boolean shows(List<String> namespace) {
        return covers(namespace) || !namedIn(namespace).isEmpty();
    }

    /** Whether {@link #shows} would hold if letter case made no difference. */
    public boolean showsInAnyCase(List<String> path) {
        return folded().shows(folded(path));
    }

    public boolean coversInAnyCase(List<String> path) {
        return folded().covers(folded(path));
    }

    public boolean readsInAnyCase(List<String> path) {
        return folded().allows(Privilege.READ, folded(path));
    }

    /** The names in a namespace that have a grant, or lead to one. */
    public Set<String> namedIn(List<String> namespace) {
        return entries.stream()
                .map(Entry::path)
                .filter(path -> path.size() > namespace.size() && startsWith(path, namespace))
                .map(path -> path.get(namespace.size()))
                .collect(Collectors.toSet());
    }

    private Stream<Entry> covering(List<String> path) {
        return entries.stream().filter(grant -> startsWith(path, grant.path()));
    }

    private Grants folded() {
        return new Grants(entries.stream()
                .map(grant -> new Entry(grant.privilege(), folded(grant.path())))
                .toList());
    }

    private static List<String> folded(List<String> path) {
        return path.stream().map(part -> part.toLowerCase(Locale.ROOT)).toList();
    }

    private static boolean startsWith(List<String> path, List<String> start) {
        return path.size() >= start.size() && path.subList(0, start.size()).equals(start);
    }

    private static Entry entry(String text) {
        Matcher parts = FORM.matcher(text);
        List<String> path = Splitter.on('.').splitToList(parts.matches() ? parts.group(2) : "");
        if (path.contains("") || path.contains("*")) {
            throw Failure.INVALID.because(
                    "a grant is read, append or write with a namespace or table, as in read:marts or append:app.events, not '%s'"
                            .formatted(text));
        }
        return new Entry(Privilege.valueOf(parts.group(1).toUpperCase(Locale.ROOT)), path);
    }
}

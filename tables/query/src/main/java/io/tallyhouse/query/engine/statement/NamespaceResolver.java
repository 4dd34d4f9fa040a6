package io.tallyhouse.query.engine.statement;

import com.google.common.collect.ObjectArrays;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.Resend;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.Privilege;
import io.tallyhouse.query.engine.syntax.Name;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;

/** Tells which namespace a name means. A dot inside a quoted name parts two levels, unless a level has it in its name. */
final class NamespaceResolver {
    private final Tenant tenant;
    private final Grants grants;
    private final String tenantName;
    private final AtomicBoolean hasAsked;
    private final Map<List<String>, Namespace> meanings = new ConcurrentHashMap<>();
    private final Map<Namespace, Boolean> existing = new ConcurrentHashMap<>();

    NamespaceResolver(Tenant tenant, Grants grants) {
        this(tenant, grants, tenant.name(), new AtomicBoolean());
    }

    private NamespaceResolver(Tenant tenant, Grants grants, String tenantName, AtomicBoolean hasAsked) {
        this.hasAsked = hasAsked;
        this.grants = grants;
        this.tenant = tenant;
        this.tenantName = tenantName;
    }

    /** For a text that was written while the tenant had this name. Empty means its present one. */
    NamespaceResolver whenCalled(String name) {
        return name.isEmpty() || name.equals(tenantName) ? this : new NamespaceResolver(tenant, grants, name, hasAsked);
    }

    /** Whether a name's meaning has depended on what exists. */
    boolean hasAsked() {
        return hasAsked.get();
    }

    /** As written if that exists, and otherwise in lower case. The answer holds for the whole attempt. */
    Namespace spelled(Name name) {
        Namespace written = of(name.written());
        Namespace folded = of(name.folded());
        if (written.equals(folded) || !isKnown(written)) {
            return folded;
        }
        if (!grants.shows(List.of(written.levels()))) {
            throw hidden(name);
        }
        return written;
    }

    /** A table's or view's, in the order to try them. */
    List<TableIdentifier> spellings(Name name, Namespace home) {
        List<TableIdentifier> spellings = name.spellings(home, this::spelled);
        TableIdentifier first = spellings.getFirst();
        if (spellings.size() > 1
                && !grants.allows(
                        Privilege.READ,
                        List.of(ObjectArrays.concat(first.namespace().levels(), first.name())))
                && (exists(tenant.route(first)) || exists(ViewStatements.route(tenant, first)))) {
            throw hidden(name);
        }
        return spellings;
    }

    /** A read takes what is hidden for absent, and would go on to a meaning that the name has for nobody else. */
    private static RequestException hidden(Name name) {
        return Failure.FORBIDDEN.because(
                "the credential has no grant on %s as it is written; if you mean %s, write that"
                        .formatted(name, String.join(".", name.folded())));
    }

    Namespace of(List<String> parts) {
        return withoutTenant(
                parts.stream().anyMatch(part -> part.contains("."))
                        ? meanings.computeIfAbsent(parts, this::choose)
                        : Name.namespace(parts));
    }

    /**
     * Tools begin a name with its database, which is the tenant. A namespace of the tenant's name takes only those names that
     * would otherwise mean nothing, so no statement that works passes to another target when it is created or dropped.
     */
    private Namespace withoutTenant(Namespace full) {
        if (full.length() < 2 || !full.level(0).equalsIgnoreCase(tenantName)) {
            return full;
        }
        Namespace rest = Namespace.of(Arrays.copyOfRange(full.levels(), 1, full.length()));
        boolean isNested =
                !rest.level(0).equalsIgnoreCase(tenantName) && (isKnown(full.level(0)) || isKnown(tenantName));
        if (isNested ? isKnown(rest.level(0)) : isKnown(full)) {
            throw Failure.INVALID.because(
                    "%s could be a nested namespace or %s; write %s.%1$s or %2$s".formatted(full, rest, tenantName));
        }
        return isNested ? full : rest;
    }

    private boolean isKnown(String level) {
        return isKnown(Namespace.of(level));
    }

    private boolean isKnown(Namespace namespace) {
        return existing.computeIfAbsent(namespace, _ -> exists(tenant.route(namespace)));
    }

    private boolean exists(RoutePath route) {
        hasAsked.set(true);
        try {
            tenant.rest().send("HEAD", route, null, Resend.FREELY);
            return true;
        } catch (RequestException refused) {
            if (refused.failure().httpStatus() != Failure.NOT_FOUND.httpStatus()) {
                throw refused;
            }
            return false;
        }
    }

    private Namespace choose(List<String> parts) {
        Namespace nested = Name.namespace(parts);
        Namespace dotted = Namespace.of(parts.toArray(String[]::new));
        if (!existsIfLegal(dotted)) {
            return nested;
        }
        if (existsIfLegal(nested)) {
            throw Failure.INVALID.because(
                    "%s could be a nested namespace or one with a dot in its name, and both exist".formatted(dotted));
        }
        return dotted;
    }

    private boolean existsIfLegal(Namespace namespace) {
        try {
            return !namespace.isEmpty() && exists(tenant.route(namespace));
        } catch (RequestException refused) {
            if (refused.failure() != Failure.INVALID) {
                throw refused;
            }
            return false;
        }
    }
}

package io.tallyhouse.query.engine.system;

import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.query.engine.scan.ParallelSteps;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.view.SQLViewRepresentation;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewMetadataParser;

/** What a tenant has, as the statement's credential sees it through the ordinary routes. */
public record TenantContents(Tenant tenant) {
    /** A table or a view. */
    public record Relation(TableIdentifier name, boolean isView) {}

    static final int REQUESTS_AT_ONCE = 16;

    private static final Set<Failure> ABSENT =
            Set.of(Failure.NO_SUCH_TABLE, Failure.NO_SUCH_VIEW, Failure.NO_SUCH_NAMESPACE);

    /** At every depth, parents first. */
    public List<Namespace> namespacesBelow(Namespace top, int max) {
        List<Namespace> all = new ArrayList<>();
        AtomicInteger count = new AtomicInteger();
        for (List<Namespace> level = List.of(top); !level.isEmpty(); all.addAll(level)) {
            level = listEach(level, tenant::namespaces, count, max);
        }
        return all;
    }

    public List<Relation> relationsIn(List<Namespace> namespaces, int max) {
        return listEach(
                namespaces,
                namespace -> Stream.concat(
                        tenant.tables(namespace).map(name -> new Relation(name, false)),
                        tenant.views(namespace).map(name -> new Relation(name, true))),
                new AtomicInteger(),
                max);
    }

    /** Those that have one of these names in one of these namespaces. Empty if only a listing can tell. */
    Optional<List<Relation>> relationsNamed(List<Namespace> namespaces, Set<String> names) {
        List<TableIdentifier> candidates = namespaces.stream()
                .flatMap(namespace ->
                        names.stream().filter(name -> !name.isEmpty()).map(name -> TableIdentifier.of(namespace, name)))
                .toList();
        try {
            return Optional.of(ParallelSteps.map(candidates, REQUESTS_AT_ONCE, this::relation).stream()
                    .flatMap(Optional::stream)
                    .toList());
        } catch (RequestException refused) {
            if (refused.failure() != Failure.INVALID && refused.failure() != Failure.FORBIDDEN) {
                throw refused;
            }
            return Optional.empty();
        }
    }

    private Optional<Relation> relation(TableIdentifier name) {
        Relation view = new Relation(name, true);
        return tableSchema(name)
                .map(_ -> new Relation(name, false))
                .or(() -> unlessDropped(() -> view(view)).map(_ -> view));
    }

    public RoutePath route(Relation relation) {
        return tenant.route(relation.name().namespace())
                .to(relation.isView() ? "views" : "tables", relation.name().name());
    }

    /** None if it has been dropped since it was listed. */
    List<Types.NestedField> columns(Relation relation) {
        return (relation.isView() ? unlessDropped(() -> view(relation).schema()) : tableSchema(relation.name()))
                .map(Schema::columns)
                .orElse(List.of());
    }

    public Optional<Schema> tableSchema(TableIdentifier name) {
        return unlessDropped(() -> SchemaParser.fromJson(
                tenant.rest().get(tenant.route(name).to("head")).required("schema")));
    }

    Optional<String> comment(Relation relation) {
        return relation.isView()
                ? comment(route(relation), "/metadata")
                : comment(route(relation).to("properties"), "");
    }

    Optional<String> comment(Namespace namespace) {
        return comment(tenant.route(namespace), "");
    }

    Optional<String> definition(Relation view) {
        return unlessDropped(() -> view(view)).stream()
                .flatMap(found -> found.currentVersion().representations().stream())
                .flatMap(each -> each instanceof SQLViewRepresentation text ? Stream.of(text.sql()) : Stream.empty())
                .findFirst();
    }

    private Optional<String> comment(RoutePath route, String holder) {
        return unlessDropped(() -> tenant.rest().get(route))
                .map(reply -> reply.at(holder + "/properties/comment").textValue());
    }

    private ViewMetadata view(Relation view) {
        return ViewMetadataParser.fromJson(tenant.rest().get(route(view)).required("metadata"));
    }

    private static <T> List<T> listEach(
            List<Namespace> namespaces, Function<Namespace, Stream<T>> listing, AtomicInteger count, int max) {
        UnaryOperator<T> counted = item -> {
            if (count.incrementAndGet() > max) {
                throw Failure.TOO_LARGE.because(String.format(
                        Locale.ROOT,
                        "the statement takes in over %,d namespaces, or tables and views; use the API",
                        max));
            }
            return item;
        };
        return ParallelSteps.map(
                        namespaces,
                        REQUESTS_AT_ONCE,
                        namespace -> unlessDropped(() ->
                                        listing.apply(namespace).map(counted).toList())
                                .orElse(List.of()))
                .stream()
                .flatMap(List::stream)
                .toList();
    }

    /** Empty if the catalog has no such thing. */
    public static <T> Optional<T> unlessDropped(Supplier<T> lookUp) {
        try {
            return Optional.of(lookUp.get());
        } catch (RequestException failed) {
            if (ABSENT.contains(failed.failure())) {
                return Optional.empty();
            }
            throw failed;
        }
    }
}

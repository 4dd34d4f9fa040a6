package io.tallyhouse.catalog.home;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.TableName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Namespaces and names as two plain collections, with no protocol. */
record NameModel(Set<List<String>> namespaces, Map<TableName, Holder> holders) {
    /** @param request the number of the request that created it */
    record Holder(Kind kind, int request) {}

    sealed interface Change {}

    record CreateNamespace(List<String> levels) implements Change {}

    record DropNamespace(List<String> levels) implements Change {}

    record Create(Holder holder, TableName name, boolean staged) implements Change {}

    record Rename(Kind kind, TableName from, TableName to) implements Change {}

    record Drop(Kind kind, TableName name) implements Change {}

    Optional<Failure> refusal(Change change) {
        return switch (change) {
            case CreateNamespace(List<String> levels) ->
                missing(levels.subList(0, levels.size() - 1))
                        .or(() -> when(namespaces.contains(levels), Failure.ALREADY_EXISTS));
            case DropNamespace(List<String> levels) ->
                missing(levels).or(() -> when(hasContent(levels), Failure.NOT_EMPTY));
            case Create create -> unavailable(create.name());
            case Rename(Kind kind, TableName from, TableName to) ->
                missing(kind, from).or(() -> unavailable(to));
            case Drop(Kind kind, TableName name) -> missing(kind, name);
        };
    }

    NameModel after(Change change) {
        assertThat(refusal(change)).as("%s took effect in %s", change, this).isEmpty();
        NameModel next = new NameModel(new HashSet<>(namespaces), new HashMap<>(holders));
        switch (change) {
            case CreateNamespace(List<String> levels) -> next.namespaces.add(levels);
            case DropNamespace(List<String> levels) -> next.namespaces.remove(levels);
            case Create create -> next.holders.put(create.name(), create.holder());
            case Rename rename -> next.holders.put(rename.to(), next.holders.remove(rename.from()));
            case Drop drop -> next.holders.remove(drop.name());
        }
        return next;
    }

    List<String> list(Kind kind, List<String> namespace) {
        return holders.keySet().stream()
                .filter(name -> name.getNamespaceList().equals(namespace)
                        && holders.get(name).kind() == kind)
                .map(TableName::getName)
                .sorted()
                .toList();
    }

    private boolean hasContent(List<String> levels) {
        return holders.keySet().stream()
                        .anyMatch(name -> name.getNamespaceList().equals(levels))
                || namespaces.stream()
                        .anyMatch(child -> child.subList(0, child.size() - 1).equals(levels));
    }

    private Optional<Failure> unavailable(TableName name) {
        return missing(name.getNamespaceList()).or(() -> when(holders.containsKey(name), Failure.ALREADY_EXISTS));
    }

    private Optional<Failure> missing(List<String> levels) {
        return when(!levels.isEmpty() && !namespaces.contains(levels), Failure.NO_SUCH_NAMESPACE);
    }

    private Optional<Failure> missing(Kind kind, TableName name) {
        return when(
                !holders.containsKey(name) || holders.get(name).kind() != kind,
                kind == Kind.TABLE ? Failure.NO_SUCH_TABLE : Failure.NO_SUCH_VIEW);
    }

    private static Optional<Failure> when(boolean condition, Failure failure) {
        return condition ? Optional.of(failure) : Optional.empty();
    }
}

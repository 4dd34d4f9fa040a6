package io.tallyhouse.tests;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The poms allow any transitive dependency, so this is what holds the modules to their layers. */
class LayeringTest {
    private static final String ROOT = "io.tallyhouse.";

    /** Every module may also use {@code model}. */
    private static final Map<String, List<String>> MAY_USE = Map.ofEntries(
            entry("model", List.of()),
            entry("data", List.of()),
            entry("transport", List.of()),
            entry("replication", List.of("transport")),
            entry("cluster", List.of("transport", "replication")),
            entry("admission", List.of("transport", "replication")),
            entry("catalog", List.of("data", "replication")),
            entry("store", List.of("admission", "transport", "cluster")),
            entry("iceberg", List.of("data")),
            entry("gateway", List.of("data", "admission", "transport", "replication", "cluster", "catalog", "iceberg")),
            entry("client", List.of("data")),
            entry("worker", List.of("data", "client")),
            entry("query", List.of("data", "client", "catalog")),
            entry(
                    "node",
                    List.of(
                            "data",
                            "admission",
                            "transport",
                            "replication",
                            "cluster",
                            "catalog",
                            "store",
                            "iceberg",
                            "gateway",
                            "client",
                            "worker",
                            "query")),
            entry("bench", List.of("data", "transport", "replication", "cluster", "catalog", "client", "node")));

    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.tallyhouse");

    @Test
    void modulesUseOnlyThoseBelowThem() {
        assertThat(PRODUCT.stream().map(LayeringTest::module).distinct())
                .contains("model", "node")
                .isSubsetOf(MAY_USE.keySet());
        assertThat(PRODUCT.stream()
                        .flatMap(type -> type.getDirectDependenciesFromSelf().stream())
                        .filter(LayeringTest::isForbidden)
                        .map(Dependency::getDescription))
                .isEmpty();
    }

    @Test
    void modulesFormNoCycle() {
        slices().matching(ROOT + "(*)..").should().beFreeOfCycles().check(PRODUCT);
    }

    private static boolean isForbidden(Dependency dependency) {
        JavaClass target = dependency.getTargetClass().getBaseComponentType();
        if (!target.getName().startsWith(ROOT)) {
            return false;
        }
        String from = module(dependency.getOriginClass());
        String to = module(target);
        return !to.equals(from) && !to.equals("model") && !MAY_USE.get(from).contains(to);
    }

    private static String module(JavaClass type) {
        return type.getName().substring(ROOT.length(), type.getName().indexOf('.', ROOT.length()));
    }
}

package io.tallyhouse.tests;

import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Map.entry;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The poms allow any transitive dependency, so this is what holds the modules to their layers. */
class LayeringTest {
    private static final String ROOT = "io.tallyhouse.";

    /** Every module may also use {@code model}. */
    private static final Map<String, List<String>> MAY_USE = Map.ofEntries(
            entry("model", List.of()),
            entry("runtime", List.of()),
            entry("data", List.of("runtime")),
            entry("transport", List.of("runtime")),
            entry("http", List.of("runtime", "transport")),
            entry("replication", List.of("runtime", "transport")),
            entry("membership", List.of("runtime", "transport", "replication")),
            entry("admission", List.of("runtime", "transport", "replication")),
            entry("catalog", List.of("runtime", "data", "replication")),
            entry("store", List.of("runtime", "transport", "membership")),
            entry("s3", List.of("runtime", "transport", "http", "admission")),
            entry("iceberg", List.of("runtime", "data")),
            entry("ingest", List.of("runtime", "data")),
            entry("maintenance", List.of("runtime", "data")),
            entry("client", List.of("data")),
            entry("postgres", List.of("runtime", "transport", "client", "query")),
            entry("query", List.of("runtime", "data", "client", "catalog")),
            entry(
                    "gateway",
                    List.of(
                            "runtime",
                            "data",
                            "admission",
                            "transport",
                            "http",
                            "replication",
                            "membership",
                            "catalog",
                            "iceberg")),
            entry(
                    "server",
                    List.of(
                            "runtime",
                            "data",
                            "admission",
                            "transport",
                            "http",
                            "replication",
                            "membership",
                            "catalog",
                            "store",
                            "s3",
                            "iceberg",
                            "ingest",
                            "maintenance",
                            "query",
                            "gateway",
                            "backup",
                            "postgres",
                            "client")),
            entry("backup", List.of("runtime", "data", "replication", "membership", "catalog", "store", "client")),
            entry(
                    "cli",
                    List.of(
                            "backup",
                            "runtime",
                            "data",
                            "transport",
                            "membership",
                            "ingest",
                            "query",
                            "client",
                            "server")),
            entry(
                    "bench",
                    List.of(
                            "runtime",
                            "data",
                            "transport",
                            "replication",
                            "membership",
                            "catalog",
                            "client",
                            "server",
                            "cli")),
            entry("harness", List.of("runtime", "data", "membership", "client", "server", "cli")),
            entry("torture", List.of("data", "client", "backup", "server", "cli", "bench")));

    private static final JavaClasses PRODUCT = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .importPackages("io.tallyhouse");

    @Test
    void modulesUseOnlyThoseBelowThem() {
        assertThat(PRODUCT.stream().map(LayeringTest::module).distinct())
                .contains("model", "server")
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

    @Test
    void noPackageIsCrowded() throws IOException {
        assertThat(sources().stream().collect(groupingBy(Path::getParent, counting())))
                .allSatisfy((directory, files) ->
                        assertThat(files).as("files in %s", directory).isLessThanOrEqualTo(30));
    }

    @Test
    void noTwoSourceFilesShareAName() throws IOException {
        assertThat(sources().stream()
                        .map(file -> file.getFileName().toString())
                        .filter(name -> !name.equals("package-info.java")))
                .contains("LayeringTest.java")
                .doesNotHaveDuplicates();
    }

    private static List<Path> sources() throws IOException {
        return SourceTree.files().stream()
                .filter(file -> file.toString().endsWith(".java"))
                .toList();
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

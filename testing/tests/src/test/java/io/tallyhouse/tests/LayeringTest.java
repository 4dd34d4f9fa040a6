package io.tallyhouse.tests;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaCodeUnit;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;

/** The poms allow any transitive dependency, so this is what holds the modules and their packages to their layers. */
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
            entry("query", List.of("runtime", "transport", "data", "client", "catalog")),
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
            entry("torture", List.of("data", "catalog", "client", "backup", "server", "cli", "bench")));

    /** These still have a cycle among their packages. Add none, and take each out when its cycles are gone. */
    private static final Set<String> TANGLED =
            Set.of("backup", "bench", "cli", "gateway", "iceberg", "membership", "query", "replication", "s3", "store");

    /** Each may use those before it. */
    private static final List<String> TABLE_MACHINE_LAYERS = List.of(
            "machine.rows",
            "machine.files",
            "machine.retention",
            "machine.commit",
            "machine.split",
            "machine.dispatch");

    private static final Pattern CATALOG_PACKAGE =
            Pattern.compile("io\\.tallyhouse\\.catalog((?:\\.[a-z]+)*)(?:;|\\.[A-Z])");

    /** The full names of what could make replicas differ: clocks, randomness, threads, and the machine that they run on. */
    private static final Pattern UNREPEATABLE = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(?!arraycopy)",
            "java\\.time\\.(Clock\\.|InstantSource\\.|\\w+\\.(now|systemDefault)\\()",
            "java\\.util\\.(Date|Calendar)\\.",
            "com\\.google\\.common\\.base\\.(Stopwatch|Ticker)\\.",
            "java\\.[\\w.]+\\.(\\w*Random|RandomGenerator\\w*)\\.",
            "java\\.[\\w.]+\\.(random|randomUUID|shuffle)\\(",
            "java\\.lang\\.(Thread|Runtime\\.|Process)",
            "java\\.util\\.(concurrent\\.|Timer)",
            "java\\.[\\w.]+\\.parallel\\w*\\(",
            "java\\.(net|nio\\.file|nio\\.channels)\\.",
            "io\\.tallyhouse\\.replication\\.Groups\\."));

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

    /** An executor ends a periodic task at its first exception, and tells nobody. */
    @Test
    void aNodesPeriodicTasksAllGoThroughRepeats() {
        assertThat(PRODUCT.stream()
                        .filter(type -> !Set.of("bench", "harness", "torture").contains(module(type)))
                        .flatMap(type -> type.getMethodCallsFromSelf().stream())
                        .filter(call -> call.getName().matches("schedule(WithFixedDelay|AtFixedRate)"))
                        .map(call -> call.getOriginOwner().getSimpleName()))
                .containsExactly("Repeats");
    }

    @Test
    void modulesFormNoCycle() {
        slices().matching(ROOT + "(*)..").should().beFreeOfCycles().check(PRODUCT);
    }

    @Test
    void aModulesPackagesFormNoCycle() {
        SoftAssertions.assertSoftly(softly -> MAY_USE.keySet().forEach(module -> {
            List<String> cycles = packageCycles(module);
            if (TANGLED.contains(module)) {
                softly.assertThat(cycles)
                        .as("%s is free of cycles, so take it out of TANGLED", module)
                        .isNotEmpty();
            } else {
                softly.assertThat(cycles).as("the cycles in %s", module).isEmpty();
            }
        }));
    }

    /** It reads the sources, since a class file keeps no use of another's constant. */
    @Test
    void theCatalogsLayersUseOnlyThoseBelowThem() throws IOException {
        Path main = SourceTree.ROOT.resolve("catalog/src/main");
        Set<String> layers = new HashSet<>();
        List<String> upward = new ArrayList<>();
        for (Path file :
                sources().stream().filter(file -> file.startsWith(main)).toList()) {
            // The first is the file's own package.
            List<String> named = CATALOG_PACKAGE
                    .matcher(Files.readString(file))
                    .results()
                    .map(found -> found.group(1).replaceFirst("^\\.", ""))
                    .toList();
            layers.add(named.getFirst());
            named.stream()
                    .filter(to -> !catalogMayUse(named.getFirst(), to))
                    .forEach(to ->
                            upward.add("%s in '%s' uses '%s'".formatted(file.getFileName(), named.getFirst(), to)));
        }
        assertThat(layers).containsAll(TABLE_MACHINE_LAYERS).contains("protocol", "client");
        assertThat(upward).isEmpty();
    }

    /** It follows calls into every module, but not into libraries or through interfaces. */
    @Test
    void theCatalogsStateMachinesReachNoClockRandomnessOrThread() {
        Deque<JavaCodeUnit> waiting = new ArrayDeque<>();
        PRODUCT.that(resideInAPackage(ROOT + "catalog.machine..")).forEach(type -> waiting.addAll(type.getCodeUnits()));
        Set<JavaCodeUnit> reached = new HashSet<>();
        List<String> unrepeatable = new ArrayList<>();
        while (!waiting.isEmpty()) {
            JavaCodeUnit code = waiting.pop();
            if (!code.getFullName().startsWith(ROOT) || !reached.add(code)) {
                continue;
            }
            for (JavaAccess<?> access : code.getAccessesFromSelf()) {
                if (UNREPEATABLE.matcher(access.getTarget().getFullName()).lookingAt()) {
                    unrepeatable.add(access.getDescription());
                }
                access.getTargetOwner().getStaticInitializer().ifPresent(waiting::add);
                if (access.getTarget().resolveMember().orElse(null) instanceof JavaCodeUnit called) {
                    waiting.add(called);
                }
            }
        }
        assertThat(reached.stream().map(code -> module(code.getOwner())).distinct())
                .contains("catalog", "model", "data");
        assertThat(unrepeatable).isEmpty();
    }

    @Test
    void noTwoSourceFilesShareAName() throws IOException {
        assertThat(sources().stream()
                        .map(file -> file.getFileName().toString())
                        .filter(name -> !name.equals("package-info.java")))
                .contains("LayeringTest.java")
                .doesNotHaveDuplicates();
    }

    private static List<String> packageCycles(String module) {
        return slices().matching("io.(**)")
                .should()
                .beFreeOfCycles()
                .allowEmptyShould(true)
                .evaluate(PRODUCT.that(resideInAPackage(ROOT + module + "..")))
                .getFailureReport()
                .getDetails();
    }

    private static boolean catalogMayUse(String from, String to) {
        if (isWithin(from, "client")) {
            return isWithin(to, "client") || isWithin(to, "protocol");
        }
        if (isWithin(to, "protocol")) {
            return true;
        }
        return switch (from) {
            case "machine" -> isWithin(to, "machine");
            case "machine.home", "machine.queries" -> to.equals(from) || to.equals("machine.rows");
            default ->
                TABLE_MACHINE_LAYERS
                        .subList(0, TABLE_MACHINE_LAYERS.indexOf(from) + 1)
                        .contains(to);
        };
    }

    private static boolean isWithin(String name, String part) {
        return (name + ".").startsWith(part + ".");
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

"""The command that runs each kind of suite."""

import json
import os
from dataclasses import dataclass, field
from pathlib import Path
from xml.etree import ElementTree

from . import ROOT
from .build import libraries
from .suites import Kind, Suite

JAVA = str(Path(os.environ["JAVA_HOME"], "bin/java"))
# A test's JVM sizes its pools for this many cores at most, since it has only a share of a large machine.
VISIBLE_CORES = 8


@dataclass(frozen=True)
class Commands:
    java_options: list[str]
    # For the cluster tests of a module and for their nodes.
    cluster_options: dict[Path, list[str]] = field(default_factory=dict)

    def __call__(self, suite: Suite, output: Path) -> list[str]:
        if suite.kind == Kind.LINT:
            return [str(ROOT / "scripts/lint"), *suite.targets]
        return self._junit(suite, output) if suite.is_java else _pytest(suite, output)

    def _junit(self, suite: Suite, output: Path) -> list[str]:
        cores = min(max(VISIBLE_CORES, suite.own_cores), len(os.sched_getaffinity(0)))
        options = ElementTree.parse(ROOT / "pom.xml").findtext("{*}properties/{*}argLine", "").split()
        options += ["-enableassertions", "-Xms256m", "-Xmx6g", f"-XX:ActiveProcessorCount={cores}"]
        environment = ["AWS_EC2_METADATA_DISABLED=true"]
        class_path = ["target/test-classes", "target/classes"]
        class_path = [str(suite.directory / entry) for entry in class_path if (suite.directory / entry).exists()]
        if suite.kind == Kind.CLUSTER:
            # An archive of classes fits only a class path that begins with the jars that it was made from.
            class_path.insert(0, libraries(suite.directory))
            shared = self.cluster_options.get(suite.directory, [])
            options += [*shared, "-Djunit.jupiter.execution.timeout.default=10m"]
            environment.append("TALLYHOUSE_JAVA_OPTS=" + " ".join([*shared, os.getenv("TALLYHOUSE_JAVA_OPTS", "")]))
        else:
            class_path.append(libraries(suite.directory))
        options += [*self.java_options, "--class-path", ":".join(class_path)]
        (output / "options").write_text("\n".join(json.dumps(option, ensure_ascii=False) for option in options))
        return [
            *("env", *environment, JAVA, f"@{output}/options", "org.junit.platform.console.ConsoleLauncher", "execute"),
            *("--disable-banner", "--disable-ansi-colors", "--details=testfeed", f"--reports-dir={output}"),
            *(f"--select-class={name}" for name in suite.targets),
            *(f"--include-methodname=.*#{method.replace('*', '.*')}" for method in suite.methods),
        ]


def _pytest(suite: Suite, output: Path) -> list[str]:
    return [
        *(
            "env",
            f"PATH={ROOT}/.tools/python/bin:{os.environ['PATH']}",
            "pytest",
            "--verbose",
            "-p",
            "no:cacheprovider",
        ),
        *(f"--junit-xml={output}/TEST-pytest.xml", "-k", " or ".join(suite.methods).replace("*", "")),
        *suite.targets,
    ]

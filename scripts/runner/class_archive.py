"""Archives the classes that a cluster test loads, so that its JVMs map them and need not parse and verify them.

That saves about 30% of the CPU time of a start, and leaves the compilers alone: journal/design/test-queue.md.
"""

import re
import subprocess
import time
from pathlib import Path

from . import jobs
from .build import libraries
from .commands import JAVA, Commands
from .costs import Costs
from .suites import Suite

TRAINING_TEST = "MainPathIT#committedRows*"
TRAINING_LIMIT_SECONDS = 300
# An archive fits only JVMs that lay their objects out alike, and this is how a node does.
OBJECT_LAYOUT = ["-XX:+UseCompactObjectHeaders", "-XX:-UseCompressedOops"]
QUIET = "-Xlog:cds*=off,aot*=off"
# For the children that decode Parquet, of which every node starts two.
READER_OPTION = "-Dtallyhouse.reader-option="


def create(training: Suite, scratch: Path) -> list[str]:
    """Returns the options that make a JVM use the archive. Without one the tests are only slower."""
    began = time.monotonic()
    listing = [
        "-XX:TieredStopAtLevel=1",
        f"-XX:DumpLoadedClassList={scratch}/%p.node",
        f"{READER_OPTION}-XX:DumpLoadedClassList={scratch}/%p.reader",
    ]
    list(jobs.run([training], Costs(), Commands([], {training.directory: listing}), scratch, TRAINING_LIMIT_SECONDS))
    class_path = libraries(training.directory)
    for_nodes = _dump(scratch, "node", [*OBJECT_LAYOUT, "-XX:+UseZGC"], class_path)
    for_readers = _dump(scratch, "reader", ["-Xmx512m"], class_path)
    print(f"Archived the nodes' classes in {time.monotonic() - began:.0f} s.")
    options = [*OBJECT_LAYOUT, for_nodes, QUIET] if for_nodes else []
    return [*options, READER_OPTION + for_readers] if for_readers else options


def _dump(scratch: Path, kind: str, options: list[str], class_path: str) -> str | None:
    """Returns the option that names the archive."""
    classes = scratch / f"{kind}-classes"
    classes.write_text(_merge(list(scratch.glob(f"*.{kind}"))))
    archive = f"-XX:SharedArchiveFile={scratch}/{kind}.jsa"
    dump = ["-Xshare:dump", f"-XX:SharedClassListFile={classes}", archive, QUIET]
    return None if subprocess.run([JAVA, *options, *dump, "--class-path", class_path]).returncode else archive


def _merge(lists: list[Path]) -> str:
    """Each JVM numbers the classes in its own way, and a killed one leaves half of its last line."""
    lines = (line for file in lists for line in file.read_text().splitlines()[:-1] if " source: " not in line)
    return "\n".join(dict.fromkeys(re.sub(r" id: \d+$", "", line) for line in lines if not line.startswith("@cp")))

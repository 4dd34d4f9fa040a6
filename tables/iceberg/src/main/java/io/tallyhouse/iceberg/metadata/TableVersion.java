package io.tallyhouse.iceberg.metadata;

import io.tallyhouse.model.catalog.Head;
import io.tallyhouse.model.store.RenderedObjects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** All that decides a metadata file's content. The file's name spells it out, so it can be rendered hours later. */
public record TableVersion(long snapshotId, long definitionVersion, long floor) {
    private static final String NUMBER = "(0|[1-9][0-9]{0,17})";
    private static final Pattern PATH = Pattern.compile(
            RenderedObjects.DIRECTORY + NUMBER + "-" + NUMBER + "-" + NUMBER + "(?:\\.guarded)?\\.metadata\\.json");

    public TableVersion {
        floor = Math.min(Math.max(floor, 1), snapshotId);
    }

    public static TableVersion of(Head head) {
        return new TableVersion(head.getSnapshotId(), head.getDefinitionVersion(), head.getFloor());
    }

    public static Optional<TableVersion> ofPath(String path) {
        Matcher name = PATH.matcher(path);
        if (!name.matches()) {
            return Optional.empty();
        }
        return Optional.of(new TableVersion(
                        Long.parseLong(name.group(1)), Long.parseLong(name.group(2)), Long.parseLong(name.group(3))))
                .filter(version ->
                        version.path().equals(path) || version.guardedPath().equals(path));
    }

    /** The file that also has the void specs, since Spark's executors may take the specs from it. */
    public String guardedPath() {
        return path().replace(".metadata", ".guarded.metadata");
    }

    public String path() {
        return RenderedObjects.DIRECTORY + snapshotId + "-" + definitionVersion + "-" + floor + ".metadata.json";
    }
}

package io.tallyhouse.iceberg.commit;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.MetadataUpdate.AssignUUID;
import org.apache.iceberg.MetadataUpdate.SetLocation;
import org.apache.iceberg.MetadataUpdate.SetProperties;
import org.apache.iceberg.MetadataUpdate.SetSnapshotRef;
import org.apache.iceberg.MetadataUpdate.UpgradeFormatVersion;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableProperties;

/** Refuses the features of Iceberg that Tallyhouse leaves out. */
final class Unsupported {
    private static final List<String> PATH_PROPERTIES = List.of(
            TableProperties.WRITE_DATA_LOCATION,
            TableProperties.WRITE_METADATA_LOCATION,
            "write.object-storage.path",
            "write.folder-storage.path");

    private Unsupported() {}

    static void refuse(TableId table, MetadataUpdate update) {
        switch (update) {
            case AssignUUID assign
            when !assign.uuid().equalsIgnoreCase(table.toString()) ->
                throw Failure.UNSUPPORTED.because("a table's UUID cannot be chosen or changed");
            case UpgradeFormatVersion upgrade -> refuseFormat(Integer.toString(upgrade.formatVersion()));
            case SetLocation move -> refuseLocation(table, move.location());
            case SetProperties set -> refuseProperties(table, set.updated());
            case SetSnapshotRef ref
            when ref.type().equals("branch") != ref.name().equals(SnapshotRef.MAIN_BRANCH) ->
                throw Failure.UNSUPPORTED.because(
                        "branches are not supported, so '%s' cannot be a %s: a table has 'main' and tags"
                                .formatted(ref.name(), ref.type()));
            case MetadataUpdate.AddEncryptionKey _, MetadataUpdate.RemoveEncryptionKey _ ->
                throw Failure.UNSUPPORTED.because("table encryption is not supported");
            case MetadataUpdate.AddViewVersion _, MetadataUpdate.SetCurrentViewVersion _ ->
                throw Failure.INVALID.because("a view's update cannot be applied to a table");
            default -> {}
        }
    }

    static void refuseLocation(TableId table, String location) {
        if (!location.equals(table.location()) && !location.equals(table.location() + "/")) {
            throw Failure.UNSUPPORTED.because(
                    "a chosen location is not supported: the server gives each table its own");
        }
    }

    static void refuseProperties(TableId table, Map<String, String> properties) {
        refuseFormat(properties.getOrDefault(TableProperties.FORMAT_VERSION, "2"));
        for (String key : PATH_PROPERTIES) {
            String path = properties.get(key);
            if (path != null && !(path + "/").startsWith(table.location() + "/")) {
                throw Failure.UNSUPPORTED.because(
                        "a chosen location is not supported: %s must be under the table's own".formatted(key));
            }
        }
    }

    private static void refuseFormat(String version) {
        if (!version.equals("2")) {
            throw Failure.UNSUPPORTED.because(
                    "format version %s is not supported: every table has format 2".formatted(version));
        }
    }
}

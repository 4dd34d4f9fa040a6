package io.tallyhouse.client;

import java.util.Objects;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.types.Comparators;

/** A data or delete file of a snapshot. Its sequence number says which deletes reach which rows. */
public record ListedFile(ContentFile<?> file, PartitionSpec spec, long dataSequenceNumber) {
    /** Whether this delete file may delete rows of a data file, by Iceberg's rules. */
    public boolean deletesFrom(ListedFile data) {
        return switch (file.content()) {
            case POSITION_DELETES -> {
                String path = data.file.location();
                yield dataSequenceNumber >= data.dataSequenceNumber
                        && Objects.requireNonNullElse(((DeleteFile) file).referencedDataFile(), path)
                                .equals(path)
                        && sharesPartitionWith(data);
            }
            case EQUALITY_DELETES ->
                dataSequenceNumber > data.dataSequenceNumber && (spec.isUnpartitioned() || sharesPartitionWith(data));
            default -> false;
        };
    }

    private boolean sharesPartitionWith(ListedFile data) {
        return spec.specId() == data.spec.specId()
                && Comparators.forType(spec.partitionType()).compare(file.partition(), data.file.partition()) == 0;
    }
}

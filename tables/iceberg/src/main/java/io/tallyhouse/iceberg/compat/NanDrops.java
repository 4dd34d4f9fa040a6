package io.tallyhouse.iceberg.compat;

import io.tallyhouse.model.Failure;
import java.util.stream.IntStream;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.util.NaNUtil;

/** In Trino's SQL, NaN is not above anything. But it has Iceberg's library delete whole partitions, which takes NaN for the greatest. */
final class NanDrops {
    private NanDrops() {}

    /** The commit does not carry its condition, so a rightful drop of such a file is refused too. */
    static void refuse(ContentFile<?> dropped) {
        StructLike partition = dropped.partition();
        if (IntStream.range(0, partition.size())
                .anyMatch(position -> NaNUtil.isNaN(partition.get(position, Object.class)))) {
            throw Failure.UNSUPPORTED.because("this DELETE drops a partition of NaN, which Trino does also for a"
                    + " comparison that NaN fails. Run it in Tallyhouse's SQL");
        }
    }
}

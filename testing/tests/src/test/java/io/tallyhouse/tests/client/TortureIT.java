package io.tallyhouse.tests.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.store.bucket.LoopbackBucket;
import io.tallyhouse.torture.check.Promise;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Its clients take all the CPU that they can get, which would starve the tests that time a recovery. */
@Tag("own-cores-8")
class TortureIT {
    /** A slow machine makes this longer, and fails it only if ten more minutes do not get enough acknowledged. */
    @Test
    @Timeout(value = 30, unit = TimeUnit.MINUTES)
    void aMinuteOfFaultsBreaksNoPromise() {
        assertAllKept("--seconds 60 --seed 1 --faults"
                + " kill,pause,partition,lost_replies,power_off_all,old_disk_beside_laggard");
    }

    @Test
    @Timeout(value = 30, unit = TimeUnit.MINUTES)
    @EnabledOnOs(OS.LINUX)
    void norDoWrongClocksAndBadDisksUnderIngestAndSql() {
        assertAllKept("--seconds 30 --seed 2 --with ingest,sql --faults clock_step,slow_disk,full_disk_all,add_shard");
    }

    @Test
    @Timeout(value = 30, unit = TimeUnit.MINUTES)
    void norDoSlowNodesAndCutLinksUnderPostedFilesBackupsAndAFailingBucket() {
        try (LoopbackBucket bucket = new LoopbackBucket()) {
            assertAllKept("--seconds 30 --seed 4 --faults slow_node,bridge --with files --backups --bucket %s/%s"
                    .formatted(bucket.endpoint(), LoopbackBucket.NAME));
        }
    }

    @Test
    @Timeout(value = 30, unit = TimeUnit.MINUTES)
    @EnabledOnOs(OS.LINUX)
    void norDoLateCopiesInheritedNamesReplacementsAndAHungDisk() {
        assertAllKept("--seconds 20 --seed 3 --with twins,successions,replacements --faults"
                + " pause,late_requests,partition,hung_disk");
    }

    private static void assertAllKept(String options) {
        List<String> lines =
                CommandRun.of("torture --scratch target/clusters " + options).lines();

        assertThat(lines).filteredOn(line -> line.startsWith("kept")).hasSize(Promise.values().length);
    }
}

package io.tallyhouse.tests.random;

import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.tests.iceberg.StockClient;
import io.tallyhouse.tests.random.subject.PyIcebergProcess;
import io.tallyhouse.tests.random.subject.StepCounts;
import java.net.URI;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.apache.iceberg.rest.RESTCatalog;

/** Runs seeds, several at once, and goes on past those that fail. */
record Trials(Tenant tenant, TenantCredentials credentials, URI url, StepCounts tally) {
    /** A trial mostly waits for the cluster. */
    private static final int AT_ONCE = 4;

    /** Returns the seeds that failed, and prints the report of each as it comes. */
    SortedSet<Long> run(LongStream seeds) throws Exception {
        Path python = PyIcebergProcess.install();
        Iterator<Long> rest = seeds.iterator();
        SortedSet<Long> failed = Collections.synchronizedSortedSet(new TreeSet<>());
        Callable<Void> worker = () -> {
            try (PyIcebergProcess pyIceberg = new PyIcebergProcess(python, url, credentials);
                    RESTCatalog engine = StockClient.connect(url, credentials, Map.of())) {
                for (Long seed = next(rest); seed != null; seed = next(rest)) {
                    Optional<String> report = new Trial(seed).run(tenant, engine, pyIceberg, tally);
                    tally.count("tables");
                    if (report.isPresent()) {
                        failed.add(seed);
                        System.out.println(report.get());
                    } else if (seed % 100 == 0) {
                        System.out.printf("At seed %d, %d have failed.%n", seed, failed.size());
                    }
                }
            }
            return null;
        };
        try (ExecutorService threads = Executors.newFixedThreadPool(AT_ONCE)) {
            for (Future<Void> done : threads.invokeAll(Collections.nCopies(AT_ONCE, worker))) {
                done.get();
            }
        }
        System.out.println(tally);
        return failed;
    }

    private synchronized Long next(Iterator<Long> seeds) {
        return seeds.hasNext() ? seeds.next() : null;
    }
}

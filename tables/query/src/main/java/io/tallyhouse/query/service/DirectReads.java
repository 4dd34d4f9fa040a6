package io.tallyhouse.query.service;

import io.tallyhouse.catalog.client.queries.Relations;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.metering.Amounts;
import io.tallyhouse.catalog.protocol.queries.Job;
import io.tallyhouse.query.engine.direct.DirectAnswer;
import io.tallyhouse.query.engine.direct.DirectReader;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * A worker's short reads, which take no turn in a ledger. See journal/design/direct-reads.md.
 *
 * @param accepting false while the worker should take no query
 */
record DirectReads(Workshop workshop, DirectReadLog log, BooleanSupplier accepting) {
    /** No slot bounds how many are read and kept at once. */
    private static final int MAX_CHARS = 16 << 10;

    Optional<byte[]> read(Client client, Job job, Relations relations) {
        if (!job.getTransaction().isEmpty()
                || job.getSql().length() > MAX_CHARS
                || !log.hasRoom(client)
                || !accepting.getAsBoolean()) {
            return Optional.empty();
        }
        long startedAtMs = workshop.clock().millis();
        Optional<DirectAnswer> answer = workshop.engine()
                .readDirectly(
                        new DirectReader(client, workshop.submitters().actingFor(client), relations, workshop.clock()),
                        job);
        answer.ifPresent(found -> {
            workshop.meter()
                    .accept(
                            client.tenant(),
                            Amounts.newBuilder()
                                    .setQueries(job.getDescribeOnly() ? 0 : 1)
                                    .setCpuMs(found.cpu().toMillis())
                                    .setBytesRead(found.bytesRead())
                                    .build());
            log.note(client, job, startedAtMs, found);
        });
        return answer.map(found -> found.page().toByteArray());
    }
}

package io.tallyhouse.torture.client;

import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.torture.history.HistoryEvent;
import io.tallyhouse.torture.history.HistoryEvent.Got;
import io.tallyhouse.torture.history.HistoryEvent.Put;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/** Two writers race for one key with different bytes, and then try again, while a third client reads. */
record ObjectRace(Caller caller, TorturedTable table) {
    private static final int WRITERS = 2;
    private static final int SMALL_BYTES = 2_000;
    /** Too large for a pack, and more than one chunk. */
    private static final int LARGE_BYTES = 1_300_000;

    void run() {
        StorageKeys keys = table.handle().storage().keys();
        String location = table.handle().location() + "/data/race-" + UUID.randomUUID();
        int size = caller.random().nextInt(16) == 0 ? LARGE_BYTES : SMALL_BYTES;
        var _ = Patient.together(caller, WRITERS + 1, (racer, number) -> {
            byte[] content = new byte[size];
            racer.random().nextBytes(content);
            for (int round = 0; round < 2; round++) {
                if (number < WRITERS) {
                    put(racer, keys, location, content);
                }
                get(racer, keys, location);
                racer.rest(300);
            }
            return number;
        });
        if (caller.random().nextBoolean()) {
            var _ = caller.object("DELETE", keys, location, new byte[0]);
        }
        caller.oneForEachNode().forEach(reader -> get(reader, keys, location));
    }

    private static void put(Caller racer, StorageKeys keys, String location, byte[] content) {
        AttemptReply reply = racer.object("PUT", keys, location, content);
        long keptUntilUs = reply.span().beginUs() + TimeUnit.MICROSECONDS.convert(Clients.ORPHAN_GRACE);
        racer.history()
                .add(new Put(
                        reply.span(),
                        reply.node(),
                        location,
                        FileContents.digest(content),
                        reply.status(),
                        keptUntilUs));
    }

    private static void get(Caller reader, StorageKeys keys, String location) {
        AttemptReply reply = reader.getObject(keys, location);
        boolean expired = reply.status() == 400
                && !Instant.now().isBefore(keys.credentials().expiresAt());
        if (reply.status() == 404) {
            reader.history().add(new Got(reply.span(), reply.node(), location, HistoryEvent.ABSENT));
        } else if (!expired && reader.expectSuccess(reply, "a read of " + location)) {
            reader.history()
                    .add(new Got(
                            reply.span(),
                            reply.node(),
                            location,
                            FileContents.digest(reply.body().toByteArray())));
        }
    }
}

package io.tallyhouse.store.bucket;

import io.tallyhouse.store.format.Doubt;
import io.tallyhouse.store.format.Report;
import java.time.Instant;

/**
 * After a rebuild, a vouch or a takeover, any copy that the holders do not know may be the only one of a row that a
 * disk has yet to bring back. Such copies stay until the operator gives up on that very event.
 *
 * @param givenUpBefore as the operator has set it
 */
record ForgottenCopies(BucketDuties duties, Instant givenUpBefore) {
    /** Records the setting as this node finds it when it learns of an event, since that was meant for an earlier one. */
    synchronized Doubt noteDoubt() {
        long unsureThrough = duties.poller().reports().values().stream()
                .mapToLong(Report::getUnsureThrough)
                .reduce(duties.disk().index().state().getUnsureThrough(), Math::max);
        if (unsureThrough != duties.disk().index().state().getDoubt().getUnsureThrough()) {
            Doubt doubt = Doubt.newBuilder()
                    .setUnsureThrough(unsureThrough)
                    .setNotedAtMs(duties.coordinator().clock().millis())
                    .setEarlierConsent(givenUpBefore.toString())
                    .build();
            duties.disk().writer().commit(batch -> batch.state().setDoubt(doubt));
        }
        return duties.disk().index().state().getDoubt();
    }

    boolean mayInclude(BucketClient.Found copy) {
        Doubt doubt = noteDoubt();
        boolean givenUp = !givenUpBefore.toString().equals(doubt.getEarlierConsent())
                && givenUpBefore.isAfter(Instant.ofEpochMilli(doubt.getNotedAtMs()))
                && (copy.byOwner() || givenUpBefore.isAfter(copy.storedAt()));
        return doubt.getUnsureThrough() != 0 && !givenUp;
    }
}

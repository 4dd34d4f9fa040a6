package io.tallyhouse.store.repair;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tallyhouse.store.agreement.Holders;
import io.tallyhouse.store.agreement.PeerReplies;
import io.tallyhouse.store.agreement.Peers;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.agreement.VoteTally;
import io.tallyhouse.store.disk.Index;
import io.tallyhouse.store.disk.IndexBatch;
import io.tallyhouse.store.disk.StoreDisk;
import io.tallyhouse.store.format.Proposal;
import io.tallyhouse.store.format.Response;
import io.tallyhouse.store.format.Row;
import io.tallyhouse.store.format.Vote;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Drops the rows that an old disk has of objects whose tombstones have been purged since.
 *
 * @param fences the witnesses' answers to this node's fence
 * @param intact those of them that are not known to have lost data
 * @param unsureThrough they may have lost writes up to this ballot, by a rebuild or a vouch that this disk has missed
 */
record PurgedRows(
        StoreDisk disk,
        Peers peers,
        Placement placement,
        Map<String, Response> fences,
        Set<String> intact,
        long unsureThrough) {
    /** Scans every row, but only if the disk is older than a tombstone that has been purged, or than a rebuild or vouch. */
    void dropAll() {
        Index index = disk.index();
        if (unsureThrough == 0
                && fences.entrySet().stream()
                        .noneMatch(partner ->
                                partner.getValue().getPurgedThrough() > index.cursorInto(partner.getKey()))) {
            return;
        }
        List<Map.Entry<String, Row>> rows = index.rows("", "", Placement.BATCH_KEYS);
        while (!rows.isEmpty()) {
            placement.inBatches(rows, Map.Entry::getKey, this::drop);
            rows = index.rows("", rows.getLast().getKey(), Placement.BATCH_KEYS);
        }
        // This node never had those tombstones, but must still warn a partner that comes back older than they are.
        disk.writer().commit(batch -> batch.state().setPurgedThrough(batch.advanceFeed()));
    }

    private void drop(Holders holders, List<Map.Entry<String, Row>> rows) {
        List<String> others = holders.all().stream().filter(fences::containsKey).toList();
        PeerReplies replies =
                peers.askAll(others, StoreRecovery.inspect(placement, Lists.transform(rows, Map.Entry::getKey)));
        replies.gather(others.size(), Long.MAX_VALUE);
        disk.writer().commit(batch -> {
            for (int position = 0; position < rows.size(); position++) {
                long sequence = rows.get(position).getValue().getSequence();
                if (wasDeleted(sequence, VoteTally.of(replies.answers(), position, holders))) {
                    forgetUnlessLost(rows.get(position), batch);
                }
            }
        });
    }

    /** A write that the partners may have lost looks just like a deleted one. A new vote puts it past their cursors. */
    private void forgetUnlessLost(Map.Entry<String, Row> row, IndexBatch batch) {
        Vote vote = row.getValue().getVote();
        if ((vote.getHeld() || vote.getWrite().getInBucket())
                && unsureThrough != 0
                && vote.getBallot() < Math.max(unsureThrough, batch.state().getMissedThrough())) {
            batch.vote(
                    vote.getBallot() + 1,
                    Proposal.newBuilder()
                            .setKey(row.getKey())
                            .setWrite(vote.getWrite())
                            .setBytesMayFollow(true)
                            .build());
        } else {
            batch.forget(row.getKey(), row.getValue().getSequence());
        }
    }

    /** No intact partner has the row, and one lacks it that has followed the feed past it. Any other may be the last copy. */
    private boolean wasDeleted(long sequence, VoteTally tally) {
        Set<String> having =
                Maps.filterValues(tally.votes(), vote -> vote.getBallot() != 0).keySet();
        // A newcomer's cursor has passed over rows that were not yet its to copy.
        return Collections.disjoint(having, intact)
                && tally.holders().members().stream()
                        .filter(member -> fences.containsKey(member) && !having.contains(member))
                        .anyMatch(member ->
                                sequence <= requireNonNull(fences.get(member)).getCursor());
    }
}

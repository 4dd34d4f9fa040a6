package io.tallyhouse.store.repair;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.store.agreement.Holders;
import io.tallyhouse.store.agreement.Peers;
import io.tallyhouse.store.agreement.Placement;
import io.tallyhouse.store.disk.Blocks;
import io.tallyhouse.store.disk.Index;
import io.tallyhouse.store.format.Read;
import io.tallyhouse.store.format.Request;
import io.tallyhouse.store.format.Write;
import java.util.List;
import java.util.stream.LongStream;

/** Tells when an object that nobody has intact need not hold up its group's move. */
public record RuinedObjects(Index index, Peers peers, PartnerPoller poller) {
    /** False unless each holder that leaves shows that it has no block which those that stay lack. */
    boolean canMove(Placement placement, String key) {
        Holders holders = placement.holders(key);
        Write write = index.row(key).getVote().getWrite();
        try {
            return holders.all().stream().allMatch(node -> lacksIntactCopy(node, placement, key))
                    && LongStream.range(0, Blocks.count(write.getSize()))
                            .allMatch(block -> survives(
                                    holders,
                                    Read.newBuilder()
                                            .setKey(key)
                                            .setWriteId(write.getId())
                                            .setFirstBlock(block)
                                            .setBlockCount(1)
                                            .setUnverified(true)
                                            .build()));
        } catch (RequestException unknown) {
            return false;
        }
    }

    private boolean lacksIntactCopy(String node, Placement placement, String key) {
        return (node.equals(peers.self()) || poller.isPresent(node))
                && !peers.ask(node, StoreRecovery.inspect(placement, List.of(key)))
                        .getVotes(0)
                        .getHeld();
    }

    private boolean survives(Holders holders, Read block) {
        return holders.all().stream().noneMatch(node -> !holders.target().contains(node) && has(node, block))
                || holders.target().stream().anyMatch(node -> surelyHas(node, block));
    }

    private boolean surelyHas(String node, Read block) {
        try {
            return has(node, block);
        } catch (RequestException unknown) {
            return false;
        }
    }

    private boolean has(String node, Read block) {
        ByteString stored =
                peers.ask(node, Request.newBuilder().setRead(block).build()).getBlocks();
        return !stored.isEmpty() && Blocks.areIntact(block.getKey(), block.getFirstBlock(), stored);
    }
}

package io.tallyhouse.model.catalog;

import java.util.List;
import java.util.stream.Stream;

/** Ids that count up from 1, except for the gaps that rebuilds have left. Below 1, an id is its own position. */
public record IdLine(List<IdGap> gaps) {
    public static IdLine of(HeadOrBuilder head) {
        return new IdLine(head.getGapsList());
    }

    public static IdLine of(DefinitionOrBuilder definition) {
        return new IdLine(definition.getGapsList());
    }

    /** How many ids are at most this one. */
    public long position(long id) {
        long position = id;
        for (IdGap gap : gaps) {
            position -= Math.clamp(id, gap.getAfter(), gap.getThrough()) - gap.getAfter();
        }
        return position;
    }

    public long idAt(long position) {
        long id = position;
        for (IdGap gap : gaps) {
            id += id > gap.getAfter() ? gap.getThrough() - gap.getAfter() : 0;
        }
        return id;
    }

    public boolean isSkipped(long id) {
        return idAt(position(id)) != id;
    }

    /** The first id above this one, which may itself have been skipped. */
    public long next(long id) {
        return idAt(position(id) + 1);
    }

    /** The oldest of the {@code count} ids that end with this one. */
    public long firstOfLast(long count, long id) {
        return idAt(position(id) - count + 1);
    }

    /** Zero without gaps. It differs after each rebuild, so it tells what a node has cached from what may be lost. */
    public long lastSkipped() {
        return gaps.isEmpty() ? 0 : gaps.getLast().getThrough();
    }

    /** @param after the last id that was issued */
    public IdLine skipping(long after, long through) {
        IdGap added = IdGap.newBuilder().setAfter(after).setThrough(through).build();
        return new IdLine(Stream.concat(gaps.stream().filter(gap -> gap.getAfter() < after), Stream.of(added))
                .toList());
    }
}

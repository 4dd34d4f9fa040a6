package io.tallyhouse.catalog.machine.rows;

import com.google.protobuf.MessageLite;

/** Bounds what one page of a listing returns, and how many rows it may look at on the way. */
public final class PageBudget {
    public static final int MAX_ITEMS = 10_000;

    private static final int MAX_BYTES = 4 << 20;
    private static final int MAX_SKIPS = 50_000;

    private int items;
    private int bytes = MAX_BYTES;
    private int skips;

    /** A limit of zero asks for the largest page. */
    public PageBudget(int limit) {
        this(limit, 1);
    }

    /** All shards' reads share a few threads, so a page whose rows are costly to judge looks at fewer. */
    public PageBudget(int limit, int rowCost) {
        this.skips = Math.ceilDiv(MAX_SKIPS, rowCost);
        this.items = Math.min(cap(limit), skips);
    }

    public static int cap(int limit) {
        return limit <= 0 ? MAX_ITEMS : Math.min(limit, MAX_ITEMS);
    }

    public boolean hasRoom() {
        return items > 0 && bytes > 0 && skips > 0;
    }

    public <T extends MessageLite> T take(T item) {
        take(item.getSerializedSize());
        return item;
    }

    public void take(int itemBytes) {
        items--;
        bytes -= itemBytes;
    }

    public void skip(int files) {
        skips -= files;
    }
}

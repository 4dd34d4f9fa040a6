package io.tallyhouse.data.merge;

import static com.google.common.base.Preconditions.checkArgument;

/** The bytes that one merge may still allocate for some purpose. A few bytes of a file can ask for any number. */
final class Room {
    private long left;

    Room(long bytes) {
        this.left = bytes;
    }

    int take(long bytes) {
        checkArgument(bytes >= 0 && bytes <= left, "the merge has too many values to hold at once");
        left -= bytes;
        return (int) bytes;
    }
}

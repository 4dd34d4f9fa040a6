package io.tallyhouse.model.catalog;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;

/** Parses the entries of a page of files. */
public final class FilePages {
    /** Names a {@link ListedFilePage}, and its version, in HTTP. */
    public static final String MEDIA_TYPE = "application/vnd.tallyhouse.files.v1+protobuf";

    private FilePages() {}

    public static FilePage parse(EncodedFilePage page) {
        return FilePage.newBuilder()
                .setSnapshotId(page.getSnapshotId())
                .addAllFiles(Lists.transform(page.getFilesList(), FilePages::entry))
                .setNextPageToken(page.getNextPageToken())
                .build();
    }

    public static FileEntry entry(ByteString encoded) {
        try {
            return FileEntry.parseFrom(encoded);
        } catch (InvalidProtocolBufferException damage) {
            throw new IllegalStateException("a file's entry is damaged", damage);
        }
    }
}

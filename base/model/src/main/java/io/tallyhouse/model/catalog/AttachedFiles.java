package io.tallyhouse.model.catalog;

import com.google.protobuf.UnsafeByteOperations;

/**
 * A small Parquet file that a node has in memory can travel in its commit's log entry, which saves a write to the store. The
 * shard gives it an {@link AttachedName}. If the shard has no room, the commit stores the file under the caller's path instead.
 */
public final class AttachedFiles {
    public static final int MAX_FILE_BYTES = 64 << 10;
    private static final int MAX_BYTES_A_COMMIT = 4 * MAX_FILE_BYTES;

    private AttachedFiles() {}

    /**
     * Attaches a data file that the commit adds, unless it is too large; then the caller must store it. Nothing else in the
     * commit may name the file, and the caller must not change {@code content} afterwards.
     */
    public static boolean offer(Commit.Builder commit, String path, byte[] content) {
        long bytes = content.length;
        for (AttachmentOrBuilder earlier : commit.getAttachmentsOrBuilderList()) {
            bytes += earlier.getContent().size();
        }
        if (content.length > MAX_FILE_BYTES || bytes > MAX_BYTES_A_COMMIT) {
            return false;
        }
        commit.addAttachments(
                Attachment.newBuilder().setPath(path).setContent(UnsafeByteOperations.unsafeWrap(content)));
        return true;
    }
}

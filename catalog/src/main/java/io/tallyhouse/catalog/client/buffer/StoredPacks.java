package io.tallyhouse.catalog.client.buffer;

import com.google.common.io.ByteStreams;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallyhouse.catalog.protocol.tables.PackRow;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.SizedVersion;
import java.io.IOException;
import java.io.InputStream;
import java.util.Iterator;
import java.util.List;

/** Reads packs from the store. Small ones are fetched whole, since those share their round trips. */
record StoredPacks(ObjectStore store) implements AttachedReader.PackSource {
    private static final int SMALL_BYTES = 64 << 10;

    @Override
    public List<ByteString> read(List<AttachedReader.Span> spans) {
        List<SizedVersion> small = spans.stream()
                .filter(StoredPacks::isInSmallPack)
                .map(span -> span.pack().sized())
                .toList();
        Iterator<ByteString> wholes = (small.isEmpty() ? List.<ByteString>of() : store.readAll(small)).iterator();
        return spans.stream()
                .map(span -> isInSmallPack(span)
                        ? wholes.next().substring(span.offset(), span.offset() + span.length())
                        : readAlone(span))
                .toList();
    }

    @Override
    public void recover(AttachedReader reader, List<PackRow> places) {
        new PackRecovery(reader, store).recover(places);
    }

    private static boolean isInSmallPack(AttachedReader.Span span) {
        return span.pack().size() <= SMALL_BYTES;
    }

    private ByteString readAlone(AttachedReader.Span span) {
        try (InputStream content = store.read(span.pack(), span.offset(), span.length())) {
            byte[] bytes = new byte[span.length()];
            ByteStreams.readFully(content, bytes);
            return UnsafeByteOperations.unsafeWrap(bytes);
        } catch (IOException problem) {
            throw Failure.UNAVAILABLE.because("cannot read " + span.pack().key(), problem);
        }
    }
}

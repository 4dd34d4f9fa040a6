package io.tallyhouse.data.decoder;

import io.tallyhouse.data.decoder.proto.Cue;
import io.tallyhouse.data.decoder.proto.ReadRequest;
import io.tallyhouse.data.merge.MergedFile;
import java.util.List;
import java.util.Optional;

/** Has a reader process merge files by columns. It blames no file: merging them by rows will find any that is bad. */
final class MergeRequest implements ReaderProcess.Caller {
    private Cue answer = Cue.getDefaultInstance();

    private MergeRequest() {}

    static Optional<MergedFile> send(RowFile.Context context, List<RowFile> files) {
        ReadRequest.Builder request = ReadRequest.newBuilder().setReading(ReadRequest.Reading.MERGE);
        for (RowFile file : files) {
            request.addFiles(file.toReadWhole());
            context.keepAlive().run();
        }
        MergeRequest caller = new MergeRequest();
        var _ = context.readers().read(context.layout(), request, caller);
        context.keepAlive().run();
        return Optional.of(caller.answer)
                .filter(Cue::hasMerged)
                .map(cue -> new MergedFile(cue.getRows(), cue.getMerged()));
    }

    @Override
    public byte[] range(long offset, int length) {
        throw new IllegalStateException("the reader has all of each file");
    }

    @Override
    public void accept(Cue cue) {
        answer = cue;
    }
}

package io.tallyhouse.data.columns;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.apache.iceberg.io.InputFile;
import org.apache.iceberg.io.OutputFile;
import org.apache.iceberg.io.PositionOutputStream;

/** A Parquet file whose end is held back, and then written without {@link MisleadingStatistics}. */
public final class MendedOutputFile implements OutputFile {
    private final OutputFile file;
    private final ByteArrayOutputStream end = new ByteArrayOutputStream();
    private boolean isEnding;

    public MendedOutputFile(OutputFile file) {
        this.file = file;
    }

    /** Unless this is called before the writer is closed, the file stays as it is written. */
    public void holdTheRest() {
        isEnding = true;
    }

    @Override
    public PositionOutputStream create() {
        PositionOutputStream out = file.create();
        return new PositionOutputStream() {
            @Override
            public long getPos() throws IOException {
                return out.getPos() + end.size();
            }

            @Override
            public void write(int next) throws IOException {
                (isEnding ? end : out).write(next);
            }

            @Override
            public void write(byte[] bytes, int offset, int length) throws IOException {
                (isEnding ? end : out).write(bytes, offset, length);
            }

            @Override
            public void close() throws IOException {
                if (end.size() > 0) {
                    MisleadingStatistics.writeWithout(end.toByteArray(), out);
                    end.reset();
                }
                out.close();
            }
        };
    }

    @Override
    public PositionOutputStream createOrOverwrite() {
        return create();
    }

    @Override
    public String location() {
        return file.location();
    }

    @Override
    public InputFile toInputFile() {
        return file.toInputFile();
    }
}

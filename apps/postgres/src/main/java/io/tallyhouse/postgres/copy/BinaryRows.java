package io.tallyhouse.postgres.copy;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Shorts;
import io.tallyhouse.postgres.wire.CopyInput;
import io.tallyhouse.postgres.wire.SqlState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** COPY's binary format. */
final class BinaryRows implements CopyFormat {
    private static final byte[] SIGNATURE = "PGCOPY\n\377\r\n\0".getBytes(ISO_8859_1);

    @Override
    public boolean isBinary() {
        return true;
    }

    /** It has no flags and no extension. */
    @Override
    public byte[] start(List<String> columnNames) {
        return Arrays.copyOf(SIGNATURE, SIGNATURE.length + 2 * Integer.BYTES);
    }

    @Override
    public byte[] write(List<Optional<byte[]>> row) {
        ByteArrayDataOutput out = ByteStreams.newDataOutput();
        out.writeShort(row.size());
        for (Optional<byte[]> value : row) {
            out.writeInt(value.map(bytes -> bytes.length).orElse(-1));
            value.ifPresent(out::write);
        }
        return out.toByteArray();
    }

    @Override
    public byte[] end() {
        return Shorts.toByteArray((short) -1);
    }

    /** A reader may ignore only the lower half of the flags. */
    @Override
    public void skipStart(CopyInput in) throws IOException, InterruptedException {
        require(
                Arrays.equals(take(in, SIGNATURE.length), SIGNATURE) && number(in) >>> Short.SIZE == 0,
                "it has no valid header");
        int extension = number(in);
        require(extension >= 0 && extension <= MAX_ROW_BYTES, "it has no valid header");
        take(in, extension);
    }

    /** pgx sends no mark at the end. */
    @Override
    public List<Optional<byte[]>> read(CopyInput in, int width) throws IOException, InterruptedException {
        int count = in.peek() < 0 ? -1 : Shorts.fromByteArray(take(in, Short.BYTES));
        if (count == -1) {
            require(in.peek() < 0, "it goes on after its end");
            return List.of();
        }
        require(count == width, "a row has too many or too few values");
        List<Optional<byte[]>> row = new ArrayList<>(width);
        for (long bytes = 0; row.size() < width; ) {
            int length = number(in);
            require(length >= -1, "a value has a negative length");
            bytes += length;
            TextRows.requireShort(bytes);
            row.add(length < 0 ? Optional.empty() : Optional.of(take(in, length)));
        }
        return row;
    }

    private static int number(CopyInput in) throws IOException, InterruptedException {
        return Ints.fromByteArray(take(in, Integer.BYTES));
    }

    private static byte[] take(CopyInput in, int length) throws IOException, InterruptedException {
        byte[] bytes = new byte[length];
        for (int index = 0; index < length; index++) {
            int next = in.read();
            require(next >= 0, "it ends too soon");
            bytes[index] = (byte) next;
        }
        return bytes;
    }

    private static void require(boolean isWellFormed, String otherwise) {
        if (!isWellFormed) {
            throw SqlState.BAD_COPY_FILE_FORMAT.because("the binary data is malformed: " + otherwise);
        }
    }
}

package io.tallyhouse.postgres.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.EOFException;
import java.io.IOException;

/** The bytes that a client sends for a COPY, whatever messages it cuts them into. */
public final class CopyInput {
    private static final int PIECE_BYTES = 64 << 10;
    private static final int MAX_REASON_BYTES = 1 << 10;

    private final PgSocket socket;
    private final Runnable betweenPieces;
    private byte[] piece = new byte[0];
    private int position;
    private int leftInMessage;
    private boolean hasEnded;

    public CopyInput(PgSocket socket, Runnable betweenPieces) {
        this.socket = socket;
        this.betweenPieces = betweenPieces;
    }

    /** Whether a message belongs to a COPY. After one has failed, its client may still send such messages. */
    public static boolean includes(char type) {
        return type == 'd' || type == 'c' || type == 'f';
    }

    /** The next byte, or -1 at the end. */
    public int peek() throws IOException, InterruptedException {
        while (position == piece.length && !hasEnded) {
            nextPiece();
        }
        return position == piece.length ? -1 : piece[position] & 0xFF;
    }

    public int read() throws IOException, InterruptedException {
        int next = peek();
        position += next < 0 ? 0 : 1;
        return next;
    }

    /** After a failure, leaves the socket at the start of a message. */
    public void skipMessage() throws IOException, InterruptedException {
        socket.skip(leftInMessage);
        leftInMessage = 0;
    }

    private void nextPiece() throws IOException, InterruptedException {
        betweenPieces.run();
        if (leftInMessage > 0) {
            piece = socket.read(Math.min(leftInMessage, PIECE_BYTES));
            position = 0;
            leftInMessage -= piece.length;
            return;
        }
        char type = (char) socket.read(1)[0];
        int length = socket.readInt();
        if (length < Integer.BYTES || type == 'X') {
            throw new EOFException("the client broke off a COPY");
        }
        leftInMessage = length - Integer.BYTES;
        switch (type) {
            case 'd' -> {}
            // A client sends these before it knows that its statement is a COPY.
            case 'H', 'S' -> skipMessage();
            case 'c' -> {
                skipMessage();
                hasEnded = true;
            }
            case 'f' -> {
                byte[] reason = socket.read(Math.min(leftInMessage, MAX_REASON_BYTES));
                leftInMessage -= reason.length;
                throw SqlState.QUERY_CANCELED.because(
                        "the client gave up its COPY: " + new String(reason, UTF_8).replace("\0", ""));
            }
            default ->
                throw SqlState.PROTOCOL_VIOLATION.because(
                        "a message of type %d came during a COPY".formatted((int) type));
        }
    }
}

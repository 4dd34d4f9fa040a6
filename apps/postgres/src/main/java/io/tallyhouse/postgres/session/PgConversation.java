package io.tallyhouse.postgres.session;

import io.tallyhouse.client.Tenant;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.postgres.wire.BackendWriter;
import io.tallyhouse.postgres.wire.CopyInput;
import io.tallyhouse.postgres.wire.FrontendParser;
import io.tallyhouse.postgres.wire.PgSocket;
import io.tallyhouse.postgres.wire.SqlState;
import io.tallyhouse.postgres.wire.SqlStateException;
import io.tallyhouse.query.service.AccessCheck;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Serves one connection from its first byte to its last, on a virtual thread of its own. */
public final class PgConversation implements Runnable {
    private static final int SIGN_IN_SECONDS = 60;
    private static final int MAX_MESSAGE_BYTES = 2 << 20;
    private static final int MAX_BIND_BYTES = 16 << 20;
    /** A shorter message is read even with no memory to spare, so that a client can close what it holds. */
    private static final int UNCOUNTED_BYTES = 1 << 10;
    /** What a message can take on the heap once it is parsed, for each of its bytes. */
    private static final int GROWTH = 16;

    /** The same for the rest of a long Bind, whose values are few and are no arrays. */
    private static final int PLAIN_GROWTH = 3;

    private final PgSocket socket;
    private final PortContext port;
    private final BackendWriter out;
    private volatile boolean isCancelled;

    public PgConversation(PgSocket socket, PortContext port) {
        this.socket = socket;
        this.port = port;
        this.out = new BackendWriter(socket);
    }

    @Override
    public void run() {
        try {
            try {
                signInAndServe();
            } catch (RuntimeException problem) {
                out.fatal(SqlStateException.of(problem));
                out.flush();
            }
        } catch (IOException | InterruptedException _) {
            // The client has left, or the node is stopping.
        } finally {
            socket.close();
        }
    }

    private void signInAndServe() throws IOException, InterruptedException {
        var deadline = socket.channel().eventLoop().schedule(socket::close, SIGN_IN_SECONDS, TimeUnit.SECONDS);
        Optional<PgStartup.Accepted> accepted;
        try {
            accepted = new PgStartup(socket, out, port).perform();
        } finally {
            deadline.cancel(false);
        }
        if (accepted.isEmpty()) {
            return;
        }
        PgStartup.Accepted client = accepted.get();
        long key = port.cancelKeys().register(() -> isCancelled = true);
        try (PgSession session = PgSession.open(
                        client.tenant(), client.settings(), out, port, () -> isCancelled || socket.isLost(out::probe));
                InsertBatch batch = new InsertBatch(session, out)) {
            AccessCheck access = new AccessCheck(client.tenant());
            socket.whileQuiet(() -> endIfHoldingRowsWithout(access, session));
            out.authenticationOk();
            out.backendKey(key);
            QueryProtocol protocol = new QueryProtocol(session, socket, out, batch);
            do {
                port.connections().usedBy(socket.channel(), client.tenant().name());
                char status = session.transaction().pause();
                session.settings().report(out);
                out.readyForQuery(status);
                out.flush();
            } while (serveRound(protocol, client.tenant()));
        } finally {
            port.cancelKeys().forget(key);
        }
    }

    /** A deleted tenant's rows must leave the node's memory too. */
    private static void endIfHoldingRowsWithout(AccessCheck access, PgSession session) {
        try {
            if (!session.portals().isEmpty()) {
                access.require();
            }
        } catch (RequestException refused) {
            if (refused.failure() == Failure.UNAUTHENTICATED || refused.failure() == Failure.FORBIDDEN) {
                throw SqlState.INVALID_PASSWORD.because(refused.getMessage());
            }
        }
    }

    /** Answers a script, or a pipeline up to its Sync. After an error, the rest of that is skipped. False at the end. */
    private boolean serveRound(QueryProtocol protocol, Tenant tenant) throws IOException, InterruptedException {
        char type = nextType();
        isCancelled = false;
        port.connections().beginWork(socket.channel());
        try {
            return serveFrom(type, protocol, tenant);
        } finally {
            port.connections().endWork(socket.channel());
        }
    }

    private boolean serveFrom(char first, QueryProtocol protocol, Tenant tenant)
            throws IOException, InterruptedException {
        char type = first;
        for (boolean hasFailed = false; type != 'X'; type = nextType()) {
            int length = bodyLength(type);
            boolean isLast = type == 'S' || (!hasFailed && (type == 'Q' || type == 'F'));
            if (hasFailed) {
                socket.skip(length);
            } else {
                hasFailed = !tryToAnswer(protocol, tenant, type, length);
            }
            if (isLast) {
                return true;
            }
        }
        return false;
    }

    /** Passes over what is left of a COPY that has failed. */
    private char nextType() throws IOException, InterruptedException {
        char type = (char) socket.read(1)[0];
        for (; CopyInput.includes(type); type = (char) socket.read(1)[0]) {
            socket.skip(bodyLength(type));
        }
        return type;
    }

    private int bodyLength(char type) throws IOException, InterruptedException {
        int length = socket.readInt();
        if (length < Integer.BYTES || ("QPBDECHSF".indexOf(type) < 0 && !CopyInput.includes(type))) {
            throw SqlState.PROTOCOL_VIOLATION.because("a message has no valid type or length");
        }
        return length - Integer.BYTES;
    }

    private boolean tryToAnswer(QueryProtocol protocol, Tenant tenant, char type, int length)
            throws IOException, InterruptedException {
        int unread = length;
        try (var _ = reserve(tenant, type, length)) {
            unread = 0;
            protocol.answer(FrontendParser.message(type, socket.read(length)));
            return true;
        } catch (RuntimeException problem) {
            SqlStateException first = SqlStateException.of(protocol.firstOf(problem));
            SqlStateException error = protocol.session().transaction().failedWith(first);
            if (error.state() == SqlState.INVALID_PASSWORD) {
                throw error;
            }
            socket.skip(unread);
            out.error(error);
            out.flush();
            return false;
        }
    }

    private PortMemory.Reservation reserve(Tenant tenant, char type, int length) {
        if (length > (type == 'B' ? MAX_BIND_BYTES : MAX_MESSAGE_BYTES)) {
            throw SqlState.PROGRAM_LIMIT_EXCEEDED.because(
                    "a message has at most 2 MiB of SQL, or 16 MiB of parameters");
        }
        long first = Math.min(length, MAX_MESSAGE_BYTES);
        return port.memory()
                .reserve(tenant, length <= UNCOUNTED_BYTES ? 0 : GROWTH * first + PLAIN_GROWTH * (length - first));
    }
}

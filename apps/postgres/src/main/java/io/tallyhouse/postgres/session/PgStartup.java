package io.tallyhouse.postgres.session;

import com.google.common.base.Ascii;
import com.google.common.base.Strings;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.postgres.wire.BackendWriter;
import io.tallyhouse.postgres.wire.FrontendParser;
import io.tallyhouse.postgres.wire.PgSocket;
import io.tallyhouse.postgres.wire.SqlState;
import io.tallyhouse.query.engine.syntax.SettingChange;
import io.tallyhouse.query.engine.syntax.SqlTokens;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** A connection's first messages: the request for TLS, and then a sign-in or a request to cancel. */
record PgStartup(PgSocket socket, BackendWriter out, PortContext port) {
    record Accepted(Tenant tenant, SessionSettings settings) {}

    private static final int MAX_BYTES = 10_000;
    private static final int MAX_SKIPPED_BYTES = 64 << 10;
    private static final int VERSION_3_0 = 3 << 16;
    private static final int CANCEL_REQUEST = 80_877_102;
    private static final int TLS_REQUEST = 80_877_103;
    private static final int GSS_REQUEST = 80_877_104;
    private static final Pattern OPTION =
            Pattern.compile("\\G\\s*+(?:-c\\s*+|--)([\\w.-]++)=((?:[^\\s\\\\]++|\\\\.)*+)\\s*+");

    /** Empty if the client came only to cancel a statement. */
    Optional<Accepted> perform() throws IOException, InterruptedException {
        Set<Integer> asked = new HashSet<>();
        while (true) {
            ByteBuffer message = ByteBuffer.wrap(readBody(socket.readInt(), Integer.BYTES));
            int code = message.getInt();
            if (code == CANCEL_REQUEST && message.remaining() == Long.BYTES) {
                port.cancelKeys().cancel(message.getLong());
                return Optional.empty();
            }
            if (code >>> 16 == 3) {
                if (hasTls() && !asked.contains(TLS_REQUEST)) {
                    throw SqlState.INVALID_AUTHORIZATION_SPECIFICATION.because(
                            "this port takes only TLS; connect with sslmode=verify-full");
                }
                return Optional.of(signIn(code, FrontendParser.startupParameters(message)));
            }
            if ((code != TLS_REQUEST && code != GSS_REQUEST) || !asked.add(code)) {
                throw SqlState.PROTOCOL_VIOLATION.because("this port speaks version 3 of PostgreSQL's protocol");
            }
            if (code == TLS_REQUEST && hasTls()) {
                socket.startTls(port.tls());
            } else {
                out.declineEncryption();
                out.flush();
            }
        }
    }

    private Accepted signIn(int version, Map<String, String> parameters) throws IOException, InterruptedException {
        List<String> extensions = parameters.keySet().stream()
                .filter(name -> name.startsWith("_pq_."))
                .toList();
        if (version != VERSION_3_0 || !extensions.isEmpty()) {
            out.negotiateVersion(extensions);
            extensions.forEach(parameters::remove);
        }
        out.askForPassword();
        out.flush();
        if (socket.read(1)[0] != 'p') {
            throw SqlState.PROTOCOL_VIOLATION.because("expected a password");
        }
        Tenant tenant = port.house().signIn(Strings.nullToEmpty(parameters.remove("user")), readPassword());
        if (!tenant.name().equals(parameters.remove("database"))) {
            throw SqlState.INVALID_CATALOG_NAME.because("this credential's database is " + tenant.name());
        }
        return new Accepted(tenant, new SessionSettings(settings(parameters)));
    }

    /** The parameter {@code options} holds more of them, as in {@code -c search_path=app}. */
    private static Map<String, String> settings(Map<String, String> parameters) {
        String options = Strings.nullToEmpty(parameters.remove("options"));
        if (!OPTION.matcher(options).replaceAll("").isBlank()) {
            throw SqlState.SYNTAX_ERROR.because("each of the options must be -c name=value");
        }
        OPTION.matcher(options)
                .results()
                .forEach(option -> parameters.put(
                        Ascii.toLowerCase(option.group(1)).replace('-', '_'),
                        option.group(2).replaceAll("\\\\(.)", "$1")));
        parameters.computeIfPresent(
                SettingChange.NAMESPACE,
                (_, path) -> path.isBlank() ? "" : SettingChange.namespace(SqlTokens.of(path)));
        return parameters;
    }

    private boolean hasTls() {
        return port.tls().serverContext().isPresent();
    }

    /** A provider's token grows with a person's groups. Bytes that stayed unread could reset the connection first. */
    private String readPassword() throws IOException, InterruptedException {
        int length = socket.readInt();
        if (length > MAX_BYTES && length <= MAX_SKIPPED_BYTES) {
            socket.skip(length - Integer.BYTES);
            throw SqlState.INVALID_PASSWORD.because("the password is too long; a provider's token must be under 7 KiB");
        }
        return FrontendParser.password(readBody(length, 1));
    }

    private byte[] readBody(int length, int minBytes) throws IOException, InterruptedException {
        if (length < Integer.BYTES + minBytes || length > MAX_BYTES) {
            throw new EOFException("the client speaks another protocol");
        }
        return socket.read(length - Integer.BYTES);
    }
}

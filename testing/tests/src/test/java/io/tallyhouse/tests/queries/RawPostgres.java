package io.tallyhouse.tests.queries;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Ints;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.TestCluster;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** A client of the PostgreSQL port that sends whatever bytes it is given. */
final class RawPostgres implements AutoCloseable {
    private final Socket socket;
    private final DataInputStream in;

    RawPostgres(URI url, TenantCredentials credentials) throws IOException {
        socket = new Socket(url.getHost(), url.getPort());
        socket.setSoTimeout((int) TestCluster.PATIENCE.toMillis());
        socket.setTcpNoDelay(true);
        in = new DataInputStream(new BufferedInputStream(socket.getInputStream()));
        send("", "\0\3\0\0user\0%s\0database\0%s\0\0".formatted(credentials.clientId(), credentials.name()));
        send("p", credentials.clientSecret() + "\0");
        assertThat(readUntilReady()).last().isEqualTo("ZI");
    }

    /** Each character is one byte. */
    void send(String type, String body) throws IOException {
        socket.getOutputStream()
                .write(Bytes.concat(
                        type.getBytes(UTF_8),
                        Ints.toByteArray(body.length() + 4),
                        body.getBytes(StandardCharsets.ISO_8859_1)));
    }

    /** Each message as its type and its body. */
    List<String> readUntilReady() throws IOException {
        List<String> messages = new ArrayList<>();
        while (messages.isEmpty() || !messages.getLast().startsWith("Z")) {
            messages.add(
                    (char) in.readByte() + new String(in.readNBytes(in.readInt() - 4), StandardCharsets.ISO_8859_1));
        }
        return messages;
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}

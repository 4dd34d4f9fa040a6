package io.tallyhouse.tests.queries;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.Closer;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.postgresql.PGStatement;

/** One tenant tries to make a node keep more than it has room for. */
class SmallHeapIT {
    @RegisterExtension
    static final TestCluster CLUSTER =
            new TestCluster(1).with("sql.threads", 1).with("cluster.shards", 1).withHeap("384m");

    private final TenantSql sql = TenantSql.newTenant(CLUSTER);
    private final TestNode node = CLUSTER.node("node1");

    /** A statement is charged for its text, and a short one can have thousands of columns. */
    @Test
    void preparedStatementsDoNotKeepTheirColumns() throws Exception {
        try (Connection connection = PostgresPortIT.connect(CLUSTER, sql)) {
            for (int each = 0; each < 5; each++) {
                PreparedStatement kept =
                        connection.prepareStatement("SELECT " + "*, ".repeat(100) + each + " FROM (SELECT 1 AS n)");
                kept.unwrap(PGStatement.class).setPrepareThreshold(1);
                kept.executeQuery().close();
            }

            assertThat(live("PreparedQuery")).isGreaterThanOrEqualTo(5);
            assertThat(live("PgColumn")).isLessThan(200);
        }
    }

    @Test
    void whatIsSentAheadOnThousandsOfConnectionsLeavesMemoryForOthers() throws Exception {
        var endless = sql.queries().submit("SELECT sum(hash(range)) FROM range(1000000000000)");
        String route = "/v1/" + sql.tenant().name() + "/queries";
        String head = " HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer "
                + sql.tenant().token() + "\r\n";
        byte[] waiting = ("GET " + route + "/" + endless.id() + "?wait-ms=30000" + head + "\r\n").getBytes(US_ASCII);
        byte[] ahead =
                ("POST " + route + head + "Content-Length: 300000\r\n\r\n" + " ".repeat(250_000)).getBytes(US_ASCII);
        InetSocketAddress address =
                new InetSocketAddress(node.url().getHost(), node.url().getPort());
        try (Closer closer = Closer.create()) {
            List<SocketChannel> sockets = new ArrayList<>();
            while (sockets.size() < 4_000) {
                sockets.add(closer.register(SocketChannel.open(address)));
                sockets.getLast().write(ByteBuffer.wrap(waiting));
            }
            // Two heads in one read would pause the connection at once.
            Thread.sleep(3_000);
            long beforeMib = nativeMib();
            long sentBytes =
                    sockets.stream().mapToLong(socket -> send(ahead, socket)).sum();

            // Nothing tells when the node has read all that it will.
            Thread.sleep(5_000);
            assertThat(CLUSTER.client().tenant(CLUSTER.newTenant()).token()).isNotEmpty();
            assertThat(sentBytes).isGreaterThan(384L << 20);
            assertThat(nativeMib() - beforeMib).isLessThan(300);
            assertThat(node.log().stream()
                            .filter(line -> line.contains("MemoryError"))
                            .limit(1))
                    .isEmpty();
        } finally {
            endless.cancel();
        }
    }

    private long live(String className) throws IOException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        Process histogram = new ProcessBuilder(jcmd, pid(), "GC.class_histogram").start();
        try (var lines = histogram.inputReader()) {
            return lines.lines()
                    .filter(line -> line.endsWith("." + className))
                    .mapToLong(SmallHeapIT::secondWord)
                    .sum();
        }
    }

    /** The heap is shared memory, and so is not part of it. */
    private long nativeMib() throws IOException {
        return Files.readAllLines(Path.of("/proc", pid(), "status")).stream()
                        .filter(line -> line.startsWith("RssAnon:"))
                        .mapToLong(SmallHeapIT::secondWord)
                        .findAny()
                        .orElseThrow()
                >> 10;
    }

    private String pid() throws IOException {
        return Long.toString(CLUSTER.local().process(node.id()).orElseThrow().pid());
    }

    private static long secondWord(String line) {
        return Long.parseLong(line.strip().split("\\s+", -1)[1]);
    }

    private static int send(byte[] bytes, SocketChannel socket) {
        try {
            socket.configureBlocking(false);
            return socket.write(ByteBuffer.wrap(bytes));
        } catch (IOException closedByTheNode) {
            return bytes.length;
        }
    }
}

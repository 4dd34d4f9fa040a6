package io.tallyhouse.runtime;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * A hundred free loopback ports. Listening on the last one is the reservation: every process on the machine sees it,
 * and it ends with its owner.
 */
public final class PortRange implements AutoCloseable {
    public static final int SIZE = 100;
    /** Higher ports are given to outgoing connections, which could take one while its node is down. */
    private static final int FIRST_EPHEMERAL = 32768;

    private final ServerSocket reservation;

    private PortRange(ServerSocket reservation) {
        this.reservation = reservation;
    }

    /**
     * The search starts at random, to keep clear of ports that a cluster has only just left. It starts low, because
     * some machines give ports from 16384 on to outgoing connections.
     */
    public static PortRange reserveAny() throws IOException {
        return reserve(SIZE * ThreadLocalRandom.current().nextInt(100, 160));
    }

    /** The first free range at or after {@code from}, which is a multiple of 100. */
    public static PortRange reserve(int from) throws IOException {
        for (int first = from; first + SIZE <= FIRST_EPHEMERAL; first += SIZE) {
            Optional<ServerSocket> reservation = listen(first + SIZE - 1);
            if (reservation.isPresent()) {
                if (IntStream.range(first, first + SIZE - 1).allMatch(PortRange::isFree)) {
                    return new PortRange(reservation.get());
                }
                reservation.get().close();
            }
        }
        throw new IOException("no range of " + SIZE + " ports is free from " + from);
    }

    /** Throws an exception that names the address and the reason, if it cannot be listened on. */
    public static void checkFree(InetSocketAddress address) throws IOException {
        try (ServerSocket probe = new ServerSocket()) {
            probe.bind(address);
        } catch (IOException busy) {
            throw new IOException(
                    "cannot listen on %s:%d: %s"
                            .formatted(address.getHostString(), address.getPort(), busy.getMessage()),
                    busy);
        }
    }

    public int first() {
        return reservation.getLocalPort() - SIZE + 1;
    }

    @Override
    public void close() throws IOException {
        reservation.close();
    }

    private static boolean isFree(int port) {
        try {
            checkFree(new InetSocketAddress(InetAddress.getLoopbackAddress(), port));
            return true;
        } catch (IOException busy) {
            return false;
        }
    }

    private static Optional<ServerSocket> listen(int port) {
        try {
            return Optional.of(new ServerSocket(port, 1, InetAddress.getLoopbackAddress()));
        } catch (IOException busy) {
            return Optional.empty();
        }
    }
}

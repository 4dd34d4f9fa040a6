package io.tallyhouse.bench.faults;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** A TCP proxy from one loopback port to another, with a valve each way. */
final class TcpProxy implements AutoCloseable {
    private static final int BACKLOG = 1024;
    private static final int BUFFER_BYTES = 32 << 10;
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private final ServerSocket listener = new ServerSocket(0, BACKLOG, LOOPBACK);
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final int targetPort;
    private final Valve there;
    private final Valve back;

    TcpProxy(int targetPort, Valve there, Valve back) throws IOException {
        this.targetPort = targetPort;
        this.there = there;
        this.back = back;
        var _ = threads.submit(this::accept);
    }

    String address() {
        return "127.0.0.1:" + listener.getLocalPort();
    }

    @Override
    public void close() throws IOException {
        threads.shutdownNow();
        listener.close();
    }

    // A failure in these tasks is a connection that ended, which its two ends learn when it is closed.
    private Void accept() throws IOException {
        while (true) {
            Socket caller = listener.accept();
            var _ = threads.submit(() -> join(caller));
        }
    }

    private long join(Socket caller) throws IOException, InterruptedException {
        try (caller;
                Socket target = new Socket(LOOPBACK, targetPort)) {
            var _ = threads.submit(() -> pump(target, caller, back));
            return pump(caller, target, there);
        }
    }

    private static long pump(Socket from, Socket to, Valve valve) throws IOException, InterruptedException {
        try (from;
                to) {
            to.setTcpNoDelay(true);
            byte[] buffer = new byte[BUFFER_BYTES];
            for (long total = 0; ; ) {
                int count = from.getInputStream().read(buffer);
                if (!valve.pass() || count < 0) {
                    return total;
                }
                to.getOutputStream().write(buffer, 0, count);
                total += count;
            }
        }
    }
}

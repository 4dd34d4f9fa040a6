package io.tallyhouse.s3;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.tallyhouse.admission.Admission;
import io.tallyhouse.http.HttpPort;
import io.tallyhouse.http.HttpServer;
import io.tallyhouse.http.PortLimits;
import io.tallyhouse.model.access.Permits;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.model.store.UploadReceipts;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.s3.auth.Authenticator;
import io.tallyhouse.s3.auth.SignedCredentials;
import io.tallyhouse.s3.http.S3Session;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.InstantSource;

/** Serves an {@link ObjectStore} to tenants by the S3 protocol. It keeps no state, so any node can take any call. */
public final class S3Server {
    private static final int MAX_LINE_BYTES = 16 << 10;

    private final S3Dispatcher dispatcher;
    private final PortLimits limits;
    private final MeterRegistry meters;

    public S3Server(
            ObjectStore store,
            RenderedObjects rendered,
            SignedCredentials credentials,
            Permits permits,
            UploadReceipts receipts,
            Admission admission,
            Settings settings,
            InstantSource clock,
            MeterRegistry meters) {
        this.dispatcher = new S3Dispatcher(
                new Authenticator(credentials, permits, clock), store, rendered, receipts, admission, settings, meters);
        Duration stall = settings.get(S3Settings.STALL);
        this.limits = new PortLimits(
                MAX_LINE_BYTES, settings.get(S3Settings.MAX_CONNECTIONS), settings.get(S3Settings.IDLE), stall, stall);
        this.meters = meters;
    }

    public HttpPort listen(HttpServer server, InetSocketAddress address) {
        HttpPort port = server.listen(
                address,
                limits,
                () -> new S3Session(dispatcher, dispatcher.admission().newSeat(), limits.stall()));
        Gauge.builder("s3.connections", port::connectionCount).register(meters);
        return port;
    }
}

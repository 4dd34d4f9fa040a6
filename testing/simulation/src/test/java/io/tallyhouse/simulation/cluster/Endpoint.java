package io.tallyhouse.simulation.cluster;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.simulation.world.World;
import io.tallyhouse.transport.Service;
import io.tallyhouse.transport.Transport;
import java.time.Duration;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/** One process's end of the {@link SimulatedNetwork}. A message may arrive after its sender or its receiver has been started again. */
final class Endpoint implements Transport {
    private record Connection(String node, Service service) {}

    private final World world;
    private final SimulatedNetwork network;
    private final NodeProcess process;
    private final Map<Service, BiConsumer<String, ByteString>> receivers = new EnumMap<>(Service.class);
    private final Map<Service, CallHandler> handlers = new EnumMap<>(Service.class);
    private final Map<Connection, Long> lastArrivalNanos = new HashMap<>();
    /** Such a node runs every command itself, and so shows whether they are deterministic. */
    private final boolean losesSharedRows;

    Endpoint(World world, SimulatedNetwork network, NodeProcess process) {
        this.world = world;
        this.network = network;
        this.process = process;
        this.losesSharedRows = world.chance().oneIn(2);
    }

    /** Nothing that is sent to the node from now on arrives before this time has passed. */
    void delay(String node, long nanos) {
        for (Service service : Service.values()) {
            lastArrivalNanos.merge(new Connection(node, service), world.nowNanos() + nanos, Math::max);
        }
    }

    @Override
    public Level level() {
        return Level.NEWEST;
    }

    @Override
    public String self() {
        return process.id();
    }

    @Override
    public void onMessage(Service service, BiConsumer<String, ByteString> handler) {
        receivers.put(service, handler);
    }

    @Override
    public void onCall(Service service, CallHandler handler) {
        handlers.put(service, handler);
    }

    @Override
    public boolean isConnected(String node) {
        return network.isConnected(self(), node);
    }

    @Override
    public void send(String node, Service service, ByteString message) {
        SimulatedMachine peer = network.machine(node);
        if (!network.carriesOnlyCalls(self(), node)) {
            travelNanos(peer.endpoint(), service)
                    .ifPresent(nanos -> world.after(nanos, () -> peer.endpoint().receive(self(), service, message)));
        }
    }

    private void receive(String from, Service service, ByteString message) {
        if (process.isAlive() && !(losesSharedRows && service == Service.SHARED_ROWS)) {
            process.io().execute(() -> receivers.get(service).accept(from, message));
        }
    }

    @Override
    public CompletableFuture<ByteString> call(String node, Service service, ByteString request, Duration timeout) {
        if (!isConnected(node)) {
            return CompletableFuture.failedFuture(Failure.UNAVAILABLE.because(node + " is down"));
        }
        Endpoint peer = network.machine(node).endpoint();
        CompletableFuture<ByteString> reply = new CompletableFuture<>();
        Runnable giveUp = () -> {
            if (!reply.isDone()) {
                reply.completeExceptionally(Failure.UNKNOWN.because(node + " did not answer"));
            }
        };
        process.io().schedule(giveUp, timeout);
        peer.process.ifKilledBefore(reply, () -> {
            if (!isConnected(node)) {
                process.io().execute(giveUp);
            }
        });
        transmit(peer, service, () -> peer.answer(this, service, request, reply));
        return reply;
    }

    private void answer(Endpoint caller, Service service, ByteString request, CompletableFuture<ByteString> reply) {
        CompletableFuture.completedFuture(request)
                .thenCompose(_ -> handlers.get(service).handle(caller.self(), request))
                .whenComplete((result, problem) -> transmit(caller, service, () -> {
                    if (problem == null) {
                        reply.complete(result);
                    } else {
                        reply.completeExceptionally(
                                problem.getCause() instanceof RequestException refusal
                                        ? refusal
                                        : Failure.UNKNOWN.because("the call failed", problem));
                    }
                }));
    }

    private void transmit(Endpoint peer, Service service, Runnable delivery) {
        travelNanos(peer, service).ifPresent(nanos -> peer.process.io().schedule(delivery, Duration.ofNanos(nanos)));
    }

    /** Behind all that is on the same connection; empty if it is lost. */
    private OptionalLong travelNanos(Endpoint peer, Service service) {
        OptionalLong alone = process.isAlive() && peer.process.isAlive()
                ? network.travelNanos(self(), peer.self())
                : OptionalLong.empty();
        if (alone.isEmpty()) {
            return alone;
        }
        long arrivalNanos = lastArrivalNanos.merge(
                new Connection(peer.self(), service), world.nowNanos() + alone.getAsLong(), Math::max);
        return OptionalLong.of(arrivalNanos - world.nowNanos());
    }
}

package io.tallyhouse.bench.faults;

import io.tallyhouse.server.config.ConfigFile;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Puts a relay on every path between two nodes, and between the clients and each node. */
public final class Network implements AutoCloseable {
    public static final String CLIENTS = "clients";

    private record Direction(String from, String to) {}

    private final Map<Direction, Valve> valves = new HashMap<>();
    private final List<TcpProxy> relays = new ArrayList<>();

    /** One of the node's addresses as clients reach it. */
    public URI front(String node, URI address) throws IOException {
        return URI.create("http://" + relay(CLIENTS, node, address.getPort()));
    }

    /** From its next start, the node dials its peers through relays. */
    public void reroute(String node, Path configFile, List<String> peers) throws IOException {
        Map<String, String> lines = ConfigFile.read(configFile);
        for (String peer : peers) {
            String key = "member." + peer + ".peer-address";
            lines.put(
                    key, relay(node, peer, URI.create("tcp://" + lines.get(key)).getPort()));
        }
        ConfigFile.write(configFile, lines);
    }

    public void set(String from, String to, Valve.Setting setting) {
        valve(from, to).set(setting);
    }

    public void setBothWays(String one, String other, Valve.Setting setting) {
        set(one, other, setting);
        set(other, one, setting);
    }

    /** Bytes from the one node to the other wait until {@link #heal}, and no connection breaks. */
    public void hold(String from, String to) {
        set(from, to, Valve.Setting.HOLDING);
    }

    boolean hasHeldBytes() {
        return valves.values().stream().anyMatch(Valve::hasHeld);
    }

    public void heal() {
        valves.values().forEach(valve -> valve.set(Valve.Setting.OPEN));
    }

    @Override
    public void close() throws IOException {
        for (TcpProxy relay : relays) {
            relay.close();
        }
    }

    private String relay(String from, String to, int port) throws IOException {
        relays.add(new TcpProxy(port, valve(from, to), valve(to, from)));
        return relays.getLast().address();
    }

    private Valve valve(String from, String to) {
        return valves.computeIfAbsent(new Direction(from, to), _ -> new Valve());
    }
}

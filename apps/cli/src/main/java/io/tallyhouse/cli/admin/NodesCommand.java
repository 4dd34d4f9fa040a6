package io.tallyhouse.cli.admin;

import io.tallyhouse.cli.Action;
import io.tallyhouse.cli.ClientCommand;
import io.tallyhouse.cli.ClusterConnection;
import io.tallyhouse.cli.local.LocalCluster;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.ClusterStatus;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.membership.ClusterNode;
import io.tallyhouse.model.Failure;
import io.tallyhouse.server.config.Members;
import io.tallyhouse.server.config.NodeConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "nodes",
        description = "Add, hold, drain, remove and replace nodes while the cluster serves, as the operator.",
        footerHeading = ClientCommand.EXAMPLES,
        footer = {
            "  tallyhouse nodes add --wait --dir /tmp/warehouse",
            "  tallyhouse nodes add --config d.properties --url http://10.0.0.1:8100",
            "  tallyhouse nodes replace node1 --wait --dir /tmp/warehouse",
            "  tallyhouse nodes remove node2 --wait --dir /tmp/warehouse"
        })
public final class NodesCommand extends ClientCommand {
    private static final String CONFIG =
            "The new node's configuration. Without it, a local cluster gets its next node.";

    @Mixin
    ClusterConnection connection;

    @Mixin
    WaitOptions waiting;

    @Command(description = "Add a node. It gets its share of the shards and objects once it runs.")
    void add(@Option(names = "--config", paramLabel = "F", description = CONFIG) Optional<Path> config)
            throws IOException, InterruptedException {
        add(config, Optional.empty());
    }

    @Command(description = "Add a node and remove this one, which may be dead.")
    void replace(
            @Parameters(paramLabel = "NODE") String node,
            @Option(names = "--config", paramLabel = "F", description = CONFIG) Optional<Path> config)
            throws IOException, InterruptedException {
        add(config, Optional.of(node));
    }

    @Command(description = "Move everything off a node, and let its queries end. It stays a member.")
    void drain(@Parameters(paramLabel = "NODE") String node) throws IOException, InterruptedException {
        change(
                admin -> admin.drainNode(node),
                status ->
                        status.node(node).filter(ClusterStatus.Node::takesWork).isEmpty());
    }

    @Command(description = "Wait for a node however long it is silent, and rebuild nothing of it, until it is resumed.")
    void hold(@Parameters(paramLabel = "NODE") String node) throws IOException, InterruptedException {
        change(admin -> admin.holdNode(node), status -> isIn("held", status, node));
    }

    @Command(description = "Take back a hold, a drain, or a removal that has not ended.")
    void resume(@Parameters(paramLabel = "NODE") String node) throws IOException, InterruptedException {
        change(admin -> admin.resumeNode(node), status -> isIn("active", status, node));
    }

    @Command(description = "Keep a node's worker for the tenants whose limit 'pool' has this name.")
    void reserve(@Parameters(paramLabel = "NODE") String node, @Parameters(paramLabel = "POOL") String pool)
            throws IOException, InterruptedException {
        connection.asAdmin(admin -> admin.reserveNode(node, pool));
    }

    @Command(description = "Let all other tenants use a reserved worker again.")
    void release(@Parameters(paramLabel = "NODE") String node) throws IOException, InterruptedException {
        connection.asAdmin(admin -> admin.releaseNode(node));
    }

    @Command(description = "Drain a node, which may be dead, and remove it for good. Its process then ends.")
    void remove(@Parameters(paramLabel = "NODE") String node) throws IOException, InterruptedException {
        change(
                admin -> {
                    warnOfLastCopies(admin, node);
                    admin.removeNode(node);
                },
                status -> status.node(node).isEmpty());
    }

    @Command(
            description = "Promise that a running node's disk is no old copy, so that it stops waiting for a peer that"
                    + " is gone for good. If that is untrue, acknowledged writes can be lost.")
    void vouch(@Parameters(paramLabel = "NODE") String node) throws IOException, InterruptedException {
        connection.asAdmin(admin -> admin.vouchFor(node));
    }

    private void add(Optional<Path> config, Optional<String> replaces) throws IOException, InterruptedException {
        List<URI> urls = new ArrayList<>(connection.cluster.urls());
        String token = connection.cluster.adminToken();
        String id;
        try (Tallyhouse house = connection.open()) {
            Consumer<ClusterNode> admit = node -> {
                replaces.ifPresent(old -> warnOfLastCopies(house.admin(token), old));
                house.admin(token).addNode(Members.toRequest(node, replaces));
                urls.add(node.url());
            };
            id = config.isPresent() ? admit(config.get(), admit) : addLocal(admit);
        }
        print(Map.of("id", id));
        // The node that is replaced may be the only other one that this command knows, and it ends.
        try (Tallyhouse house = connection.open(urls)) {
            waiting.until(house.admin(token), status -> status.node(id).isPresent());
        }
    }

    private void warnOfLastCopies(Admin admin, String node) {
        if (admin.cluster().node(node).filter(ClusterStatus.Node::lastCopies).isPresent()) {
            spec.commandLine()
                    .getErr()
                    .println("Node " + node + " may have the last copies of some files. They are given up unless it"
                            + " answers within a minute of its removal. `nodes resume` takes that back.");
        }
    }

    private static String admit(Path file, Consumer<ClusterNode> admit) throws IOException {
        NodeConfig config = NodeConfig.read(file);
        config.requireAnotherMember();
        admit.accept(config.self());
        return config.self().id();
    }

    private String addLocal(Consumer<ClusterNode> admit) throws IOException {
        Path directory = connection
                .cluster
                .directory()
                .orElseThrow(() -> Failure.INVALID.because("give the new node's --config, or a local cluster's --dir"));
        return LocalCluster.addDetached(directory, admit).id();
    }

    private void change(Action<Admin> change, Predicate<ClusterStatus> shown) throws IOException, InterruptedException {
        connection.asAdmin(admin -> {
            change.run(admin);
            waiting.until(admin, shown);
        });
    }

    private static boolean isIn(String state, ClusterStatus status, String node) {
        return status.node(node).filter(found -> found.state().equals(state)).isPresent();
    }
}

package io.tallyhouse.cli.admin;

import io.tallyhouse.cli.ClusterConnection;
import io.tallyhouse.client.Admin;
import io.tallyhouse.client.ClusterStatus;
import io.tallyhouse.client.Tallyhouse;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.io.IOException;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Reaches a route that nodes of the previous release lack, in a cluster that is partway through an upgrade. */
final class NewerNodes {
    private final ClusterConnection connection;
    private boolean hasSearched;
    private Optional<URI> found = Optional.empty();

    NewerNodes(ClusterConnection connection) {
        this.connection = connection;
    }

    /** Empty if no node that answers has the route. */
    <T> Optional<T> ask(Function<Admin, T> call) throws IOException, InterruptedException {
        try {
            return Optional.of(askAmong(connection.cluster.urls(), call));
        } catch (RequestException refused) {
            if (refused.failure() != Failure.NOT_FOUND) {
                throw refused;
            }
        }
        Optional<URI> newer = findOnce();
        return newer.isEmpty() ? Optional.empty() : Optional.of(askAmong(List.of(newer.get()), call));
    }

    private synchronized Optional<URI> findOnce() throws IOException, InterruptedException {
        if (!hasSearched) {
            found = findOne();
            hasSearched = true;
        }
        return found;
    }

    /** A single address may be a balancer's, whose next answer can come from either release. The token stays within TLS. */
    private List<URI> candidates() throws IOException {
        List<URI> given = connection.cluster.urls();
        if (given.size() > 1) {
            return given;
        }
        List<URI> members = askAmong(given, Admin::cluster).nodes().stream()
                .map(ClusterStatus.Node::url)
                .filter(url -> url.getScheme().equals(given.getFirst().getScheme()))
                .toList();
        return members.isEmpty() ? given : members;
    }

    /** All at once, since a node that is down would take the whole timeout. */
    private Optional<URI> findOne() throws IOException, InterruptedException {
        List<Callable<URI>> probes = new ArrayList<>();
        for (URI url : candidates()) {
            probes.add(() -> {
                askAmong(List.of(url), Admin::upgradeStatus);
                return url;
            });
        }
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            return Optional.of(threads.invokeAny(probes));
        } catch (ExecutionException noneHasIt) {
            return Optional.empty();
        }
    }

    private <T> T askAmong(List<URI> urls, Function<Admin, T> call) throws IOException {
        try (Tallyhouse house = connection.open(urls)) {
            return call.apply(house.admin(connection.cluster.adminToken()));
        }
    }
}

package io.tallyhouse.tests.access;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Sets;
import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.storage.StorageKeys;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.harness.TestNode;
import java.io.IOException;
import java.util.Base64;
import java.util.List;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** On four nodes, one shard can lose its majority while another keeps it. */
class ShardOutageIT {
    private static final int SHARDS = 4;

    @RegisterExtension
    final TestCluster cluster =
            new TestCluster(4).with("cluster.shards", SHARDS).with("access.lease-seconds", 2);

    @Test
    void aPinnedFileInTheWriteBufferNeedsNoLeaderOfItsTablesShardOrTheHomeShard() throws Exception {
        Tenant tenant = cluster.client().tenant(cluster.newTenant());
        Set<String> homes = replicasOf(homeShardOf(tenant));
        Table table = IntStream.range(0, SHARDS)
                .mapToObj(number -> Clicks.create(tenant, "events" + number))
                .filter(made -> !replicasOf(made.head().shard()).equals(homes))
                .findFirst()
                .orElseThrow();
        Set<String> holders = replicasOf(table.head().shard());
        List<TestNode> both = nodes(Sets.intersection(homes, holders));
        TestNode front = nodes(Sets.difference(holders, homes)).getFirst();
        table.append(Clicks.rows(1));
        StorageKeys keys = table.pin().storage().keys();
        String file = table.files().paths().getFirst().replaceFirst("s3://[^/]+", "");
        IntSupplier read = () -> S3Call.send(front, keys, "GET", file, "").status();
        assertThat(file).contains("/posted-");
        assertThat(read.getAsInt()).isEqualTo(200);

        nodes(Sets.difference(homes, holders)).getFirst().kill();
        both.getFirst().kill();
        await().atMost(TestCluster.PATIENCE)
                .until(() -> S3Call.send(front, keys, "HEAD", "", "").status() == 503);
        assertThat(read.getAsInt()).isEqualTo(200);

        both.getLast().kill();
        String unknown = file.replaceFirst("[0-9a-f]{8}(?=\\.parquet)", "00000000");
        await().atMost(TestCluster.PATIENCE)
                .until(() -> S3Call.send(front, keys, "GET", unknown, "").status() == 503);
        assertThat(read.getAsInt()).isEqualTo(200);
        assertThat(S3Call.send(front, keys, "HEAD", file, "").status()).isEqualTo(200);
    }

    private Set<String> replicasOf(int shard) {
        return Set.copyOf(cluster.admin().cluster().shards().get(shard - 1).replicas());
    }

    private List<TestNode> nodes(Set<String> ids) {
        return ids.stream().map(cluster::node).toList();
    }

    private static int homeShardOf(Tenant tenant) throws IOException {
        byte[] claims = Base64.getUrlDecoder().decode(tenant.token().split("\\.", -1)[1]);
        return new ObjectMapper().readTree(claims).required("home").asInt();
    }
}

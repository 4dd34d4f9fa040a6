package io.tallyhouse.tests;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.client.Table;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.harness.RawHttp;
import io.tallyhouse.harness.TestCluster;
import io.tallyhouse.model.TableId;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpResponse;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.catalog.TableIdentifier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Small posted files, as the S3 port shows them. */
class BufferedFilesIT {
    @RegisterExtension
    static final TestCluster CLUSTER = new TestCluster(1);

    private final Tenant tenant = CLUSTER.client().tenant(CLUSTER.newTenant());

    @Test
    void smallFilesReadAlikeBeforeAndAfterTheyArePackedAndTheirNamesTakeNoUpload() throws Exception {
        Table table = tenant.createTable(
                TableIdentifier.of("app", "t"),
                Clicks.SCHEMA,
                PartitionSpec.unpartitioned(),
                Map.of("compaction.enabled", "false"));
        table.appendFile(Clicks.parquet(-1), UUID.randomUUID());
        String first = table.files().paths().getFirst();
        List<String> buffered = rangeOf(table, first);

        List<Long> ids = Clicks.postPackedAndBuffered(CLUSTER, table);

        assertThat(rangeOf(table, first)).isEqualTo(buffered);
        assertThat(s3(
                                "GET",
                                table,
                                "s3://%s?list-type=2&prefix=%s%%2F".formatted(TableId.BUCKET, table.uuid()),
                                Map.of())
                        .body())
                .containsSubsequence(table.files().paths().stream()
                        .map(path -> path.replace(TableId.BUCKET_URI, "<Key>"))
                        .toList())
                .doesNotContain("pack-");
        assertThat(table.files().dataFiles().stream()
                        .skip(1)
                        .map(file -> table.storage()
                                .read(file.location(), 0, (int) table.storage().sizeBytes(file.location()))))
                .containsExactlyElementsOf(ids.stream().map(Clicks::parquet).toList());
        assertThat(tenant.queries().in("app").run("FROM t").rows().rows()).hasSize(ids.size() + 1);
        assertThat(s3("PUT", table, first, Map.of()).statusCode()).isEqualTo(403);
        assertThat(s3("PUT", table, first.replace("-000000", "-100000"), Map.of())
                        .statusCode())
                .isEqualTo(403);
        assertThat(s3("GET", table, first.replace("-000000", "-100000"), Map.of())
                        .statusCode())
                .isEqualTo(404);
        Table other = Clicks.create(tenant, "other");
        assertThat(s3(
                                "PUT",
                                other,
                                first.replace(
                                        table.uuid().toString(), other.uuid().toString()),
                                Map.of())
                        .statusCode())
                .isEqualTo(200);
    }

    private static List<String> rangeOf(Table table, String location) throws IOException, InterruptedException {
        HttpResponse<String> reply = s3("GET", table, location, Map.of("Range", List.of("bytes=-4")));
        assertThat(reply.body()).isEqualTo("PAR1");
        return Stream.of("ETag", "Last-Modified", "Content-Range")
                .map(name -> reply.headers().firstValue(name).orElseThrow())
                .toList();
    }

    private static HttpResponse<String> s3(
            String method, Table table, String location, Map<String, List<String>> unsigned)
            throws IOException, InterruptedException {
        URI url = URI.create(
                location.replace("s3:/", CLUSTER.nodes().getLast().s3Url().toString()));
        Map<String, List<String>> headers = new HashMap<>(table.storage().keys().sign(method, url, Map.of()));
        headers.putAll(unsigned);
        return RawHttp.send(method, url, headers, "");
    }
}

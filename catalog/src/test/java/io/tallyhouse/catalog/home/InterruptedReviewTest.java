package io.tallyhouse.catalog.home;

import static io.tallyhouse.catalog.home.MemoryHome.NAMESPACE;
import static io.tallyhouse.catalog.home.MemoryHome.NO_KEY;
import static io.tallyhouse.catalog.home.MemoryHome.definition;
import static io.tallyhouse.catalog.home.MemoryHome.name;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.catalog.client.home.HomeShards;
import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.catalog.client.review.Review;
import io.tallyhouse.catalog.protocol.Page;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.home.HomeQuery;
import io.tallyhouse.model.TableId;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Shards fail to answer more often than a whole review takes. */
final class InterruptedReviewTest {
    private static final int QUERIES_BETWEEN_OUTAGES = 400;

    private final MemoryHome cluster = new MemoryHome(6);
    private final Review review = cluster.home.review();
    private final HomeShards shards = review.names().shards();
    private final List<TenantAccount> tenants = IntStream.range(0, 12)
            .mapToObj(number -> cluster.newTenant("c" + number))
            .toList();

    InterruptedReviewTest() {
        tenants.forEach(tenant -> IntStream.range(0, 30).forEach(number -> create(tenant, "t" + number)));
    }

    @Test
    void itGoesOnWhereItStopped() {
        loseTheNameOfANewTable("lost");

        int attempts = reviewBetweenOutages(20);

        assertThat(attempts).isGreaterThan(2);
        assertThat(isWanted()).isFalse();
        assertEveryTenantHas("lost");
    }

    @Test
    void butBeginsAgainAfterAnotherRebuild() {
        for (int attempts = 1; attempts <= 4; attempts++) {
            loseTheNameOfANewTable("first" + attempts);
            reviewBetweenOutages(attempts);
            loseTheNameOfANewTable("second" + attempts);

            review.runIfWanted();

            assertEveryTenantHas("first" + attempts);
            assertEveryTenantHas("second" + attempts);
        }
    }

    /** As after a rebuild of its home, only the table knows its name. */
    private void loseTheNameOfANewTable(String table) {
        for (TenantAccount tenant : tenants) {
            TableId staged = cluster.names.stage(tenant, name(table), _ -> definition(1), NO_KEY);
            cluster.tables.lifecycle().rename(staged, 0, name(table), Long.MAX_VALUE);
        }
        shards.propose(HomeShards.REGISTRY, HomeCommand.newBuilder().setAskForReview(true));
    }

    private int reviewBetweenOutages(int mostAttempts) {
        int attempts = 0;
        for (; attempts < mostAttempts && isWanted(); attempts++) {
            cluster.network.answeringOnly(QUERIES_BETWEEN_OUTAGES, review::runIfWanted);
        }
        return attempts;
    }

    private boolean isWanted() {
        return shards.query(HomeShards.REGISTRY, HomeQuery.newBuilder().setReviewWanted(true))
                        .getReviewWanted()
                != 0;
    }

    private void assertEveryTenantHas(String table) {
        assertThat(tenants)
                .allSatisfy(tenant -> assertThat(cluster.names
                                .list(tenant, Kind.TABLE, NAMESPACE, Set.of(), "", Page.MAX_ITEMS)
                                .items())
                        .contains(table));
    }

    private void create(TenantAccount tenant, String table) {
        cluster.names.create(tenant, Kind.TABLE, name(table), _ -> definition(1), NO_KEY);
    }
}

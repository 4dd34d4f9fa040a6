package io.tallyhouse.catalog.home;

import static io.tallyhouse.catalog.home.MemoryHome.NO_KEY;
import static io.tallyhouse.catalog.home.MemoryHome.assertFails;
import static io.tallyhouse.catalog.home.MemoryHome.key;
import static io.tallyhouse.catalog.home.MemoryHome.name;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.catalog.client.names.Names.Kind;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.SnapshotDraft;
import io.tallyhouse.model.catalog.TableRef;
import java.time.Duration;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

/** Requests reach a rebuilt shard while it still disagrees with the others. */
final class BeforeTheReviewTest {
    private final MemoryHome cluster = new MemoryHome(3);
    private final TenantAccount tenant = cluster.tenant;
    private final TableId table = createAwayFromHome();

    @Test
    void aDropOfANameThatOnlyTheRebuiltHomeHasSparesTheTable() {
        loseAtHome(() -> rename("t", "u"));
        Runnable drop = () -> cluster.names.drop(tenant, Kind.TABLE, name("t"), key("k"));

        assertFails(Failure.NO_SUCH_TABLE, drop);

        TableId next = cluster.create("t");
        assertFails(Failure.NO_SUCH_TABLE, drop);
        review();
        assertThat(cluster.find("u")).contains(table);
        assertThat(cluster.find("t")).contains(next);
    }

    @Test
    void aRenameOfSuchANameLeavesTheTableWhereItIs() {
        loseAtHome(() -> rename("t", "u"));

        assertFails(Failure.NO_SUCH_TABLE, () -> rename("t", "v"));

        review();
        assertThat(cluster.list()).containsExactly("u");
        assertThat(cluster.find("u")).contains(table);
    }

    @Test
    void aPostByNameNeverLandsInADroppedTableThatARebuildBroughtBack() {
        assertPostsFollowTheNameAfter(() -> cluster.drop("t"));
    }

    @Test
    void norInOneWhoseRenameWasLost() {
        assertPostsFollowTheNameAfter(() -> rename("t", "u"));
    }

    @Test
    void aPostIsRefusedIfNoTableHasTakenTheDroppedOnesName() {
        post();
        Runnable rebuild = cluster.groups.saveForRebuild(table.shard());
        cluster.drop("t");
        afterAnOutage(rebuild);

        assertFails(Failure.NO_SUCH_TABLE, this::post);
    }

    @Test
    void aCachedNameStillNeedsNoHomeShardWhenItsEraIsCheckedAgain() {
        post();
        cluster.groups.advance(Duration.ofMinutes(1));
        cluster.groups.rows(tenant.homeShard()).resetCost();

        assertThat(post()).isEqualTo(table);

        assertThat(cluster.groups.rows(tenant.homeShard()).cost().keysRead()).isZero();
    }

    @Test
    void aPostByUuidIsRefusedByADroppedTableThatARebuildBroughtBack() {
        Runnable rebuild = cluster.groups.saveForRebuild(table.shard());
        cluster.drop("t");
        afterAnOutage(rebuild);

        assertFails(Failure.NO_SUCH_TABLE, () -> commit(new TableRef(table, name("t"))));
    }

    @Test
    void norCanItBeReadOrPinned() {
        Runnable rebuild = cluster.groups.saveForRebuild(table.shard());
        cluster.drop("t");
        afterAnOutage(rebuild);
        TableRef named = new TableRef(table, name("t"));
        var catalog = cluster.nodesTables.catalog();

        assertFails(Failure.NO_SUCH_TABLE, () -> catalog.tables().describe(named));
        assertFails(Failure.NO_SUCH_TABLE, () -> catalog.tables().snapshots(named, 0, 1));
        assertFails(
                Failure.NO_SUCH_TABLE, () -> catalog.pins().pin(named, OptionalLong.empty(), Duration.ofMinutes(1)));
    }

    @Test
    void onlyTheFirstReadAfterARebuildNeedsTheHomeShard() {
        afterAnOutage(cluster.groups.saveForRebuild(table.shard()));
        Runnable read = () -> cluster.nodesTables.catalog().tables().describe(new TableRef(table, name("t")));

        cluster.network.answeringOnly(1, () -> assertFails(Failure.UNAVAILABLE, read));
        read.run();
        cluster.network.answeringOnly(1, read);
    }

    @Test
    void alsoIfItHadTakenACommitAfterAnEarlierRebuild() {
        afterAnOutage(cluster.groups.saveForRebuild(table.shard()));
        commit(TableRef.byId(table));

        aPostByUuidIsRefusedByADroppedTableThatARebuildBroughtBack();
    }

    @Test
    void onlyTheFirstCommitAfterARebuildNeedsTheHomeShard() {
        afterAnOutage(cluster.groups.saveForRebuild(table.shard()));

        cluster.network.answeringOnly(0, () -> assertFails(Failure.UNAVAILABLE, () -> commit(TableRef.byId(table))));
        commit(TableRef.byId(table));
        cluster.network.answeringOnly(0, () -> commit(TableRef.byId(table)));
    }

    private void assertPostsFollowTheNameAfter(Runnable freeingTheName) {
        assertThat(post()).isEqualTo(table);
        Runnable rebuild = cluster.groups.saveForRebuild(table.shard());
        freeingTheName.run();
        TableId next = cluster.create("t");
        while (next.shard() == table.shard()) {
            cluster.drop("t");
            next = cluster.create("t");
        }
        afterAnOutage(rebuild);

        assertThat(post()).isEqualTo(next);

        review();
        assertThat(cluster.find("t")).contains(next);
    }

    private TableId createAwayFromHome() {
        TableId created = cluster.create("t");
        while (created.shard() == tenant.homeShard()) {
            cluster.drop("t");
            created = cluster.create("t");
        }
        return created;
    }

    private void loseAtHome(Runnable change) {
        Runnable rebuild = cluster.groups.saveForRebuild(tenant.homeShard());
        change.run();
        afterAnOutage(rebuild);
    }

    private void afterAnOutage(Runnable rebuild) {
        cluster.groups.advance(Duration.ofSeconds(2));
        rebuild.run();
    }

    private void review() {
        cluster.sweepAfter(Duration.ofSeconds(1));
        cluster.home.review().runIfWanted();
    }

    private void rename(String from, String to) {
        cluster.names.rename(tenant, Kind.TABLE, name(from), name(to), NO_KEY);
    }

    private TableId post() {
        return cluster.names.postTo(tenant, name("t"), key("post").orElseThrow(), _ -> false, this::commit);
    }

    private TableId commit(TableRef target) {
        Commit commit = Commit.newBuilder()
                .addSnapshots(SnapshotDraft.getDefaultInstance())
                .build();
        cluster.nodesTables.catalog().commits().commit(target, commit);
        return target.id();
    }
}

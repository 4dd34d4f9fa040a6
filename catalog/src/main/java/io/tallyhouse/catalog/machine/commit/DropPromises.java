package io.tallyhouse.catalog.machine.commit;

import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.protocol.DropTerms;
import io.tallyhouse.catalog.protocol.tables.CommitHeader;
import io.tallyhouse.catalog.protocol.tables.DropPromise;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.DropProtection;
import java.time.Duration;

/** A table's promise to a cascade that nothing will stop its drop. The cascade drops no table until it has them all. */
public final class DropPromises {
    /** Only a rebuild of the home shard can lose a cascade, which would then never release it. */
    private static final long LIFE_MS = Duration.ofHours(1).toMillis();

    private DropPromises() {}

    public static void apply(TableEdit table, TableCommand.PromiseDrop request) {
        if (table.isDropped()) {
            return;
        }
        DropPromise present = table.row.getDropPromise();
        DropPromise.Builder next = DropPromise.newBuilder().setCascade(request.getCascade());
        if (!request.getReleases()) {
            if (present.equals(next.build())) {
                throw Failure.UNAVAILABLE.because("the cascade has been given up");
            }
            table.requireNoLanding();
            if (table.row.getDropDisabled()) {
                throw DropProtection.refusal(table.head().getName().getName());
            }
            if (request.hasUnchangedSince()) {
                DropTerms.requireUnchanged(table.head().getSnapshotId(), request.getUnchangedSince());
            }
            next.setUntilMs(table.now.logTimeMs() + LIFE_MS).setFreezes(request.hasUnchangedSince());
        } else if (present.getCascade() != request.getCascade() && present.getUntilMs() > table.now.logTimeMs()) {
            return;
        }
        table.row.setDropPromise(next);
    }

    static void check(TableView table, CommitHeader header) {
        DropPromise promise = table.row.getDropPromise();
        if (promise.getUntilMs() > table.now.logTimeMs()
                && (header.getOptions().getDropDisabled()
                        || (promise.getFreezes() && header.getCommit().getSnapshotsCount() > 0))) {
            throw Failure.UNAVAILABLE.because("the table's namespace is being dropped");
        }
    }
}

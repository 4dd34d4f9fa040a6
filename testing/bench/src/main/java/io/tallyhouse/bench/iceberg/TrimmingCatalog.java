package io.tallyhouse.bench.iceberg;

import java.util.List;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableOperations;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.io.FileIO;
import org.apache.iceberg.io.LocationProvider;
import org.apache.iceberg.jdbc.JdbcCatalog;

/**
 * Iceberg's JDBC catalog never expires a snapshot, so it would slow down during a round. This one forgets the oldest
 * within each commit, which costs no request and deletes no file.
 */
final class TrimmingCatalog extends JdbcCatalog {
    @Override
    protected TableOperations newTableOps(TableIdentifier table) {
        return new Trimming(super.newTableOps(table));
    }

    private record Trimming(TableOperations stock) implements TableOperations {
        @Override
        public void commit(TableMetadata base, TableMetadata next) {
            List<Snapshot> snapshots = next.snapshots();
            int excess = snapshots.size() - next.propertyAsInt(Contest.KEPT_SNAPSHOTS, Integer.MAX_VALUE);
            stock.commit(
                    base,
                    excess <= 0
                            ? next
                            : TableMetadata.buildFrom(next)
                                    .removeSnapshots(snapshots.subList(0, excess))
                                    .build());
        }

        @Override
        public TableMetadata current() {
            return stock.current();
        }

        @Override
        public TableMetadata refresh() {
            return stock.refresh();
        }

        @Override
        public FileIO io() {
            return stock.io();
        }

        @Override
        public String metadataFileLocation(String fileName) {
            return stock.metadataFileLocation(fileName);
        }

        @Override
        public LocationProvider locationProvider() {
            return stock.locationProvider();
        }
    }
}

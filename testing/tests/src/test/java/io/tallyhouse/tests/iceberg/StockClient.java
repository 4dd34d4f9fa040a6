package io.tallyhouse.tests.iceberg;

import ch.qos.logback.classic.Level;
import ch.qos.logback.classic.Logger;
import com.google.common.collect.Streams;
import io.tallyhouse.client.Tenant;
import io.tallyhouse.client.TenantCredentials;
import io.tallyhouse.harness.Clicks;
import io.tallyhouse.model.access.TenantRole;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.RewriteFiles;
import org.apache.iceberg.Table;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.data.GenericFileWriterFactory;
import org.apache.iceberg.data.IcebergGenerics;
import org.apache.iceberg.data.Record;
import org.apache.iceberg.deletes.PositionDelete;
import org.apache.iceberg.encryption.EncryptedOutputFile;
import org.apache.iceberg.io.CloseableIterable;
import org.apache.iceberg.io.FileWriter;
import org.apache.iceberg.io.OutputFileFactory;
import org.apache.iceberg.rest.RESTCatalog;
import org.slf4j.LoggerFactory;

/** Iceberg's own Java client, given only a URL, a tenant and its secret. */
public final class StockClient {
    static {
        // It logs a stack trace for every commit that it retries.
        ((Logger) LoggerFactory.getLogger("org.apache.iceberg")).setLevel(Level.ERROR);
    }

    private StockClient() {}

    public static RESTCatalog connect(URI url, TenantCredentials tenant, Map<String, String> extra) {
        Map<String, String> properties = new HashMap<>(extra);
        properties.put("uri", url.toString());
        properties.put("warehouse", tenant.name());
        properties.put("credential", tenant.clientId() + ":" + tenant.clientSecret());
        RESTCatalog catalog = new RESTCatalog();
        catalog.initialize("tallyhouse", properties);
        return catalog;
    }

    /** Only a credential that cannot write gets its scans planned by the server. */
    static RESTCatalog planningReader(URI url, Tenant tenant) {
        return connect(url, tenant.access().create("reader", TenantRole.READ), Map.of("scan-planning-mode", "server"));
    }

    public static TableIdentifier name(String table) {
        return TableIdentifier.of(Clicks.NAMESPACE, table);
    }

    public static DataFile write(Table table, long... ids) {
        var writer = writers(table).newDataWriter(newFile(table), table.spec(), null);
        return written(writer, Clicks.rows(ids)).dataFiles().getFirst();
    }

    /** Compacts a table that holds exactly these ids. */
    static void rewrite(Table table, long... ids) {
        RewriteFiles rewrite = table.newRewrite();
        table.newScan().planFiles().forEach(task -> rewrite.deleteFile(task.file()));
        rewrite.addFile(write(table, ids)).commit();
    }

    public static DeleteFile deleteIds(Table table, long... ids) {
        var writer = writers(table).newEqualityDeleteWriter(newFile(table), table.spec(), null);
        return written(writer, Clicks.rows(ids)).deleteFiles().getFirst();
    }

    static DeleteFile deleteBy(Table table, String column, Record key) {
        var writer = new GenericFileWriterFactory.Builder(table)
                .equalityFieldIds(new int[] {table.schema().findField(column).fieldId()})
                .equalityDeleteRowSchema(table.schema().select(column))
                .build()
                .newEqualityDeleteWriter(newFile(table), table.spec(), null);
        return written(writer, List.of(key)).deleteFiles().getFirst();
    }

    public static DeleteFile deletePosition(Table table, String dataFile, long position) {
        var writer = writers(table).newPositionDeleteWriter(newFile(table), table.spec(), null);
        return written(writer, List.of(PositionDelete.<Record>create().set(dataFile, position)))
                .deleteFiles()
                .getFirst();
    }

    public static List<Long> readIds(Table table) {
        return readIds(IcebergGenerics.read(table));
    }

    public static List<Long> readIds(IcebergGenerics.ScanBuilder scan) {
        try (CloseableIterable<Record> rows = scan.build()) {
            return Streams.stream(rows)
                    .map(row -> (Long) row.getField("id"))
                    .sorted()
                    .toList();
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    private static GenericFileWriterFactory writers(Table table) {
        return new GenericFileWriterFactory.Builder(table)
                .equalityFieldIds(new int[] {1})
                .equalityDeleteRowSchema(table.schema().select("id"))
                .build();
    }

    private static EncryptedOutputFile newFile(Table table) {
        return OutputFileFactory.builderFor(table, 0, 0)
                .format(FileFormat.PARQUET)
                .build()
                .newOutputFile();
    }

    private static <T, R> R written(FileWriter<T, R> writer, List<T> rows) {
        try (writer) {
            writer.write(rows);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
        return writer.result();
    }
}

package io.tallyhouse.engines.kit;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.apache.iceberg.AppendFiles;
import org.apache.iceberg.BaseTable;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.Table;
import org.apache.iceberg.Transaction;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;

/**
 * The stock client, except that a made-up file is made real each time that it is appended: as many bytes as it claims are
 * uploaded under the table's location, and its path is changed in place, so the test's own assertions follow it.
 */
final class RealFilesCatalog extends RESTCatalog {
    /** Where {@code file_path} is among a data file's fields. */
    private static final int PATH_POSITION = 1;

    /** Takes over the settings that the kit gave its own client. */
    RealFilesCatalog(RESTCatalog stock) {
        initialize(stock.name(), stock.properties());
    }

    @Override
    public Table loadTable(TableIdentifier name) {
        return (Table) watched(super.loadTable(name));
    }

    @Override
    public TableBuilder buildTable(TableIdentifier name, Schema schema) {
        return (TableBuilder) watched(super.buildTable(name, schema));
    }

    @Override
    public Table createTable(TableIdentifier name, Schema schema, PartitionSpec spec) {
        return (Table) watched(super.createTable(name, schema, spec));
    }

    @Override
    public Transaction newReplaceTableTransaction(TableIdentifier name, Schema schema, boolean orCreate) {
        return (Transaction) watched(super.newReplaceTableTransaction(name, schema, orCreate));
    }

    private static Object watched(Object result) {
        return switch (result) {
            case TableBuilder builder -> proxy(TableBuilder.class, builder, _ -> {}, (_, next) -> watched(next));
            case Transaction transaction ->
                proxy(
                        Transaction.class,
                        transaction,
                        _ -> {},
                        (_, next) ->
                                next instanceof AppendFiles append ? uploading(append, transaction.table()) : next);
            // The kit casts tables to this class, so a proxy will not do.
            case BaseTable table ->
                new BaseTable(table.operations(), table.name(), table.reporter()) {
                    @Override
                    public AppendFiles newAppend() {
                        return uploading(table.newAppend(), table);
                    }

                    @Override
                    public AppendFiles newFastAppend() {
                        return uploading(table.newFastAppend(), table);
                    }
                };
            default -> result;
        };
    }

    private static AppendFiles uploading(AppendFiles append, Table table) {
        return proxy(
                AppendFiles.class,
                append,
                argument -> {
                    if (argument instanceof DataFile file) {
                        upload(file, table);
                    }
                },
                (self, next) -> next == append ? self : next);
    }

    private static void upload(DataFile file, Table table) {
        String path = table.locationProvider().newDataLocation(UUID.randomUUID() + ".parquet");
        try (OutputStream bytes = table.io().newOutputFile(path).create()) {
            bytes.write(new byte[Math.toIntExact(file.fileSizeInBytes())]);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
        ((StructLike) file).set(PATH_POSITION, path);
    }

    /** @param after is given the proxy and each call's result, and returns what the caller gets */
    private static <T> T proxy(
            Class<T> type, T target, Consumer<Object> firstArgument, BiFunction<Object, Object, Object> after) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (self, method, arguments) -> {
                    if (arguments != null) {
                        firstArgument.accept(arguments[0]);
                    }
                    return after.apply(self, call(target, method, arguments));
                }));
    }

    private static Object call(Object target, Method method, Object[] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException thrown) {
            throw thrown.getCause();
        }
    }
}

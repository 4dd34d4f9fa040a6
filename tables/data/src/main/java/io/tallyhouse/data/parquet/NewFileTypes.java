package io.tallyhouse.data.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import io.tallyhouse.data.columns.TableColumns;
import io.tallyhouse.data.formats.StoredTypes;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.catalog.ColumnMetrics;
import io.tallyhouse.model.catalog.FileEntries;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.FileKind;
import io.tallyhouse.model.store.ObjectStore;
import io.tallyhouse.model.store.StoredObject;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.types.Types.NestedField;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.schema.GroupType;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.EnumLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.JsonLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/**
 * Refuses, as {@code INVALID}, a file that was written for other types than its table has now. Create-or-replace keeps a
 * column's field id whatever becomes of its type, so only the footer can tell.
 */
public record NewFileTypes(Schema schema, TableColumns columns) {
    /** A new file's object. {@code beforeLargeRead} runs before many megabytes of it may be in memory. */
    public record Source(ObjectStore store, StoredObject object, Runnable beforeLargeRead) {}

    /** @param spec the file's, whose identity fields stand in for columns that it does not store */
    public void requireFit(
            List<SchemaElement> footer, Source source, FileEntry entry, PartitionSpec spec, String file) {
        try {
            MessageType stored = columns.identify(RowReader.columns(footer), file);
            var _ = new Decoder(stored, schema, spec);
            requireSameMeaning(stored);
            if (entry.getKind() == FileKind.DATA) {
                requirePresent(stored, schema.asStruct(), spec);
                requireNoNull(entry);
                RequiredValues required = new RequiredValues(stored, schema, withoutNulls(entry));
                if (required.areInDoubt()) {
                    source.beforeLargeRead().run();
                    required.requireIn(source.store(), source.object());
                }
            }
        } catch (RequestException ofTheStore) {
            throw ofTheStore;
        } catch (IOException | RuntimeException | StackOverflowError unfit) {
            // Thrift's generated code skips unknown fields to any depth.
            throw refusal(file, unfit);
        }
    }

    /** Refuses an Avro or ORC file whose types cannot be read. */
    public static StoredTypes read(Source source, FileEntry entry, String file) {
        // However short they are, their schemas may unpack to megabytes.
        source.beforeLargeRead().run();
        try {
            return StoredTypes.read(source.store(), source.object(), FileEntries.format(entry));
        } catch (RequestException ofTheStore) {
            throw ofTheStore;
        } catch (IOException | RuntimeException unfit) {
            throw refusal(file, unfit);
        }
    }

    /** For an Avro or ORC file. */
    public void requireFit(StoredTypes stored, FileEntry entry, PartitionSpec spec, String file) {
        boolean isData = entry.getKind() == FileKind.DATA;
        Set<Integer> withoutNulls = withoutNulls(entry);
        try {
            stored.requireReadAs(
                    schema.asStruct(),
                    field -> !isData || spec.identitySourceIds().contains(field.fieldId()),
                    field -> !isData || withoutNulls.contains(field.fieldId()));
            if (isData) {
                requireNoNull(entry);
            }
        } catch (RuntimeException unfit) {
            throw refusal(file, unfit);
        }
    }

    private static RequestException refusal(String file, Throwable unfit) {
        return Failure.INVALID.because(
                "file '%s' does not fit the table, whose columns may have been replaced since it was written: %s"
                        .formatted(file, unfit.getMessage()),
                unfit);
    }

    /** The Java reader takes a local time for UTC, bytes for text, and text or a UUID for bytes. */
    private void requireSameMeaning(GroupType group) {
        for (Type column : group.getFields()) {
            if (!column.isPrimitive()) {
                requireSameMeaning(column.asGroupType());
                continue;
            }
            LogicalTypeAnnotation logical = column.getLogicalTypeAnnotation();
            var type = column.getId() == null
                    ? null
                    : schema.findType(column.getId().intValue());
            boolean differs = switch (type) {
                case Types.TimestampType wanted
                when logical instanceof TimestampLogicalTypeAnnotation time ->
                    time.isAdjustedToUTC() != wanted.shouldAdjustToUTC();
                case Types.StringType _ -> logical == null;
                case Types.BinaryType _, Types.FixedType _ -> isTextOrUuid(logical);
                case null, default -> false;
            };
            checkArgument(!differs, "column %s does not read as %s", column.getName(), type);
        }
    }

    private static boolean isTextOrUuid(@Nullable LogicalTypeAnnotation logical) {
        return logical instanceof StringLogicalTypeAnnotation
                || logical instanceof JsonLogicalTypeAnnotation
                || logical instanceof EnumLogicalTypeAnnotation
                || logical instanceof UUIDLogicalTypeAnnotation;
    }

    private static void requirePresent(GroupType group, Types.StructType struct, PartitionSpec spec) {
        Map<Integer, Type> stored = group.getFields().stream()
                .filter(column -> column.getId() != null)
                .collect(Collectors.toMap(column -> column.getId().intValue(), column -> column));
        for (NestedField field : struct.fields()) {
            Type column = stored.get(field.fieldId());
            if (column == null) {
                checkArgument(
                        field.isOptional() || spec.identitySourceIds().contains(field.fieldId()),
                        "it lacks the required column %s",
                        field.name());
            } else if (!column.isPrimitive() && field.type().isStructType()) {
                requirePresent(column.asGroupType(), field.type().asStructType(), spec);
            }
        }
    }

    private static Set<Integer> withoutNulls(FileEntry entry) {
        return entry.getColumnsList().stream()
                .filter(column -> column.hasNullCount() && column.getNullCount() == 0)
                .map(ColumnMetrics::getFieldId)
                .collect(Collectors.toSet());
    }

    private void requireNoNull(FileEntry entry) {
        requireNoNull(
                schema.asStruct(),
                entry.getColumnsList().stream()
                        .filter(column -> column.getNullCount() != 0)
                        .map(ColumnMetrics::getFieldId)
                        .collect(Collectors.toSet()));
    }

    /** Inside an optional struct, a list or a map, a count of nulls includes the absent parents, and so tells nothing. */
    private static void requireNoNull(Types.StructType struct, Set<Integer> withNulls) {
        for (NestedField field : struct.fields()) {
            if (field.isRequired()) {
                checkArgument(!withNulls.contains(field.fieldId()), "the required column %s has nulls", field.name());
                if (field.type().isStructType()) {
                    requireNoNull(field.type().asStructType(), withNulls);
                }
            }
        }
    }
}

package io.tallyhouse.ingest.rows;

import io.tallyhouse.data.columns.DeclaredTypes;
import io.tallyhouse.ingest.text.Value;
import io.tallyhouse.model.events.EventOptions;
import java.util.Optional;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types.NestedField;
import org.jspecify.annotations.Nullable;

/** The rules by which events fill columns with {@code exact=true}, for other ways in. */
public final class ExactValues {
    private static final Converter CONVERTER = new Converter(
            new Scalars(EventOptions.parse(name -> Optional.of("true").filter(_ -> name.equals("exact"))), false),
            _ -> {});

    private ExactValues() {}

    /**
     * In the form that the Parquet writer takes. Text stays as it is, whatever its column's comment.
     *
     * @throws IllegalArgumentException if the type cannot hold it exactly, saying why
     */
    public static @Nullable Object read(Value value, Type primitive) {
        return CONVERTER.read(value, NestedField.required(0, "value", primitive));
    }

    /** Whether the column holds JSON text, so that events give a string in it quotes. */
    public static boolean holdsJson(NestedField column) {
        return (column.type().typeId() == Type.TypeID.STRING && Converter.JSON_COLUMN.equals(column.doc()))
                || DeclaredTypes.of(column).filter(DeclaredTypes.JSON::equals).isPresent();
    }
}

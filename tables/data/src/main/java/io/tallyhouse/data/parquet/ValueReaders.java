package io.tallyhouse.data.parquet;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.LongMath;
import java.util.AbstractMap;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.parquet.ParquetValueReader;
import org.apache.iceberg.parquet.ParquetValueReaders;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.jspecify.annotations.Nullable;

/** The readers of values that Iceberg lacks. */
final class ValueReaders {
    private ValueReaders() {}

    static final class Structs extends ParquetValueReaders.StructReader<StructLike, @Nullable Object[]> {
        private final @Nullable Object[] constants;

        /** @param constants for each field, its value where its reader gives null. Any further reader only gives null */
        Structs(List<ParquetValueReader<?>> readers, @Nullable Object[] constants) {
            super(readers);
            this.constants = constants;
        }

        @Override
        protected @Nullable Object[] newStructData(StructLike reuse) {
            return constants.clone();
        }

        @Override
        protected @Nullable Object getField(@Nullable Object[] struct, int position) {
            return null;
        }

        @Override
        protected void set(@Nullable Object[] struct, int position, @Nullable Object value) {
            if (value != null) {
                struct[position] = value;
            }
        }

        @Override
        protected StructLike buildStruct(@Nullable Object[] struct) {
            return new Struct(Arrays.asList(struct));
        }
    }

    static final class Maps
            extends ParquetValueReaders.RepeatedKeyValueReader<
                    MapEntries, MapEntries, @Nullable Object, @Nullable Object> {
        private static final Map.Entry<@Nullable Object, @Nullable Object> NOTHING_TO_REUSE =
                new AbstractMap.SimpleImmutableEntry<>(null, null);

        @SuppressWarnings("unchecked") // The readers are only ever given null to reuse.
        Maps(int definitionLevel, int repetitionLevel, ParquetValueReader<?> keys, ParquetValueReader<?> values) {
            super(definitionLevel, repetitionLevel, (ParquetValueReader<@Nullable Object>) keys, (ParquetValueReader<
                            @Nullable Object>)
                    values);
        }

        @Override
        protected MapEntries newMapData(MapEntries reuse) {
            return new MapEntries();
        }

        @Override
        protected Map.Entry<@Nullable Object, @Nullable Object> getPair(MapEntries map) {
            return NOTHING_TO_REUSE;
        }

        @Override
        protected void addPair(MapEntries map, @Nullable Object key, @Nullable Object value) {
            map.add(key, value);
        }

        @Override
        protected MapEntries buildMap(MapEntries map) {
            return map;
        }
    }

    /** Steps over a column's values in one struct, and gives null. */
    static final class Presence extends ParquetValueReaders.PrimitiveReader<@Nullable Object> {
        private final int structRepetitionLevel;

        Presence(ColumnDescriptor column, int structRepetitionLevel) {
            super(column);
            this.structRepetitionLevel = structRepetitionLevel;
        }

        @Override
        public @Nullable Object read(@Nullable Object reuse) {
            do {
                column.nextNull();
            } while (column.hasNext() && column.currentRepetitionLevel() > structRepetitionLevel);
            return null;
        }
    }

    static final class UnsignedInts extends ParquetValueReaders.PrimitiveReader<Long> {
        UnsignedInts(ColumnDescriptor column) {
            super(column);
        }

        @Override
        public Long read(Long reuse) {
            return Integer.toUnsignedLong(column.nextInteger());
        }
    }

    /** Other readers cut a value to its column's bits, so a copy of one that has more would change what they read. */
    static final class ShortInts extends ParquetValueReaders.PrimitiveReader<Number> {
        private final int least;
        private final int greatest;
        private final boolean givesLongs;

        ShortInts(ColumnDescriptor column, IntLogicalTypeAnnotation type, boolean givesLongs) {
            super(column);
            this.least = type.isSigned() ? -(1 << (type.getBitWidth() - 1)) : 0;
            this.greatest = least + (1 << type.getBitWidth()) - 1;
            this.givesLongs = givesLongs;
        }

        @Override
        public Number read(Number reuse) {
            int value = column.nextInteger();
            checkArgument(value >= least && value <= greatest, "%s is outside the range of its column's type", value);
            if (givesLongs) {
                return (long) value;
            }
            return value;
        }
    }

    /** Iceberg's own lets the product wrap around. */
    static final class MillisAsMicros extends ParquetValueReaders.PrimitiveReader<Long> {
        MillisAsMicros(ColumnDescriptor column) {
            super(column);
        }

        @Override
        public Long read(Long reuse) {
            long millis = column.nextLong();
            long micros = LongMath.saturatedMultiply(millis, 1000);
            checkArgument(micros % 1000 == 0, "a timestamp of %s ms is outside the range of microseconds", millis);
            return micros;
        }
    }

    static final class NanosAsMicros extends ParquetValueReaders.PrimitiveReader<Long> {
        NanosAsMicros(ColumnDescriptor column) {
            super(column);
        }

        @Override
        public Long read(Long reuse) {
            return Math.floorDiv(column.nextLong(), 1000);
        }
    }
}

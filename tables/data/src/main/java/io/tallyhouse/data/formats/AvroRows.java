package io.tallyhouse.data.formats;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.apache.avro.Schema;
import org.apache.avro.file.CodecFactory;
import org.apache.avro.file.DataFileStream;
import org.apache.avro.file.DataFileWriter;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumReader;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.generic.GenericEnumSymbol;
import org.apache.avro.generic.GenericFixed;
import org.apache.avro.generic.IndexedRecord;
import org.apache.avro.io.Decoder;
import org.apache.avro.io.DecoderFactory;
import org.apache.avro.util.Utf8;
import org.apache.iceberg.avro.AvroSchemaUtil;
import org.apache.iceberg.io.SeekableInputStream;
import org.apache.iceberg.util.ByteBuffers;

/** The rows of an Avro file. A copy has their very bytes. */
final class AvroRows implements AvroOrOrcFile.Format {
    private final DataFileStream<IndexedRecord> file;

    AvroRows(SeekableInputStream content) throws IOException {
        // The fast reader would load the classes that a schema names.
        GenericData plain = new GenericData().setFastReaderEnabled(false);
        this.file = new DataFileStream<>(content, new GenericDatumReader<>(null, null, plain));
    }

    @Override
    public StoredTypes types() {
        StoredTypes types = AvroHeader.types(file.getSchema().toString());
        // Iceberg's conversion makes up the missing ones.
        checkArgument(
                fields(file.getSchema()).allMatch(field -> AvroSchemaUtil.hasFieldId(field) == types.hasIds()),
                "only some of its columns have field ids");
        return types;
    }

    @Override
    public long forEachRow(Consumer<AvroOrOrcFile.Fields> each) {
        long rows = 0;
        for (; file.hasNext(); rows++) {
            each.accept(values(file.next()));
        }
        return rows;
    }

    @Override
    public long copyWithout(IntPredicate isLeftOut, OutputStream out) throws IOException {
        int position = 0;
        try (DataFileWriter<IndexedRecord> copy = new DataFileWriter<>(new GenericDatumWriter<>())) {
            file.getMetaKeys().stream()
                    .filter(key -> !DataFileWriter.isReservedMeta(key))
                    .forEach(key -> copy.setMeta(key, file.getMeta(key)));
            copy.setCodec(CodecFactory.deflateCodec(CodecFactory.DEFAULT_DEFLATE_LEVEL))
                    .create(file.getSchema(), out);
            while (file.hasNext()) {
                long rows = file.getBlockCount();
                byte[] block = ByteBuffers.toByteArray(file.nextBlock());
                ByteArrayInputStream rest = new ByteArrayInputStream(block);
                Decoder decoder = DecoderFactory.get().directBinaryDecoder(rest, null);
                for (; rows > 0; rows--, position = Math.incrementExact(position)) {
                    int before = rest.available();
                    GenericDatumReader.skip(file.getSchema(), decoder);
                    if (!isLeftOut.test(position)) {
                        copy.appendEncoded(ByteBuffer.wrap(block, block.length - before, before - rest.available()));
                    }
                }
                checkArgument(rest.available() == 0, "a block has more bytes than its rows");
            }
        }
        return position;
    }

    /** Those outside lists and maps. */
    private static Stream<Schema.Field> fields(Schema type) {
        return branches(type)
                .filter(branch -> branch.getType() == Schema.Type.RECORD)
                .flatMap(record -> record.getFields().stream())
                .flatMap(field -> Stream.concat(Stream.of(field), fields(field.schema())));
    }

    private static Stream<Schema> branches(Schema type) {
        return type.isUnion() ? type.getTypes().stream() : Stream.of(type);
    }

    private static AvroOrOrcFile.Fields values(IndexedRecord row) {
        return position -> switch (row.get(position)) {
            case null -> null;
            case IndexedRecord struct -> values(struct);
            case Utf8 text -> ByteBuffer.wrap(text.getBytes(), 0, text.getByteLength());
            case String text -> UTF_8.encode(text);
            case GenericEnumSymbol<?> symbol -> UTF_8.encode(symbol.toString());
            case GenericFixed fixed -> ByteBuffer.wrap(fixed.bytes());
            case Number time
            when isInMillis(row.getSchema().getFields().get(position)) -> Math.multiplyExact(time.longValue(), 1000);
            case Object other -> other;
        };
    }

    private static boolean isInMillis(Schema.Field field) {
        return branches(field.schema())
                .anyMatch(type -> type.getLogicalType() != null
                        && type.getLogicalType().getName().endsWith("-millis"));
    }
}

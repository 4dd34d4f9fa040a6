package io.tallyhouse.client.http;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.PropertyAccessor;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.JsonSerializer;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializerProvider;
import com.fasterxml.jackson.databind.module.SimpleModule;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.rest.RESTSerializers;

/** JSON as Iceberg's REST protocol spells it, for its classes and for our records. */
public final class RestJson {
    public static final ObjectMapper MAPPER = new ObjectMapper()
            .setVisibility(PropertyAccessor.FIELD, JsonAutoDetect.Visibility.ANY)
            .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .setPropertyNamingStrategy(PropertyNamingStrategies.KEBAB_CASE);

    static {
        RESTSerializers.registerAll(MAPPER);
        MAPPER.registerModule(new SimpleModule().addSerializer(PartitionSpec.class, new SpecSerializer()));
    }

    private RestJson() {}

    private static final class SpecSerializer extends JsonSerializer<PartitionSpec> {
        @Override
        public void serialize(PartitionSpec spec, JsonGenerator json, SerializerProvider provider) throws IOException {
            PartitionSpecParser.toJson(spec, json);
        }
    }

    public static byte[] write(Object value) {
        try {
            return MAPPER.writeValueAsBytes(value);
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }

    public static <T> T as(Class<T> type, JsonNode json) {
        return MAPPER.convertValue(json, type);
    }

    public static JsonNode read(byte[] json) {
        try {
            return MAPPER.readTree(json);
        } catch (IOException malformed) {
            throw new UncheckedIOException("the reply is not JSON", malformed);
        }
    }
}

package io.tallyhouse.cli.transfer;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.google.common.collect.Lists;
import io.tallyhouse.model.catalog.TableLayout;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.ContentFileParser;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.util.JsonUtil;

/** Data files as Iceberg's JSON, which is how an import's log and its commit describe them. */
final class FileTexts {
    private FileTexts() {}

    static List<String> format(List<DataFile> files, PartitionSpec spec) {
        return files.stream().map(file -> ContentFileParser.toJson(file, spec)).toList();
    }

    static List<DataFile> parse(List<String> texts, PartitionSpec spec) {
        return texts.stream()
                .map(text -> JsonUtil.parse(text, json -> file(json, spec)))
                .toList();
    }

    /** Iceberg writes a partition's NaN or infinity as a string, which it then refuses to read. */
    private static DataFile file(JsonNode json, PartitionSpec spec) {
        Map<Integer, Object> notFinite = new HashMap<>();
        for (int position = 0; position < json.path("partition").size(); position++) {
            ArrayNode values = json.withArrayProperty("partition");
            String text = values.get(position).textValue();
            Class<?> type = spec.javaClasses()[position];
            if (text != null && (type == Float.class || type == Double.class)) {
                notFinite.put(position, JsonUtil.mapper().convertValue(text, type));
                values.set(position, 0.0);
            }
        }
        DataFile file = (DataFile) ContentFileParser.fromJson(json, Map.of(spec.specId(), spec));
        notFinite.forEach((position, value) -> file.partition().set(position, value));
        return file;
    }

    /** Leaves out the statistics of the last columns, as far as that is needed to stay within the length. */
    static List<String> shortened(List<String> texts, PartitionSpec spec, long maxChars) {
        List<Integer> columns =
                List.copyOf(TableLayout.measuredColumns(spec.schema()).keySet());
        List<String> fitting = texts;
        for (int count = columns.size();
                count > 0 && fitting.stream().mapToLong(String::length).sum() > maxChars; ) {
            count = count * 2 / 3;
            Set<Integer> kept = Set.copyOf(columns.subList(0, count));
            fitting = format(Lists.transform(parse(fitting, spec), file -> file.copyWithStats(kept)), spec);
        }
        return fitting;
    }
}

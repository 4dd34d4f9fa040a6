package io.tallyhouse.data.columns;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.Multimaps;
import io.tallyhouse.data.columns.NameIndex.Name;
import io.tallyhouse.data.columns.NameIndex.Place;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.NameHistory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.apache.iceberg.Schema;
import org.apache.iceberg.util.JsonUtil;

/**
 * Iceberg's name mapping, in its JSON. The library's own classes are not used, because they index every combination of
 * a field's names with its parents', so that a few hundred bytes could fill a node's memory.
 */
public final class NameMappings {
    /** Engines do build that index. */
    private static final int MAX_INDEX_BYTES = 16 << 20;
    /** What the index takes for a name, besides its text. */
    private static final int ENTRY_BYTES = 100;

    private final ImmutableListMultimap<Integer, Name> byParent;
    private final Set<Integer> ids = new HashSet<>();
    private final Set<String> fullNames = new HashSet<>();
    private long indexBytes;

    private NameMappings(NameIndex names) {
        byParent = Multimaps.index(names.kept(), name -> name.place().parent());
    }

    /** The mapping with which an engine reads files without field ids as {@link TableColumns} does. */
    public static Optional<String> of(Schema schema, NameHistory history) {
        return history.getAwaitsMapping()
                ? Optional.empty()
                : Optional.of(new NameMappings(new NameIndex(schema, history))
                        .fields(NameIndex.ROOT, List.of(""))
                        .toString());
    }

    /** Parents come before their fields. An entry without an id says nothing. */
    static List<Name> parse(String mapping) {
        List<Name> names = new ArrayList<>();
        try {
            parse(JsonUtil.mapper().readTree(mapping), NameIndex.ROOT, names);
        } catch (JsonProcessingException malformed) {
            throw Failure.INVALID.because("the name mapping is malformed JSON: " + malformed.getOriginalMessage());
        }
        return names;
    }

    private static void parse(JsonNode fields, int parent, List<Name> names) {
        if (!fields.isArray() || !fields.valueStream().allMatch(NameMappings::isField)) {
            throw Failure.INVALID.because("a name mapping is a list of objects with a field-id and a list of names");
        }
        for (JsonNode field : fields) {
            if (field.hasNonNull("field-id")) {
                int id = field.get("field-id").intValue();
                field.path("names").forEach(name -> names.add(new Name(new Place(parent, name.asText()), id)));
                if (field.hasNonNull("fields")) {
                    parse(field.get("fields"), id, names);
                }
            }
        }
    }

    private static boolean isField(JsonNode field) {
        JsonNode names = field.path("names");
        return field.isObject()
                && (!field.hasNonNull("field-id") || field.get("field-id").isInt())
                && (names.isMissingNode() || names.isArray())
                && names.valueStream().allMatch(JsonNode::isTextual);
    }

    /** @param prefixes each spelling of the parent's full name, with a final dot */
    private ArrayNode fields(int parent, List<String> prefixes) {
        ArrayNode fields = JsonUtil.mapper().createArrayNode();
        Multimaps.index(byParent.get(parent), Name::id).asMap().forEach((id, names) -> {
            List<String> own = new ArrayList<>();
            List<String> spellings = new ArrayList<>();
            // Iceberg refuses the whole mapping if an id or a full name is in it twice.
            for (Name name : ids.add(id) ? names : List.<Name>of()) {
                List<String> full = spell(prefixes, name.place().name());
                if (full.stream().noneMatch(fullNames::contains)) {
                    fullNames.addAll(full);
                    spellings.addAll(full);
                    own.add(name.place().name());
                }
            }
            if (!own.isEmpty()) {
                ObjectNode field = fields.addObject().put("field-id", id);
                own.forEach(field.putArray("names")::add);
                if (byParent.containsKey(id)) {
                    field.set("fields", fields(id, spellings));
                }
            }
        });
        return fields;
    }

    private List<String> spell(List<String> prefixes, String name) {
        List<String> full = new ArrayList<>();
        for (String prefix : prefixes) {
            indexBytes += ENTRY_BYTES + prefix.length() + name.length();
            if (indexBytes > MAX_INDEX_BYTES) {
                throw Failure.INVALID.because("the name mapping is too large: its fields' full names may take 16 MiB");
            }
            full.add(prefix + name + ".");
        }
        return full;
    }
}

package io.tallyhouse.gateway.routes;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;

/** Reads the fields of a request's JSON object, and names the one that is wrong. A null counts as absent. */
public record Fields(JsonNode object) {
    static final String FLAG = "true or false";
    static final String COUNT = "a whole number, zero or above, and at most " + Long.MAX_VALUE;

    public Fields {
        if (!object.isObject()) {
            throw Failure.INVALID.because(
                    "expected a JSON object, not " + object.getNodeType().name().toLowerCase(Locale.ROOT));
        }
    }

    /** For bodies in which a misspelt field would silently drop a condition. */
    public Fields allowing(Set<String> known) {
        object.fieldNames().forEachRemaining(name -> requireKnown(name, known));
        return this;
    }

    public boolean has(String name) {
        return object.hasNonNull(name);
    }

    public Fields nested(String name) {
        return new Fields(require(name, JsonNode::isObject, "an object"));
    }

    public String text(String name) {
        return require(name, JsonNode::isTextual, "a string").textValue();
    }

    public Optional<String> optionalText(String name) {
        return has(name) ? Optional.of(text(name)) : Optional.empty();
    }

    public boolean flag(String name) {
        return has(name) && require(name, JsonNode::isBoolean, FLAG).booleanValue();
    }

    /** A whole number, zero or above. */
    public long count(String name) {
        return require(name, Fields::isCount, COUNT).longValue();
    }

    public OptionalLong optionalCount(String name) {
        return has(name) ? OptionalLong.of(count(name)) : OptionalLong.empty();
    }

    public int id(String name) {
        return require(name, Fields::isId, "an id").intValue();
    }

    /** Empty if absent. */
    public List<JsonNode> list(String name, Predicate<JsonNode> valid, String what) {
        if (!has(name)) {
            return List.of();
        }
        JsonNode array = require(name, JsonNode::isArray, "an array");
        List<JsonNode> items = new ArrayList<>(array.size());
        for (JsonNode item : array) {
            if (!valid.test(item)) {
                throw mistypedItem(name, what);
            }
            items.add(item);
        }
        return items;
    }

    public List<String> texts(String name) {
        return Lists.transform(list(name, JsonNode::isTextual, "strings"), JsonNode::textValue);
    }

    /** Empty if absent. */
    public Map<String, String> textMap(String name) {
        Map<String, String> map = new LinkedHashMap<>();
        if (has(name)) {
            Fields entries = nested(name);
            entries.object.fieldNames().forEachRemaining(key -> map.put(key, entries.text(key)));
        }
        return map;
    }

    public static boolean isCount(JsonNode value) {
        return value.isIntegralNumber() && value.canConvertToLong() && value.longValue() >= 0;
    }

    public static boolean isId(JsonNode value) {
        return isCount(value) && value.canConvertToInt();
    }

    static void requireKnown(String name, Set<String> known) {
        if (!known.contains(name)) {
            throw Failure.INVALID.because("unknown field " + name + "; the fields are " + new TreeSet<>(known));
        }
    }

    static RequestException missing(String name) {
        return Failure.INVALID.because("the field " + name + " is missing");
    }

    static RequestException mistyped(String name, String what) {
        return Failure.INVALID.because("the field " + name + " must be " + what);
    }

    static RequestException mistypedItem(String name, String what) {
        return Failure.INVALID.because(name + " must hold only " + what);
    }

    private JsonNode require(String name, Predicate<JsonNode> valid, String what) {
        if (!has(name)) {
            throw missing(name);
        }
        JsonNode value = object.get(name);
        if (!valid.test(value)) {
            throw mistyped(name, what);
        }
        return value;
    }
}

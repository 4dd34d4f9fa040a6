package io.tallyhouse.gateway.routes;

import static io.tallyhouse.gateway.http.FlatJson.ABSENT;

import io.tallyhouse.gateway.http.FlatJson;
import io.tallyhouse.gateway.http.FlatJson.Kind;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.IntPredicate;

/** As {@link Fields}, for an object of a {@link FlatJson}. */
public record FlatFields(FlatJson json, int object) {
    private static final int[] NO_ITEMS = {};

    public void allowing(Set<String> known) {
        for (int name : json.children(object)) {
            Fields.requireKnown(json.text(name), known);
        }
    }

    public boolean has(String name) {
        return find(name) != ABSENT;
    }

    public Optional<FlatFields> optionalNested(String name) {
        int value = find(name);
        return value == ABSENT
                ? Optional.empty()
                : Optional.of(new FlatFields(json, require(name, value, json.is(value, Kind.OBJECT), "an object")));
    }

    public String text(String name) {
        return text(name, find(name));
    }

    public Optional<String> optionalText(String name) {
        int value = find(name);
        return value == ABSENT ? Optional.empty() : Optional.of(text(name, value));
    }

    public boolean flag(String name) {
        int value = find(name);
        if (value != ABSENT && !json.is(value, Kind.TRUE) && !json.is(value, Kind.FALSE)) {
            throw Fields.mistyped(name, Fields.FLAG);
        }
        return json.is(value, Kind.TRUE);
    }

    public long count(String name) {
        int value = find(name);
        return json.integer(require(name, value, json.isCount(value), Fields.COUNT));
    }

    public OptionalLong optionalCount(String name) {
        return has(name) ? OptionalLong.of(count(name)) : OptionalLong.empty();
    }

    public int id(String name) {
        int value = find(name);
        return (int) json.integer(require(name, value, json.isId(value), "an id"));
    }

    /** The nodes of the items, or none if it is absent. */
    public int[] list(String name, IntPredicate valid, String what) {
        int value = find(name);
        if (value == ABSENT) {
            return NO_ITEMS;
        }
        int[] items = json.children(require(name, value, json.is(value, Kind.ARRAY), "an array"));
        for (int item : items) {
            if (!valid.test(item)) {
                throw Fields.mistypedItem(name, what);
            }
        }
        return items;
    }

    /** Empty if absent. */
    public Map<String, String> textMap(String name) {
        return optionalNested(name).map(FlatFields::texts).orElse(Map.of());
    }

    private Map<String, String> texts() {
        Map<String, String> map = new LinkedHashMap<>();
        for (int key : json.children(object)) {
            String name = json.text(key);
            map.put(name, text(name, json.is(key + 1, Kind.NULL) ? ABSENT : key + 1));
        }
        return map;
    }

    private String text(String name, int value) {
        return json.text(require(name, value, json.isText(value), "a string"));
    }

    private int find(String name) {
        int value = json.field(object, name);
        return json.is(value, Kind.NULL) ? ABSENT : value;
    }

    private static int require(String name, int value, boolean isValid, String what) {
        if (!isValid) {
            throw value == ABSENT ? Fields.missing(name) : Fields.mistyped(name, what);
        }
        return value;
    }
}

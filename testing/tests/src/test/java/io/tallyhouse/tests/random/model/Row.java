package io.tallyhouse.tests.random.model;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/** A row or a struct. It keeps the values of dropped fields, and has null for fields added since. */
public record Row(Map<Integer, Object> byKey) {
    public static Row of(Type struct, Function<Field, Object> values) {
        Map<Integer, Object> byKey = new HashMap<>();
        struct.fields().forEach(field -> byKey.put(field.key(), values.apply(field)));
        return new Row(byKey);
    }

    public long id() {
        return (Long) get(Field.ID);
    }

    public Object get(Field field) {
        return byKey.get(field.key());
    }

    public Row with(Field field, Object value) {
        Map<Integer, Object> changed = new HashMap<>(byKey);
        changed.put(field.key(), value);
        return new Row(changed);
    }
}

package io.tallyhouse.tests.random.model;

/** @param key the model's own id, which lasts through renames and is never used again */
public record Field(int key, String name, Type type, boolean required) {
    /** Every table has it, and it tells the rows apart. */
    public static final Field ID = new Field(0, "id", Type.of(Kind.LONG), false);

    public Field withType(Type other) {
        return new Field(key, name, other, required);
    }

    public Field withName(String other) {
        return new Field(key, other, type, required);
    }

    public Field asOptional() {
        return new Field(key, name, type, false);
    }

    @Override
    public String toString() {
        return name + " " + type + (required ? " not null" : "");
    }
}

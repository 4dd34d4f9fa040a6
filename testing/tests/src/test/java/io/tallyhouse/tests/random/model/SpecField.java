package io.tallyhouse.tests.random.model;

/** One field of a partition spec. */
public record SpecField(Transform transform, Column source) {
    public boolean fits(Row row) {
        return transform.fits(source.type(), source.of(row));
    }

    public Object of(Row row) {
        return transform.apply(source.type(), source.of(row));
    }

    @Override
    public String toString() {
        return transform + "(" + source + ")";
    }
}

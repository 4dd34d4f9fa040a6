package io.tallyhouse.gateway.writes;

import static io.tallyhouse.gateway.http.FlatJson.ABSENT;

import io.tallyhouse.gateway.http.FlatJson;
import io.tallyhouse.gateway.http.FlatJson.Kind;
import io.tallyhouse.gateway.routes.FlatFields;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.util.Arrays;

/** One statistic of a posted file: the node of each column's value, in the order of the field ids. */
final class PostedStatistic {
    private static final PostedStatistic NONE = new PostedStatistic(new long[0], 0);

    /** Each has a field id in its upper half, and a node in its lower. */
    private final long[] columns;

    private final int size;

    private PostedStatistic(long[] columns, int size) {
        this.columns = columns;
        this.size = size;
    }

    /** Iceberg writes a map as two arrays. A null value says nothing about its column. */
    static PostedStatistic of(FlatFields file, String field) {
        FlatJson json = file.json();
        FlatFields map = file.optionalNested(field).orElse(null);
        if (map == null || json.size(map.object()) == 0) {
            return NONE;
        }
        int keys = json.field(map.object(), "keys");
        int values = json.field(map.object(), "values");
        if (!json.is(keys, Kind.ARRAY) || !json.is(values, Kind.ARRAY) || json.size(keys) != json.size(values)) {
            throw Failure.INVALID.because(field + " must have arrays of one length named keys and values");
        }
        long[] columns = new long[json.size(keys)];
        int size = 0;
        boolean ascends = true;
        for (int key = keys + 1, value = values + 1; key <= keys + columns.length; key++, value = json.next(value)) {
            if (!json.isId(key)) {
                throw badKeys(field);
            }
            if (!json.is(value, Kind.NULL)) {
                ascends &= size == 0 || json.integer(key) > columns[size - 1] >>> Integer.SIZE;
                columns[size++] = json.integer(key) << Integer.SIZE | value;
            }
        }
        PostedStatistic statistic = new PostedStatistic(columns, size);
        if (!ascends) {
            statistic.sort(field);
        }
        return statistic;
    }

    static PostedStatistic ofCounts(FlatFields file, String field) {
        PostedStatistic counts = of(file, field);
        for (int index = 0; index < counts.size; index++) {
            if (!file.json().isCount(counts.node(index))) {
                throw Failure.INVALID.because("the values of " + field + " must be whole numbers, zero or above");
            }
        }
        return counts;
    }

    int size() {
        return size;
    }

    int fieldId(int index) {
        return (int) (columns[index] >>> Integer.SIZE);
    }

    int node(int index) {
        return (int) columns[index];
    }

    /** Or {@link FlatJson#ABSENT}. */
    int indexOf(int fieldId) {
        // Most tables number their columns from one.
        int index = fieldId > 0 && fieldId <= size && fieldId(fieldId - 1) == fieldId ? fieldId - 1 : from(fieldId);
        return index < size && fieldId(index) == fieldId ? index : ABSENT;
    }

    /** The index of the first column with this id or a higher one. */
    int from(int fieldId) {
        // No value is the root node, so the search never hits.
        return -Arrays.binarySearch(columns, 0, size, (long) fieldId << Integer.SIZE) - 1;
    }

    private void sort(String field) {
        Arrays.sort(columns, 0, size);
        for (int index = 1; index < size; index++) {
            if (fieldId(index) == fieldId(index - 1)) {
                throw badKeys(field);
            }
        }
    }

    private static RequestException badKeys(String field) {
        return Failure.INVALID.because("the keys of " + field + " must be distinct field ids");
    }
}

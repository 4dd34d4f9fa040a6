package io.tallyhouse.gateway.writes;

import static io.tallyhouse.gateway.http.FlatJson.ABSENT;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.io.NumberOutput;
import com.google.common.hash.Hashing;
import com.google.common.math.LongMath;
import com.google.common.primitives.Ints;
import io.tallyhouse.gateway.http.FlatJson;
import io.tallyhouse.gateway.http.FlatJson.Kind;
import io.tallyhouse.model.store.UploadReceipts;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Tells a resend of a commit from another commit under the same key. Receipts are left out: a writer that has lost them
 * in a crash is resending all the same, and a refusal would tell it that its commit had not landed. So are the orders
 * of fields, files and columns, which a writer that rebuilds the body from maps and sets cannot keep.
 *
 * <p>It is the hash of a text that earlier releases made too. Their keys and their nodes see resends, so no character of that
 * text may change.
 */
final class CommitFingerprint {
    /** Hashing in bulk is several times faster than value by value. Past this length, the text's hash stands for it. */
    private static final int FOLD_CHARS = 16 << 10;

    private static final String ADD_FILES = "add-files";
    private static final int MOST_NUMBER_CHARS = 20;
    private static final int ID_DIGITS = 10;
    /** No array has more items than this many bits count. */
    private static final int POSITION_BITS = 24;

    private final FlatJson json;
    private final boolean isFormer;

    /** In UTF-8. */
    private byte[] text;

    private int textBytes;
    /** By how much the text's bytes outnumber its characters. */
    private int surplusBytes;

    /** A file's statistics mostly all have the same columns, which are then sorted once. */
    private int lastKeys = ABSENT;

    private int[] orderOfLastKeys = {};

    private CommitFingerprint(FlatJson json, boolean isFormer) {
        this.json = json;
        this.isFormer = isFormer;
        this.text = new byte[Math.min(json.bytes().length * 5 / 4, FOLD_CHARS) + 2 * MOST_NUMBER_CHARS];
    }

    static long of(FlatJson body) {
        return new CommitFingerprint(body, false).hash();
    }

    /** The fingerprint under which releases up to 0.2.0 kept this commit's key. Their client sent no hex-bounds. */
    static long former(FlatJson body) {
        return new CommitFingerprint(body, true).hash();
    }

    private long hash() {
        add(FlatJson.ROOT, false, !isFormer);
        return fold();
    }

    private void add(int value, boolean isFile, boolean sortsFields) {
        switch (json.kind(value)) {
            case PLAIN_TEXT, OTHER_TEXT -> addText(value);
            case INTEGER -> append(json.integer(value), ',');
            case ARRAY -> addItems(json.children(value), isFile, sortsFields);
            case OBJECT -> {
                append('{');
                addFields(value, isFile, sortsFields);
                append('}');
            }
            default -> append(json.text(value) + ',');
        }
        foldIfLong();
    }

    private void addItems(int[] items, boolean isFile, boolean sortsFields) {
        append('[');
        for (int item : items) {
            add(item, isFile, sortsFields);
        }
        append(']');
    }

    private void addFields(int object, boolean isFile, boolean sortsFields) {
        // Iceberg writes a file's statistics as two lists.
        if (sortsFields && json.size(object) == 2) {
            int keys = json.field(object, "keys");
            int values = json.field(object, "values");
            if (json.is(keys, Kind.ARRAY) && json.is(values, Kind.ARRAY) && json.size(keys) == json.size(values)) {
                addColumns(keys, json.children(values), isFile);
                return;
            }
        }
        List<Integer> names = new ArrayList<>(Ints.asList(json.children(object)));
        if (sortsFields) {
            names.sort(json::compareTexts);
        }
        for (int name : names) {
            if (object != FlatJson.ROOT) {
                addField(name, name + 1, isFile, sortsFields);
            } else if (!isFormer) {
                addSortingFiles(name);
            } else if (!json.textEquals(name, CommitJson.HEX_BOUNDS)) {
                addField(name, name + 1, false, false);
            }
        }
    }

    private void addSortingFiles(int name) {
        int list = name + 1;
        boolean isAdded = json.textEquals(name, ADD_FILES);
        if (!json.is(list, Kind.ARRAY) || json.size(list) < 2 || !(isAdded || json.textEquals(name, "remove-files"))) {
            addField(name, list, false, true);
            return;
        }
        int[] files = Arrays.stream(json.children(list))
                .mapToObj(file -> Map.entry(isAdded ? pathOf(file) : json.text(file), file))
                .sorted(Map.Entry.comparingByKey())
                .mapToInt(Map.Entry::getValue)
                .toArray();
        addText(name);
        addItems(files, isAdded, true);
        foldIfLong();
    }

    private String pathOf(int file) {
        int path = json.is(file, Kind.OBJECT) ? json.field(file, "file-path") : ABSENT;
        return path == ABSENT ? "" : json.text(path);
    }

    /** Each key counts as its text, and the last of equal ones stands. */
    private void addColumns(int keys, int[] values, boolean isFile) {
        if (!areIds(keys)) {
            int[] nodes = json.children(keys);
            Map<String, Integer> positions = new TreeMap<>();
            for (int position = 0; position < nodes.length; position++) {
                positions.put(json.text(nodes[position]), position);
            }
            positions.values().forEach(position -> addField(nodes[position], values[position], isFile, false));
            return;
        }
        int[] order = orderOf(keys);
        for (int place = 0; place < order.length; place++) {
            long id = json.integer(keys + 1 + order[place]);
            if (place + 1 == order.length || id != json.integer(keys + 1 + order[place + 1])) {
                append(digits(id), '"');
                append(id);
                add(values[order[place]], false, false);
            }
        }
    }

    private boolean areIds(int keys) {
        boolean are = true;
        for (int key = keys + 1; are && key <= keys + json.size(keys); key++) {
            are = json.isId(key);
        }
        return are;
    }

    /** The positions of the ids, in the order of their texts: 1, 10, 11, 2. */
    private int[] orderOf(int keys) {
        boolean areSame = lastKeys != ABSENT && json.size(keys) == json.size(lastKeys);
        for (int item = 1; areSame && item <= json.size(keys); item++) {
            areSame = json.integer(keys + item) == json.integer(lastKeys + item);
        }
        if (!areSame) {
            long[] ranks = new long[json.size(keys)];
            for (int position = 0; position < ranks.length; position++) {
                long id = json.integer(keys + 1 + position);
                long padded = id * LongMath.pow(10, ID_DIGITS - digits(id));
                ranks[position] = (padded * (ID_DIGITS + 1) + digits(id)) << POSITION_BITS | position;
            }
            Arrays.sort(ranks);
            lastKeys = keys;
            orderOfLastKeys = new int[ranks.length];
            Arrays.setAll(orderOfLastKeys, place -> (int) ranks[place] & ((1 << POSITION_BITS) - 1));
        }
        return orderOfLastKeys;
    }

    private void addField(int name, int value, boolean isOfFile, boolean sortsFields) {
        if (!(isOfFile && json.textEquals(name, UploadReceipts.FIELD))) {
            addText(name);
            add(value, json.textEquals(name, ADD_FILES), sortsFields);
        }
    }

    private void addText(int node) {
        if (json.is(node, Kind.PLAIN_TEXT)) {
            append(json.size(node), '"');
            append(json.bytes(), json.start(node), json.size(node));
        } else {
            String value = json.text(node);
            append(value.length(), '"');
            append(value);
        }
    }

    private void append(String more) {
        byte[] bytes = more.getBytes(UTF_8);
        append(bytes, 0, bytes.length);
        surplusBytes += bytes.length - more.length();
    }

    private void append(byte[] more, int start, int length) {
        makeRoom(length);
        System.arraycopy(more, start, text, textBytes, length);
        textBytes += length;
    }

    private void append(long number, char after) {
        append(number);
        append(after);
    }

    private void append(long number) {
        makeRoom(MOST_NUMBER_CHARS);
        textBytes = NumberOutput.outputLong(number, text, textBytes);
    }

    private void append(char mark) {
        makeRoom(1);
        text[textBytes++] = (byte) mark;
    }

    private void makeRoom(int bytes) {
        if (textBytes + bytes > text.length) {
            text = Arrays.copyOf(text, Math.max(2 * text.length, textBytes + bytes));
        }
    }

    private void foldIfLong() {
        if (textBytes - surplusBytes > FOLD_CHARS) {
            long hash = fold();
            textBytes = 0;
            surplusBytes = 0;
            append(hash, '#');
            Scheduler.giveWay();
        }
    }

    private long fold() {
        return Hashing.farmHashFingerprint64().hashBytes(text, 0, textBytes).asLong();
    }

    private static int digits(long id) {
        int digits = 1;
        for (long power = 10; power <= id; power *= 10) {
            digits++;
        }
        return digits;
    }
}

package io.tallyhouse.catalog.table;

import static io.tallyhouse.catalog.Awkward.number;
import static io.tallyhouse.catalog.Awkward.text;
import static io.tallyhouse.catalog.table.EventsTable.draft;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import io.tallyhouse.catalog.Awkward;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.FileEntry;
import io.tallyhouse.model.catalog.Operation;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Sound requests in which numbers, texts and choices are replaced by awkward ones. None may meet a bug in the shard. */
final class HostileCommandsTest {
    private final EventsTable table = new EventsTable(EventsTable.keepingLast(3));
    private int files;

    @ParameterizedTest
    @MethodSource("io.tallyhouse.catalog.Awkward#seeds")
    void eachLandsOrIsRefusedForAReasonAndTheTableGoesOn(long seed) {
        Random random = new Random(seed);
        for (int step = 0; step < 150; step++) {
            Awkward.landsOrIsRefused(() -> send(random));
            if (random.nextInt(10) == 0) {
                table.memory.advance(Duration.ofMinutes(random.nextInt(90)));
                table.collect();
            }
        }
        assertThat(table.paths(table.append(table.data("last")))).contains("last");
        table.memory.drop(table.id);
        for (int day = 0; day < 5; day++) {
            table.memory.advance(Duration.ofDays(1));
            table.collect();
        }
    }

    private void send(Random random) {
        long head = table.head().getSnapshotId();
        long number = random.nextBoolean() ? head - random.nextInt(4) : number(random);
        Duration lease = Duration.ofMillis(random.nextBoolean() ? 60_000 : number(random));
        switch (random.nextInt(12)) {
            case 0 -> table.catalog.pins().pin(table.ref, OptionalLong.of(number), lease);
            case 1 -> table.catalog.pins().renew(table.id, number, lease);
            case 2 -> table.catalog.pins().release(table.id, number);
            case 3 -> table.catalog.pins().hold(table.ref, OptionalLong.of(number));
            case 4 -> table.catalog.commits().restore(table.ref, number, List.of());
            default -> {
                Commit.Builder commit = soundCommit(random, head);
                for (int left = random.nextInt(4); left > 0; left--) {
                    spoil(commit, random);
                }
                table.commit(commit);
            }
        }
    }

    private Commit.Builder soundCommit(Random random, long head) {
        List<String> live = table.paths(head);
        String old = live.isEmpty() ? "none" : live.get(random.nextInt(live.size()));
        FileEntry fresh = table.data("f" + ++files);
        Commit.Builder commit = Commit.newBuilder().addKeys(EventsTable.key("k" + files));
        return switch (random.nextInt(6)) {
            case 0 -> commit.setReadSnapshotId(head).addSnapshots(draft(Operation.REPLACE, List.of(fresh), old));
            case 1 ->
                commit.setReadSnapshotId(head)
                        .addSnapshots(
                                draft(Operation.OVERWRITE, List.of(fresh, table.positionDeletes("p" + files, 1, old))));
            case 2 ->
                commit.setBaseSnapshotId(head)
                        .addSnapshots(draft(Operation.APPEND, List.of(fresh)))
                        .addSnapshots(draft(Operation.DELETE, List.of(), fresh.getPath(), old));
            case 3 ->
                commit.setDefinitionVersion(table.head().getDefinitionVersion())
                        .setDefinitionChange(DefinitionChange.newBuilder()
                                .setNext(table.catalog.tables().describe(table.ref).getDefinition().toBuilder()
                                        .putTags(text(random), random.nextBoolean() ? head : number(random))
                                        .putProperties(
                                                "history.expire.max-snapshot-age-ms", Long.toString(number(random)))));
            default -> commit.addSnapshots(draft(Operation.APPEND, List.of(fresh)));
        };
    }

    /** Bytes and definitions stay, since the gateway encodes those itself. */
    private static void spoil(Message.Builder message, Random random) {
        List<FieldDescriptor> fields = message.getDescriptorForType().getFields();
        FieldDescriptor field = fields.get(random.nextInt(fields.size()));
        if (message instanceof Commit.Builder && random.nextBoolean()) {
            field = Commit.getDescriptor().findFieldByNumber(Commit.SNAPSHOTS_FIELD_NUMBER);
        }
        Object value = switch (field.getJavaType()) {
            case LONG -> number(random);
            case INT -> (int) number(random);
            case STRING -> text(random);
            case BOOLEAN -> random.nextBoolean();
            case ENUM -> {
                var choices = field.getEnumType().getValues();
                yield choices.get(random.nextInt(choices.size()));
            }
            default -> null;
        };
        if (value != null && field.isRepeated()) {
            message.addRepeatedField(field, value);
        } else if (value != null) {
            message.setField(field, value);
        } else if (field.isRepeated() && !field.isMapField() && message.getRepeatedFieldCount(field) > 0) {
            spoil(message.getRepeatedFieldBuilder(field, 0), random);
        }
    }
}

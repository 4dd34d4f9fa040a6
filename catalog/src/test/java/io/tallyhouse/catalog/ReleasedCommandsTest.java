package io.tallyhouse.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.tallyhouse.catalog.RecordedCommands.DigestedRows;
import io.tallyhouse.catalog.RecordedCommands.Played;
import io.tallyhouse.catalog.machine.ShardMachine;
import io.tallyhouse.catalog.machine.dispatch.TableMachine;
import io.tallyhouse.catalog.machine.home.HomeMachine;
import io.tallyhouse.catalog.protocol.ShardSection;
import io.tallyhouse.catalog.protocol.home.HomeCommand;
import io.tallyhouse.catalog.protocol.queries.QueryCommand;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.model.upgrade.Level;
import io.tallyhouse.model.upgrade.Release;
import io.tallyhouse.replication.StateMachine;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Commands of an earlier level must make the very rows that its release made of them, or the replicas of a cluster that
 * is being upgraded would differ. If this fails, put the change behind a gate. The recording must never be made again.
 *
 * <p>To record a new release, run {@code scripts/test catalog tables/iceberg -Drecord-commands=DIR} with an empty directory,
 * and then this class with {@code -Drecorded-commands=DIR}.
 */
final class ReleasedCommandsTest {
    private static final Path RECORDINGS = Path.of("src/test/released-commands");
    private static final int SHOWN_CHARACTERS = 1500;

    @ParameterizedTest
    @EnumSource(names = {"FIVE", "SIX"})
    void everyCommandMakesTheRowsThatItsReleaseMade(Level level) throws IOException {
        List<List<Played>> histories = RecordedCommands.read(RECORDINGS.resolve(level.release() + ".gz"));
        List<String> differences = new ArrayList<>();
        for (int number = 0; number < histories.size(); number++) {
            StateMachine machine = shard();
            DigestedRows rows = new DigestedRows();
            for (Played played : histories.get(number)) {
                played.step().play(machine, rows);
                if (rows.digest() != played.digest()) {
                    differences.add("history %d differs after %s, %s"
                            .formatted(
                                    number,
                                    played.step().position(),
                                    describe(played.step().command())));
                    break;
                }
            }
        }

        assertThat(histories).hasSizeGreaterThan(100);
        assertThat(differences.stream().limit(3))
                .as("the first of %d histories in which a rule has changed without a gate", differences.size())
                .isEmpty();
    }

    @Test
    @EnabledIfSystemProperty(named = "recorded-commands", matches = ".+")
    void recordThisRelease() throws IOException {
        Path file = RECORDINGS.resolve(Release.THIS.version() + ".gz");
        RecordedCommands.keep(Path.of(System.getProperty("recorded-commands")), ReleasedCommandsTest::shard, file);
        assertThat(RecordedCommands.read(file)).isNotEmpty();
    }

    private static StateMachine shard() {
        return new ShardMachine(new TableMachine(), new HomeMachine());
    }

    private static String describe(ByteString addressed) throws InvalidProtocolBufferException {
        if (addressed.isEmpty()) {
            return "a rebuild";
        }
        ByteString bytes = addressed.substring(1);
        Message command = switch (ShardSection.of(addressed)) {
            case TABLES -> TableCommand.parseFrom(bytes);
            case HOME -> HomeCommand.parseFrom(bytes);
            case QUERIES -> QueryCommand.parseFrom(bytes);
        };
        return Ascii.truncate(command.toString().replaceAll("\\s+", " "), SHOWN_CHARACTERS, "...");
    }
}

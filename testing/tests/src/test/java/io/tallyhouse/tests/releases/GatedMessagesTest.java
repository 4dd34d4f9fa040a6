package io.tallyhouse.tests.releases;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.model.upgrade.Change;
import io.tallyhouse.model.upgrade.Release;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Compares every message with the previous release's, which it reads from Git. See docs/internals/formats.md. */
class GatedMessagesTest {
    private static final Path ROOT = Path.of("../..");

    /** Only a node and its own child processes use these. */
    private static final List<String> PRIVATE = List.of("sandbox.proto", "reading.proto");

    private static final String SAMPLE = """
            syntax = "proto3";
            package sample;
            message Row {
              enum Kind { PLAIN = 0; }
              int64 id = 1;
              oneof value { string text = 2; }
              map<string, other.Part> parts = 3;
            }
            """;

    @Test
    void noMessageHasChangedWithoutAGate() throws IOException, InterruptedException {
        String commit = run("scripts/previous-release", "--commit").strip();
        ProtoFields released = new ProtoFields();
        for (String file : shared(run("git", "ls-tree", "-r", "--name-only", commit))) {
            released.add(run("git", "show", commit + ":" + file));
        }
        ProtoFields present = new ProtoFields();
        for (String file : shared(run("git", "ls-files", "--cached", "--others", "--exclude-standard"))) {
            if (Files.exists(ROOT.resolve(file))) {
                present.add(Files.readString(ROOT.resolve(file)));
            }
        }

        assertThat(released.fields).hasSizeGreaterThan(1000);
        assertThat(ungated(released, present)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            int64 id = 1;    | int64 id = 1; bool more = 4;                           | Row.more is new
            int64 id = 1;    | int64 id = 1; // Level 6: UNHEARD_OF.~ bool more = 4;  | Row.more is new
            PLAIN = 0;       | PLAIN = 0; FANCY = 1;                                  | Kind.FANCY is new
            string text = 2; | string text = 2; bytes raw = 4;                        | Row.raw is new
            int64 id = 1;    | reserved 1;                                            | Row.id is gone
            int64 id = 1;    | // Level 6: LEVELS.~ sint64 id = 1;                    | Row.id has changed
            int64 id = 1;    | optional int64 id = 1;                                 | Row.id has changed
            int64 id = 1;    | int64 id = 1; // Level 6: LEVELS.~ bool more = 4;      |
            int64 id = 1;    | int64 id = 1; message Part { bool any = 1; }           |
            """)
    void eachKindOfChangeIsJudged(String before, String after, String complaint) {
        ProtoFields released = new ProtoFields();
        released.add(SAMPLE);
        ProtoFields present = new ProtoFields();
        present.add(SAMPLE.replace(before, after.replace('~', '\n')));

        if (complaint == null) {
            assertThat(ungated(released, present)).isEmpty();
        } else {
            assertThat(ungated(released, present)).singleElement().asString().contains(complaint);
        }
    }

    @Test
    void nodesAdvertiseTheBuildsVersion() throws IOException {
        assertThat(Files.readString(ROOT.resolve("pom.xml")))
                .contains("\n  <version>%s</version>".formatted(Release.THIS.version()));
    }

    private static List<String> ungated(ProtoFields released, ProtoFields present) {
        List<String> complaints = new ArrayList<>();
        released.fields.forEach((id, was) -> {
            ProtoFields.Field now = present.fields.get(id);
            if (now == null || !now.form().equals(was.form())) {
                complaints.add("%s.%s %s, but the previous release still uses it. Leave it, and add a field"
                        .formatted(id.owner(), was.name(), now == null ? "is gone" : "has changed its type"));
            }
        });
        present.fields.forEach((id, field) -> {
            if (released.owners.contains(id.owner()) && !released.fields.containsKey(id) && !namesAChange(field)) {
                complaints.add(
                        "%s.%s is new. Gate its use with a constant X of Change, and write `// Level N: X.` above it"
                                .formatted(id.owner(), field.name()));
            }
        });
        return complaints;
    }

    private static boolean namesAChange(ProtoFields.Field field) {
        return Arrays.stream(Change.values())
                .anyMatch(change -> field.comment()
                        .matches(".*Level %d: %s\\b.*".formatted(change.level().number(), change)));
    }

    private static List<String> shared(String listing) {
        return listing.lines()
                .filter(file -> file.endsWith(".proto") && PRIVATE.stream().noneMatch(file::endsWith))
                .toList();
    }

    private static String run(String... command) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(
                        Stream.concat(Stream.of("env"), Stream.of(command)).toList())
                .directory(ROOT.toFile())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor()).as(String.join(" ", command)).isZero();
        return output;
    }
}

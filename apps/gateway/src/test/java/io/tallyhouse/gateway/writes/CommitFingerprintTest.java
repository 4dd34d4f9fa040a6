package io.tallyhouse.gateway.writes;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.tallyhouse.gateway.http.FlatJson;
import io.tallyhouse.gateway.http.Json;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CommitFingerprintTest {
    /** What the code of 0.3.0 gives for the same bodies. */
    private static final long SUM_IN_RELEASE_3 = -3647088586190083331L;

    private final Random random = new Random(1);

    @Test
    void keysThatTheLastReleaseStoredStillMatchTheirResends() {
        long sum = 0;
        for (int commit = 0; commit < 500; commit++) {
            sum += CommitFingerprint.of(FlatJson.parse(Json.write(json -> json.writeTree(anyCommit())), "the body"));
        }

        assertThat(sum).isEqualTo(SUM_IN_RELEASE_3);
    }

    private ObjectNode anyCommit() {
        ObjectNode body = Json.object().put("operation", "append").put("hex-bounds", random.nextBoolean());
        body.putObject("summary").put("writer", "é" + random.nextInt()).putNull("job");
        for (int files = random.nextInt(10) == 0 ? 60 : random.nextInt(3); files > 0; files--) {
            body.withArray("remove-files").add("old/" + random.nextInt());
            ObjectNode file = body.withArray("add-files").addObject();
            file.put("upload-receipt", "r" + random.nextInt()).put("file-path", "data/" + random.nextInt());
            file.putArray("partition").add(random.nextDouble()).add(random.nextLong());
            for (String statistic : List.of("value-counts", "upper-bounds", "lower-bounds")) {
                addColumns(file.putObject(statistic));
            }
        }
        return body;
    }

    private void addColumns(ObjectNode statistic) {
        ArrayNode values = statistic.putArray("values");
        ArrayNode keys = statistic.putArray("keys");
        boolean isUsual = random.nextInt(4) > 0;
        for (int column = 1; column <= 12; column++) {
            keys.add(isUsual ? column : random.nextInt(120));
            values.add(random.nextBoolean() ? values.numberNode(random.nextLong()) : values.textNode("v" + column));
        }
    }
}

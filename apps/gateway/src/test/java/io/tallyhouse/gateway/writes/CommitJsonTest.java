package io.tallyhouse.gateway.writes;

import static io.tallyhouse.gateway.writes.AnyCommit.LAYOUT;
import static io.tallyhouse.gateway.writes.AnyCommit.RECEIPTS;
import static io.tallyhouse.gateway.writes.AnyCommit.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.gateway.http.FlatJson;
import io.tallyhouse.gateway.routes.FlatFields;
import io.tallyhouse.model.RequestException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * The sums are those of the reader of 0.5.0, which built a tree, for the same sound and faulty bodies. Only one thing has changed
 * since: a receipt no longer spares an Avro or encrypted file its checks if it has statistics or a partition.
 */
class CommitJsonTest {
    private static final int BODIES = 1500;

    @Test
    void fingerprintsAreThoseOfEarlierReleases() {
        assertThat(sum(CommitFingerprint::of)).isEqualTo(-333065593309116616L);
        assertThat(sum(CommitFingerprint::former)).isEqualTo(9057246703429608537L);
    }

    @Test
    void bodiesGiveTheSameCommitsAndRefusalsAsEver() {
        assertThat(sum(CommitJsonTest::outcome)).isEqualTo(-205619906590L);
    }

    private static long outcome(FlatJson body) {
        try {
            return Arrays.hashCode(
                    CommitJson.read(new FlatFields(body, FlatJson.ROOT), TABLE, LAYOUT, List.of(), RECEIPTS)
                            .toByteArray());
        } catch (RequestException refusal) {
            // A refusal of an unknown field lists the known ones, and 0.5.0 lacked this one.
            return refusal.getMessage()
                    .replace(CommitJson.KEEPS_NUMBERS + ", ", "")
                    .hashCode();
        }
    }

    private static long sum(ToLongFunction<FlatJson> measure) {
        return Stream.generate(new AnyCommit(1)::next)
                .limit(BODIES)
                .flatMap(text -> object(text).stream())
                .mapToLong(measure)
                .sum();
    }

    private static Optional<FlatJson> object(byte[] text) {
        try {
            return Optional.of(FlatJson.parse(text, "it")).filter(json -> json.is(FlatJson.ROOT, FlatJson.Kind.OBJECT));
        } catch (RequestException malformed) {
            return Optional.empty();
        }
    }
}

package io.tallyhouse.store.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.store.disk.RecentVotes.Cast;
import io.tallyhouse.store.format.Fingerprints;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RecentVotesTest {
    private static final int STRETCH = 16;

    private final RecentVotes recent = new RecentVotes(STRETCH);

    @Test
    void aPartOfTheFeedIsGivenWholeOrNotAtAll() {
        Random random = new Random(1);
        List<Cast> cast = new ArrayList<>();
        long end = 0;
        int sinceClear = 0;
        for (int batch = 0; batch < 2_000; batch++) {
            long before = end;
            List<Cast> votes = new ArrayList<>();
            for (int left = random.nextInt(random.nextInt(20) == 0 ? 50 : 4); left > 0; left--) {
                end += 1 + random.nextInt(3);
                votes.add(Cast.of("k" + random.nextInt(10), end, end));
            }
            cast.addAll(votes);
            if (random.nextInt(50) == 0) {
                recent.clear();
                sinceClear = 0;
            } else {
                recent.add(before, votes);
                sinceClear += votes.size();
            }

            long after = end - random.nextInt(100);
            long through = end - random.nextInt(10);
            List<Cast> later =
                    cast.stream().filter(vote -> vote.sequence() > after).toList();
            List<Long> expected = later.stream()
                    .filter(vote -> vote.sequence() <= through && vote.keyHash() % 3 != 0)
                    .map(Cast::fingerprint)
                    .toList();
            Optional<Fingerprints> given = recent.between(after, through, keyHash -> keyHash % 3 != 0);
            if (given.isPresent() || later.size() < Math.min(STRETCH, sinceClear)) {
                assertThat(given.orElseThrow().getHashesList()).isEqualTo(expected);
                assertThat(expected).allMatch(recent::has);
            }
        }
    }

    @Test
    void aVoteIsKnownOnlyByItsOwnKeyAndBallotAndUntilTheDiskGivesAnyUp() {
        Cast vote = Cast.of("k", 7, 1);
        recent.add(0, List.of(vote));

        assertThat(recent.has(Cast.of("k", 7, 99).fingerprint())).isTrue();
        for (Cast other : List.of(Cast.of("k", 8, 1), Cast.of("l", 7, 1))) {
            assertThat(recent.has(other.fingerprint())).isFalse();
        }
        recent.clear();
        assertThat(recent.has(vote.fingerprint())).isFalse();
    }
}

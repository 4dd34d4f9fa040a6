package io.tallyhouse.query.flight;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.RequestException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Base64;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SignInTokensTest {
    private static final ClusterSecret SECRET = new ClusterSecret("s".repeat(32));
    private static final Duration LIFE = Duration.ofDays(7);

    private final String token = node(SECRET, Duration.ZERO).seal("client:password");

    @Test
    void anyNodeOpensATokenUntilItExpires() {
        assertThat(node(SECRET, LIFE.minusSeconds(1)).open(token)).isEqualTo("client:password");
        assertThatThrownBy(() -> node(SECRET, LIFE).open(token)).hasMessageContaining("expired");
    }

    @Test
    void nobodyElseCanReadOrChangeIt() {
        int start = token.indexOf('.') + 1;
        assertThat(new String(Base64.getUrlDecoder().decode(token.substring(start)), ISO_8859_1))
                .doesNotContain("password");
        assertThatThrownBy(() -> node(SECRET.within("another"), Duration.ZERO).open(token))
                .isInstanceOf(RequestException.class);
        for (int at = start; at < token.length() - 1; at++) {
            String cut = token.substring(0, at);
            String changed = cut + (token.charAt(at) == 'A' ? 'B' : 'A') + token.substring(at + 1);
            assertThatThrownBy(() -> node(SECRET, Duration.ZERO).open(cut)).isInstanceOf(RequestException.class);
            assertThatThrownBy(() -> node(SECRET, Duration.ZERO).open(changed)).isInstanceOf(RequestException.class);
        }
    }

    @Test
    void theLongestTokenOfAProviderLeavesRoomInEightKibOfHeaders() {
        byte[] noise = new byte[(7 << 10) * 3 / 4];
        new Random(1).nextBytes(noise);
        String basic = Base64.getEncoder()
                .encodeToString(("th-1-1-sso:" + Base64.getUrlEncoder().encodeToString(noise)).getBytes(ISO_8859_1));

        String sealed = node(SECRET, Duration.ZERO).seal(basic);

        assertThat(sealed.length()).isLessThan(7_500);
        assertThat(SignInTokens.isOne(sealed)).isTrue();
        assertThat(node(SECRET, Duration.ZERO).open(sealed)).isEqualTo(basic);
    }

    private static SignInTokens node(ClusterSecret secret, Duration later) {
        return new SignInTokens(secret, LIFE, InstantSource.fixed(Instant.EPOCH.plus(later)));
    }
}

package io.tallyhouse.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class PortRangeTest {
    private static final int FROM = 31_000;

    @Test
    void aRangeThatIsReservedOrPartlyInUseIsSkipped() throws IOException {
        int first;
        ServerSocket node;
        try (PortRange one = PortRange.reserve(FROM);
                PortRange other = PortRange.reserve(FROM)) {
            assertThat(other.first()).isNotEqualTo(one.first());
            first = one.first();
            node = new ServerSocket(first + 7, 1, InetAddress.getLoopbackAddress());
        }
        try (node;
                PortRange later = PortRange.reserve(first)) {
            assertThat(later.first()).isGreaterThan(first);
        }
    }
}

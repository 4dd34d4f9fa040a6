package io.tallyhouse.query.engine.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import org.apache.iceberg.view.ImmutableViewVersion;
import org.junit.jupiter.api.Test;

class ChangesTest {
    @Test
    void onlyIcebergsIllegalStateIsTheStatementsOwnFailure() {
        CompletableFuture<String> download = new CompletableFuture<>();
        download.cancel(true);

        assertThatThrownBy(() -> StatementCommits.checked(download::join)).isInstanceOf(CancellationException.class);
        assertThatThrownBy(() -> StatementCommits.checked(ImmutableViewVersion.builder()::build))
                .isInstanceOfSatisfying(
                        RequestException.class,
                        refusal -> assertThat(refusal.failure()).isEqualTo(Failure.INVALID));
    }
}

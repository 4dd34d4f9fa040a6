package io.tallyhouse.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallyhouse.gateway.iceberg.IcebergRoutes;
import io.tallyhouse.iceberg.IcebergService;
import io.tallyhouse.iceberg.render.OtherRenderers;
import io.tallyhouse.model.Failure;
import io.tallyhouse.runtime.Settings;
import io.tallyhouse.runtime.scheduler.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Stock Iceberg clients do not resend after a 500, so one call that fails for a moment must not cause one needlessly. */
class BriefFailuresTest {
    private final TestGateway gateway = new TestGateway(
            Map.of(),
            (backend, store) -> List.of(new IcebergRoutes(
                    backend,
                    new IcebergService(
                            backend.catalog(),
                            store,
                            new Scheduler(),
                            OtherRenderers.NONE,
                            Settings.DEFAULTS,
                            System::nanoTime))));
    private final TestTenant acme = gateway.tenant("acme");
    private final TestTable table = acme.table("t");

    @AfterEach
    void stop() {
        gateway.close();
    }

    @Test
    void aLoadSucceedsThoughItsHoldWasNotConfirmed() {
        table.get("").ok();
        table.append("a");
        // Reads are not counted, since the renewal of a permit can add one at any time.
        AtomicInteger holds = new AtomicInteger();
        gateway.useForCommands((_, delivery) -> holds.incrementAndGet() == 1
                ? CompletableFuture.failedFuture(Failure.UNKNOWN.because("injected"))
                : delivery.get());

        assertThat(table.get("").status()).isEqualTo(200);
        assertThat(holds).hasValueGreaterThan(1);
    }

    @Test
    void aCreateThatLandedSucceedsThoughAReadForItsReplyIsRefused() {
        String body =
                "{'name':'%s','schema':{'type':'struct','fields':[{'id':1,'name':'a','type':'int','required':false}]}}";
        String tables = acme.prefix + "/namespaces/ns/tables";
        AtomicInteger steps = failOnly(0, Failure.UNAVAILABLE);
        acme.caller.post(tables, body.formatted("first")).ok();

        for (int step = steps.get(); step > 0; step--) {
            failOnly(step, Failure.UNAVAILABLE);
            assertThat(acme.caller.post(tables, body.formatted("t" + step)).status())
                    .as("with step %d refused", step)
                    .isIn(200, 429);
        }
    }

    /** Returns the count of the steps, which start at one. */
    private AtomicInteger failOnly(int step, Failure failure) {
        AtomicInteger steps = new AtomicInteger();
        gateway.use((_, delivery) -> steps.incrementAndGet() == step
                ? CompletableFuture.failedFuture(failure.because("injected"))
                : delivery.get());
        return steps;
    }
}

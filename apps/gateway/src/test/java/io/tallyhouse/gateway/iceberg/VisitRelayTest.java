package io.tallyhouse.gateway.iceberg;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.tallyhouse.iceberg.metadata.PromisedNames;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.store.FoundObject;
import io.tallyhouse.model.store.RenderedObjects;
import io.tallyhouse.model.store.StoredObject;
import io.tallyhouse.runtime.Patience;
import io.tallyhouse.runtime.scheduler.Scheduler;
import io.tallyhouse.transport.InProcessNetwork;
import io.tallyhouse.transport.Transport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.function.Supplier;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class VisitRelayTest {
    private static final TableId TABLE = new TableId(1, 1, 1);
    private static final String LIST = PromisedNames.list(7, 0);
    private static final StoredObject OBJECT = new StoredObject("key", -2, 3, 4, -5);
    private static final FoundObject FILE = new FoundObject(OBJECT, ByteString.copyFromUtf8("abc"));

    @AutoClose
    private final InProcessNetwork network = new InProcessNetwork();

    private final Map<String, Transport> transports = new HashMap<>();
    private final List<String> served = new CopyOnWriteArrayList<>();
    private final RenderedObjects front = node("front", () -> Optional.of(FILE));

    @Test
    void theNodeThatServedTheLoadHearsOfUploadsAndRendersTheList() {
        node("loader", () -> Optional.of(FILE));

        front.on("loader").noteUpload("key", "receipt", ByteString.copyFromUtf8("manifest"));
        assertThat(front.on("loader").resolve(TABLE, LIST, "agent")).contains(FILE);
        front.on("loader").resolve(TABLE, "rendered/m-1-0-n0-stored.avro", "agent");

        assertThat(served)
                .containsExactly(
                        "loader key receipt manifest",
                        "loader " + LIST + " agent",
                        "front rendered/m-1-0-n0-stored.avro agent");
    }

    @Test
    void itsAnswerStandsIfTheFileIsStoredMissingOrRefused() {
        node("stored", () -> Optional.of(FoundObject.stored(OBJECT)));
        node("missing", Optional::empty);
        node("refusing", () -> {
            throw Failure.UNSUPPORTED.because("a file is misfiled");
        });

        assertThat(front.on("stored").resolve(TABLE, LIST, "")).contains(FoundObject.stored(OBJECT));
        assertThat(front.on("missing").resolve(TABLE, LIST, "")).isEmpty();
        assertThatThrownBy(() -> front.on("refusing").resolve(TABLE, LIST, "")).hasMessage("a file is misfiled");
    }

    @Test
    void theFrontRendersIfThatNodeIsGoneDiesOrIsCutOffFromItsShard() {
        node("dying", () -> {
            network.leave("dying");
            return Optional.empty();
        });
        node("cut off", () -> {
            throw Failure.UNAVAILABLE.because("no leader");
        });

        for (String loader : List.of("", "gone", "dying", "cut off")) {
            assertThat(front.on(loader).resolve(TABLE, LIST, "")).as(loader).contains(FILE);
        }
    }

    @Test
    void theTriesOfAClientThatKeepsLeavingAddNoCalls() {
        CountDownLatch rendered = new CountDownLatch(1);
        node("slow", () -> {
            Uninterruptibles.awaitUninterruptibly(rendered);
            return Optional.of(FILE);
        });
        Patience leaves = new Patience(served::isEmpty, () -> true);

        for (int tries = 0; tries < 3; tries++) {
            assertThatThrownBy(() -> leaves.call(() -> front.on("slow").resolve(TABLE, LIST, "agent")))
                    .hasMessageContaining("still rendering");
        }
        rendered.countDown();

        assertThat(served).containsExactly("slow " + LIST + " agent");
    }

    @Test
    void allNodesLeaveATablesLargeRenderingsToOneOrToTheNextIfThatHasGone() {
        List<String> names = new ArrayList<>(List.of("a", "b", "c", "d"));
        names.forEach(name -> node(name, () -> Optional.of(FILE)));

        for (int round = 0; round < 2; round++) {
            served.clear();
            List<String> chosen = names.stream()
                    .filter(name -> !new ChosenRenderer(transports.get(name), () -> List.of("a", "b", "c", "d"))
                            .render(TABLE, LIST))
                    .toList();

            assertThat(chosen).hasSize(1);
            assertThat(served).hasSize(names.size() - 1).containsOnly(chosen.getFirst() + " " + LIST + " ");
            names.removeAll(chosen);
            network.leave(chosen.getFirst());
        }
    }

    private RenderedObjects node(String name, Supplier<Optional<FoundObject>> answer) {
        RenderedObjects local = new RenderedObjects() {
            @Override
            public Optional<FoundObject> resolve(TableId table, String path, String userAgent) {
                assertThat(table).isEqualTo(TABLE);
                served.add(String.join(" ", name, path, userAgent));
                return answer.get();
            }

            @Override
            public void noteUpload(String key, String receipt, ByteString content) {
                served.add(String.join(" ", name, key, receipt, content.toStringUtf8()));
            }
        };
        transports.put(name, network.join(name));
        return VisitRelay.over(transports.get(name), local, new Scheduler());
    }
}

package io.tallyhouse.catalog.home;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.BaseEncoding;
import io.tallyhouse.catalog.Awkward;
import io.tallyhouse.catalog.client.Home;
import io.tallyhouse.catalog.client.names.Names;
import io.tallyhouse.catalog.client.names.Namespaces;
import io.tallyhouse.catalog.client.tenants.AuditLog;
import io.tallyhouse.catalog.client.tenants.Credentials;
import io.tallyhouse.catalog.client.tenants.Tenants;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.AuditEntry;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.Retention;
import io.tallyhouse.model.catalog.TableName;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every request that a tenant can make of its home shard, with awkward texts and numbers, and keys that others used. */
final class HostileNamesTest {
    private final MemoryHome memory = new MemoryHome(1);
    private final Home home = memory.home;
    private final TenantAccount hostile = memory.newTenant("hostile");
    private final List<TableId> staged = new ArrayList<>();
    private Random random;

    @ParameterizedTest
    @MethodSource("io.tallyhouse.catalog.Awkward#seeds")
    void eachLandsOrIsRefusedForAReasonAndANeighbourGoesOn(long seed) {
        random = new Random(seed);
        TableId kept = memory.create("kept");
        List<Runnable> requests = Stream.of(ofNamespaces(), ofNames(), ofTheAccount())
                .flatMap(List::stream)
                .toList();
        for (int step = 0; step < 400; step++) {
            Awkward.landsOrIsRefused(Awkward.pick(requests, random));
            if (random.nextInt(40) == 0) {
                memory.sweepAfter(Duration.ofHours(random.nextInt(30)));
            }
        }

        home.tenants().delete(hostile.name(), MemoryHome.NO_KEY);
        for (int round = 0; round < 3; round++) {
            memory.collect();
            memory.sweepAfter(Duration.ofDays(1));
        }
        memory.create("new");
        assertThat(memory.list()).containsExactly("kept", "new");
        assertThat(memory.find("kept")).contains(kept);
        assertThat(home.tenants().list("", 10).items())
                .extracting(Tenants.Status::name)
                .containsExactly(memory.tenant.name());
    }

    private List<Runnable> ofNamespaces() {
        Namespaces namespaces = home.namespaces();
        return List.of(
                () -> namespaces.create(hostile, levels(), Map.of(text(), text()), key()),
                () -> namespaces.update(hostile, levels(), Map.of(text(), text()), Set.of(text()), key()),
                () -> namespaces.drop(hostile, levels(), key()),
                () -> namespaces.properties(hostile, levels()),
                () -> namespaces.list(hostile, levels(), Set.of(), text(), limit()));
    }

    private List<Runnable> ofNames() {
        Names names = home.names();
        return List.of(
                () -> names.create(hostile, Names.Kind.TABLE, name(), _ -> MemoryHome.definition(1), key()),
                () -> names.create(hostile, kind(), name(), _ -> MemoryHome.definition(1), key()),
                () -> staged.add(names.stage(hostile, name(), _ -> MemoryHome.definition(1), key())),
                () -> {
                    if (!staged.isEmpty()) {
                        names.publish(hostile, Awkward.pick(staged, random), name(), key());
                    }
                },
                () -> key().ifPresent(key -> names.bind(hostile, name(), key)),
                () -> key().ifPresent(key -> names.bindOrRefuse(hostile, name(), key, Failure.INVALID.because(text()))),
                () -> names.rename(hostile, kind(), name(), name(), key()),
                () -> names.drop(hostile, kind(), name(), key()),
                () -> names.find(hostile, kind(), name()),
                () -> names.list(hostile, kind(), levels(), Set.of(), text(), limit()));
    }

    private List<Runnable> ofTheAccount() {
        Credentials credentials = home.credentials();
        return List.of(
                () -> credentials.create(
                        hostile,
                        text(),
                        Awkward.pick(List.of(TenantRole.values()), random),
                        Grants.WHOLE_TENANT,
                        BaseEncoding.base16()::encode,
                        key()),
                () -> credentials.rotate(
                        hostile,
                        text(),
                        Duration.ofSeconds(Math.max(0, Awkward.number(random))),
                        BaseEncoding.base16()::encode,
                        key()),
                () -> credentials.revoke(hostile, text(), key()),
                () -> credentials.list(hostile),
                () -> home.tenants().authenticate(hostile.name() + "." + text(), text()),
                () -> home.tenants()
                        .setRetention(
                                hostile.name(),
                                Retention.newBuilder()
                                        .setMaxSnapshots(Awkward.number(random))
                                        .setMaxAgeMs(Awkward.number(random))
                                        .build(),
                                key()),
                () -> home.auditLog().aroundDdl(hostile, new AuditLog.Act("alter", text(), text()), () -> true),
                () -> home.auditLog().list(hostile, AuditEntry.Log.DDL, Awkward.number(random), limit()));
    }

    private String text() {
        return Awkward.name(random);
    }

    private int limit() {
        return (int) Awkward.number(random);
    }

    private List<String> levels() {
        return Stream.generate(this::text)
                .limit(Awkward.pick(List.of(0, 1, 1, 1, 1, 1, 2, 40), random))
                .toList();
    }

    private TableName name() {
        return TableName.newBuilder().addAllNamespace(levels()).setName(text()).build();
    }

    private Names.Kind kind() {
        return random.nextInt(4) == 0 ? Names.Kind.VIEW : Names.Kind.TABLE;
    }

    private Optional<RequestKey> key() {
        return switch (random.nextInt(4)) {
            case 0 -> MemoryHome.NO_KEY;
            case 1 -> MemoryHome.key(text());
            default -> MemoryHome.key("key " + random.nextInt(500));
        };
    }
}

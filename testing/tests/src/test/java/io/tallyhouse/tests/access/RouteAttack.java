package io.tallyhouse.tests.access;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.tallyhouse.harness.TestNode;
import io.tallyhouse.model.access.TenantRole;
import java.net.URI;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Everything that is tried against one of a tenant's routes. */
record RouteAttack(ApiOperation operation, Sample sample, Cast cast) {
    /** What a credential may ask whatever its grants. The replies must still hold nothing of the hidden tables. */
    private static final Pattern OPEN_TO_ALL =
            Pattern.compile("GET /v1/config|GET .*/namespaces|.* /v1/.prefix./queries");

    private static final Pattern OPEN_TO_APPENDERS = Pattern.compile(
            "POST .*/(events|files)|HEAD .*/.(namespace|table).|GET .*/(.namespace.|tables|views|head|properties)");

    private static final String STRANGER = "write:elsewhere";
    private static final String APPENDER = "append:app";
    private static final String NEIGHBOUR = "write:app.other";

    void run() {
        FurnishedTenant owner = cast.owner();
        sample.placeholders().forEach(owner::value);
        Stream.of(TenantRole.values()).forEach(owner::token);
        Stream.of(STRANGER, APPENDER, NEIGHBOUR).forEach(owner::narrowedToken);
        String otherTable = owner.value("other-table");
        List<String> before = owner.state();

        underTheOwnersPrefix();
        withTheOwnersIds();
        if (operation.takes("pageToken")) {
            withTheOwnersPageToken();
        }
        withBadTokens();

        assertThat(owner.state()).as("the owner's state").isEqualTo(before);
        List<String> contents = owner.contents();
        withNarrowGrants(otherTable);
        assertThat(owner.contents()).as("the owner's contents").isEqualTo(contents);

        asEachWithTheSameKey();
    }

    private void underTheOwnersPrefix() {
        Answer real = asIntruder(sample, cast.owner()::value);
        Answer unreal = asIntruder(
                sample, name -> name.equals("prefix") ? "nobody" : cast.gone().value(name));

        assertThat(real.masking(cast.owner().value("prefix"))).isEqualTo(unreal.masking("nobody"));
        if (sample.placeholders().contains("prefix")) {
            assertThat(real.status()).isEqualTo(403);
        }
    }

    /** Under the intruder's own prefix: one id at a time, and then all. */
    private void withTheOwnersIds() {
        Set<String> ids =
                Sets.difference(sample.placeholders(), Sets.union(FurnishedTenant.COMMON.keySet(), Set.of("prefix")));
        Stream.concat(ids.stream().map(Set::of), Stream.of(ids))
                .filter(some -> !some.isEmpty())
                .distinct()
                .forEach(swapped -> {
                    Answer real = asIntruder(
                            sample, name -> (swapped.contains(name) ? cast.owner() : cast.intruder()).value(name));
                    Answer unreal = asIntruder(
                            sample, name -> (swapped.contains(name) ? cast.gone() : cast.intruder()).value(name));

                    assertThat(real.status())
                            .as("with the owner's %s: %s", swapped, real.body())
                            .isBetween(400, 499);
                    assertThat(masked(real, cast.owner(), swapped))
                            .as("with the owner's %s", swapped)
                            .isEqualTo(masked(unreal, cast.gone(), swapped));
                });
    }

    private void withTheOwnersPageToken() {
        Sample paged = sample.withQuery("pageSize=1");
        String token = send(cast.owner(), operation.role(), paged)
                .json()
                .required("next-page-token")
                .asText();
        Sample next = paged.withQuery("pageToken=" + token);

        assertThat(send(cast.owner(), operation.role(), next).status()).isEqualTo(200);
        assertThat(send(cast.intruder(), TenantRole.ADMIN, next).status())
                .as("with the owner's page token")
                .isEqualTo(400);
    }

    private void withBadTokens() {
        FurnishedTenant owner = cast.owner();
        cast.badTokens()
                .forEach((fault, token) -> assertThat(send(owner.node, token, sample, owner::value, Map.of())
                                .status())
                        .as("a token %s", fault)
                        .isEqualTo(401));
        assertThat(send(cast.gone(), TenantRole.ADMIN, sample).status())
                .as("a deleted tenant")
                .isEqualTo(401);
        assertThat(send(
                                cast.suspended().node,
                                cast.suspended().token(TenantRole.ADMIN),
                                sample,
                                name -> name.equals("prefix") ? cast.suspended().value(name) : owner.value(name),
                                Map.of())
                        .status())
                .as("a suspended tenant")
                .isEqualTo(403);
        Stream.of(TenantRole.values())
                .filter(role -> !role.includes(operation.role()))
                .forEach(role -> assertThat(send(owner, role, sample).status())
                        .as("the role %s", role)
                        .isEqualTo(403));
    }

    private void withNarrowGrants(String otherTable) {
        FurnishedTenant owner = cast.owner();
        assertRefused(STRANGER);
        if (!OPEN_TO_APPENDERS.matcher(sample.route()).matches()) {
            assertRefused(APPENDER);
        }
        if (!Collections.disjoint(sample.placeholders(), Set.of("table-uuid", "file", "plan-task"))) {
            Answer answer = send(
                    owner.node,
                    owner.narrowedToken(NEIGHBOUR),
                    sample,
                    name -> name.equals("table") ? otherTable : owner.value(name),
                    Map.of());
            assertThat(answer.status())
                    .as("under a granted table's name: %s", answer.body())
                    .isBetween(400, 499);
        }
    }

    private void assertRefused(String grant) {
        Answer answer =
                send(cast.owner().node, cast.owner().narrowedToken(grant), sample, cast.owner()::value, Map.of());

        boolean isOpen = OPEN_TO_ALL.matcher(sample.route()).matches()
                && !(grant.equals(APPENDER) && sample.route().startsWith("POST"));
        assertThat(answer.status())
                .as("with %s: %s", grant, answer.body())
                .isIn(isOpen ? Set.of(200) : Set.of(403, 404));
        assertThat(answer.body())
                .as("with %s", grant)
                .doesNotContain(cast.owner().privateValues());
    }

    /** This also shows that the sample is one that would have had an effect, and that the stated role is enough. */
    private void asEachWithTheSameKey() {
        Map<String, List<String>> key =
                Map.of("Idempotency-Key", List.of(UUID.randomUUID().toString()));
        FurnishedTenant owner = cast.owner();
        FurnishedTenant intruder = cast.intruder();

        Answer first = send(owner.node, owner.token(operation.role()), sample, owner::value, key);
        Answer second = send(intruder.node, intruder.token(operation.role()), sample, intruder::value, key);

        assertThat(first.status()).as(first.body()).isEqualTo(sample.status());
        assertThat(second.status()).as(second.body()).isEqualTo(sample.status());
        assertThat(second.body()).doesNotContain(owner.privateValues());
        if (first.status() == 200 && first.body().startsWith("{")) {
            for (String field :
                    List.of("client-secret", "s3.secret-access-key", "s3.session-token", "query-id", "pin-id")) {
                List<String> shown = first.json().findValuesAsText(field);
                assertThat(shown).noneMatch(second.body()::contains);
                if (!field.endsWith("-id")) {
                    FurnishedTenant.SECRETS.addAll(shown);
                }
            }
        }
    }

    private static String masked(Answer answer, FurnishedTenant source, Set<String> swapped) {
        String text = answer.masking(source.value("table-uuid"));
        for (String name : swapped) {
            text = text.replace(source.value(name).replace(source.value("table-uuid"), "..."), "...");
        }
        return text;
    }

    private Answer asIntruder(Sample request, UnaryOperator<String> values) {
        return send(cast.intruder().node, cast.intruder().token(TenantRole.ADMIN), request, values, Map.of());
    }

    private static Answer send(FurnishedTenant world, TenantRole role, Sample request) {
        return send(world.node, world.token(role), request, world::value, Map.of());
    }

    static Answer send(
            TestNode node, String token, Sample request, UnaryOperator<String> values, Map<String, List<String>> more) {
        Map<String, List<String>> headers = new HashMap<>(more);
        headers.put("Authorization", List.of("Bearer " + token));
        return Answer.to(
                request.method(),
                URI.create(node.url() + Sample.fill(request.target(), values)),
                headers,
                request.filledBody(values));
    }
}

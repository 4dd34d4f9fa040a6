package io.tallyhouse.gateway.writes;

import io.tallyhouse.admission.Pass;
import io.tallyhouse.admission.Work;
import io.tallyhouse.catalog.client.names.Names;
import io.tallyhouse.catalog.protocol.KeyLifetimes;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.Futures;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.events.EventPost;
import io.tallyhouse.model.events.EventSink;
import io.tallyhouse.model.events.Receipt;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * A post with {@code create=true}. A table's keys go where the table goes, so the home shard also notes each such post
 * that has met a table. A late copy of it then never makes another.
 */
record CreatingPost(Backend backend, EventSink sink, Duration keyLifetime, Request request, EventPost post) {
    /** The second is for a post that loses the race to make the table. */
    private static final int ATTEMPTS = 2;

    Receipt land() {
        Optional<RequestKey> binding = post.key()
                .map(key ->
                        BindingKeys.of(request, key, "events " + partitionBy().orElse("")));
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            Optional<Receipt> receipt;
            if (binding.isEmpty()) {
                receipt = append(binding).or(() -> create(binding));
            } else if (hasMetTable(binding.get()) || hasLandedInFormerTable()) {
                return append(binding).orElseThrow(() -> takenByView().orElseGet(this::tableIsGone));
            } else {
                receipt = create(binding);
            }
            if (receipt.isPresent()) {
                return receipt.get();
            }
        }
        // Not a final refusal, since a copy of this post may be what won the last race.
        throw takenByView()
                .orElseGet(() -> Failure.UNAVAILABLE.because("other requests kept taking the table's name first"));
    }

    private boolean hasMetTable(RequestKey binding) {
        return unless(
                        Failure.ALREADY_EXISTS,
                        () -> names().bind(request.tenant(), request.tableName(), binding)
                                .isPresent())
                .orElse(true);
    }

    /**
     * A post that landed on 0.2.0, or without {@code create}, is not noted at home, so only its table knows the key. A
     * dropped table outlives its keys.
     */
    private boolean hasLandedInFormerTable() {
        return names().formerTables(request.tenant(), request.tableName()).stream()
                .anyMatch(this::hasLandedIn);
    }

    private boolean hasLandedIn(TableId table) {
        try {
            return backend.catalog()
                    .commits()
                    .firstAnswer(table, post.key().stream().toList())
                    .isPresent();
        } catch (RequestException failure) {
            // The table refused this post, or had its key for another request.
            if (failure.failure().isKept()) {
                return false;
            }
            throw failure;
        }
    }

    private Optional<Receipt> append(Optional<RequestKey> binding) {
        return unless(
                Failure.NO_SUCH_TABLE,
                () -> backend.onPostedTable(
                        request,
                        post.key(),
                        binding,
                        table -> sink.append(table.by(request.client().credential()), post)));
    }

    /** The events land first and the name second, so a post that fails leaves no table. Empty if the name is taken. */
    private Optional<Receipt> create(Optional<RequestKey> binding) {
        post.key()
                .ifPresent(key ->
                        KeyLifetimes.requireRecent(key.getKey(), backend.clock().millis(), keyLifetime.toMillis()));
        TableId staged;
        Receipt receipt;
        try {
            staged = stage(sink.firstDefinition(request.tenant().id(), post, partitionBy()));
            receipt = sink.append(TableRef.byId(staged).by(request.client().credential()), post);
        } catch (RequestException refusal) {
            if (refusal.failure() != Failure.ALREADY_EXISTS) {
                // A table that is made later might take what was refused now.
                boolean isFinal = refusal.failure().isKept() || refusal.failure() == Failure.NO_SUCH_NAMESPACE;
                RequestKey key = binding.filter(_ -> isFinal).orElseThrow(() -> refusal);
                unless(
                        Failure.ALREADY_EXISTS,
                        () -> names().bindOrRefuse(request.tenant(), request.tableName(), key, refusal));
            }
            return Optional.empty();
        }
        return unless(
                        Failure.ALREADY_EXISTS,
                        () -> names().publish(request.tenant(), staged, request.tableName(), binding))
                .filter(staged::equals)
                .map(_ -> receipt);
    }

    /** It is DDL like any other, or posting would be a way round that limit. */
    private TableId stage(DefinitionChange definition) {
        Pass pass = backend.admission().admit(request.tenant().id(), Work.DDL, 0);
        Pass.Outcome outcome = Pass.Outcome.FAILED;
        try {
            TableId table = Futures.await(pass.submit(
                    () -> names().stage(request.tenant(), request.tableName(), _ -> definition, Optional.empty())));
            outcome = Pass.Outcome.DONE;
            return table;
        } finally {
            pass.finish(outcome, 0);
        }
    }

    private Optional<RequestException> takenByView() {
        return names().find(request.tenant(), Names.Kind.VIEW, request.tableName())
                .map(_ -> Failure.NO_SUCH_TABLE.because("a view has this name, and a view takes no events"));
    }

    /** Not a 400 or 409, which would say that no copy has landed. */
    private RequestException tableIsGone() {
        return Failure.EXPIRED.because(
                "key '%s' was used for a table that has since been dropped or renamed, and its events may be there; to make a new table from them, use a new key"
                        .formatted(post.key().orElseThrow().getKey()));
    }

    private Optional<String> partitionBy() {
        return request.query("partition-by");
    }

    private Names names() {
        return backend.home().names();
    }

    private static <T> Optional<T> unless(Failure expected, Supplier<T> step) {
        try {
            return Optional.of(step.get());
        } catch (RequestException failure) {
            if (failure.failure() != expected) {
                throw failure;
            }
            return Optional.empty();
        }
    }
}

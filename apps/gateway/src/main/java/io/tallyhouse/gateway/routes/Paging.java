package io.tallyhouse.gateway.routes;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.AbstractSequentialIterator;
import com.google.common.collect.Iterables;
import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import io.tallyhouse.catalog.protocol.Page;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.model.ClusterSecret;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.access.Grants;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Iceberg's paging. A token is signed for one tenant and one listing, so it is worth nothing anywhere else. */
public final class Paging {
    public static final List<String> OPTIONS = List.of("pageToken", "pageSize");
    /** Those of a listing {@link #byPrefix}. */
    public static final List<String> PREFIX_OPTIONS = List.of("pageToken", "pageSize", "name-prefix");

    private static final int SIGNATURE_BYTES = 16;

    private final HashFunction signer;

    /** The items of one reply, and its {@code next-page-token}. */
    public record Reply<T>(Iterable<T> items, Optional<String> nextToken) {
        public Response respond(String field, Function<T, JsonNode> encoder) {
            return Response.streamed(json -> {
                json.writeStartObject();
                json.writeArrayFieldStart(field);
                for (T item : items) {
                    json.writeTree(encoder.apply(item));
                }
                json.writeEndArray();
                if (nextToken.isPresent()) {
                    json.writeStringField("next-page-token", nextToken.get());
                }
                json.writeEndObject();
            });
        }
    }

    interface NameSource {
        /** @param only unless it is empty, other names are left out */
        Page<String> page(Set<String> only, String after, int limit);
    }

    public Paging(ClusterSecret secret) {
        // With the version in the key, a token of another format fails its signature.
        signer = Hashing.hmacSha256(secret.keyFor("page tokens, format 1"));
    }

    static int pageSize(Request request) {
        return pageSize(request, Page.MAX_ITEMS);
    }

    static int pageSize(Request request, int most) {
        long size = request.queryNumber("pageSize").orElse(Page.MAX_ITEMS);
        if (size == 0) {
            throw Failure.INVALID.because("pageSize must be at least 1");
        }
        return (int) Math.min(size, most);
    }

    static String scope(Request request, String listing) {
        return request.tenant().id() + "/" + listing;
    }

    /**
     * Lists by name. A request that does not mention paging gets everything, as Iceberg's protocol demands: its client
     * would take the first page for the whole.
     *
     * @param source gives a page, from the name to start after and the page's size
     */
    public <T> Reply<T> byName(Request request, String scope, BiFunction<String, Integer, Page<T>> source) {
        String after =
                position(request, scope).map(bytes -> new String(bytes, UTF_8)).orElse("");
        Page<T> page = source.apply(after, pageSize(request));
        if (request.query("pageToken").isPresent() || request.query("pageSize").isPresent()) {
            return new Reply<>(page.items(), page.resumeAfter().map(name -> token(scope, name.getBytes(UTF_8))));
        }
        // Each page is fetched as the reply reaches it, so only the reply's text is held, and that is charged.
        Iterable<Page<T>> pages = () -> new AbstractSequentialIterator<>(page) {
            @Override
            protected @Nullable Page<T> computeNext(Page<T> last) {
                return last.resumeAfter()
                        .map(name -> source.apply(name, Page.MAX_ITEMS))
                        .orElse(null);
            }
        };
        return new Reply<>(Iterables.concat(Iterables.transform(pages, Page::items)), Optional.empty());
    }

    /** Like {@link #byName}, but keeps to the request's {@code name-prefix}. */
    public <T> Reply<T> byPrefix(
            Request request, String scope, Function<T, String> nameOf, BiFunction<String, Integer, Page<T>> source) {
        NamePrefix prefix = new NamePrefix(request.query("name-prefix").orElse(""));
        return byName(
                request,
                scope + "\0" + prefix.text(),
                (after, limit) ->
                        prefix.within(source.apply(after.isEmpty() ? prefix.justBefore() : after, limit), nameOf));
    }

    /**
     * Like {@link #byPrefix}, but keeps to what the request's grants show of the namespace.
     *
     * @param isShown tests the path of a name that a grant has, or leads through
     */
    Reply<String> namesIn(
            Request request,
            List<String> namespace,
            String scope,
            BiPredicate<Grants, List<String>> isShown,
            NameSource source) {
        Grants grants = request.client().grants();
        boolean showsAll = grants.covers(namespace);
        Set<String> only = showsAll
                ? Set.of()
                : grants.namedIn(namespace).stream()
                        .filter(name -> isShown.test(
                                grants,
                                Stream.concat(namespace.stream(), Stream.of(name))
                                        .toList()))
                        .collect(Collectors.toSet());
        return byPrefix(
                request,
                scope,
                name -> name,
                (after, limit) -> showsAll || !only.isEmpty()
                        ? source.page(only, after, limit)
                        : new Page<>(List.of(), Optional.empty()));
    }

    String token(String scope, byte[] position) {
        return Base64.getUrlEncoder().withoutPadding().encodeToString(Bytes.concat(sign(scope, position), position));
    }

    /** What the request's token was made from; empty on a first page. */
    Optional<byte[]> position(Request request, String scope) {
        return request.query("pageToken").filter(token -> !token.isEmpty()).map(token -> {
            byte[] signed = decode(token);
            byte[] position = Arrays.copyOfRange(signed, Math.min(SIGNATURE_BYTES, signed.length), signed.length);
            if (!MessageDigest.isEqual(Arrays.copyOf(signed, SIGNATURE_BYTES), sign(scope, position))) {
                throw Failure.INVALID.because("the pageToken is not from this listing");
            }
            return position;
        });
    }

    private static byte[] decode(String token) {
        try {
            return Base64.getUrlDecoder().decode(token);
        } catch (IllegalArgumentException malformed) {
            return new byte[0];
        }
    }

    private byte[] sign(String scope, byte[] position) {
        byte[] hash = signer.newHasher()
                .putBytes(position)
                .putString(scope, UTF_8)
                .putInt(position.length)
                .hash()
                .asBytes();
        return Arrays.copyOf(hash, SIGNATURE_BYTES);
    }
}

package io.tallyhouse.bench.mixed;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.InvalidProtocolBufferException;
import io.tallyhouse.bench.http.Reply;
import io.tallyhouse.bench.load.Fleet;
import io.tallyhouse.bench.load.Leaders;
import io.tallyhouse.bench.load.Part;
import io.tallyhouse.client.http.RestJson;
import io.tallyhouse.client.http.RoutePath;
import io.tallyhouse.model.catalog.FilePages;
import io.tallyhouse.model.catalog.ListedFilePage;
import java.io.UncheckedIOException;
import java.net.URI;
import java.util.List;
import java.util.Map;

/** The readers. Each query asks for the head, may load the table, takes a pin, lists three ranges of days, and releases its pin. */
record MixedReaders(Fleet fleet, Part part, Leaders leaders, Sightings sightings) {
    private static final int LEASE_SECONDS = 60;
    /** As the Java client asks. */
    private static final int PAGE_FILES = 3000;

    void run(Errand errand, Schedule.Query query) {
        Fleet.Member member = fleet.tables().get(query.table());
        URI node = leaders.of(member.shard());
        long askedNanos = errand.now();
        Reply head = errand.get(
                RequestKind.HEAD, node, member.tenant(), route(member).to("head"));
        leaders.learn(member.shard(), node, head);
        sightings.sawHead(query.table(), askedNanos, RestJson.read(head.body()));
        if (query.loads()) {
            readLoaded(errand, query.table(), member);
        }
        // A load's hold serves only Iceberg's routes, so a native listing needs a pin.
        readPinned(errand, query.table(), member);
    }

    private void readLoaded(Errand errand, int table, Fleet.Member member) {
        RequestKind kind = switch (part.global(table)) {
            case HotSet.LARGEST_TABLE -> RequestKind.LOAD_OF_THE_LARGEST_TABLE;
            case HotSet.BACKFILLED_TABLE -> RequestKind.LOAD_OF_THE_BACKFILLED_TABLE;
            default -> RequestKind.LOAD;
        };
        long askedNanos = errand.now();
        long bothNanos = Errand.MISS;
        try {
            Loaded loaded = Loaded.from(errand, kind, leaders.any(), member);
            sightings.sawHead(table, kind, askedNanos, loaded.snapshotId());
            bothNanos = loaded.nanos() + loaded.readManifestList(errand);
        } finally {
            errand.record(RequestKind.LOAD_WITH_ITS_MANIFEST_LIST, bothNanos);
        }
    }

    private void readPinned(Errand errand, int table, Fleet.Member member) {
        URI node = leaders.of(member.shard());
        long askedNanos = errand.now();
        RoutePath pins = route(member).to("pins");
        JsonNode pin = RestJson.read(errand.change(
                        RequestKind.PIN, node, member.tenant(), "POST", pins, Map.of("lease-seconds", LEASE_SECONDS))
                .content());
        long snapshotId = pin.required("snapshot-id").asLong();
        sightings.sawHead(table, RequestKind.PIN, askedNanos, snapshotId);
        RoutePath pinned =
                member.tenant().prefix().to("pins", pin.required("pin-id").asText());
        try {
            list(errand, table, pinned.to("files"), snapshotId);
        } finally {
            errand.change(RequestKind.RELEASE, node, member.tenant(), "DELETE", pinned, null);
        }
    }

    private void list(Errand errand, int table, RoutePath files, long snapshotId) {
        Days widest = part.global(table) == HotSet.LARGEST_TABLE ? Days.THOUSAND_FILES : Days.HALF_YEAR;
        for (Days days : List.of(Days.TODAY, Days.WEEK, widest)) {
            RoutePath filtered = files.with("filter", days.filter()).with("pageSize", PAGE_FILES);
            RequestKind kind = days == Days.THOUSAND_FILES ? RequestKind.LISTING_OF_1000_FILES : RequestKind.LISTING;
            sightings.sawRows(
                    table,
                    snapshotId,
                    days,
                    rowsListed(errand, kind, fleet.tables().get(table), filtered));
        }
    }

    /** All its pages are timed as one. */
    private long rowsListed(Errand errand, RequestKind kind, Fleet.Member member, RoutePath files) {
        long rows = 0;
        long nanos = 0;
        String token = "";
        do {
            Errand.Answer answer = errand.getPart(
                    kind,
                    leaders.of(member.shard()),
                    member.tenant(),
                    files.with("pageToken", token),
                    Map.of("Accept", FilePages.MEDIA_TYPE));
            ListedFilePage page = pageIn(answer.reply());
            nanos += answer.nanos();
            rows += page.getFilesList().stream()
                    .mapToLong(file -> FilePages.entry(file).getRecordCount())
                    .sum();
            token = page.getNextPageToken();
        } while (!token.isEmpty());
        errand.record(kind, nanos);
        return rows;
    }

    private static ListedFilePage pageIn(Reply reply) {
        try {
            return ListedFilePage.parseFrom(reply.body());
        } catch (InvalidProtocolBufferException malformed) {
            throw new UncheckedIOException("the reply is not a page of files", malformed);
        }
    }

    private static RoutePath route(Fleet.Member member) {
        return member.tenant().route(member.table().name());
    }
}

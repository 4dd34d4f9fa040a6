package io.tallyhouse.gateway.routes;

import static io.netty.handler.codec.http.HttpMethod.DELETE;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.POST;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.hash.Hashing;
import io.tallyhouse.admission.Limit;
import io.tallyhouse.catalog.client.names.Names;
import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.data.columns.NameHistories;
import io.tallyhouse.gateway.Backend;
import io.tallyhouse.gateway.http.Json;
import io.tallyhouse.gateway.http.Request;
import io.tallyhouse.gateway.http.Response;
import io.tallyhouse.gateway.http.RouteSet;
import io.tallyhouse.gateway.http.Routes;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.Privilege;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.model.catalog.NameHistory;
import io.tallyhouse.model.catalog.Pin;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.TableLayout;
import io.tallyhouse.model.catalog.TableName;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.catalog.Tables;
import io.tallyhouse.model.catalog.WriterPause;
import io.tallyhouse.model.upgrade.Change;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.types.Type;

/** A tenant's pins. */
public record PinRoutes(Backend backend, FilePageJson files, Duration longestLife, PinPauses pauses)
        implements RouteSet {
    /** A lease runs on log time, which a failover can stretch, and a read may start just before it ends. */
    private static final Duration CREDENTIAL_MARGIN = Duration.ofMinutes(10);

    private static final Duration DEFAULT_LEASE = Duration.ofMinutes(10);
    private static final String PIN = Routes.PREFIX + "/pins/{pin-id}";
    private static final String LEASE = "lease-seconds";

    private static final String RESERVE = "reserve";
    private static final String PAUSE_WRITERS = "pause-writers-ms";
    private static final String WITH_LAYOUT = "with-layout";
    private static final String DROPPED = "dropped";
    private static final Pattern GRANTS_DIGEST = Pattern.compile("#\\p{XDigit}+$");

    @Override
    public void addTo(Routes routes) {
        routes.tenant(TenantRole.READ, POST, Routes.TABLE + "/pins", this::take);
        routes.tenant(TenantRole.READ, POST, PIN + "/renew", this::renew);
        routes.tenant(TenantRole.READ, DELETE, PIN, this::release);
        routes.tenant(GET, PIN + "/files", this::files).taking(FilePageJson.PAGE_OPTIONS);
    }

    private Response take(Request request) {
        Fields body = new Fields(request.json());
        SnapshotChoice choice = SnapshotChoice.inBody(body, LEASE, RESERVE, PAUSE_WRITERS, WITH_LAYOUT, DROPPED);
        Duration lease = lease(body);
        boolean reserve = body.flag(RESERVE);
        boolean withLayout = body.flag(WITH_LAYOUT);
        boolean ofDropped = body.flag(DROPPED);
        if (reserve || ofDropped) {
            request.client().grants().require(Privilege.WRITE, Grants.path(request.tableName()));
            request.client().require(TenantRole.WRITE);
        }
        if (reserve && !choice.isHead()) {
            throw Failure.INVALID.because("only a pin of the head can reserve its files");
        }
        Duration pause = Duration.ofMillis(body.optionalCount(PAUSE_WRITERS).orElse(0L));
        if (pause.compareTo(reserve ? WriterPause.LONGEST : Duration.ZERO) > 0) {
            throw Failure.INVALID.because(
                    "%s needs %s, and is at most %d".formatted(PAUSE_WRITERS, RESERVE, WriterPause.LONGEST.toMillis()));
        }
        Pins own = pins().heldBy(
                        holder(request.client()),
                        backend.admission().allowed(request.tenant().id(), Limit.PINS_PER_SHARD));
        if (ofDropped) {
            if (reserve || !choice.isHead()) {
                throw Failure.INVALID.because("a pin of a dropped table is of its last snapshot, and reserves nothing");
            }
            TableId table = droppedTable(request, choice.tableUuid().or(() -> request.query("table-uuid")));
            return described(request, table, own.pinDropped(table, lease), withLayout);
        }
        return backend.onTable(request, table -> {
            Pin pin = SnapshotChoice.following(
                    () -> choice.resolve(backend.catalog().tables(), table),
                    snapshotId -> reserve
                            ? pauses.reserve(own, backend.catalog().commits(), table, lease, pause)
                            : own.pin(table, snapshotId, lease));
            return described(request, table.id(), pin, withLayout);
        });
    }

    /** Grants go by the path, so that must be the name under which the table was dropped. */
    private TableId droppedTable(Request request, Optional<String> uuid) {
        backend.require(Change.UNDROP);
        TableName name = request.tableName();
        UndropRoutes.requireGrant(backend, request, name);
        return (uuid.isPresent()
                        ? request.tenant().tableWithUuid(uuid.get())
                        : backend.home().names().lastDropped(request.tenant(), name))
                .filter(table -> wasDroppedAs(table, name))
                .orElseThrow(() -> Names.Kind.TABLE.missing(name));
    }

    private boolean wasDroppedAs(TableId table, TableName name) {
        try {
            return backend.catalog()
                    .tables()
                    .head(TableRef.byId(table))
                    .getDroppedName()
                    .equals(name);
        } catch (RequestException refusal) {
            if (refusal.failure() != Failure.NO_SUCH_TABLE) {
                throw refusal;
            }
            return false;
        }
    }

    private Response renew(Request request) {
        PinId id = toChange(request, true);
        Fields body = new Fields(request.json()).allowing(Set.of(LEASE, WITH_LAYOUT));
        return described(
                request, id.table(), pins().renew(id.table(), id.number(), lease(body)), body.flag(WITH_LAYOUT));
    }

    private Response release(Request request) {
        PinId id = toChange(request, false);
        pins().release(id.table(), id.number());
        return Response.noContent();
    }

    /** Pins are numbered in order, so a reader could otherwise end the one that another's long query depends on. */
    private PinId toChange(Request request, boolean toRead) {
        PinId id = PinId.inPath(request);
        Client client = request.client();
        try {
            if (!client.role().includes(TenantRole.WRITE) || client.grants().isNarrowed()) {
                requireHolder(client, id.table(), pins().find(id.table(), id.number()), toRead);
            }
        } catch (RequestException refusal) {
            // An ended pin never comes back, so it may be released again.
            if (refusal.failure() != Failure.EXPIRED) {
                throw refusal;
            }
        }
        return id;
    }

    /** A credential that is made again under its name is another owner, but one that is rotated is not. */
    private static String owner(Client client) {
        return client.credential() + "/" + client.firstSerial();
    }

    /** The owner, and a digest of its grants if it has any. */
    private String holder(Client client) {
        return client.grants().isNarrowed() && backend.has(Change.GRANTS_IN_PINS)
                ? owner(client) + "#"
                        + Hashing.sha256()
                                .hashUnencodedChars(
                                        String.join("\n", client.grants().texts()))
                : owner(client);
    }

    /** A pin outlasts a rename of its table, but one that was taken under other grants reads only what these allow. */
    private void requireHolder(Client client, TableId table, Pin pin, boolean toRead) {
        // An earlier release recorded only the name, which a namesake may have had.
        boolean isByName = client.firstSerial() == 0 && pin.getHolder().equals(client.credential());
        if (!isByName
                && !GRANTS_DIGEST.matcher(pin.getHolder()).replaceFirst("").equals(owner(client))) {
            throw Failure.FORBIDDEN.because("this credential can use only its own pins");
        }
        // A pin from before level 6 names no grants. Any change of those gives a secret a new serial.
        boolean hasSameGrants = pin.getHolder().equals(holder(client))
                || (client.secretSerial() == client.firstSerial()
                        && !client.credential().contains(Client.PERSON_MARK));
        if (isByName || (toRead && !hasSameGrants)) {
            backend.authorize(client, Privilege.READ, table);
        }
    }

    private Response files(Request request) {
        PinId id = PinId.inPath(request);
        boolean isNarrowed = request.client().grants().isNarrowed();
        if (!isNarrowed && backend.has(Change.LISTING_IN_ONE_READ)) {
            return files.pinnedPage(
                    request,
                    "pins/" + id,
                    id,
                    () -> pins().find(id.table(), id.number()).getSnapshot().getId());
        }
        Pin pin = pins().find(id.table(), id.number());
        if (isNarrowed) {
            requireHolder(request.client(), id.table(), pin, true);
        }
        long snapshotId = pin.getSnapshot().getId();
        return files.page(request, "pins/" + id, TableRef.byId(id.table()), () -> OptionalLong.of(snapshotId));
    }

    private Response described(Request request, TableId table, Pin pin, boolean withLayout) {
        Instant credentialsEnd = Instant.ofEpochMilli(pin.getExpiresAtMs()).plus(CREDENTIAL_MARGIN);
        ObjectNode reply = withLayout ? layout(table, pin) : Json.object();
        if (withLayout && backend.has(Change.ROW_NUMBERS)) {
            reply.put("offsets", pin.getSnapshot().getOffsets())
                    .put("total-records", pin.getSnapshot().getTotals().getRecords());
        }
        return Response.json(reply.put("pin-id", new PinId(table, pin.getNumber()).toString())
                        .put("table-uuid", table.toString())
                        .put("snapshot-id", pin.getSnapshot().getId())
                        .put("expires-at-ms", pin.getExpiresAtMs())
                        .put("max-lease-seconds", longestLife.toSeconds())
                        .set(
                                "storage-credentials",
                                backend.storage()
                                        .readOnly(request.client(), table, credentialsEnd)
                                        .storageCredentials()))
                .header("Cache-Control", "no-store");
    }

    /** What it takes to read the snapshot, or to write after it, without the day-long hold of a load. */
    private ObjectNode layout(TableId table, Pin pin) {
        Tables tables = backend.catalog().tables();
        return layout(tables, table, tables.head(TableRef.byId(table)).getDefinitionVersion(), pin.getSchemaId());
    }

    static ObjectNode layout(Tables tables, TableId table, long definitionVersion, int schemaId) {
        TableLayout now = tables.layout(table, definitionVersion);
        ObjectNode layout = Json.object().put("location", table.location());
        Schema schema = TableRoutes.schema(tables, table, schemaId, now);
        layout.putRawValue("schema", new RawValue(SchemaParser.toJson(schema)));
        NameHistory names = now.definition().getNames();
        layout.put(
                "name-history",
                (schema.schemaId() == now.schema().schemaId()
                                ? names
                                : NameHistories.moved(names, now.schema(), schema))
                        .toByteArray());
        layout.putRawValue("partition-spec", new RawValue(PartitionSpecParser.toJson(specFor(schema, now))));
        now.definition().getPropertiesMap().forEach(layout.putObject("properties")::put);
        return layout;
    }

    /** The table may since have been partitioned by a column that the pin's schema lacks, or has in another type. */
    private static PartitionSpec specFor(Schema schema, TableLayout now) {
        Stream<PartitionSpec> newestFirst = now.specs().values().stream()
                .sorted(Comparator.comparingInt(PartitionSpec::specId).reversed());
        return Stream.concat(Stream.of(now.defaultSpec()), newestFirst)
                .filter(spec -> spec.fields().stream().allMatch(field -> {
                    Type source = schema.findType(field.sourceId());
                    return source != null && field.transform().canTransform(source);
                }))
                .findFirst()
                .orElse(now.defaultSpec());
    }

    private Duration lease(Fields body) {
        return Duration.ofSeconds(
                body.optionalCount(LEASE).orElse(Math.min(DEFAULT_LEASE.toSeconds(), longestLife.toSeconds())));
    }

    private Pins pins() {
        return backend.catalog().pins();
    }
}

package io.tallyhouse.catalog.client.shard;

import static io.tallyhouse.catalog.client.shard.ShardClient.command;
import static io.tallyhouse.catalog.client.shard.ShardClient.query;
import static io.tallyhouse.catalog.client.shard.ShardClient.target;

import io.tallyhouse.catalog.protocol.tables.HoldRequest;
import io.tallyhouse.catalog.protocol.tables.TableCommand;
import io.tallyhouse.catalog.protocol.tables.TableQuery;
import io.tallyhouse.catalog.protocol.tables.TableReply;
import io.tallyhouse.catalog.protocol.tables.Target;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.KnownTable;
import io.tallyhouse.model.catalog.Pin;
import io.tallyhouse.model.catalog.Pins;
import io.tallyhouse.model.catalog.TableDescription;
import io.tallyhouse.model.catalog.TableRef;
import io.tallyhouse.model.upgrade.Change;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** Takes, renews and ends pins in their tables' shards. */
public record ShardPins(
        ShardClient shards,
        ShardTables tables,
        Duration longestLife,
        Duration holdDuration,
        String holder,
        long maxHeld)
        implements Pins {
    public ShardPins(ShardClient shards, ShardTables tables, Duration longestLife, Duration holdDuration) {
        this(shards, tables, longestLife, holdDuration, "", 0);
    }

    @Override
    public Pins heldBy(String credential, long maxPerShard) {
        return new ShardPins(shards, tables, longestLife, holdDuration, credential, maxPerShard);
    }

    @Override
    public Pin pin(TableRef table, OptionalLong snapshotId, Duration lease) {
        TableCommand.TakePin.Builder take = TableCommand.TakePin.newBuilder();
        snapshotId.ifPresent(take::setSnapshotId);
        return take(table, take, lease);
    }

    @Override
    public Pin reserve(TableRef table, Duration lease, Duration pause) {
        return take(
                table, TableCommand.TakePin.newBuilder().setReserve(true).setPauseWritersMs(pause.toMillis()), lease);
    }

    @Override
    public Pin pinDropped(TableId table, Duration lease) {
        return take(TableRef.byId(table), TableCommand.TakePin.newBuilder().setOfDropped(true), lease);
    }

    @Override
    public Pin renew(TableId table, long number, Duration lease) {
        return shards.execute(command(target(table))
                        .setRenewPin(TableCommand.RenewPin.newBuilder()
                                .setNumber(number)
                                .setLeaseMs(leaseMs(lease))))
                .getPin();
    }

    @Override
    public List<Listed> list(TableId from, long fromNumber, int limit) {
        List<Listed> pins = new ArrayList<>();
        int lastShard = shards.shards().size();
        for (int shard = from.shard(); shard <= lastShard && pins.size() < limit; shard++) {
            boolean resumes = shard == from.shard();
            TableId start = resumes ? from : new TableId(from.tenant(), shard, 0);
            pins.addAll(restOfFamily(start, resumes ? fromNumber : 0, limit - pins.size()));
        }
        return pins;
    }

    @Override
    public List<Listed> listOn(TableId table, long fromNumber, int limit) {
        return listed(table, page(shards.whereTableIs(table), fromNumber, limit))
                .takeWhile(pin -> pin.table().equals(table))
                .toList();
    }

    private List<Listed> restOfFamily(TableId from, long fromNumber, int limit) {
        return shards
                .askFamily(
                        from.shard(),
                        shard -> page(target(from).toBuilder().setShard(shard).build(), fromNumber, limit))
                .stream()
                .flatMap(reply -> listed(from, reply))
                // The sort is stable, so each table's pins keep their order.
                .sorted(Comparator.comparingLong(pin -> pin.table().serial()))
                .limit(limit)
                .toList();
    }

    private TableReply page(Target from, long fromNumber, int limit) {
        TableQuery.Page.Builder page =
                TableQuery.Page.newBuilder().setFrom(fromNumber).setLimit(limit);
        return shards.read(query(from).setPinsOfTenant(page));
    }

    private static Stream<Listed> listed(TableId from, TableReply page) {
        return page.getListedPinsList().stream()
                .map(pin -> new Listed(
                        new TableId(from.tenant(), from.shard(), pin.getSerial()),
                        pin.getNumber(),
                        pin.getName(),
                        pin.getSnapshotId(),
                        pin.getExpiresAtMs()));
    }

    @Override
    public Pin find(TableId table, long number) {
        return shards.read(query(target(table)).setPin(number)).getPin();
    }

    @Override
    public void release(TableId table, long number) {
        // Holds have the numbers below one, and are shared, so nobody may end one.
        if (number > 0) {
            shards.execute(command(target(table)).setReleasePin(number));
        }
    }

    @Override
    public TableDescription hold(TableRef table, OptionalLong snapshotId) {
        HoldRequest.Builder hold = HoldRequest.newBuilder();
        snapshotId.ifPresent(hold::setSnapshotId);
        return holdUnless(shards.read(query(target(table)).setHold(hold)), table, hold);
    }

    @Override
    public Loaded load(TableRef table, OptionalLong snapshotId, KnownTable known) {
        HoldRequest.Builder hold = HoldRequest.newBuilder();
        snapshotId.ifPresent(hold::setSnapshotId);
        TableReply news = shards.read(query(target(table))
                .setHold(hold.clone().setKnown(known).setTakesPacked(shards.has(Change.PACKED_HISTORY))));
        TableDescription held = holdUnless(news, table, hold);
        // A rebuild between the two calls changes the version, and what the ids mean.
        if (held.getHead().getDefinitionVersion() != news.getHead().getDefinitionVersion()) {
            return new Loaded(held, List.of(), List.of(), List.of(), Optional.empty(), Optional.empty());
        }
        tables.expectLayout(table.id(), held.getDefinition(), news.getPartsList());
        return new Loaded(
                held,
                news.getPartsList(),
                news.getPackedSnapshotsList(),
                news.getSnapshotsList(),
                news.hasRendering() ? Optional.of(news.getRendering()) : Optional.empty(),
                news.hasEncodedFiles()
                        ? Optional.of(new NewestFiles(news.getFilesAfter(), news.getEncodedFiles()))
                        : Optional.empty());
    }

    private TableDescription holdUnless(TableReply already, TableRef table, HoldRequest.Builder hold) {
        if (already.hasDescription()) {
            return already.getDescription();
        }
        TableCommand.Builder take = command(target(table)).setHold(hold);
        try {
            return shards.execute(take).getDescription();
        } catch (RequestException failed) {
            if (failed.failure() != Failure.UNKNOWN) {
                throw failed;
            }
            // Its caller only reads, and a hold that is taken twice is still one hold.
            return shards.execute(take).getDescription();
        }
    }

    private Pin take(TableRef table, TableCommand.TakePin.Builder take, Duration lease) {
        take.setHolder(holder).setMaxHeld(maxHeld).setLeaseMs(leaseMs(lease)).setLifeMs(longestLife.toMillis());
        return shards.execute(command(target(table)).setTakePin(take)).getPin();
    }

    private long leaseMs(Duration lease) {
        if (!lease.isPositive() || lease.compareTo(longestLife) > 0) {
            throw Failure.INVALID.because(
                    "a lease must be above zero and at most " + longestLife.toSeconds() + " seconds");
        }
        return lease.toMillis();
    }
}

package io.tallyhouse.catalog.machine.retention;

import io.tallyhouse.catalog.machine.files.TableEdit;
import io.tallyhouse.catalog.machine.files.TableView;
import io.tallyhouse.catalog.machine.rows.Key;
import io.tallyhouse.catalog.machine.rows.RowKind;
import io.tallyhouse.catalog.machine.rows.ScannedRow;
import io.tallyhouse.catalog.protocol.CommandRules;
import io.tallyhouse.catalog.protocol.Retentions;
import io.tallyhouse.catalog.protocol.StoredMessages;
import io.tallyhouse.catalog.protocol.tables.TableOptions;
import io.tallyhouse.data.columns.NameHistories;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.DefinitionPart;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.Retention;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** A table's schemas, specs, properties and tags, version by version. */
public final class DefinitionVersions {
    private DefinitionVersions() {}

    /** @param lastSnapshot the head once the commit has landed */
    public static void check(TableView table, DefinitionChange change, long lastSnapshot) {
        for (DefinitionPart part : change.getAddedPartsList()) {
            DefinitionPart existing = findPart(table, part.getKind(), part.getId());
            if (existing != null && !existing.equals(part)) {
                throw Failure.CONFLICT.because(
                        "the table has had another %s with id %d".formatted(describe(part.getKind()), part.getId()));
            }
        }
        Definition next = change.getNext();
        if (table.follows(CommandRules.RELEASE_0_3)) {
            Retentions.requireNoNewTagAge(table.definition(), next);
        }
        requirePart(table, change, DefinitionPart.Kind.SCHEMA, next.getCurrentSchemaId());
        requirePart(table, change, DefinitionPart.Kind.SPEC, next.getDefaultSpecId());
        for (long snapshotId : next.getTagsMap().values()) {
            if (snapshotId < table.nextSnapshotId() || snapshotId > lastSnapshot) {
                SnapshotHistory.require(table, snapshotId, false);
            }
        }
    }

    public static void write(TableEdit table, DefinitionChange change, TableOptions options) {
        long version = table.head().getDefinitionVersion();
        Definition next = change.getNext().toBuilder()
                .setVersion(version + 1)
                .setCreatedAtMs(table.head().getUpdatedAtMs())
                .clearGaps()
                .addAllGaps(table.head().getGapsList())
                .build();
        // An engine may ask for the metadata file of its load for as long as its hold lasts.
        long endMs = afterHolds(table);
        Definition before = version > 0 ? table.definition() : next;
        if (version > 0) {
            moveTags(table, before, next);
            TableTimers.deleteRowAt(table, endMs, key(table, version));
        }
        if (table.row.getStoredDefinitionVersion() != 0) {
            table.put(key(table, version), before);
            TableTimers.deleteRowAt(table, endMs, key(table, table.row.getStoredDefinitionVersion()));
            table.row.clearStoredDefinitionVersion();
        }
        Schemas.unlist(table, before, change, endMs);
        if (!NameHistories.guardsNewFiles(next.getNames())) {
            table.row.clearReusedNamesVersion();
        } else if (next.getCurrentSchemaId() != before.getCurrentSchemaId()
                || !next.getNames().equals(before.getNames())) {
            table.row.setReusedNamesVersion(next.getVersion());
        }
        change.getAddedPartsList().forEach(part -> table.put(partKey(table, part.getKind(), part.getId()), part));
        table.put(key(table, next.getVersion()), next);
        table.editHead()
                .setDefinitionVersion(next.getVersion())
                .setMetadataVersion(table.head().getMetadataVersion() + 1)
                .setSchemaId(next.getCurrentSchemaId())
                .setSpecId(next.getDefaultSpecId());
        Retention retention = table.follows(CommandRules.RELEASE_0_3)
                ? Retentions.of(next, options.getRetention())
                : options.getRetention();
        if (version > 0 && !table.row.getRetention().equals(retention)) {
            table.tidySoon();
        }
        if ((table.row.getCompactionDisabled() && !options.getCompactionDisabled()) || options.getRowsExpire()) {
            Chores.resumeCompaction(table);
        }
        table.row
                .setRetention(retention)
                .setDropDisabled(options.getDropDisabled())
                .setCompactionDisabled(options.getCompactionDisabled());
    }

    /** Engines cannot read a file whose spec a load does not list, and a cleanup may have removed it from the list. */
    public static void listSpecs(TableEdit table, List<Integer> used) {
        if (used.stream().allMatch(id -> id == table.head().getSpecId())) {
            return;
        }
        Definition present = table.definition();
        Set<Integer> specIds = new TreeSet<>(present.getSpecIdsList());
        if (specIds.addAll(used)) {
            Definition.Builder next = present.toBuilder().clearSpecIds().addAllSpecIds(specIds);
            next.getViewBuilder().clearEarlier().addAllEarlier(Definitions.versionsThrough(present));
            TableOptions same = TableOptions.newBuilder()
                    .setRetention(table.row.getRetention())
                    .setDropDisabled(table.row.getDropDisabled())
                    .setCompactionDisabled(table.row.getCompactionDisabled())
                    .build();
            write(table, DefinitionChange.newBuilder().setNext(next).build(), same);
        }
    }

    /** A time by which every hold that is taken now has ended. */
    public static long afterHolds(TableView table) {
        return table.now.logTimeMs() + table.policy.getHoldMs() * 9 / 8;
    }

    public static boolean isKept(TableView table, long version) {
        return version == table.head().getDefinitionVersion() || table.get(key(table, version)) != null;
    }

    public static Definition version(TableView table, long version) {
        Definition definition = version == table.head().getDefinitionVersion()
                ? table.definition()
                : table.find(key(table, version), Definition.parser());
        if (definition == null) {
            throw Failure.EXPIRED.because("version " + version + " of the table's definition is not kept");
        }
        return definition;
    }

    public static @Nullable DefinitionPart findPart(TableView table, DefinitionPart.Kind kind, int id) {
        return table.find(partKey(table, kind, id), DefinitionPart.parser());
    }

    /** The current schema, then every spec: a live file may use one that the definition no longer lists. */
    public static List<DefinitionPart> layoutParts(TableView table) {
        List<DefinitionPart> parts = new ArrayList<>();
        parts.add(table.require(
                partKey(table, DefinitionPart.Kind.SCHEMA, table.head().getSchemaId()), DefinitionPart.parser()));
        for (ScannedRow spec : specRows(table, Integer.MAX_VALUE)) {
            parts.add(StoredMessages.parse(DefinitionPart.parser(), spec.value()));
        }
        return parts;
    }

    public static boolean hasHadSeveralSpecs(TableView table) {
        return specRows(table, 2).size() > 1;
    }

    private static List<ScannedRow> specRows(TableView table, int limit) {
        return table.take(table.key(RowKind.PART).addByte(DefinitionPart.Kind.SPEC_VALUE), limit);
    }

    /** New tags come first, so that a snapshot whose tag is only renamed is never released. */
    private static void moveTags(TableEdit table, Definition from, Definition to) {
        forEachTagOnlyIn(to, from, snapshotId -> HeldSnapshots.adjust(table, snapshotId, 0, 1));
        boolean keepsAll = table.follows(CommandRules.RELEASE_0_5) && !Definitions.allowsExpiry(to);
        forEachTagOnlyIn(from, to, snapshotId -> {
            if (keepsAll) {
                RestorePoints.keepPastItsTag(table, snapshotId);
            }
            HeldSnapshots.adjust(table, snapshotId, 0, -1);
        });
    }

    private static void forEachTagOnlyIn(Definition one, Definition other, LongConsumer action) {
        one.getTagsMap().forEach((name, snapshotId) -> {
            if (!snapshotId.equals(other.getTagsMap().get(name))) {
                action.accept(snapshotId);
            }
        });
    }

    private static void requirePart(TableView table, DefinitionChange change, DefinitionPart.Kind kind, int id) {
        if (change.getAddedPartsList().stream().noneMatch(part -> part.getKind() == kind && part.getId() == id)
                && findPart(table, kind, id) == null) {
            throw Failure.INVALID.because("the table has no %s with id %d".formatted(describe(kind), id));
        }
    }

    private static String describe(DefinitionPart.Kind kind) {
        return kind.name().toLowerCase(Locale.ROOT).replace('_', ' ');
    }

    private static Key key(TableView table, long version) {
        return table.key(RowKind.DEFINITION).addLong(version);
    }

    static Key partKey(TableView table, DefinitionPart.Kind kind, int id) {
        return table.key(RowKind.PART).addByte(kind.getNumber()).addInt(id);
    }
}

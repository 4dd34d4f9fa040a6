package io.tallyhouse.iceberg.view;

import io.tallyhouse.iceberg.IcebergRefusals;
import io.tallyhouse.iceberg.metadata.TableVersion;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.RequestException;
import io.tallyhouse.model.TableId;
import io.tallyhouse.model.catalog.Catalog;
import io.tallyhouse.model.catalog.Commit;
import io.tallyhouse.model.catalog.Definition;
import io.tallyhouse.model.catalog.DefinitionChange;
import io.tallyhouse.model.catalog.DefinitionView;
import io.tallyhouse.model.catalog.Definitions;
import io.tallyhouse.model.catalog.RequestKey;
import io.tallyhouse.model.catalog.TablePaths;
import io.tallyhouse.model.catalog.TableRef;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.UpdateRequirement.AssertViewUUID;
import org.apache.iceberg.rest.requests.CreateViewRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewMetadataParser;
import org.apache.iceberg.view.ViewProperties;

/** Iceberg views. A view's definition holds its metadata as one document, which Iceberg keeps to a few versions. */
public final class Views {
    private static final int MAX_ATTEMPTS = 5;

    private final Catalog catalog;

    public Views(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Nothing is stored at a view's location, so the client may choose it. */
    public static DefinitionChange first(TableId view, CreateViewRequest request) {
        ViewMetadata metadata = IcebergRefusals.checked(
                "view",
                () -> ViewMetadata.builder()
                        .assignUUID(view.toString())
                        .setLocation(Objects.requireNonNullElse(request.location(), view.location()))
                        .setProperties(request.properties())
                        .setCurrentVersion(request.viewVersion(), request.schema())
                        .build());
        DefinitionChange blank =
                Definitions.first(new Schema(), PartitionSpec.unpartitioned(), SortOrder.unsorted(), Map.of());
        return blank.toBuilder().setNext(with(blank.getNext(), metadata)).build();
    }

    public static ViewMetadata metadata(TableId view, Definition definition) {
        String location = TablePaths.uri(view, new TableVersion(0, definition.getVersion(), 0).path());
        return ViewMetadataParser.fromJson(location, definition.getView().getViewJson());
    }

    public ViewMetadata load(TableRef view) {
        return metadata(view.id(), catalog.tables().describe(view).getDefinition());
    }

    /** Returns the view that was changed, now or by an earlier copy of the request. */
    public TableId commit(TableRef view, UpdateTableRequest request, Optional<RequestKey> key) {
        List<RequestKey> keys = key.stream().toList();
        try {
            for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
                if (tryCommit(view, request, keys)) {
                    return view.id();
                }
            }
        } catch (RequestException refusal) {
            TableRef meant = view.orMeant(uuidIn(request));
            refuseUnlessApplied(meant, key, refusal);
            return meant.id();
        }
        throw Failure.UNAVAILABLE.because("other changes of the view kept getting in first");
    }

    /** False if another change got in first. The request's own requirements decide whether that matters. */
    private boolean tryCommit(TableRef view, UpdateTableRequest request, List<RequestKey> keys) {
        Definition definition = catalog.tables().describe(view).getDefinition();
        if (catalog.commits().firstAnswer(view.id(), keys).isPresent()) {
            return true;
        }
        Commit commit = Commit.newBuilder()
                .setDefinitionVersion(definition.getVersion())
                .setDefinitionChange(DefinitionChange.newBuilder()
                        .setNext(with(definition, updated(view.id(), definition, request))))
                .addAllKeys(keys)
                .build();
        try {
            catalog.commits().commit(view, commit);
            return true;
        } catch (RequestException refusal) {
            if (refusal.failure() != Failure.CONFLICT) {
                throw refusal;
            }
            return false;
        }
    }

    public void refuseUnlessApplied(TableRef view, Optional<RequestKey> key, RequestException refusal) {
        catalog.commits().firstAnswerOrRefuse(view, key.stream().toList(), refusal);
    }

    /** The UUID of the view that the client means, if it says. */
    public static Optional<String> uuidIn(UpdateTableRequest request) {
        return request.requirements().stream()
                .filter(AssertViewUUID.class::isInstance)
                .map(AssertViewUUID.class::cast)
                .map(AssertViewUUID::uuid)
                .findFirst();
    }

    private static ViewMetadata updated(TableId view, Definition definition, UpdateTableRequest request) {
        ViewMetadata base = metadata(view, definition);
        return IcebergRefusals.checked("view change", () -> {
            request.requirements().forEach(requirement -> requirement.validate(base));
            ViewMetadata.Builder next = ViewMetadata.buildFrom(base);
            request.updates().forEach(update -> update.applyTo(next));
            return next.build();
        });
    }

    private static Definition with(Definition definition, ViewMetadata metadata) {
        if (metadata.properties().containsKey(ViewProperties.WRITE_METADATA_LOCATION)) {
            throw Failure.UNSUPPORTED.because("a chosen location is not supported for a view's metadata");
        }
        return definition.toBuilder()
                .setView(DefinitionView.newBuilder().setViewJson(ViewMetadataParser.toJson(metadata)))
                .build();
    }
}

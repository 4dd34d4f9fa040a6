package io.tallyhouse.engines.kit;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Map;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.rest.RESTCompatibilityKitCatalogTests;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The kit's tests of namespaces and tables, unchanged but for the hooks that it offers. {@link KitIT} runs them. */
class TableKit extends RESTCompatibilityKitCatalogTests {
    private final RESTCatalog catalog = new RealFilesCatalog(super.catalog());

    @AfterEach
    void cleanUp() throws IOException {
        // The kit's own purge does not know the namespaces that its tests of nesting leave behind.
        dropTree(Namespace.of("parent"));
        catalog.close();
    }

    @Override
    protected RESTCatalog catalog() {
        return catalog;
    }

    @Override
    protected RESTCatalog initCatalog(String name, Map<String, String> properties) {
        try (RESTCatalog stock = super.initCatalog(name, properties)) {
            return new RealFilesCatalog(stock);
        } catch (IOException problem) {
            throw new UncheckedIOException(problem);
        }
    }

    /** Asks for no location, so that tests which choose one in passing still check everything else. */
    @Override
    protected String baseTableLocation(TableIdentifier table) {
        return null;
    }

    @Override
    protected boolean overridesRequestedLocation() {
        return true;
    }

    @Override
    protected boolean requiresNamespaceCreate() {
        return true;
    }

    @Override
    protected boolean supportsNestedNamespaces() {
        return true;
    }

    @Override
    protected boolean supportsNamesWithDot() {
        return true;
    }

    @Override
    protected boolean supportsNamesWithSlashes() {
        return true;
    }

    @Override
    protected boolean supportsVariant() {
        return true;
    }

    @Override
    protected boolean supportsEmptyNamespace() {
        return true;
    }

    /** The kit disables it, since it cannot configure a server for it. Ours needs no configuring. */
    @Test
    @Override
    public void createTableInUniqueLocation() {
        super.createTableInUniqueLocation();
    }

    private void dropTree(Namespace namespace) {
        if (catalog.namespaceExists(namespace)) {
            catalog.listNamespaces(namespace).forEach(this::dropTree);
            catalog.dropNamespace(namespace);
        }
    }
}

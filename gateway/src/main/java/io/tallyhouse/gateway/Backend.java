package io.tallyhouse.gateway;

import io.tallyhouse.catalog.home.Home;
import io.tallyhouse.model.catalog.Catalog;
import java.time.InstantSource;

/** What the routes work with. */
public record Backend(Catalog catalog, Home home, StorageAccess storage, InstantSource clock) {}

package io.tallyhouse.iceberg.render;

import io.tallyhouse.model.catalog.RenderingDraft;

/** A manifest list that has been rendered, and the note of it that the catalog has yet to take. */
record DraftList(ManifestList list, RenderingDraft note) {}

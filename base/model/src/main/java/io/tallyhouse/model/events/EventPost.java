package io.tallyhouse.model.events;

import com.google.protobuf.ByteString;
import io.tallyhouse.model.catalog.RequestKey;
import java.util.Optional;

/** One request's events as they were sent: JSON Lines, a JSON array or CSV, gzipped or not. */
public record EventPost(ByteString body, EventOptions options, Optional<RequestKey> key) {}

package io.tallyhouse.postgres.wire;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;

/** What a client that has signed in can send. An empty name means the unnamed statement or portal. */
public sealed interface FrontendMessage {
    record SimpleQuery(String script) implements FrontendMessage {}

    /** @param types oids, with 0 for a type that is left open */
    record Parse(String name, String sql, List<Integer> types) implements FrontendMessage {}

    record Bind(
            String portal,
            String statement,
            FormatCodes formats,
            List<Optional<ByteString>> values,
            FormatCodes resultFormats)
            implements FrontendMessage {}

    record Describe(boolean isPortal, String name) implements FrontendMessage {}

    /** @param maxRows 0 for all */
    record Execute(String portal, int maxRows) implements FrontendMessage {}

    record Close(boolean isPortal, String name) implements FrontendMessage {}

    record Flush() implements FrontendMessage {}

    record Sync() implements FrontendMessage {}
}

package io.tallyhouse.model.store;

import io.tallyhouse.model.TableId;
import java.time.Instant;

/** Signs storage credentials. It does no I/O, and every node accepts what any node signed. */
public interface CredentialIssuer {
    enum Access {
        READ,
        READ_WRITE
    }

    StorageCredentials issue(TableId table, Access access, Instant expiresAt);
}

package io.tallyhouse.model.access;

import io.tallyhouse.model.TableId;
import io.tallyhouse.model.store.StorageCredentials;
import java.time.Instant;

/** Signs storage credentials. It does no I/O, and every node accepts what any node signed. */
public interface CredentialIssuer {
    enum Access {
        READ,
        READ_WRITE
    }

    /** They stop working early if the secret of whoever asked for them does. */
    default StorageCredentials issue(SecretId holder, TableId table, Access access, Instant expiresAt) {
        return issue(holder, table, access, expiresAt, "");
    }

    /** @param visitNode the node that serves the engine's load which they come with, or empty */
    StorageCredentials issue(SecretId holder, TableId table, Access access, Instant expiresAt, String visitNode);
}

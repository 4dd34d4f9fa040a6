package io.tallyhouse.model.store;

import io.tallyhouse.model.TableId;
import io.tallyhouse.model.access.SecretId;
import java.time.Instant;

/** Signs storage credentials. It does no I/O, and every node accepts what any node signed. */
public interface CredentialIssuer {
    enum Access {
        READ,
        READ_WRITE
    }

    /** They stop working early if the secret of whoever asked for them does. */
    StorageCredentials issue(SecretId holder, TableId table, Access access, Instant expiresAt);
}

package io.tallyhouse.model.access;

import io.tallyhouse.model.Failure;
import java.util.Arrays;
import java.util.Locale;

/** What a tenant's credential may do. Each role includes those before it. */
public enum TenantRole {
    /** Lists, loads, pins and queries. */
    READ,
    /** Also changes data, tables and namespaces. */
    WRITE,
    /** Also manages the tenant's credentials, and reads its audit log. */
    ADMIN;

    public static TenantRole named(String key) {
        return Arrays.stream(values())
                .filter(role -> role.key().equals(key))
                .findAny()
                .orElseThrow(() -> Failure.INVALID.because("a role is read, write or admin"));
    }

    public String key() {
        return name().toLowerCase(Locale.ROOT);
    }

    public boolean includes(TenantRole needed) {
        return compareTo(needed) >= 0;
    }
}

package io.tallyhouse.admission;

import org.jspecify.annotations.Nullable;

/** Counts one connection against the tenant that used it last. One thread at a time uses it. */
public final class Seat {
    private final @Nullable Accounts accounts;
    private @Nullable Account holder;

    Seat(@Nullable Accounts accounts) {
        this.accounts = accounts;
    }

    /** Call for each request. After a refusal, close the connection. */
    public void take(int tenant) {
        if (accounts == null) {
            return;
        }
        Account account = accounts.of(tenant);
        if (account != holder) {
            account.connect(accounts.nowNanos());
            leave();
            holder = account;
        }
    }

    public void leave() {
        if (holder != null) {
            holder.disconnect();
            holder = null;
        }
    }
}

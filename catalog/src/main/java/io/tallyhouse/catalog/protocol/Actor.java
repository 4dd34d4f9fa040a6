package io.tallyhouse.catalog.protocol;

import java.util.function.Supplier;

/**
 * Who is behind the changes that this thread asks of home shards, as the audit log will name them.
 *
 * @param secretSerial zero unless it is a tenant's credential
 */
public record Actor(String name, long secretSerial) {
    private static final ScopedValue<Actor> CURRENT = ScopedValue.newInstance();

    /** No credential's name has brackets, so none can pass for these. */
    public static final Actor OPERATOR = new Actor("(operator)", 0);

    private static final Actor SYSTEM = new Actor("(system)", 0);

    public static Actor of(Client client) {
        return new Actor(client.credential(), client.secretSerial());
    }

    public <T> T doing(Supplier<T> work) {
        return ScopedValue.where(CURRENT, this).call(work::get);
    }

    /** Empty for the cluster's own work. */
    public static String currentName() {
        return CURRENT.isBound() ? CURRENT.get().name() : "";
    }

    public static Actor current() {
        return CURRENT.orElse(SYSTEM);
    }
}

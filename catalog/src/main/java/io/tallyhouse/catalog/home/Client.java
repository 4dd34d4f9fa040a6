package io.tallyhouse.catalog.home;

import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Whoever holds one of a tenant's secrets.
 *
 * @param generation which secret; a new one ends all that the old one allowed
 */
public record Client(Tenant tenant, long generation) {
    private static final Pattern ID = Pattern.compile("th-([1-9][0-9]{0,4})-([1-9][0-9]{0,8})");

    /** Where a client id leads. It names the home shard, so that signing in needs no registry. */
    record Address(int homeShard, int tenant) {}

    public String id() {
        return "th-" + tenant.homeShard() + "-" + tenant.id();
    }

    static Optional<Address> address(String clientId) {
        Matcher id = ID.matcher(clientId);
        return id.matches()
                ? Optional.of(new Address(Integer.parseInt(id.group(1)), Integer.parseInt(id.group(2))))
                : Optional.empty();
    }
}

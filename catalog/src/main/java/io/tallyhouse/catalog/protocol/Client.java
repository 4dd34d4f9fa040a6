package io.tallyhouse.catalog.protocol;

import com.google.common.primitives.Ints;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.Privilege;
import io.tallyhouse.model.access.SecretId;
import io.tallyhouse.model.access.TenantRole;
import io.tallyhouse.model.catalog.TableName;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Whoever holds a secret of one of a tenant's credentials.
 *
 * @param secretSerial which secret; its end ends all that it allowed
 * @param firstSerial of the credential's first secret, which tells it from a namesake; zero for one from 0.4.0 or earlier
 */
public record Client(
        TenantAccount tenant, String credential, TenantRole role, Grants grants, long secretSerial, long firstSerial) {
    /** The credential that a tenant starts with, and whose secret the operator can always set. */
    public static final String FIRST = "default";

    /** In {@link #credential}, it stands between a trust's name and that of the person who signed in through it. */
    public static final String PERSON_MARK = ":";

    private static final Pattern ID =
            Pattern.compile("th-([1-9][0-9]{0,4})-([1-9][0-9]{0,9})(?:-(" + NameRules.SHORT_NAME + "))?");

    /** Where a client id leads. It names the home shard, so that signing in needs no registry. */
    public record Address(int homeShard, int tenant, String credential) {}

    public static String id(TenantAccount tenant, String credential) {
        return "th-" + tenant.homeShard() + "-" + tenant.id() + (credential.equals(FIRST) ? "" : "-" + credential);
    }

    public String id() {
        return id(tenant, credential);
    }

    public SecretId secretId() {
        return new SecretId(tenant.homeShard(), tenant.id(), secretSerial);
    }

    /** The same client, with the role that its grants leave it on this table. */
    public Client on(TableName table) {
        return grants.allows(Privilege.WRITE, Grants.path(table))
                ? this
                : new Client(tenant, credential, TenantRole.READ, grants, secretSerial, firstSerial);
    }

    public void require(TenantRole needed) {
        if (!role.includes(needed)) {
            throw Failure.FORBIDDEN.because("this needs the role %s, and the credential '%s' has the role %s%s"
                    .formatted(needed.key(), credential, role.key(), grants.isNarrowed() ? " here" : ""));
        }
    }

    public static Optional<Address> address(String clientId) {
        Matcher id = ID.matcher(clientId);
        return id.matches() && Ints.tryParse(id.group(2)) != null
                ? Optional.of(new Address(
                        Integer.parseInt(id.group(1)),
                        Integer.parseInt(id.group(2)),
                        Objects.requireNonNullElse(id.group(3), FIRST)))
                : Optional.empty();
    }
}

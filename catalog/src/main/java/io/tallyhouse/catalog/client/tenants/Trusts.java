package io.tallyhouse.catalog.client.tenants;

import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.catalog.protocol.TenantAccount;
import io.tallyhouse.catalog.protocol.home.CredentialRow;
import io.tallyhouse.catalog.protocol.home.ProviderTrust;
import io.tallyhouse.model.Failure;
import io.tallyhouse.model.access.Grants;
import io.tallyhouse.model.access.Privilege;
import io.tallyhouse.model.access.TenantRole;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** What the groups of a trusted provider give their members. */
public final class Trusts {
    /** One whose provider's token has been checked. */
    public record Person(String name, Set<String> groups) {}

    private Trusts() {}

    /** @param privileges one role, for the whole tenant, or grants */
    public static ProviderTrust.Group group(String name, List<String> privileges) {
        ProviderTrust.Group.Builder group = ProviderTrust.Group.newBuilder().setName(name);
        if (privileges.isEmpty()) {
            throw Failure.INVALID.because("the group %s needs a role or grants".formatted(name));
        } else if (privileges.size() == 1 && !privileges.getFirst().contains(":")) {
            return group.setRole(TenantRole.named(privileges.getFirst()).key()).build();
        }
        TenantRole role = Grants.parse(privileges).allowsAny(Privilege.APPEND) ? TenantRole.WRITE : TenantRole.READ;
        return group.setRole(role.key()).addAllGrants(privileges).build();
    }

    /** Empty if they are in none of its groups. No client can have both a role for the whole tenant and grants, so the role wins. */
    static Optional<Client> client(TenantAccount tenant, CredentialRow trust, Person person) {
        Map<Boolean, List<ProviderTrust.Group>> byWholeness = trust.getTrust().getGroupsList().stream()
                .filter(group -> person.groups().contains(group.getName()))
                .collect(Collectors.partitioningBy(group -> group.getGrantsCount() == 0));
        return Stream.of(true, false)
                .map(byWholeness::get)
                .filter(groups -> !groups.isEmpty())
                .findFirst()
                .map(groups -> new Client(
                        tenant,
                        trust.getName() + Client.PERSON_MARK + person.name(),
                        role(groups),
                        grants(groups),
                        trust.getSecret().getSerial(),
                        trust.getFirstSerial()));
    }

    static TenantRole role(List<ProviderTrust.Group> groups) {
        return groups.stream()
                .map(group -> TenantRole.named(group.getRole()))
                .reduce(TenantRole.READ, (one, other) -> one.includes(other) ? one : other);
    }

    static Grants grants(List<ProviderTrust.Group> groups) {
        return Grants.parse(groups.stream()
                .flatMap(group -> group.getGrantsList().stream())
                .distinct()
                .toList());
    }
}

package io.tallyhouse.catalog.client.tenants;

import io.tallyhouse.catalog.protocol.Keyrings;
import io.tallyhouse.catalog.protocol.home.CredentialRow;
import io.tallyhouse.catalog.protocol.home.Keyring;
import java.time.Duration;
import java.util.List;

/** Which of a tenant's secrets a change ends at once if it lands. */
public record Reach(Extent extent, String credential) {
    public static final Reach TENANT = new Reach(Extent.TENANT, "");
    public static final Reach NOTHING = new Reach(Extent.NOTHING, "");

    enum Extent {
        NOTHING,
        PREVIOUS_SECRET,
        CREDENTIAL,
        TENANT
    }

    public static Reach ofCredential(String credential) {
        return new Reach(Extent.CREDENTIAL, credential);
    }

    public static Reach ofRotation(String credential, Duration overlap) {
        return overlap.isZero() ? ofCredential(credential) : new Reach(Extent.PREVIOUS_SECRET, credential);
    }

    /** A secret that the keyring does not show may be of any credential. */
    boolean covers(long serial, Keyring known) {
        List<CredentialRow> holders = known.getCredentialsList().stream()
                .filter(row -> Keyrings.secrets(row).anyMatch(secret -> secret.getSerial() == serial))
                .toList();
        return switch (extent) {
            case NOTHING -> false;
            case PREVIOUS_SECRET ->
                holders.stream()
                        .anyMatch(row -> row.getName().equals(credential)
                                && row.getPrevious().getSerial() == serial);
            case CREDENTIAL -> holders.stream().allMatch(row -> row.getName().equals(credential));
            case TENANT -> true;
        };
    }
}

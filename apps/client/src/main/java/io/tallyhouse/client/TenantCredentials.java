package io.tallyhouse.client;

/** What a tenant signs in with. The server shows the secret once. */
public record TenantCredentials(String name, String clientId, String clientSecret) {
    @Override
    public String toString() {
        return "TenantCredentials[" + name + "]";
    }
}

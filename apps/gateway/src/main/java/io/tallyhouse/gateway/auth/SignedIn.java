package io.tallyhouse.gateway.auth;

import io.tallyhouse.catalog.protocol.Client;
import io.tallyhouse.model.access.Permit;

/** The bearer of a valid token. Call {@code permit().confirm()} before acting for it. */
public record SignedIn(Client client, Permit permit) {}

# Actors, changing credentials, and providers

## The problem

The audit log named who dropped a table, but nothing named who ran a `DELETE`. A credential could neither expire nor change, and a tenant had at most 100, so people shared secrets.

## Actors

A snapshot has a field for its actor. A key in its summary would have needed no new format, but writers set their own summaries and engines copy them from one snapshot to the next, so anyone could have forged it.
Most handlers have the actor in a scoped value. Commits, posted files and events change threads, so there it travels in the `TableRef`. That also keeps two credentials' events out of one batch, which a
single name for each snapshot needs.

Searches filter each page at the gateway. An index by actor would add a row to every commit, and filtering in the shard would read without bound for a rare name.

## Changing a credential

Tokens carry their role and grants, so that no request reads them. Checking a version of the grants on each request was one option. Instead a change gives the same secret a new serial. To every node, and to
storage credentials, pins and queries, that is a revocation, for which the leases and their rules for outages already exist. The holder signs in again with the secret that it has.
An expired credential is likewise just left out of the keyring that the home returns.

## Providers

| option | verdict |
|---|---|
| Accept a provider's token as the bearer of each request | Every port would verify RSA and fetch keys, on network threads. |
| OAuth's token exchange | It suits HTTP, but `psql`, JDBC and Flight can send only a user and a password. |
| **The token stands where a secret does** | Only the token route changed, and every port and stock client works as it is. |

A trust is a credential with no secret, so revocation, suspension, backups and the audit log cover it. A person is the trust's name and their own, in the place of a credential's name, which gives each their own queries and pins.
Our own tokens can be exchanged for ever, so a person's carries the time at which the provider's ends. An unverified `email` is ignored, since many providers let anyone claim any address.

## What stands in the way

- The tests use a small provider of our own on loopback, with real discovery, keys and signatures. No third party's provider has been tried.
- The console takes a pasted token. A redirect with PKCE would need a client registered at the provider, and a looser content security policy.
- Storage credentials and running queries outlast the provider's token. Capping them would end a 12-hour query with a token of one hour. Revoking the trust ends them.
- The claim must be named `groups`.

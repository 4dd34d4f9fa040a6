# Where limits live

## The problem

Operators' limits were rows of shard 1, and every node asked that shard for news once a second. Any change made every node fetch all tenants' limits. A node that started while
shard 1 was down ran on the defaults, so an outage of one shard lifted limits for tenants that had nothing on it.

## Options

They were weighed, not measured.

| option | verdict |
|---|---|
| Keep them in home shards, and poll every shard | The polls grow with nodes times shards. |
| Keep the registry as the authority, and copy to the home, as suspensions are | Two copies can disagree after either shard is rebuilt. |
| **Keep them in the tenant's account, and read them with its keyring** | It costs no request, and a node has a tenant's limits before it serves that tenant. |

A keyring is read again only every 15 s, so the node that makes a change also sends it to the others once. A version for each tenant orders the two ways. After a rebuild the version
passes any that was lost, or a node would enforce a lost change until it restarted.

The first build never sent that message, and the existing tests passed. They waited for a limit by reading each node's usage, which now refreshes it. A test that looks only at what
a node enforces found the fault.

The registry still binds a request key to the tenant that had the name, under the key that earlier releases used. So a resend from before the upgrade gets its first answer.

## Tokens in an outage

A pinned query outlived its home shard only until its token expired. A token can now be exchanged on the terms of a pinned read: unless this node has heard that the secret has ended.
The new token grants nothing more, because each use is checked against the keyring. The token's hour had also bounded a replaced secret whose overlap ended during an outage, so a node
now checks that end by its own clock.

Signing in with a secret still needs the home shard. Only a node that had read the keyring could check the secret, and we keep no hashes on nodes' disks.

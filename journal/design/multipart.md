# Multipart uploads without state

## The problem

Multipart cannot be left out as a feature for large files: pyarrow, and so PyIceberg, uses it for a file of 100 bytes. It is
a conversation of three or more calls, each of which may reach another node, any of which may die, and whose replies may be
lost. The store underneath offers only write-once objects.

## Options

They were compared by reasoning; only the chosen one was built.

| option | why not |
|---|---|
| Keep the upload on the node that began it | that node's death loses parts that were acknowledged, and a load balancer breaks it |
| Keep uploads in a Raft group | three log entries for every tiny file, in competition with commits, and a new kind of garbage |
| Leave the parts in place and make the object a list of them | no copy, but every read, size check, repair and delete would have to know about lists |
| **Parts are ordinary objects under `uploads/`, copied into the final key** | every byte is written twice |

The copy is the price of keeping one kind of object. Data files are tens to hundreds of megabytes, and a writer that minds
can send one PUT. Abandoned parts need no code of their own: they are unknown objects in a table's location, which is what
the orphan sweep removes.

## The client carries the state

- Creating an upload writes nothing. The id is random, and a hash of id and key names the parts' directory.
- S3 lets a client send a part again with other bytes, and our keys are written once. So each attempt gets a random key, and
  the part's ETag says which. Completing then needs one batched look-up and no listing, which would ask every node.
- A resent completion finds the parts gone. "The key exists" is not enough for a 200: the upload may have been aborted, and
  the object be someone else's. A receipt object would settle it, at the cost of one more write for every upload, and of
  garbage. Instead each ETag also holds its part's size and CRC32C, and the resend reads the object and compares. The rare
  case pays, and the common one does not. The checksum only has to tell apart one tenant's own writes of one key and size.
- A resend can also overtake the first attempt and delete the parts under it. The loser takes the same path.

A tiny file thus costs two writes, one look-up, one read and one delete in the store. On three nodes of one heavily
loaded machine (load average over 40 on 32 cores), the median of 300 files of 100 bytes was 17 ms from pyarrow, against 7 ms
for a PUT from boto3. Passing over the parts for a tiny file would need the node to remember them, so that was accepted.

## Long completions

Copying gigabytes takes longer than an SDK's read timeout, and each resend would start another copy. S3's answer is to send
200 early, then spaces, then the result or an error, and the SDKs know it. We do that only after a second, so that quick
refusals keep their status: an error inside a 200 is treated as a server fault and resent. The copy runs on its own thread
and finishes even if the client has left. On the same machine boto3 uploaded 1.2 GB in parts in 18 s, and 2.2 GB in one PUT
in 10 s; pyarrow and s3fs waited out completions of several seconds.

## What is given up

Uploads and parts cannot be listed, and an upload that was aborted still takes parts. None of the tested clients notices.

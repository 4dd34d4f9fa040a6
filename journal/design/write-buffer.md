# The shard as a write buffer for small files

A small write passes two consensus systems in series, and the store keeps lasting records of a file that soon dies. One log entry could carry a file of up to 64 KiB with its commit.
[Chunks](chunks.md) were laid out to allow that. **None of this is built or measured.** It is worth keeping only if it saves a quarter of a write's CPU or of its p99.

- **Command.** `FileChanges.Addition.bytes` (<= 64 KiB), only for server-named paths under a reserved prefix that the S3 port refuses to PUT. The gateway draws the write id; written_wall_ms is the entry's time. No fence or recheck applies.
- **Rows.** RowKind BUFFERED(31), keyed by write id, NOT inside the append's row: listings scan those, and pack() rewrites them. Put it in a second column family with blob files (with lead 1), chosen by the kind byte in RocksView and
  RocksDatabase.addToBatch, with atomic_flush on. A kind's range never spans families, except in DroppedTables.erase, ShardTenants.walk and export/RowPages. In the default family 5 KB a file would quadruple RocksDB's 45 us.
- **Finding bytes.** PathRow gains `oneof { bool buffered; PackSlice {pack path, offset} }`, size and checksum. OpenChunk synthesises it and path blocks hold encoded PathRows, so a GET is `table.path(path)` and one get. LIST merges PathIndex.page.
- **Packing** is a COMPACT turn's last step, or falls due after 5 minutes: read the buffered rows (one query), put one object, send `Pack{object, [write id, offset]}`. Apply: requireStillStored for the pack, seal the open chunk, rewrite the PathRows in place
  in their block (needs PathIndex.update; put() would spill each), delete the BUFFERED rows. That command is the only thing that frees a live file's bytes, so plant the simulation's bug there. A file that was doomed meanwhile is skipped; a pack with no member is doomed at once.
- **Collection.** The pack has a PathRow whose `entries` counts members. Dooming a member needs no collector: forget its path and decrement. A pack that is partly dead gets a timer for repacking within the erasure time.
- **Bounds.** Census gets buffered_bytes, and a tenant's share goes in TenantRow; over the limit the reply is "store it and retry". Raise replication.log-retained-bytes to about 4 GiB. Check that RowStore.verify covers blob files (it reads only SSTs today).
- **Splits.** Every new row is under the table's own prefix and names no other table, so a split copies or drops them by prefix. known_at_index in chunks and blocks is the parent's log index, which both halves inherit.

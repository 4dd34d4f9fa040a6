-- What one write leaves in Tallyhouse: a new head, a snapshot with its request key, and a file's entry and bytes.
CREATE TABLE heads (
    table_id int PRIMARY KEY,
    snapshot_id bigint NOT NULL DEFAULT 0,
    total_records bigint NOT NULL DEFAULT 0,
    total_bytes bigint NOT NULL DEFAULT 0
) WITH (fillfactor = 20);

CREATE TABLE snapshots (
    table_id int,
    snapshot_id bigint,
    request_key uuid NOT NULL,
    committed_at timestamptz NOT NULL,
    total_records bigint NOT NULL,
    total_bytes bigint NOT NULL,
    PRIMARY KEY (table_id, snapshot_id),
    UNIQUE (table_id, request_key)
);

CREATE TABLE files (
    table_id int,
    serial int,
    snapshot_id bigint NOT NULL,
    entry bytea NOT NULL,
    content bytea NOT NULL,
    PRIMARY KEY (table_id, serial)
) WITH (toast_tuple_target = 8160); -- A small file stays in its row, uncompressed.

CREATE FUNCTION append(target int, key uuid, serial int, records int, entry bytea, content bytea)
RETURNS bigint LANGUAGE plpgsql AS $$
DECLARE
    head heads;
BEGIN
    UPDATE heads
    SET snapshot_id = snapshot_id + 1,
        total_records = total_records + records,
        total_bytes = total_bytes + length(content)
    WHERE table_id = target
    RETURNING * INTO STRICT head;
    INSERT INTO snapshots VALUES (target, head.snapshot_id, key, now(), head.total_records, head.total_bytes);
    INSERT INTO files VALUES (target, serial, head.snapshot_id, entry, content);
    RETURN head.snapshot_id;
END
$$;

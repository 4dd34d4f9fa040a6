-- information_schema, and the parts of pg_catalog that PostgreSQL's clients read.
-- SystemCatalog creates each of these when a query, or another of them, names it.

-- SystemCatalog fills these tables from the tenant's catalog.

CREATE TEMP TABLE listed_session (tenant VARCHAR, home VARCHAR);
CREATE TEMP TABLE listed_namespaces (namespace_oid BIGINT, namespace VARCHAR);
CREATE TEMP TABLE listed_relations (
    relation_oid BIGINT, namespace_oid BIGINT, namespace VARCHAR, relation VARCHAR, is_view BOOLEAN);
CREATE TEMP TABLE listed_columns (
    relation_oid BIGINT, place INTEGER, label VARCHAR, sql_type VARCHAR, is_required BOOLEAN, remark VARCHAR);
CREATE TEMP TABLE listed_comments (owner_oid BIGINT, remark VARCHAR);
CREATE TEMP TABLE listed_definitions (relation_oid BIGINT, sql_text VARCHAR);

-- The session.

CREATE TEMP MACRO current_database() AS (SELECT tenant FROM listed_session);
CREATE TEMP MACRO "current_catalog"() AS current_database();
CREATE TEMP MACRO "current_user"() AS current_database();
CREATE TEMP MACRO "session_user"() AS current_database();
CREATE TEMP MACRO "current_schema"() AS (SELECT nullif(home, '') FROM listed_session);
CREATE TEMP MACRO current_schemas(implicit) AS
    (SELECT list_filter([if(implicit, 'pg_catalog', ''), home], lambda each: each <> '') FROM listed_session);
-- Grafana uses it where no subquery may stand, so SystemCatalog fills in the text.
CREATE TEMP MACRO pg_search_path() AS quote_ident('$home');
-- Superset asks before each statement, in case it should want to end it.
CREATE TEMP MACRO pg_backend_pid() AS 0;
CREATE TEMP MACRO pg_version() AS 'PostgreSQL 15.0 (Tallyhouse, with the SQL of DuckDB ' || version() || ')';

-- information_schema, with the names of types that DESCRIBE gives.

-- A view's column can have a type that no table's has.
CREATE TEMP MACRO sent_type(given) AS CASE
    WHEN given IN ('TINYINT', 'UTINYINT') THEN 'SMALLINT'
    WHEN given = 'USMALLINT' THEN 'INTEGER'
    WHEN given = 'UINTEGER' THEN 'BIGINT'
    WHEN given IN ('HUGEINT', 'UBIGINT') THEN 'DECIMAL(38,0)'
    WHEN given IN ('TIMESTAMP_S', 'TIMESTAMP_MS', 'TIMESTAMP_NS') THEN 'TIMESTAMP'
    WHEN given SIMILAR TO '(?s)UHUGEINT|BIGNUM|BIT|TIME WITH TIME ZONE|VARIANT|(ENUM|UNION|GEOMETRY).*' THEN 'VARCHAR'
    ELSE given END;

CREATE TEMP MACRO decimal_digits(sql_type, part) AS
    TRY_CAST(regexp_extract(sql_type, '^DECIMAL\((\d+),(\d+)\)$', part) AS INTEGER);

CREATE TEMP VIEW schemata AS
SELECT current_database() AS catalog_name, namespace AS schema_name, current_database() AS schema_owner
FROM listed_namespaces;

CREATE TEMP VIEW "tables" AS
SELECT current_database() AS table_catalog, namespace AS table_schema, relation AS table_name,
    if(is_view, 'VIEW', 'BASE TABLE') AS table_type, if(is_view, 'NO', 'YES') AS is_insertable_into
FROM listed_relations;

CREATE TEMP VIEW "columns" AS
SELECT current_database() AS table_catalog, namespace AS table_schema, relation AS table_name, label AS column_name,
    place AS ordinal_position, NULL::VARCHAR AS column_default, if(is_required, 'NO', 'YES') AS is_nullable,
    sql_type AS data_type, NULL::INTEGER AS character_maximum_length,
    coalesce(decimal_digits(sql_type, 1), MAP {'INTEGER': 32, 'BIGINT': 64, 'FLOAT': 24, 'DOUBLE': 53}[sql_type])
        AS numeric_precision,
    if(sql_type IN ('INTEGER', 'BIGINT'), 0, decimal_digits(sql_type, 2)) AS numeric_scale, remark AS column_comment
FROM listed_relations JOIN listed_columns USING (relation_oid)
ORDER BY namespace, relation, place;

CREATE TEMP VIEW "views" AS
SELECT current_database() AS table_catalog, namespace AS table_schema, relation AS table_name,
    sql_text AS view_definition
FROM listed_relations JOIN listed_definitions USING (relation_oid);

CREATE TEMP TABLE table_constraints (
    constraint_catalog VARCHAR, constraint_schema VARCHAR, constraint_name VARCHAR, table_catalog VARCHAR,
    table_schema VARCHAR, table_name VARCHAR, constraint_type VARCHAR);
CREATE TEMP TABLE key_column_usage (
    constraint_catalog VARCHAR, constraint_schema VARCHAR, constraint_name VARCHAR, table_catalog VARCHAR,
    table_schema VARCHAR, table_name VARCHAR, column_name VARCHAR, ordinal_position INTEGER);
CREATE TEMP TABLE referential_constraints (
    constraint_catalog VARCHAR, constraint_schema VARCHAR, constraint_name VARCHAR, unique_constraint_catalog VARCHAR,
    unique_constraint_schema VARCHAR, unique_constraint_name VARCHAR, update_rule VARCHAR, delete_rule VARCHAR);

-- pg_catalog. The numbers below 16384 are PostgreSQL's own oids, which clients know by heart.

CREATE TEMP TYPE regclass AS BIGINT;
CREATE TEMP TYPE regtype AS BIGINT;
CREATE TEMP TYPE regnamespace AS BIGINT;
CREATE TEMP TYPE regproc AS VARCHAR;

CREATE TEMP VIEW plain_types (type_oid, array_oid, short_name, long_name, bytes, category, sql_name) AS VALUES
    (16, 1000, 'bool', 'boolean', 1, 'B', 'BOOLEAN'),
    (17, 1001, 'bytea', 'bytea', -1, 'U', 'BLOB'),
    (19, 1003, 'name', 'name', 64, 'S', NULL),
    (20, 1016, 'int8', 'bigint', 8, 'N', 'BIGINT'),
    (21, 1005, 'int2', 'smallint', 2, 'N', 'SMALLINT'),
    (23, 1007, 'int4', 'integer', 4, 'N', 'INTEGER'),
    (25, 1009, 'text', 'text', -1, 'S', 'VARCHAR'),
    (26, 1028, 'oid', 'oid', 4, 'N', NULL),
    (114, 199, 'json', 'json', -1, 'U', 'JSON'),
    (700, 1021, 'float4', 'real', 4, 'N', 'FLOAT'),
    (701, 1022, 'float8', 'double precision', 8, 'N', 'DOUBLE'),
    (1043, 1015, 'varchar', 'character varying', -1, 'S', NULL),
    (1082, 1182, 'date', 'date', 4, 'D', 'DATE'),
    (1083, 1183, 'time', 'time without time zone', 8, 'D', 'TIME'),
    (1114, 1115, 'timestamp', 'timestamp without time zone', 8, 'D', 'TIMESTAMP'),
    (1184, 1185, 'timestamptz', 'timestamp with time zone', 8, 'D', 'TIMESTAMP WITH TIME ZONE'),
    (1186, 1187, 'interval', 'interval', 16, 'T', 'INTERVAL'),
    (1700, 1231, 'numeric', 'numeric', -1, 'N', 'DECIMAL'),
    (2950, 2951, 'uuid', 'uuid', 16, 'U', 'UUID');

CREATE TEMP VIEW known_types AS
SELECT *, 0 AS element_oid FROM plain_types
UNION ALL
SELECT array_oid, 0, '_' || short_name, long_name || '[]', -1, 'A', sql_name || '[]', type_oid FROM plain_types;

CREATE TEMP VIEW pg_type AS
SELECT type_oid::BIGINT AS oid, short_name AS typname, 11 AS typnamespace, 10 AS typowner, bytes AS typlen,
    'b' AS typtype, category AS typcategory, true AS typisdefined, ',' AS typdelim, 0 AS typrelid,
    element_oid AS typelem, array_oid AS typarray,
    if(category = 'A', 'pg_catalog.array_in', short_name || 'in') AS typinput, false AS typnotnull, 0 AS typbasetype,
    -1 AS typtypmod, 0 AS typndims, 0 AS typcollation, NULL::VARCHAR AS typdefault
FROM known_types;

CREATE TEMP VIEW pg_database AS
SELECT 1 AS oid, current_database() AS datname, 10 AS datdba, 6 AS encoding, 'c' AS datlocprovider,
    false AS datistemplate, true AS datallowconn, -1 AS datconnlimit, 0 AS dattablespace, 'C' AS datcollate,
    'C' AS datctype, NULL::VARCHAR AS daticulocale, NULL::VARCHAR[] AS datacl;

CREATE TEMP VIEW pg_settings (name, setting) AS VALUES ('max_index_keys', '32');

CREATE TEMP VIEW pg_roles AS SELECT 10 AS oid, current_database() AS rolname, false AS rolsuper, true AS rolcanlogin;

CREATE TEMP VIEW pg_namespace AS
SELECT namespace_oid AS oid, namespace AS nspname, 10 AS nspowner, NULL::VARCHAR[] AS nspacl
FROM (FROM listed_namespaces UNION ALL VALUES (11, 'pg_catalog'), (12, 'information_schema'));

CREATE TEMP VIEW pg_class AS
SELECT relation_oid AS oid, relation AS relname, namespace_oid AS relnamespace, 0 AS reltype, 0 AS reloftype,
    10 AS relowner, 0 AS relam, 0 AS reltablespace, 0 AS relpages, -1::FLOAT AS reltuples, 0 AS reltoastrelid,
    false AS relhasindex, false AS relisshared, 'p' AS relpersistence, if(is_view, 'v', 'r') AS relkind, 0 AS relchecks,
    false AS relhasrules, false AS relhastriggers, false AS relhassubclass, false AS relrowsecurity,
    false AS relforcerowsecurity, true AS relispopulated, 'd' AS relreplident, false AS relispartition,
    NULL::VARCHAR[] AS relacl, NULL::VARCHAR[] AS reloptions, NULL::VARCHAR AS relpartbound
FROM listed_relations;

-- Structs, maps and lists of lists are sent as JSON.
CREATE TEMP VIEW pg_attribute AS
SELECT relation_oid AS attrelid, label AS attname, coalesce(type_oid, 114)::BIGINT AS atttypid, -1 AS attstattarget,
    coalesce(bytes, -1) AS attlen, place AS attnum, if(category = 'A', 1, 0) AS attndims,
    coalesce(decimal_digits(sql_type, 1) * 65536 + decimal_digits(sql_type, 2) + 4, -1) AS atttypmod,
    'p' AS attstorage, '' AS attcompression, is_required AS attnotnull, false AS atthasdef, '' AS attidentity,
    '' AS attgenerated, false AS attisdropped, true AS attislocal, 0 AS attinhcount, 0 AS attcollation,
    NULL::VARCHAR[] AS attacl, NULL::VARCHAR[] AS attoptions
FROM (SELECT * REPLACE (sent_type(regexp_replace(sql_type, '\[\d*\]$', '')) || if(sql_type LIKE '%]', '[]', '') AS sql_type)
    FROM listed_columns)
LEFT JOIN known_types ON sql_name = regexp_replace(sql_type, '^DECIMAL\(\d+,\d+\)', 'DECIMAL');

CREATE TEMP VIEW pg_description AS
SELECT owner_oid AS objoid, if(owner_oid IN (SELECT namespace_oid FROM listed_namespaces), 2615, 1259) AS classoid,
    0 AS objsubid, remark AS description
FROM listed_comments
UNION ALL
SELECT relation_oid, 1259, place, remark FROM listed_columns WHERE remark IS NOT NULL;

CREATE TEMP VIEW pg_tables AS
SELECT namespace AS schemaname, relation AS tablename, current_database() AS tableowner
FROM listed_relations WHERE NOT is_view;

CREATE TEMP VIEW pg_views AS
SELECT namespace AS schemaname, relation AS viewname, current_database() AS viewowner, sql_text AS definition
FROM listed_relations JOIN listed_definitions USING (relation_oid);

-- A tenant has none of these, and clients ask all the same.

CREATE TEMP TABLE pg_am (oid BIGINT, amname VARCHAR, amtype VARCHAR);
CREATE TEMP TABLE pg_attrdef (oid BIGINT, adrelid BIGINT, adnum INTEGER, adbin VARCHAR);
CREATE TEMP TABLE pg_collation (oid BIGINT, collname VARCHAR, collnamespace BIGINT);
CREATE TEMP TABLE pg_constraint (
    oid BIGINT, conname VARCHAR, connamespace BIGINT, contype VARCHAR, condeferrable BOOLEAN, condeferred BOOLEAN,
    convalidated BOOLEAN, conrelid BIGINT, contypid BIGINT, conindid BIGINT, conparentid BIGINT, confrelid BIGINT,
    confupdtype VARCHAR, confdeltype VARCHAR, conkey INTEGER[], confkey INTEGER[]);
CREATE TEMP TABLE pg_depend (
    classid BIGINT, objid BIGINT, objsubid INTEGER, refclassid BIGINT, refobjid BIGINT, refobjsubid INTEGER,
    deptype VARCHAR);
CREATE TEMP TABLE pg_enum (oid BIGINT, enumtypid BIGINT, enumsortorder FLOAT, enumlabel VARCHAR);
CREATE TEMP TABLE pg_extension (oid BIGINT, extname VARCHAR, extnamespace BIGINT, extversion VARCHAR);
CREATE TEMP TABLE pg_index (
    indexrelid BIGINT, indrelid BIGINT, indnatts INTEGER, indnkeyatts INTEGER, indisunique BOOLEAN,
    indnullsnotdistinct BOOLEAN, indisprimary BOOLEAN, indisexclusion BOOLEAN, indisclustered BOOLEAN,
    indisvalid BOOLEAN, indisreplident BOOLEAN, indkey INTEGER[], indcollation BIGINT[], indclass BIGINT[],
    indoption INTEGER[], indexprs VARCHAR, indpred VARCHAR);
CREATE TEMP TABLE pg_inherits (inhrelid BIGINT, inhparent BIGINT, inhseqno INTEGER, inhdetachpending BOOLEAN);
CREATE TEMP TABLE pg_matviews (schemaname VARCHAR, matviewname VARCHAR, matviewowner VARCHAR, definition VARCHAR);
CREATE TEMP TABLE pg_opclass (oid BIGINT, opcname VARCHAR, opcdefault BOOLEAN);
CREATE TEMP TABLE pg_policy (
    oid BIGINT, polname VARCHAR, polrelid BIGINT, polcmd VARCHAR, polpermissive BOOLEAN, polroles BIGINT[],
    polqual VARCHAR, polwithcheck VARCHAR);
CREATE TEMP TABLE pg_proc (oid BIGINT, proname VARCHAR, pronamespace BIGINT, prokind VARCHAR, prorettype BIGINT);
CREATE TEMP TABLE pg_publication (oid BIGINT, pubname VARCHAR, puballtables BOOLEAN);
CREATE TEMP TABLE pg_publication_namespace (oid BIGINT, pnpubid BIGINT, pnnspid BIGINT);
CREATE TEMP TABLE pg_publication_rel (oid BIGINT, prpubid BIGINT, prrelid BIGINT, prqual VARCHAR, prattrs INTEGER[]);
CREATE TEMP TABLE pg_sequence (
    seqrelid BIGINT, seqtypid BIGINT, seqstart BIGINT, seqincrement BIGINT, seqmax BIGINT, seqmin BIGINT,
    seqcache BIGINT, seqcycle BOOLEAN);
CREATE TEMP TABLE pg_statistic_ext (
    oid BIGINT, stxrelid BIGINT, stxname VARCHAR, stxnamespace BIGINT, stxstattarget INTEGER, stxkind VARCHAR[]);
CREATE TEMP TABLE pg_tablespace (oid BIGINT, spcname VARCHAR);

-- DuckDB's own functions of these names would look in its own catalog.

CREATE TEMP MACRO to_regclass(wanted) AS CASE regexp_replace(wanted, '^pg_catalog\.', '')
    WHEN 'pg_class' THEN 1259 WHEN 'pg_namespace' THEN 2615 WHEN 'pg_constraint' THEN 2606 WHEN 'pg_type' THEN 1247
    ELSE (SELECT min(relation_oid) FROM listed_relations, listed_session
        WHERE replace(wanted, '"', '') IN (namespace || '.' || relation, if(namespace = home, relation, NULL))) END;
CREATE TEMP MACRO to_regtype(wanted) AS (SELECT min(type_oid) FROM known_types WHERE wanted IN (short_name, long_name));
CREATE TEMP MACRO format_type(wanted, modifier) AS (SELECT long_name FROM known_types WHERE type_oid = wanted)
    || if(modifier > 4, '(' || (modifier - 4) // 65536 || ',' || (modifier - 4) % 65536 || ')', '');
-- With no default namespace, a tool's list of tables has all of them rather than none.
CREATE TEMP MACRO pg_table_is_visible(wanted) AS
    wanted IN (SELECT relation_oid FROM listed_relations, listed_session WHERE home IN (namespace, ''));
CREATE TEMP MACRO obj_description(wanted) AS (SELECT remark FROM listed_comments WHERE owner_oid = wanted),
    (wanted, kind) AS (SELECT remark FROM listed_comments WHERE owner_oid = wanted);
CREATE TEMP MACRO col_description(wanted, number) AS
    (SELECT description FROM pg_description WHERE objoid = wanted AND objsubid = number);
CREATE TEMP MACRO pg_get_viewdef(wanted) AS (SELECT sql_text FROM listed_definitions WHERE relation_oid = wanted),
    (wanted, pretty) AS (SELECT sql_text FROM listed_definitions WHERE relation_oid = wanted);
CREATE TEMP MACRO pg_get_userbyid(wanted) AS current_database();
CREATE TEMP MACRO pg_encoding_to_char(number) AS 'UTF8';
CREATE TEMP MACRO array_upper(items, dimension) AS nullif(len(items), 0);
CREATE TEMP MACRO array_lower(items, dimension) AS if(len(items) > 0, 1, NULL);
CREATE TEMP MACRO parse_ident(dotted) AS list_transform(regexp_extract_all(dotted, '"([^"]|"")*"|[^".\s]+'),
    lambda part: if(part[1] = '"', replace(part[2:-2], '""', '"'), lower(part)));
CREATE TEMP MACRO quote_literal(given) AS '''' || replace(given::VARCHAR, '''', '''''') || '''';
CREATE TEMP MACRO quote_ident(word) AS
    if(regexp_full_match(word, '[a-z_][a-z0-9_]*'), word, '"' || replace(word, '"', '""') || '"');

-- Superset writes the ends of a range of time with these.

CREATE TEMP MACRO iso_time_text(written, form) AS CASE
    WHEN form IN ('YYYY-MM-DD', 'YYYY-MM-DD HH24:MI:SS', 'YYYY-MM-DD HH24:MI:SS.US') THEN written
    ELSE error('only formats such as YYYY-MM-DD HH24:MI:SS are known here; use strptime') END;
CREATE TEMP MACRO to_date(written, form) AS CAST(iso_time_text(written, form) AS DATE);
CREATE TEMP MACRO to_timestamp(sec) AS system.main.to_timestamp(sec),
    (written, form) AS CAST(iso_time_text(written, form) AS TIMESTAMPTZ);

-- These are asked only about things that a tenant cannot have, or that are not known here.

CREATE TEMP MACRO pg_get_expr(tree, owner) AS NULL::VARCHAR, (tree, owner, pretty) AS NULL::VARCHAR;
CREATE TEMP MACRO pg_get_constraintdef(wanted) AS NULL::VARCHAR, (wanted, pretty) AS NULL::VARCHAR;
CREATE TEMP MACRO pg_get_indexdef(wanted) AS NULL::VARCHAR, (wanted, number, pretty) AS NULL::VARCHAR;
CREATE TEMP MACRO pg_get_function_result(wanted) AS NULL::VARCHAR;
CREATE TEMP MACRO pg_get_function_arguments(wanted) AS NULL::VARCHAR;
CREATE TEMP MACRO pg_get_serial_sequence(owner, wanted) AS NULL::VARCHAR;
CREATE TEMP MACRO pg_get_statisticsobjdef_columns(wanted) AS NULL::VARCHAR;
CREATE TEMP MACRO pg_relation_is_publishable(wanted) AS false;
CREATE TEMP MACRO pg_table_size(wanted) AS NULL::BIGINT;
CREATE TEMP MACRO _pg_expandarray(items) AS unnest(list_transform(items, lambda item, number: {x: item, n: number}));

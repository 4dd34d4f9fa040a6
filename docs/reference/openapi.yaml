openapi: 3.1.0
info:
  title: Tallyhouse
  version: 0.6.0
  license: {name: Apache 2.0, identifier: Apache-2.0}
  description: >-
    Every route of every node. Those tagged "iceberg" follow Apache Iceberg's REST catalog specification, which defines
    the bodies that are only named here. api.md explains the rules that the routes share. A tenant's GET or HEAD needs
    the role read, and its other methods the role write, unless x-role says otherwise.
security:
  - tenant: []
paths:
  /v1/oauth/tokens:
    post:
      tags: [iceberg]
      summary: Get or refresh an access token
      description: >-
        The client id and secret may come in a Basic header instead of the form.
      security: []
      requestBody:
        content:
          application/x-www-form-urlencoded:
            schema: {$ref: '#/components/schemas/TokenForm'}
      responses:
        '200':
          description: A token
          content: {application/json: {schema: {$ref: '#/components/schemas/Token'}}}
        '400':
          description: A malformed form or another grant type
          content: {application/json: {schema: {$ref: '#/components/schemas/OauthError'}}}
        '401':
          description: The client id, secret or token is not valid
          content: {application/json: {schema: {$ref: '#/components/schemas/OauthError'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/config:
    get:
      tags: [iceberg]
      summary: Learn the tenant's prefix and the supported Iceberg routes
      parameters:
        - $ref: '#/components/parameters/warehouse'
      responses:
        '200':
          description: The configuration
          content: {application/json: {schema: {$ref: '#/components/schemas/Config'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces:
    parameters:
      - $ref: '#/components/parameters/prefix'
    get:
      tags: [iceberg]
      summary: List namespaces
      parameters:
        - $ref: '#/components/parameters/parent'
        - $ref: '#/components/parameters/name-prefix'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: Namespaces in name order
          content: {application/json: {schema: {$ref: '#/components/schemas/Namespaces'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      tags: [iceberg]
      summary: Create a namespace inside an existing parent
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Namespace'}
      responses:
        '200':
          description: Created
          content: {application/json: {schema: {$ref: '#/components/schemas/Namespace'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
    get:
      tags: [iceberg]
      summary: Read a namespace's properties
      responses:
        '200':
          description: The namespace
          content: {application/json: {schema: {$ref: '#/components/schemas/Namespace'}}}
        default: {$ref: '#/components/responses/Error'}
    head:
      tags: [iceberg]
      summary: Ask whether a namespace exists
      responses:
        '204': {description: It exists}
        default: {$ref: '#/components/responses/Error'}
    delete:
      tags: [iceberg]
      summary: Drop a namespace
      parameters:
        - {name: cascade, in: query, description: "Drop all that is in it too, or else nothing. Without this, it must be empty", schema: {type: boolean}}
        - {name: unchanged-since, in: query, description: "TABLE-UUID:SNAPSHOT-ID,... A cascade gets 409 if one of these tables has a later snapshot", schema: {type: string}}
        - $ref: '#/components/parameters/Idempotency-Key'
      responses:
        '204': {description: Dropped}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/properties:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
    post:
      tags: [iceberg]
      summary: Set and remove a namespace's properties
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/PropertyChange'}
      responses:
        '200':
          description: What changed
          content: {application/json: {schema: {$ref: '#/components/schemas/PropertyReport'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
    get:
      tags: [iceberg]
      summary: List tables
      parameters:
        - $ref: '#/components/parameters/name-prefix'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: Tables in name order
          content: {application/json: {schema: {$ref: '#/components/schemas/Identifiers'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      tags: [iceberg]
      summary: Create a table, or stage one
      parameters:
        - $ref: '#/components/parameters/Tallyhouse-Spark-Guards'
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/IcebergBody'}
      responses:
        '200':
          description: Iceberg's LoadTableResult
          content: {application/json: {schema: {$ref: '#/components/schemas/IcebergBody'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables/{table}:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/table'
    get:
      tags: [iceberg]
      summary: Load a table, and hold its current snapshot
      parameters:
        - {name: snapshots, in: query, schema: {enum: [all, refs]}}
        - $ref: '#/components/parameters/Tallyhouse-Spark-Guards'
        - $ref: '#/components/parameters/expected-uuid'
      responses:
        '200':
          description: Iceberg's LoadTableResult
          content: {application/json: {schema: {$ref: '#/components/schemas/IcebergBody'}}}
        '304': {description: The ETag still matches}
        default: {$ref: '#/components/responses/Error'}
    post:
      tags: [iceberg]
      summary: Commit an engine's changes to a table
      parameters:
        - $ref: '#/components/parameters/Tallyhouse-Spark-Guards'
        - $ref: '#/components/parameters/Idempotency-Key'
        - $ref: '#/components/parameters/expected-uuid'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/IcebergBody'}
      responses:
        '200':
          description: Iceberg's CommitTableResponse
          content: {application/json: {schema: {$ref: '#/components/schemas/IcebergBody'}}}
        default: {$ref: '#/components/responses/Error'}
    head:
      tags: [iceberg]
      summary: Ask whether a table exists
      responses:
        '204': {description: It exists}
        default: {$ref: '#/components/responses/Error'}
    delete:
      tags: [iceberg]
      summary: Drop a table
      description: >-
        Its files are deleted once no pin or hold needs them. Without purgeRequested, the drop itself holds them for a day.
      parameters:
        - {name: purgeRequested, in: query, schema: {type: boolean}}
        - name: unchanged-since
          in: query
          description: A snapshot's id. The drop gets 409 if the table has a later snapshot.
          schema: {type: integer, format: int64}
        - $ref: '#/components/parameters/Idempotency-Key'
        - $ref: '#/components/parameters/expected-uuid'
      responses:
        '204': {description: Dropped}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/tables/rename:
    parameters:
      - $ref: '#/components/parameters/prefix'
    post:
      tags: [iceberg]
      summary: Rename a table, within or across namespaces
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
        - $ref: '#/components/parameters/expected-uuid'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Rename'}
      responses:
        '204': {description: Renamed}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/views:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
    get:
      tags: [iceberg]
      summary: List views
      parameters:
        - $ref: '#/components/parameters/name-prefix'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: Views in name order
          content: {application/json: {schema: {$ref: '#/components/schemas/Identifiers'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      tags: [iceberg]
      summary: Create a view
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/IcebergBody'}
      responses:
        '200':
          description: Iceberg's LoadViewResult
          content: {application/json: {schema: {$ref: '#/components/schemas/IcebergBody'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/views/{view}:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/view'
    get:
      tags: [iceberg]
      summary: Load a view
      responses:
        '200':
          description: Iceberg's LoadViewResult
          content: {application/json: {schema: {$ref: '#/components/schemas/IcebergBody'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      tags: [iceberg]
      summary: Replace a view
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/IcebergBody'}
      responses:
        '200':
          description: Iceberg's LoadViewResult
          content: {application/json: {schema: {$ref: '#/components/schemas/IcebergBody'}}}
        default: {$ref: '#/components/responses/Error'}
    head:
      tags: [iceberg]
      summary: Ask whether a view exists
      responses:
        '204': {description: It exists}
        default: {$ref: '#/components/responses/Error'}
    delete:
      tags: [iceberg]
      summary: Drop a view
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
        - $ref: '#/components/parameters/expected-uuid'
      responses:
        '204': {description: Dropped}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/views/rename:
    parameters:
      - $ref: '#/components/parameters/prefix'
    post:
      tags: [iceberg]
      summary: Rename a view, within or across namespaces
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
        - $ref: '#/components/parameters/expected-uuid'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Rename'}
      responses:
        '204': {description: Renamed}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables/{table}/credentials:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/table'
    get:
      tags: [iceberg]
      summary: Get S3 credentials for the table's location, for up to an hour; they write unless the caller's role is read
      parameters:
        - $ref: '#/components/parameters/expected-uuid'
      responses:
        '200':
          description: Exactly one credential
          content: {application/json: {schema: {$ref: '#/components/schemas/Credentials'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables/{table}/plan:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/table'
    post:
      x-role: read
      tags: [iceberg]
      summary: Plan a scan
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/IcebergBody'}
      responses:
        '200':
          description: Iceberg's CompletedPlanningWithIDResult
          content: {application/json: {schema: {$ref: '#/components/schemas/IcebergBody'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables/{table}/tasks:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/table'
    post:
      x-role: read
      tags: [iceberg]
      summary: Fetch more tasks of a planned scan
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/IcebergBody'}
      responses:
        '200':
          description: Iceberg's FetchScanTasksResult
          content: {application/json: {schema: {$ref: '#/components/schemas/IcebergBody'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables/{table}/metrics:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/table'
    post:
      x-role: read
      tags: [iceberg]
      summary: Accept an engine's report and discard it
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/IcebergBody'}
      responses:
        '204': {description: Accepted}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/register:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
    post:
      tags: [unsupported]
      summary: Registering a table is refused with 400
      responses:
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/register-view:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
    post:
      tags: [unsupported]
      summary: Registering a view is refused with 400
      responses:
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/transactions/commit:
    parameters:
      - $ref: '#/components/parameters/prefix'
    post:
      tags: [unsupported]
      summary: A transaction over several tables is refused with 400
      responses:
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables/{table}/commits:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/table'
    post:
      tags: [tables]
      summary: Commit files
      description: >-
        With base-snapshot-id it lands only on that head. With read-snapshot-id it lands over later commits that do
        not conflict. With neither it must be an append of data files, and lands on any head.
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Commit'}
      responses:
        '200':
          description: Saved on a majority's disks
          headers: {Tallyhouse-Leader: {$ref: '#/components/headers/Tallyhouse-Leader'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Committed'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables/{table}/events:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/table'
    post:
      tags: [tables]
      summary: Add events
      description: JSON Lines, a JSON array or CSV, gzipped or not. New fields become columns. See ingest.md.
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
        - $ref: '#/components/parameters/expected-uuid'
        - {name: create, in: query, description: Make the table if it is missing, schema: {type: boolean}}
        - {name: partition-by, in: query, description: "The field whose day partitions a new table, or none", schema: {type: string}}
        - {name: format, in: query, description: Overrides the Content-Type, schema: {type: string, enum: [auto, json, csv]}}
        - {name: charset, in: query, description: Of text with no byte order mark, schema: {type: string, default: UTF-8}}
        - {name: delimiter, in: query, description: Of CSV, schema: {type: string, enum: [comma, semicolon, tab, pipe]}}
        - {name: decimal-mark, in: query, description: Of numbers in CSV, schema: {type: string, enum: [point, comma]}}
        - {name: timezone, in: query, description: Of times that name none, schema: {type: string}}
        - {name: epoch-unit, in: query, description: Of times that are numbers, schema: {type: string, enum: [s, ms, us, ns]}}
        - {name: ignore, in: query, description: "Fields to leave out, with commas between", schema: {type: string}}
        - {name: types, in: query, description: "Of new columns, as in zip:string,seats:long", schema: {type: string}}
        - {name: date-order, in: query, description: Of dates that end with their year, schema: {type: string, enum: [dmy, mdy]}}
        - {name: "null", in: query, description: "Words that mean no value, with commas between", schema: {type: string}}
        - {name: quote, in: query, description: Whether quotes enclose the cells of CSV, schema: {type: string, enum: [double, none]}}
        - {name: skip-lines, in: query, description: Lines before the header, schema: {type: integer, minimum: 0, maximum: 1000}}
        - {name: thousands, in: query, description: The mark that groups the digits of numbers, schema: {type: string, enum: [comma, point, space, apostrophe]}}
        - {name: unit, in: query, description: "Units to leave off numbers, such as $ or kg, with commas between", schema: {type: string}}
        - {name: leading-zeros, in: query, description: Whether a column of numbers takes padded ones such as 00125, schema: {type: string, enum: [refuse, drop]}}
        - {name: total-row, in: query, description: For a last line of CSV that looks like totals, schema: {type: string, enum: [skip, keep]}}
        - {name: on-error, in: query, description: Whether a bad event refuses the request or is left out and named in the reply, schema: {type: string, enum: [refuse, skip], default: refuse}}
        - {name: events-path, in: query, description: "The field whose array holds the events, as in batch or data.events", schema: {type: string}}
        - {name: dedupe, in: query, description: "With false, the table's dedupe.key neither checks these ids nor remembers them", schema: {type: boolean}}
        - {name: exact, in: query, description: "Refuse a value that would be cut, replaced or read as another type of JSON", schema: {type: boolean}}
      requestBody:
        content:
          text/tab-separated-values: {schema: {type: string}}
          application/x-ndjson: {schema: {type: string}}
          application/json: {schema: {description: An event or an array of them}}
          text/csv: {schema: {type: string}}
      responses:
        '200':
          description: Committed
          content: {application/json: {schema: {$ref: '#/components/schemas/Appended'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables/{table}/head:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/table'
    get:
      tags: [tables]
      summary: Read the current snapshot id, schema and totals, without taking a hold
      parameters:
        - $ref: '#/components/parameters/expected-uuid'
      responses:
        '200':
          description: The head
          headers: {Tallyhouse-Leader: {$ref: '#/components/headers/Tallyhouse-Leader'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Head'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables/{table}/properties:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/table'
    get:
      tags: [tables]
      summary: Read a table's properties, without taking a hold
      parameters:
        - $ref: '#/components/parameters/expected-uuid'
      responses:
        '200':
          description: The properties
          content:
            application/json:
              schema:
                type: object
                required: [properties]
                additionalProperties: false
                properties:
                  properties: {type: object, additionalProperties: {type: string}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables/{table}/statistics:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/table'
    get:
      tags: [tables]
      summary: Read the totals, and each column's nulls and bounds
      parameters:
        - $ref: '#/components/parameters/expected-uuid'
      responses:
        '200':
          description: Statistics of the head
          content: {application/json: {schema: {$ref: '#/components/schemas/Statistics'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/tables/{table-uuid}/credentials:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/table-uuid'
    get:
      tags: [tables]
      summary: Refresh credentials, also after a rename, or after a drop while a snapshot is held
      responses:
        '200':
          description: Exactly one credential
          content: {application/json: {schema: {$ref: '#/components/schemas/Credentials'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables/{table}/snapshots:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/table'
    get:
      tags: [history]
      summary: List the retained snapshots
      parameters:
        - $ref: '#/components/parameters/expected-uuid'
        - {name: after, in: query, description: Start after the snapshot with this id, schema: {type: integer}}
        - $ref: '#/components/parameters/search-actor'
        - $ref: '#/components/parameters/search-since'
        - $ref: '#/components/parameters/search-until'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: Oldest first
          content: {application/json: {schema: {$ref: '#/components/schemas/Snapshots'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables/{table}/imports:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/table'
    get:
      tags: [history]
      summary: List the imports on which the table builds, even if their snapshots have expired
      parameters:
        - {name: through, in: query, description: "A snapshot to start from in place of the head, even if it has expired", schema: {type: integer}}
        - $ref: '#/components/parameters/expected-uuid'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: Newest first, with the restores among them, and the snapshot that last emptied the table
          content: {application/json: {schema: {$ref: '#/components/schemas/Snapshots'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables/{table}/files:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/table'
    get:
      tags: [history]
      summary: List a snapshot's files, by default the head's
      parameters:
        - $ref: '#/components/parameters/expected-uuid'
        - $ref: '#/components/parameters/snapshot-id'
        - $ref: '#/components/parameters/timestamp-ms'
        - $ref: '#/components/parameters/tag-name'
        - $ref: '#/components/parameters/filter'
        - $ref: '#/components/parameters/filter-schema-id'
        - $ref: '#/components/parameters/rows-after'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
        - $ref: '#/components/parameters/statistics'
      responses:
        '200':
          description: Delete files come first. Every page is of the same snapshot
          content: {application/json: {schema: {$ref: '#/components/schemas/Files'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      tags: [tables]
      summary: Store and commit one Parquet file, all of its rows or none
      description: It needs no field ids or statistics, and may span partitions. See api.md.
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
        - $ref: '#/components/parameters/expected-uuid'
        - name: trust-footer
          in: query
          description: The writer vouches for the file's statistics, so it is not decoded if every page has a checksum and no bound may leave a NaN out
          schema: {type: boolean, default: false}
      requestBody:
        required: true
        content:
          application/vnd.apache.parquet: {schema: {type: string, format: binary}}
      responses:
        '200':
          description: Committed
          headers: {Tallyhouse-Leader: {$ref: '#/components/headers/Tallyhouse-Leader'}}
          content: {application/json: {schema: {$ref: '#/components/schemas/Appended'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables/{table}/edits:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/table'
    get:
      tags: [history]
      summary: Ask whether the edits after a snapshot may have touched the rows that match a filter
      parameters:
        - $ref: '#/components/parameters/expected-uuid'
        - {name: after, in: query, required: true, schema: {type: integer}, description: The snapshot that was read}
        - $ref: '#/components/parameters/filter'
        - $ref: '#/components/parameters/filter-schema-id'
      responses:
        '200':
          description: If they do not overlap, commit with this snapshot-id as unedited-since
          content:
            application/json:
              schema:
                type: object
                required: [overlaps, snapshot-id]
                additionalProperties: false
                properties:
                  overlaps: {type: boolean}
                  snapshot-id: {type: integer, description: 'The last edit, or the given snapshot if none followed it'}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables/{table}/remove-partitions:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/table'
    post:
      tags: [history]
      summary: Delete whole partitions, or all rows, however many files they have
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
        - $ref: '#/components/parameters/expected-uuid'
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [table-uuid, read-snapshot-id, filter]
              properties:
                table-uuid: {type: string}
                read-snapshot-id: {type: integer}
                filter: {description: 'An Iceberg expression, or true for every file'}
                filter-schema-id: {type: integer, description: 'The schema whose names the expression has'}
                unedited-since: {type: integer}
                summary: {type: object, additionalProperties: {type: string}}
      responses:
        '200':
          description: The new snapshot
          content: {application/json: {schema: {$ref: '#/components/schemas/Committed'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables/{table}/undrop:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/table'
    post:
      tags: [history]
      summary: Copy a dropped table into one that is staged for this name, as UNDROP does
      parameters:
        - $ref: '#/components/parameters/expected-uuid'
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [pin-id]
              properties:
                pin-id: {type: string, description: 'Of the dropped table. The copy stops when it ends'}
      responses:
        '200':
          description: The staged table, which a commit with assert-create and assign-uuid names
          content:
            application/json:
              schema:
                type: object
                properties:
                  table-uuid: {type: string}
                  rows: {type: integer}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables/{table}/restore:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/table'
    post:
      tags: [history]
      summary: Make a new snapshot that holds the files of a retained or tagged one
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
        - $ref: '#/components/parameters/expected-uuid'
      requestBody:
        content:
          application/json:
            schema:
              type: object
              description: One of the first three
              properties:
                snapshot-id: {type: integer}
                timestamp-ms: {type: integer}
                tag: {type: string}
                base-snapshot-id: {type: integer, description: 'It lands only if this is still the head'}
      responses:
        '200':
          description: The new snapshot
          content: {application/json: {schema: {$ref: '#/components/schemas/Committed'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables/{table}/tags:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/table'
    get:
      tags: [history]
      summary: List tags
      parameters:
        - $ref: '#/components/parameters/expected-uuid'
      responses:
        '200':
          description: Tags in name order
          content: {application/json: {schema: {$ref: '#/components/schemas/Tags'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables/{table}/tags/{tag}:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/table'
      - $ref: '#/components/parameters/tag'
    put:
      tags: [history]
      summary: Create or move a tag, by default to the head
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
        - $ref: '#/components/parameters/expected-uuid'
      requestBody:
        content:
          application/json:
            schema:
              type: object
              description: At most one of snapshot-id, timestamp-ms and tag
              additionalProperties: false
              properties:
                snapshot-id: {type: integer}
                timestamp-ms: {type: integer}
                tag: {type: string}
                keep-existing: {type: boolean, description: Answer 409 if the tag keeps another snapshot}
      responses:
        '200':
          description: The tag
          content: {application/json: {schema: {$ref: '#/components/schemas/Tag'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      tags: [history]
      summary: Remove a tag if it exists
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
        - $ref: '#/components/parameters/expected-uuid'
      responses:
        '204': {description: It is gone}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/namespaces/{namespace}/tables/{table}/pins:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/namespace'
      - $ref: '#/components/parameters/table'
    get:
      tags: [pins]
      summary: List the table's pins, and the holds for Iceberg engines
      parameters:
        - $ref: '#/components/parameters/expected-uuid'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: A page
          content: {application/json: {schema: {$ref: '#/components/schemas/ListedPins'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      x-role: read
      tags: [pins]
      summary: Pin a snapshot, by default the head
      parameters:
        - $ref: '#/components/parameters/expected-uuid'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/PinRequest'}
      responses:
        '200':
          description: The pin
          content: {application/json: {schema: {$ref: '#/components/schemas/Pin'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/pins/{pin-id}:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/pin-id'
    delete:
      x-role: read
      tags: [pins]
      summary: Release a pin
      responses:
        '204': {description: It has ended}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/pins/{pin-id}/renew:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/pin-id'
    post:
      x-role: read
      tags: [pins]
      summary: Extend a pin's lease from now
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Lease'}
      responses:
        '200':
          description: The pin with fresh credentials
          content: {application/json: {schema: {$ref: '#/components/schemas/Pin'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/pins/{pin-id}/files:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/pin-id'
    get:
      tags: [pins]
      summary: List the pinned snapshot's files
      parameters:
        - $ref: '#/components/parameters/filter'
        - $ref: '#/components/parameters/filter-schema-id'
        - $ref: '#/components/parameters/rows-after'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
        - $ref: '#/components/parameters/statistics'
      responses:
        '200':
          description: As for a table
          content: {application/json: {schema: {$ref: '#/components/schemas/Files'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/tenants:
    post:
      tags: [admin]
      summary: Create a tenant
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/NewTenant'}
      responses:
        '200':
          description: The only reply that shows the secret
          content: {application/json: {schema: {$ref: '#/components/schemas/Enrolment'}}}
        default: {$ref: '#/components/responses/Error'}
    get:
      tags: [admin]
      summary: List tenants
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/name-prefix'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: Tenants in name order
          content: {application/json: {schema: {$ref: '#/components/schemas/Tenants'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/tenants/{tenant}:
    parameters:
      - $ref: '#/components/parameters/tenant'
    get:
      tags: [admin]
      summary: Read a tenant's state
      security: [{operator: []}]
      responses:
        '200':
          description: It is 404 once a deletion is complete
          content: {application/json: {schema: {$ref: '#/components/schemas/Tenant'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      tags: [admin]
      summary: Delete a tenant and all that it has
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      responses:
        '202':
          description: The tenant is locked out and its removal has begun
          content: {application/json: {schema: {$ref: '#/components/schemas/Tenant'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/tenants/{tenant}/secret:
    parameters:
      - $ref: '#/components/parameters/tenant'
    post:
      tags: [admin]
      summary: Replace a tenant's secret
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      responses:
        '200':
          description: Tokens of the old secret end within a minute
          content: {application/json: {schema: {$ref: '#/components/schemas/Enrolment'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/credentials:
    parameters:
      - $ref: '#/components/parameters/prefix'
    get:
      tags: [admin]
      summary: List the tenant's credentials
      x-role: admin
      responses:
        '200':
          description: In name order, without secrets
          content: {application/json: {schema: {$ref: '#/components/schemas/CredentialList'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      tags: [admin]
      summary: Create a credential
      x-role: admin
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/NewCredential'}
      responses:
        '200':
          description: The only reply that shows the secret
          content: {application/json: {schema: {$ref: '#/components/schemas/CredentialSecret'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/credentials/{credential}:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/credential'
    delete:
      tags: [admin]
      summary: Revoke a credential
      x-role: admin
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      responses:
        '204': {description: Its tokens and storage credentials end within a minute}
        default: {$ref: '#/components/responses/Error'}
    post:
      tags: [admin]
      summary: Change a credential's role, grants or expiry
      x-role: admin
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/CredentialTerms'}
      responses:
        '200':
          description: The credential as it is now
          content: {application/json: {schema: {$ref: '#/components/schemas/TenantCredential'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/credentials/{credential}/trust:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/credential'
    put:
      tags: [admin]
      summary: Let an identity provider's users sign in, or change on what terms
      x-role: admin
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Trust'}
      responses:
        '200':
          description: The credential as it is now
          content: {application/json: {schema: {$ref: '#/components/schemas/TenantCredential'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/credentials/{credential}/rotate:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/credential'
    post:
      tags: [admin]
      summary: Give a credential a new secret
      x-role: admin
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Rotation'}
      responses:
        '200':
          description: The only reply that shows the secret
          content: {application/json: {schema: {$ref: '#/components/schemas/CredentialSecret'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/audit-log/admin:
    parameters:
      - $ref: '#/components/parameters/prefix'
    get:
      tags: [admin]
      summary: Read the log of changes to the tenant's access and retention
      x-role: admin
      parameters:
        - $ref: '#/components/parameters/after'
        - $ref: '#/components/parameters/search-actor'
        - $ref: '#/components/parameters/search-since'
        - $ref: '#/components/parameters/search-until'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: Oldest first
          content: {application/json: {schema: {$ref: '#/components/schemas/AuditLog'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/audit-log/ddl:
    parameters:
      - $ref: '#/components/parameters/prefix'
    get:
      tags: [admin]
      summary: Read the log of the tenant's DDL
      x-role: admin
      parameters:
        - $ref: '#/components/parameters/after'
        - $ref: '#/components/parameters/search-actor'
        - $ref: '#/components/parameters/search-since'
        - $ref: '#/components/parameters/search-until'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: Oldest first
          content: {application/json: {schema: {$ref: '#/components/schemas/AuditLog'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/tenants/{tenant}/credentials:
    parameters:
      - $ref: '#/components/parameters/tenant'
    get:
      tags: [admin]
      summary: List the tenant's credentials
      security: [{operator: []}]
      responses:
        '200':
          description: In name order, without secrets
          content: {application/json: {schema: {$ref: '#/components/schemas/CredentialList'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      tags: [admin]
      summary: Create a credential
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/NewCredential'}
      responses:
        '200':
          description: The only reply that shows the secret
          content: {application/json: {schema: {$ref: '#/components/schemas/CredentialSecret'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/tenants/{tenant}/credentials/{credential}:
    parameters:
      - $ref: '#/components/parameters/tenant'
      - $ref: '#/components/parameters/credential'
    delete:
      tags: [admin]
      summary: Revoke a credential
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      responses:
        '204': {description: Its tokens and storage credentials end within a minute}
        default: {$ref: '#/components/responses/Error'}
    post:
      tags: [admin]
      summary: Change a credential's role, grants or expiry
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/CredentialTerms'}
      responses:
        '200':
          description: The credential as it is now
          content: {application/json: {schema: {$ref: '#/components/schemas/TenantCredential'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/tenants/{tenant}/credentials/{credential}/trust:
    parameters:
      - $ref: '#/components/parameters/tenant'
      - $ref: '#/components/parameters/credential'
    put:
      tags: [admin]
      summary: Let an identity provider's users sign in, or change on what terms
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Trust'}
      responses:
        '200':
          description: The credential as it is now
          content: {application/json: {schema: {$ref: '#/components/schemas/TenantCredential'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/tenants/{tenant}/credentials/{credential}/rotate:
    parameters:
      - $ref: '#/components/parameters/tenant'
      - $ref: '#/components/parameters/credential'
    post:
      tags: [admin]
      summary: Give a credential a new secret
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Rotation'}
      responses:
        '200':
          description: The only reply that shows the secret
          content: {application/json: {schema: {$ref: '#/components/schemas/CredentialSecret'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/tenants/{tenant}/audit-log/admin:
    parameters:
      - $ref: '#/components/parameters/tenant'
    get:
      tags: [admin]
      summary: Read the log of changes to the tenant's access and retention
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/after'
        - $ref: '#/components/parameters/search-actor'
        - $ref: '#/components/parameters/search-since'
        - $ref: '#/components/parameters/search-until'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: Oldest first
          content: {application/json: {schema: {$ref: '#/components/schemas/AuditLog'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/tenants/{tenant}/audit-log/ddl:
    parameters:
      - $ref: '#/components/parameters/tenant'
    get:
      tags: [admin]
      summary: Read the log of the tenant's DDL
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/after'
        - $ref: '#/components/parameters/search-actor'
        - $ref: '#/components/parameters/search-since'
        - $ref: '#/components/parameters/search-until'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: Oldest first
          content: {application/json: {schema: {$ref: '#/components/schemas/AuditLog'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/audit-log:
    get:
      tags: [admin]
      summary: Read the log of the operator's acts
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/after'
        - $ref: '#/components/parameters/search-actor'
        - $ref: '#/components/parameters/search-since'
        - $ref: '#/components/parameters/search-until'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: Oldest first
          content: {application/json: {schema: {$ref: '#/components/schemas/AuditLog'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/tenants/{tenant}/suspend:
    parameters:
      - $ref: '#/components/parameters/tenant'
    post:
      tags: [admin]
      summary: Lock a tenant out, and keep all that it has
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      responses:
        '200':
          description: Every port follows within a minute
          content: {application/json: {schema: {$ref: '#/components/schemas/Tenant'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/tenants/{tenant}/resume:
    parameters:
      - $ref: '#/components/parameters/tenant'
    post:
      tags: [admin]
      summary: End a suspension
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      responses:
        '200':
          description: Every port follows within seconds
          content: {application/json: {schema: {$ref: '#/components/schemas/Tenant'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/tenants/{tenant}/retention:
    parameters:
      - $ref: '#/components/parameters/tenant'
    get:
      tags: [admin]
      summary: Read the default retention of a tenant's tables
      security: [{operator: []}]
      responses:
        '200':
          description: The retention
          content: {application/json: {schema: {$ref: '#/components/schemas/Retention'}}}
        default: {$ref: '#/components/responses/Error'}
    put:
      tags: [admin]
      summary: Change the default retention of a tenant's tables. A limit that is left out stays as it is
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        content:
          application/json:
            schema: {$ref: '#/components/schemas/Retention'}
      responses:
        '200':
          description: The retention
          content: {application/json: {schema: {$ref: '#/components/schemas/Retention'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/tenants/{tenant}/limits:
    parameters:
      - $ref: '#/components/parameters/tenant'
    get:
      tags: [admin]
      summary: Read a tenant's limits
      security: [{operator: []}]
      responses:
        '200':
          description: The limits
          content: {application/json: {schema: {$ref: '#/components/schemas/Limits'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      tags: [admin]
      summary: Change some of a tenant's limits; zero puts one back to its default
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                pool: {type: string, description: Whose workers run its queries; empty for the shared ones}
              additionalProperties: {type: integer, minimum: 0}
      responses:
        '200':
          description: The limits
          content: {application/json: {schema: {$ref: '#/components/schemas/Limits'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/tenants/{tenant}/usage:
    parameters:
      - $ref: '#/components/parameters/tenant'
    get:
      tags: [admin]
      summary: Read what a tenant has used
      security: [{operator: []}]
      responses:
        '200':
          description: The usage
          content: {application/json: {schema: {$ref: '#/components/schemas/Usage'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/usage:
    get:
      tags: [admin]
      summary: List what each tenant has used, leaving out those that this node has not heard of
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/name-prefix'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: In name order. The fields are those of Usage, with no count of tables and no recent refusals
          content:
            application/json:
              schema:
                type: object
                required: [tenants]
                properties:
                  tenants: {type: array, items: {type: object, required: [name, used, refused, slowdown]}}
                  next-page-token: {type: string}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/metering:
    get:
      tags: [admin]
      summary: List what every tenant has used, for billing
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/metering-from'
        - $ref: '#/components/parameters/metering-to'
        - $ref: '#/components/parameters/metering-by'
        - $ref: '#/components/parameters/metering-format'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: Up to 10,000 lines. With CSV, the next page's token is in the header Next-Page-Token
          content:
            application/json: {schema: {$ref: '#/components/schemas/Metering'}}
            text/csv: {schema: {type: string}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/tenants/{tenant}/metering:
    parameters:
      - $ref: '#/components/parameters/tenant'
    get:
      tags: [admin]
      summary: List what one tenant has used
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/metering-from'
        - $ref: '#/components/parameters/metering-to'
        - $ref: '#/components/parameters/metering-by'
        - $ref: '#/components/parameters/metering-format'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: Up to 10,000 lines. With CSV, the next page's token is in the header Next-Page-Token
          content:
            application/json: {schema: {$ref: '#/components/schemas/Metering'}}
            text/csv: {schema: {type: string}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/metering:
    parameters:
      - $ref: '#/components/parameters/prefix'
    get:
      tags: [admin]
      summary: List what this tenant has used
      parameters:
        - $ref: '#/components/parameters/metering-from'
        - $ref: '#/components/parameters/metering-to'
        - $ref: '#/components/parameters/metering-by'
        - $ref: '#/components/parameters/metering-format'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: Up to 10,000 lines. With CSV, the next page's token is in the header Next-Page-Token
          content:
            application/json: {schema: {$ref: '#/components/schemas/Metering'}}
            text/csv: {schema: {type: string}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/usage:
    parameters:
      - $ref: '#/components/parameters/prefix'
    get:
      tags: [admin]
      summary: Read one's own limits and usage
      responses:
        '200':
          description: The usage
          content: {application/json: {schema: {$ref: '#/components/schemas/Usage'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/queries:
    parameters:
      - $ref: '#/components/parameters/prefix'
    post:
      x-role: read
      tags: [queries]
      summary: Submit one SQL statement
      parameters:
        - $ref: '#/components/parameters/Idempotency-Key'
        - $ref: '#/components/parameters/wait-ms'
        - $ref: '#/components/parameters/wait-pages'
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [sql]
              properties:
                sql: {type: string, description: 'At most 256 KiB, with its parameters'}
                parameters:
                  type: array
                  items: {}
                  description: Values for `?` or `$1`. An object has a SQL `type` and a `value`.
                time-zone: {type: string, description: A name such as Europe/Berlin. The default is UTC.}
                namespace: {type: string, description: Where tables named without one are looked for}
                describe-only: {type: boolean, description: Give the result's columns and run nothing}
                transaction: {type: string, description: 'Makes the statement part of a transaction: `new`, or the token in the result of its last statement'}
                timeout-ms: {type: integer, minimum: 1, description: The query fails with 410 unless it has finished or begun to commit this long after its submission}
      responses:
        '200':
          description: The query. If `Accept` names Arrow, a short read may get its whole result instead.
          content:
            application/json: {schema: {$ref: '#/components/schemas/Query'}}
            application/vnd.apache.arrow.stream: {}
        default: {$ref: '#/components/responses/Error'}
    get:
      tags: [queries]
      summary: List one's queries, newest first
      parameters:
        - $ref: '#/components/parameters/open'
        - $ref: '#/components/parameters/search-actor'
        - $ref: '#/components/parameters/search-since'
        - $ref: '#/components/parameters/search-until'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: At most 100
          content: {application/json: {schema: {$ref: '#/components/schemas/Queries'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/queries/{query-id}:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/query-id'
    get:
      tags: [queries]
      summary: Read a query's state
      parameters:
        - $ref: '#/components/parameters/wait-ms'
        - $ref: '#/components/parameters/wait-pages'
      responses:
        '200':
          description: The query
          content: {application/json: {schema: {$ref: '#/components/schemas/Query'}}}
        default: {$ref: '#/components/responses/Error'}
    delete:
      x-role: read
      tags: [queries]
      summary: Cancel a query; 409 once its write is committing
      responses:
        '200':
          description: The query
          content: {application/json: {schema: {$ref: '#/components/schemas/Query'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/queries/{query-id}/rows:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/query-id'
    get:
      tags: [queries]
      summary: Read a query's rows; 409 unless it has finished or its stream is named, 410 once they have expired
      parameters:
        - $ref: '#/components/parameters/stream-id'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: A page
          content: {application/json: {schema: {$ref: '#/components/schemas/QueryRows'}}}
        default: {$ref: '#/components/responses/Error'}
  /v1/{prefix}/queries/{query-id}/pages/{page}:
    parameters:
      - $ref: '#/components/parameters/prefix'
      - $ref: '#/components/parameters/query-id'
      - {name: page, in: path, required: true, description: Counted from 0, schema: {type: integer}}
    get:
      tags: [queries]
      summary: Read one page of the result as Arrow
      parameters:
        - $ref: '#/components/parameters/stream-id'
      responses:
        '200':
          description: A whole Arrow IPC stream
          content: {application/vnd.apache.arrow.stream: {}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/queries:
    get:
      tags: [admin]
      summary: List every tenant's queued and running queries
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/open'
        - $ref: '#/components/parameters/search-actor'
        - $ref: '#/components/parameters/search-since'
        - $ref: '#/components/parameters/search-until'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: At most 100
          content: {application/json: {schema: {$ref: '#/components/schemas/Queries'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/tenants/{tenant}/queries:
    parameters:
      - $ref: '#/components/parameters/tenant'
    get:
      tags: [admin]
      summary: List a tenant's queries, newest first
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/open'
        - $ref: '#/components/parameters/search-actor'
        - $ref: '#/components/parameters/search-since'
        - $ref: '#/components/parameters/search-until'
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: At most 100
          content: {application/json: {schema: {$ref: '#/components/schemas/Queries'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/tenants/{tenant}/queries/{query-id}:
    parameters:
      - $ref: '#/components/parameters/tenant'
      - $ref: '#/components/parameters/query-id'
    delete:
      tags: [admin]
      summary: Cancel a tenant's query
      security: [{operator: []}]
      responses:
        '200':
          description: The query
          content: {application/json: {schema: {$ref: '#/components/schemas/Query'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/tenants/{tenant}/pins:
    parameters:
      - $ref: '#/components/parameters/tenant'
    get:
      tags: [admin]
      summary: List a tenant's pins, and the holds for its Iceberg engines
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/pageToken'
        - $ref: '#/components/parameters/pageSize'
      responses:
        '200':
          description: A page
          content: {application/json: {schema: {$ref: '#/components/schemas/ListedPins'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/tenants/{tenant}/pins/{pin-id}:
    parameters:
      - $ref: '#/components/parameters/tenant'
      - $ref: '#/components/parameters/pin-id'
    delete:
      tags: [admin]
      summary: End a tenant's pin or hold
      security: [{operator: []}]
      responses:
        '204': {description: It has ended}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/cluster:
    get:
      tags: [admin]
      summary: Read the state of nodes and shards, with their lag and backlogs
      security: [{operator: []}]
      responses:
        '200':
          description: As this node sees it
          content: {application/json: {schema: {$ref: '#/components/schemas/Cluster'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/nodes:
    post:
      tags: [admin]
      summary: Add a node, perhaps in place of another
      security: [{operator: []}]
      requestBody:
        content: {application/json: {schema: {$ref: '#/components/schemas/NewNode'}}}
      responses:
        '204': {description: It is a member and gets its share once it runs}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/nodes/{node}:
    parameters:
      - $ref: '#/components/parameters/node'
    delete:
      tags: [admin]
      summary: Drain a node, and then remove it for good
      security: [{operator: []}]
      responses:
        '204': {description: It is leaving or has left}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/nodes/{node}/drain:
    parameters:
      - $ref: '#/components/parameters/node'
    post:
      tags: [admin]
      summary: Move everything off a node, and start no more queries on it
      security: [{operator: []}]
      responses:
        '204': {description: It is draining}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/nodes/{node}/hold:
    parameters:
      - $ref: '#/components/parameters/node'
    post:
      tags: [admin]
      summary: Wait for a node however long it is silent, and rebuild nothing of it, until it is resumed
      security: [{operator: []}]
      responses:
        '204': {description: It is held}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/nodes/{node}/pool:
    parameters:
      - $ref: '#/components/parameters/node'
    put:
      tags: [admin]
      summary: Keep a node's worker for the tenants that have this pool
      security: [{operator: []}]
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [pool], additionalProperties: false, properties: {pool: {type: string}}}
      responses:
        '204': {description: It takes no other tenant's query from now on}
        default: {$ref: '#/components/responses/Error'}
    delete:
      tags: [admin]
      summary: Share a node's worker again
      security: [{operator: []}]
      responses:
        '204': {description: It is in no pool}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/nodes/{node}/resume:
    parameters:
      - $ref: '#/components/parameters/node'
    post:
      tags: [admin]
      summary: Take back a hold, a drain, or a removal that has not ended
      security: [{operator: []}]
      responses:
        '204': {description: It is active}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/nodes/{node}/vouch:
    parameters:
      - $ref: '#/components/parameters/node'
    post:
      tags: [admin]
      summary: Promise that a node's disk is no old copy. If it is one, acknowledged writes can be lost
      security: [{operator: []}]
      responses:
        '204': {description: It waits for no peer}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/rebuild:
    get:
      tags: [admin]
      summary: Show how each stopped part would go on from the best copy left. It changes nothing
      security: [{operator: []}]
      responses:
        '200':
          description: The plan, which is empty if no part is stopped
          content: {application/json: {schema: {$ref: '#/components/schemas/Rebuild'}}}
        default: {$ref: '#/components/responses/Error'}
    post:
      tags: [admin]
      summary: Rebuild stopped parts. Acknowledged writes can be lost, and drops and revocations undone
      security: [{operator: []}]
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [confirmed-last-write-ms]
              properties:
                confirmed-last-write-ms:
                  description: By part to rebuild, its last-write-ms in the plan. If only an older copy is left by now, the answer is 409
                  type: object
                  additionalProperties: {type: integer}
                resume:
                  description: Do not suspend the tenants whose home shards may have lost writes. Their revoked secrets may then work again
                  type: boolean
      responses:
        '200':
          description: The parts that were still stopped, and have been rebuilt. The other confirmed parts serve; if one has no plan and does not serve, the answer is 409
          content: {application/json: {schema: {$ref: '#/components/schemas/Rebuild'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/shards:
    put:
      tags: [admin]
      summary: Add shards until there are this many
      security: [{operator: []}]
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [count], properties: {count: {type: integer, minimum: 1, maximum: 4096}}}
      responses:
        '204': {description: They are being founded}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/shards/{shard}/split:
    post:
      tags: [admin]
      summary: Begin to divide a shard's tables between it and a new shard, unless that is under way. It needs level 6
      security: [{operator: []}]
      parameters: [{name: shard, in: path, required: true, schema: {type: integer}}]
      responses:
        '200':
          description: Both serve once the cluster lists the new shard, and it is no longer `filling`
          content:
            application/json:
              schema: {type: object, required: [new-shard], properties: {new-shard: {type: integer}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/backup-steps:
    post:
      tags: [admin]
      summary: Take one step of a backup or a restore. Only the `backup` and `restore` commands of the same release should call it
      security: [{operator: []}]
      requestBody:
        content: {application/x-protobuf: {schema: {type: string, format: binary}}}
      responses:
        '200':
          description: The step's result
          content: {application/x-protobuf: {schema: {type: string, format: binary}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/check:
    get:
      tags: [admin]
      summary: Audit the next part of the catalog against the store. The answer is 409 while a part is stopped
      security: [{operator: []}]
      parameters:
        - {name: rows, in: query, description: Whether to read every current data file too, schema: {type: boolean}}
        - $ref: '#/components/parameters/pageToken'
      responses:
        '200':
          description: The findings
          content: {application/json: {schema: {$ref: '#/components/schemas/Audit'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/groups/{group}/digests:
    parameters:
      - {name: group, in: path, required: true, description: "A shard's id, or 0 for the root group", schema: {type: integer}}
    get:
      tags: [admin]
      summary: Compare the next range of a group's rows across its replicas, at one log index. The pages end at a difference
      security: [{operator: []}]
      parameters:
        - $ref: '#/components/parameters/pageToken'
      responses:
        '200':
          description: The digests
          content: {application/json: {schema: {$ref: '#/components/schemas/Digests'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/upgrade:
    get:
      tags: [admin]
      summary: Read each node's release, the active level, and what blocks finalizing
      security: [{operator: []}]
      responses:
        '200':
          description: How far the upgrade has come
          content: {application/json: {schema: {$ref: '#/components/schemas/Upgrade'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/upgrade/finalize:
    post:
      tags: [admin]
      summary: Make the newest level active, for good. The answer is 409 while anything blocks that
      security: [{operator: []}]
      responses:
        '200':
          description: The newest level is active
          content: {application/json: {schema: {$ref: '#/components/schemas/Upgrade'}}}
        default: {$ref: '#/components/responses/Error'}
  /admin/v1/leaks/{table-uuid}:
    parameters:
      - {name: table-uuid, in: path, required: true, schema: {type: string}}
    delete:
      tags: [admin]
      summary: Delete the files under a UUID that is no table's. The answer is 400 if they are a table's
      security: [{operator: []}]
      responses:
        '204': {description: Deleted}
        default: {$ref: '#/components/responses/Error'}
  /metrics:
    get:
      tags: [admin]
      summary: Read this node's metrics
      security: [{operator: []}]
      responses:
        '200':
          description: Prometheus's text format
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: '#/components/responses/Error'}
  /health:
    get:
      tags: [admin]
      summary: Ask whether this node is ready. If not, the answer is 429, with the reason if its store or a shard on it is stopped
      security: []
      responses:
        '200':
          description: It is ready
          content: {application/json: {schema: {$ref: '#/components/schemas/Health'}}}
        default: {$ref: '#/components/responses/Error'}
  /:
    get:
      tags: [console]
      summary: Open the console
      security: []
      responses:
        '200': {description: Its page, content: {text/html: {}}}
        default: {$ref: '#/components/responses/Error'}
  /console/{file}:
    parameters:
      - {name: file, in: path, required: true, schema: {type: string}}
    get:
      tags: [console]
      summary: Read one of the console's scripts, styles and images
      security: []
      responses:
        '200': {description: The file}
        default: {$ref: '#/components/responses/Error'}
components:
  securitySchemes:
    tenant:
      type: oauth2
      flows: {clientCredentials: {tokenUrl: /v1/oauth/tokens, scopes: {}}}
    operator: {type: http, scheme: bearer, description: The cluster's admin token}
  headers:
    Tallyhouse-Leader:
      description: The URL of the node that leads the table's shard, if known. Sending there saves a hop.
      schema: {type: string}
  responses:
    Error:
      description: >-
        500 means that the outcome is unknown. Any other status means that this attempt changed nothing. A 400 or 409 to
        a keyed request also settles every other copy of the same bytes.
      headers: {Retry-After: {description: Seconds to wait after a 429, schema: {type: integer}}}
      content: {application/json: {schema: {$ref: '#/components/schemas/Error'}}}
  parameters:
    search-actor: {name: actor, in: query, description: 'Only this credential''s or person''s. A page may then be empty although more follow', schema: {type: string}}
    search-since: {name: since, in: query, description: 'A time such as 2027-01-09T14:30:00Z', schema: {type: string}}
    search-until: {name: until, in: query, description: The first time to leave out, schema: {type: string}}
    metering-from: {name: from, in: query, description: 'A month, day or whole hour of UTC; by default this month', schema: {type: string}}
    metering-to: {name: to, in: query, description: The first to leave out, schema: {type: string}}
    metering-by: {name: by, in: query, description: What one line sums, schema: {type: string, enum: [hour, day, period], default: hour}}
    metering-format: {name: format, in: query, schema: {type: string, enum: [json, csv], default: json}}
    node: {name: node, in: path, required: true, schema: {type: string}}
    Tallyhouse-Spark-Guards:
      name: Tallyhouse-Spark-Guards
      in: header
      description: Which guards against Spark's faults the metadata has. Without it, only Iceberg's Java library gets any. Send the same value with a load and its commit
      schema: {type: string, enum: [all, selects, none]}
    prefix:
      name: prefix
      in: path
      required: true
      description: The name of the token's tenant
      schema: {type: string}
    namespace:
      name: namespace
      in: path
      required: true
      description: Its levels, joined by %1F
      schema: {type: string}
    table:
      name: table
      in: path
      required: true
      schema: {type: string}
    view:
      name: view
      in: path
      required: true
      schema: {type: string}
    tag:
      name: tag
      in: path
      required: true
      schema: {type: string}
    query-id:
      name: query-id
      in: path
      required: true
      schema: {type: string}
    wait-ms:
      name: wait-ms
      in: query
      description: Hold the reply until the query ends, for at most this long and at most 30 s
      schema: {type: integer}
    wait-pages:
      name: wait-pages
      in: query
      description: Also end the wait once the query's stream has so many pages
      schema: {type: integer}
    stream-id:
      name: stream-id
      in: query
      description: The id of the query's stream, to read it while it runs. It then fails if it loses its worker
      schema: {type: string}
    rows-after:
      name: rows-after
      in: query
      description: Leaves out the data files whose rows were all written by this snapshot. It gets 400 if a later one restored the table, or copied rows without their numbers
      schema: {type: integer, format: int64}
    filter-schema-id:
      name: filter-schema-id
      in: query
      description: The schema that the filter was written for. It is ignored if a column that it names has changed
      schema: {type: integer}
    open:
      name: open
      in: query
      description: Only those that are queued or running
      schema: {type: boolean}
    pin-id:
      name: pin-id
      in: path
      required: true
      schema: {type: string}
    table-uuid:
      name: table-uuid
      in: path
      required: true
      schema: {type: string}
    tenant:
      name: tenant
      in: path
      required: true
      schema: {type: string}
    credential:
      name: credential
      in: path
      required: true
      schema: {type: string}
    after:
      name: after
      in: query
      description: Start after the entry with this sequence number
      schema: {type: integer}
    Idempotency-Key:
      name: Idempotency-Key
      in: header
      description: Up to 128 characters, best a UUIDv7. A resend with the same key and body gets the first answer.
      schema: {type: string}
    expected-uuid:
      name: table-uuid
      in: query
      description: Answer 404 if the name now belongs to another table.
      schema: {type: string}
    warehouse:
      name: warehouse
      in: query
      description: If given, it must be the tenant's name.
      schema: {type: string}
    parent:
      name: parent
      in: query
      description: The namespace to list inside, its levels joined by %1F
      schema: {type: string}
    name-prefix:
      name: name-prefix
      in: query
      description: Only the names that start with this, byte for byte
      schema: {type: string}
    pageToken:
      name: pageToken
      in: query
      description: The next-page-token of the page before
      schema: {type: string}
    statistics:
      name: statistics
      in: query
      description: With false, the files come without their column statistics and split offsets
      schema: {type: boolean, default: true}
    pageSize:
      name: pageSize
      in: query
      description: An upper bound, itself at most 1,000, or 10,000 for files
      schema: {type: integer}
    snapshot-id:
      name: snapshot-id
      in: query
      schema: {type: integer}
    timestamp-ms:
      name: timestamp-ms
      in: query
      description: The snapshot that was current at this time
      schema: {type: integer}
    tag-name:
      name: tag
      in: query
      schema: {type: string}
    filter:
      name: filter
      in: query
      description: An Iceberg expression as JSON, over the names of the listing's schema
      schema: {type: string}
  schemas:
    Query:
      type: object
      required: [query-id, tenant, state, progress, attempts, submitted-at-ms]
      properties:
        query-id: {type: string}
        tenant: {type: string}
        state: {enum: [queued, running, finished, failed, cancelled]}
        progress: {type: number, description: From 0 to 1; a rerun starts again}
        attempts: {type: integer, description: How many times a worker has taken it}
        cpu-seconds: {type: number, description: Of all its attempts so far}
        actor: {type: string, description: The credential or person that sent it}
        sql: {type: string, description: Only for its sender and admins; absent once expired; cut after 1000 characters in a listing}
        worker: {type: string, description: A node's id}
        submitted-at-ms: {type: integer}
        started-at-ms: {type: integer}
        ended-at-ms: {type: integer}
        expires-at-ms: {type: integer, description: 'When the statement, result and error text go, at the earliest'}
        stream:
          type: object
          description: The pages that can be read before the query ends
          required: [id, pages]
          properties:
            id: {type: string}
            pages: {type: integer}
        result:
          type: object
          required: [rows, pages, bytes, files-read, bytes-read]
          properties:
            rows: {type: integer}
            pages: {type: integer}
            bytes: {type: integer}
            rows-changed: {type: integer, description: Absent if the statement only reads}
            transaction: {type: string, description: The token to send with the transaction's next statement}
            files-read: {type: integer}
            bytes-read: {type: integer}
        error:
          type: object
          required: [message, type, code]
          properties:
            message: {type: string}
            type: {type: string}
            code: {type: integer}
            transaction: {type: string, description: 'The token to go on with, if the statement had begun to read'}
    ListedPins:
      type: object
      required: [pins]
      properties:
        pins:
          type: array
          items:
            type: object
            required: [pin-id, kind, table-uuid, snapshot-id, expires-at-ms]
            properties:
              pin-id: {type: string}
              kind: {enum: [pin, hold]}
              table-uuid: {type: string}
              table: {type: string, description: Its dotted name; absent once it has been dropped}
              snapshot-id: {type: integer}
              expires-at-ms: {type: integer}
        next-page-token: {type: string}
    Queries:
      type: object
      required: [queries]
      properties:
        queries: {type: array, items: {$ref: '#/components/schemas/Query'}}
        next-page-token: {type: string}
    QueryRows:
      type: object
      required: [columns, rows]
      properties:
        columns:
          type: array
          items: {type: object, required: [name, type], properties: {name: {type: string}, type: {type: string}}}
        rows: {type: array, items: {type: array}}
        next-page-token: {type: string}
    Error:
      type: object
      required: [error]
      additionalProperties: false
      properties:
        error: {$ref: '#/components/schemas/ErrorDetail'}
    ErrorDetail:
      type: object
      required: [message, type, code]
      additionalProperties: false
      properties:
        message: {type: string}
        type: {type: string}
        code: {type: integer}
    IcebergBody:
      type: object
      description: As Iceberg's specification defines it
    TokenForm:
      type: object
      required: [grant_type]
      properties:
        grant_type: {enum: [client_credentials, 'urn:ietf:params:oauth:grant-type:token-exchange']}
        client_id: {type: string}
        client_secret: {type: string}
        subject_token: {type: string, description: 'For an exchange, a token that has not expired'}
    Token:
      type: object
      required: [access_token, token_type, issued_token_type, expires_in]
      additionalProperties: false
      properties:
        access_token: {type: string}
        token_type: {const: bearer}
        issued_token_type: {type: string}
        expires_in: {type: integer}
    OauthError:
      type: object
      required: [error]
      additionalProperties: false
      properties:
        error: {type: [string, object]}
        error_description: {type: string}
    Config:
      type: object
      required: [defaults, overrides, endpoints, idempotency-key-lifetime]
      additionalProperties: false
      properties:
        defaults: {type: object, additionalProperties: {type: string}}
        overrides: {type: object, additionalProperties: {type: string}}
        endpoints: {type: array, items: {type: string}}
        idempotency-key-lifetime: {type: string}
    Namespace:
      type: object
      required: [namespace]
      additionalProperties: false
      properties:
        namespace: {type: array, items: {type: string}}
        properties: {type: object, additionalProperties: {type: string}}
    Namespaces:
      type: object
      required: [namespaces]
      additionalProperties: false
      properties:
        namespaces: {type: array, items: {type: array, items: {type: string}}}
        next-page-token: {type: string}
    PropertyChange:
      type: object
      additionalProperties: false
      properties:
        updates: {type: object, additionalProperties: {type: string}}
        removals: {type: array, items: {type: string}}
    PropertyReport:
      type: object
      required: [updated, removed, missing]
      additionalProperties: false
      properties:
        updated: {type: array, items: {type: string}}
        removed: {type: array, items: {type: string}}
        missing: {type: array, items: {type: string}}
    Identifier:
      type: object
      required: [namespace, name]
      additionalProperties: false
      properties:
        namespace: {type: array, items: {type: string}}
        name: {type: string}
    Identifiers:
      type: object
      required: [identifiers]
      additionalProperties: false
      properties:
        identifiers: {type: array, items: {$ref: '#/components/schemas/Identifier'}}
        next-page-token: {type: string}
    Rename:
      type: object
      required: [source, destination]
      additionalProperties: false
      properties:
        source: {$ref: '#/components/schemas/Identifier'}
        destination: {$ref: '#/components/schemas/Identifier'}
    Credential:
      type: object
      description: Its config holds the properties of an Iceberg FileIO, and the URLs of the answering node and of every store node in tallyhouse.s3-endpoints
      required: [prefix, config]
      additionalProperties: false
      properties:
        prefix: {type: string}
        config: {type: object, additionalProperties: {type: string}}
    Credentials:
      type: object
      required: [storage-credentials]
      additionalProperties: false
      properties:
        storage-credentials: {type: array, items: {$ref: '#/components/schemas/Credential'}}
    Commit:
      type: object
      required: [table-uuid, operation]
      additionalProperties: false
      properties:
        table-uuid: {type: string}
        operation: {enum: [append, overwrite, delete, replace]}
        add-files: {type: array, items: {$ref: '#/components/schemas/File'}}
        remove-files: {type: array, items: {type: string}}
        base-snapshot-id: {type: integer}
        read-snapshot-id: {type: integer}
        unedited-since: {type: integer, description: It lands only if nothing but blind appends and replaces followed this snapshot}
        keeps-row-numbers: {type: boolean, description: Each row that it copies stores its _last_updated_sequence_number}
        unimported-since: {type: integer, description: It lands only if no commit that had this field followed this snapshot}
        schema-id: {type: integer, description: 'If given, it must be the current one'}
        summary: {type: object, additionalProperties: {type: string}}
        hex-bounds: {type: boolean, description: 'If true, all bounds are in hex, also those that could be read as typed values'}
    Committed:
      type: object
      required: [snapshot-id]
      additionalProperties: false
      properties:
        snapshot-id: {type: integer}
    File:
      type: object
      description: Iceberg's ContentFile. A commit may give bounds as typed values or in hex. A listing gives hex.
      required: [content, file-path, file-format, spec-id, partition, record-count, file-size-in-bytes]
      additionalProperties: false
      properties:
        content: {enum: [data, position-deletes, equality-deletes]}
        file-path: {type: string}
        file-format: {enum: [parquet, avro, orc]}
        spec-id: {type: integer}
        partition: {type: array, description: 'One typed value for each field of the spec'}
        partition-key: {type: string, description: 'Only in a listing, where a source column of the spec has been dropped and its value is null. Equal for the files of one partition'}
        record-count: {type: integer}
        file-size-in-bytes: {type: integer}
        data-sequence-number: {type: integer, description: 'Always in a listing. In a commit, only a replace may give it'}
        upload-receipt: {type: string, description: 'Only in a commit, and optional: the Tallyhouse-Upload-Receipt header of the reply to the upload. It spares a look-up in the store'}
        column-sizes: {$ref: '#/components/schemas/ColumnMap'}
        value-counts: {$ref: '#/components/schemas/ColumnMap'}
        null-value-counts: {$ref: '#/components/schemas/ColumnMap'}
        nan-value-counts: {$ref: '#/components/schemas/ColumnMap'}
        lower-bounds: {$ref: '#/components/schemas/ColumnMap'}
        upper-bounds: {$ref: '#/components/schemas/ColumnMap'}
        split-offsets: {type: array, items: {type: integer}}
        equality-ids: {type: array, items: {type: integer}}
        sort-order-id: {type: integer}
        key-metadata: {type: string}
        referenced-data-file: {type: string}
    ColumnMap:
      type: object
      description: Field ids, and a value for each
      required: [keys, values]
      additionalProperties: false
      properties:
        keys: {type: array, items: {type: integer}}
        values: {type: array}
    Appended:
      type: object
      required: [snapshot-id, rows]
      properties:
        snapshot-id: {type: integer, format: int64}
        rows: {type: integer, format: int64}
        duplicates: {type: integer, format: int64, description: 'Events that were dropped because their ids had landed, if the table has dedupe.key'}
        truncated-times: {type: integer, format: int64, description: "Events' times that were cut to the microsecond, if any"}
        replaced-texts: {type: integer, format: int64, description: "Events' texts in which half a character became U+FFFD, if any"}
        rejected:
          type: array
          description: With on-error=skip, the events that were left out
          items:
            type: object
            required: [line, index, message]
            properties:
              line: {type: integer, format: int64, description: "Where the event starts, from 1"}
              index: {type: integer, format: int64, description: "Among the request's events, from 0"}
              message: {type: string}
    Head:
      type: object
      required: [table-uuid, location, shard, snapshot-id, total-records, total-files-size, total-data-files, total-delete-files, oldest-snapshot-id, schema, partition-spec]
      additionalProperties: false
      properties:
        table-uuid: {type: string}
        location: {type: string}
        shard: {type: integer}
        snapshot-id: {type: integer}
        total-records: {type: integer}
        total-files-size: {type: integer}
        total-data-files: {type: integer}
        total-delete-files: {type: integer}
        offsets: {type: string, description: 'How far it has consumed other tables, as UUID=SNAPSHOT with commas between'}
        skipped-snapshot-ids:
          description: Present once the catalog has been rebuilt from an older copy. The first and last of each run of ids that no snapshot has
          type: array
          items: {type: array, items: {type: integer}, minItems: 2, maxItems: 2}
        oldest-snapshot-id: {type: integer}
        schema: {$ref: '#/components/schemas/IcebergBody'}
        partition-spec: {$ref: '#/components/schemas/IcebergBody'}
    Statistics:
      type: object
      required: [snapshot-id, total-records, total-files-size, total-data-files, total-delete-files, columns]
      additionalProperties: false
      properties:
        snapshot-id: {type: integer}
        total-records: {type: integer}
        total-files-size: {type: integer}
        total-data-files: {type: integer}
        total-delete-files: {type: integer}
        columns: {type: array, items: {$ref: '#/components/schemas/Column'}}
    Column:
      type: object
      description: Bounds hold every live data file, and are absent for a UUID or if a file gave none. They narrow a little after rows are removed.
      required: [field-id, name]
      additionalProperties: false
      properties:
        field-id: {type: integer}
        name: {type: string}
        null-count: {type: integer, description: 'Absent unless every live data file gave one, for a float in a struct, and for a short while after a large TRUNCATE'}
        lower-bound: {description: A typed value}
        upper-bound: {description: A typed value}
    Snapshot:
      type: object
      required: [snapshot-id, timestamp-ms, operation, schema-id, summary]
      additionalProperties: false
      properties:
        snapshot-id: {type: integer}
        timestamp-ms: {type: integer}
        actor: {type: string, description: The credential or person that made it}
        operation: {type: string}
        schema-id: {type: integer}
        summary: {type: object, additionalProperties: {type: string}}
    Snapshots:
      type: object
      required: [snapshots]
      additionalProperties: false
      properties:
        snapshots: {type: array, items: {$ref: '#/components/schemas/Snapshot'}}
        next-page-token: {type: string}
    Files:
      type: object
      description: The schema is the table's current one, or the snapshot's own if the columns have been replaced since.
      required: [snapshot-id, schema, partition-specs, data-files, delete-files]
      additionalProperties: false
      properties:
        snapshot-id: {type: integer}
        schema: {$ref: '#/components/schemas/IcebergBody'}
        partition-specs: {type: array, items: {$ref: '#/components/schemas/IcebergBody'}}
        data-files: {type: array, items: {$ref: '#/components/schemas/File'}}
        delete-files: {type: array, items: {$ref: '#/components/schemas/File'}}
        next-page-token: {type: string}
    Tag:
      type: object
      required: [name, snapshot-id]
      additionalProperties: false
      properties:
        name: {type: string}
        snapshot-id: {type: integer}
    Tags:
      type: object
      required: [tags]
      additionalProperties: false
      properties:
        tags: {type: array, items: {$ref: '#/components/schemas/Tag'}}
    Lease:
      type: object
      additionalProperties: false
      properties:
        lease-seconds: {type: integer, description: 'By default 600'}
        with-layout: {type: boolean, description: 'Also give the schema, spec, location and properties'}
    PinRequest:
      type: object
      additionalProperties: false
      properties:
        lease-seconds: {type: integer, description: 'By default 600'}
        snapshot-id: {type: integer}
        timestamp-ms: {type: integer}
        tag: {type: string}
        dropped: {type: boolean, description: 'Pins the last table that was dropped under this name, or the one with table-uuid. It needs the right to write'}
        pause-writers-ms: {type: integer, minimum: 0, maximum: 30000, description: 'With reserve, how long commits other than a replacement or a restore wait'}
        reserve: {type: boolean, description: 'Refuse any replace of the head''s files until the pin ends'}
        with-layout: {type: boolean, description: 'Also give the schema, spec, location and properties'}
    Pin:
      type: object
      description: Its credentials only read, and last ten minutes longer than its lease.
      required: [pin-id, table-uuid, snapshot-id, expires-at-ms, storage-credentials]
      additionalProperties: false
      properties:
        pin-id: {type: string}
        table-uuid: {type: string}
        snapshot-id: {type: integer}
        expires-at-ms: {type: integer}
        max-lease-seconds: {type: integer}
        schema: {type: object, description: 'The table''s when its head was pinned, or else the snapshot''s own'}
        offsets: {type: string, description: "The snapshot's, as in a head"}
        total-records: {type: integer, format: int64}
        name-history: {type: string, description: 'The names that its columns have had, in a form that only Tallyhouse reads'}
        partition-spec: {type: object}
        location: {type: string}
        properties: {type: object, additionalProperties: {type: string}}
        storage-credentials: {type: array, items: {$ref: '#/components/schemas/Credential'}}
    NewTenant:
      type: object
      required: [name]
      additionalProperties: false
      properties:
        name: {type: string, pattern: '^[A-Za-z0-9][A-Za-z0-9._-]{0,62}$'}
    Enrolment:
      type: object
      required: [name, client-id, client-secret]
      additionalProperties: false
      properties:
        name: {type: string}
        client-id: {type: string}
        client-secret: {type: string}
    Tenant:
      type: object
      required: [name, state]
      additionalProperties: false
      properties:
        name: {type: string}
        state: {enum: [creating, active, suspended, deleting]}
    NewCredential:
      type: object
      required: [credential, role]
      additionalProperties: false
      properties:
        credential: {type: string, description: 'Its name: up to 63 letters, digits, dots, dashes and underscores'}
        role: {enum: [read, write, admin]}
        grants: {type: array, minItems: 1, items: {type: string}, description: 'Narrows the role, as in `read:marts`, `append:app.events` or `write:staging`'}
        expires-at-ms: {type: integer}
    CredentialTerms:
      type: object
      description: What is left out stays. A new role or grants end its tokens within a minute
      additionalProperties: false
      properties:
        role: {enum: [read, write, admin]}
        grants: {type: array, minItems: 1, items: {type: string}}
        whole-tenant: {type: boolean, description: Removes its grants}
        expires-at-ms: {type: integer, description: Zero for never}
    Trust:
      type: object
      required: [issuer, audience, groups]
      additionalProperties: false
      properties:
        issuer: {type: string}
        audience: {type: string}
        groups: {type: object, description: 'For each, one role or some grants', additionalProperties: {type: array, items: {type: string}}}
    Rotation:
      type: object
      additionalProperties: false
      properties:
        overlap-seconds: {type: integer, default: 3600, maximum: 604800, description: How long the old secret goes on working}
    TenantCredential:
      type: object
      required: [credential, role, client-id, secret-made-at-ms]
      properties:
        credential: {type: string}
        role: {enum: [read, write, admin]}
        grants: {type: array, items: {type: string}, description: Absent if the role covers the whole tenant}
        client-id: {type: string}
        secret-made-at-ms: {type: integer}
        previous-secret-ends-at-ms: {type: integer}
        expires-at-ms: {type: integer}
        trust: {$ref: '#/components/schemas/Trust'}
    CredentialList:
      type: object
      required: [credentials]
      additionalProperties: false
      properties:
        credentials: {type: array, items: {$ref: '#/components/schemas/TenantCredential', unevaluatedProperties: false}}
    CredentialSecret:
      $ref: '#/components/schemas/TenantCredential'
      required: [name, client-secret]
      unevaluatedProperties: false
      properties:
        name: {type: string, description: The tenant's}
        client-secret: {type: string}
    AuditLog:
      type: object
      required: [entries]
      additionalProperties: false
      properties:
        next-page-token: {type: string}
        entries:
          type: array
          items:
            type: object
            required: [sequence, time-ms, actor, action, subject, detail, outcome]
            additionalProperties: false
            properties:
              sequence: {type: integer}
              time-ms: {type: integer}
              actor: {type: string}
              action: {type: string}
              subject: {type: string}
              detail: {type: string}
              outcome: {enum: [done, refused, unknown]}
    Tenants:
      type: object
      required: [tenants]
      additionalProperties: false
      properties:
        tenants: {type: array, items: {$ref: '#/components/schemas/Tenant'}}
        next-page-token: {type: string}
    Retention:
      type: object
      description: Zero means the default. A table's own properties win.
      additionalProperties: false
      properties:
        max-snapshot-age-ms: {type: integer}
        min-snapshots-to-keep: {type: integer}
        max-snapshots-to-keep: {type: integer}
    ByLimit:
      type: object
      propertyNames: {enum: [commits, large-commits, ddl, reads, pins, tokens, bytes, connections, tables, queries, open-queries, pins-per-shard, stored-bytes, cpu-seconds-per-day]}
      additionalProperties: {type: integer, minimum: 0}
    Metering:
      type: object
      required: [usage]
      additionalProperties: false
      properties:
        usage:
          type: array
          description: Each tenant's lines are together and in order of time. One with nothing used or stored is left out
          items:
            type: object
            required: [tenant, tenant-id, hour, stored-bytes, stored-byte-hours, events, ingested-bytes, commits, queries, cpu-seconds, bytes-read]
            additionalProperties: false
            properties:
              tenant: {type: string}
              tenant-id: {type: integer, description: Tells a deleted tenant from a later one of its name}
              hour: {type: string, description: The first that the line covers}
              stored-bytes: {type: integer, description: The size of the live files at the end of the last hour}
              stored-byte-hours: {type: integer, description: The sum of that size over the hours}
              events: {type: integer, description: The rows that appends added}
              ingested-bytes: {type: integer, description: The size of their files}
              commits: {type: integer}
              queries: {type: integer}
              cpu-seconds: {type: number}
              bytes-read: {type: integer}
        next-page-token: {type: string}
    Limits:
      type: object
      required: [limits, set]
      additionalProperties: false
      properties:
        limits: {$ref: '#/components/schemas/ByLimit', description: Those in force}
        set: {$ref: '#/components/schemas/ByLimit', description: Those that an operator has set}
        pool: {type: string}
    Usage:
      type: object
      required: [limits, used, refused, slowdown, recent-refusals]
      additionalProperties: false
      properties:
        limits: {$ref: '#/components/schemas/ByLimit'}
        used: {$ref: '#/components/schemas/ByLimit', description: Totals since this node started; connections and tables now}
        refused: {type: integer, description: Requests that were told to try again later}
        recent-refusals:
          type: array
          description: Newest first. Each is the latest of the requests that failed with one status and cause
          items:
            type: object
            required: [request-id, at-ms, request, status, cause, count]
            additionalProperties: false
            properties:
              request-id: {type: string, description: The reply's X-Request-Id or x-amz-request-id}
              at-ms: {type: integer}
              request: {type: string, description: Its method and path}
              status: {type: integer}
              cause: {type: string}
              count: {type: integer}
        counted-since-ms: {type: integer, description: When the answering node started. Compare only totals that have the same}
        slowdown: {type: integer, description: What a maintenance backlog divides the limits on commits by}
    Cluster:
      type: object
      required: [map-version, settled, moving-placement-groups, stopped, nodes, root, shards]
      additionalProperties: false
      properties:
        map-version: {type: integer}
        settled: {type: boolean, description: 'Nothing is moving or about to, and every node is fit, drained or given up for dead'}
        moving-placement-groups: {type: integer}
        stopped: {type: array, items: {type: string}, description: 'Why parts do not serve and what to do, in one paragraph for each reason'}
        nodes: {type: array, items: {$ref: '#/components/schemas/Node'}}
        root: {$ref: '#/components/schemas/Group'}
        shards: {type: array, items: {$ref: '#/components/schemas/Group'}}
    Node:
      type: object
      required: [id, url, s3-url, zone, state, roles, reachable, silent-seconds, awaited, last-copies, placement-groups, queries, figures]
      additionalProperties: false
      properties:
        id: {type: string}
        url: {type: string}
        s3-url: {type: string}
        zone: {type: [string, 'null']}
        pool: {type: [string, 'null']}
        state: {enum: [active, held, draining, drained, leaving]}
        roles: {type: array, items: {type: string}}
        reachable: {type: boolean}
        silent-seconds: {type: integer}
        awaited: {type: boolean, description: 'It is silent, and is not rebuilt on other nodes, because it is held or its whole zone is silent'}
        last-copies: {type: boolean, description: 'It is silent, and may have files that a rebuild or a vouch went on without'}
        placement-groups: {type: integer}
        queries: {type: integer}
        figures:
          description: Sizes and backlogs, by the names of their metrics, and counts of commits. Empty while the node is silent
          type: object
          additionalProperties: {type: number}
    Rebuild:
      type: object
      required: [parts]
      additionalProperties: false
      properties:
        parts:
          type: array
          items:
            type: object
            required: [part, sources, last-write-ms, unheard]
            additionalProperties: false
            properties:
              part: {type: string, description: '`root`, `shard N` or `store`'}
              sources: {type: array, items: {type: string}, description: The nodes that have the best copy}
              last-write-ms: {type: integer, description: Of the newest write in that copy. Later ones are lost}
              unheard: {type: array, items: {type: string}, description: Nodes that did not answer and may have a better copy}
    NewNode:
      type: object
      required: [id, url, s3-url, peer-address]
      additionalProperties: false
      properties:
        id: {type: string}
        url: {type: string}
        s3-url: {type: string}
        peer-address: {type: string}
        roles: {type: array, items: {enum: [catalog, store, worker]}, description: All three by default}
        zone: {type: string}
        replaces: {type: string, description: A node to remove}
    Group:
      type: object
      required: [id, leader, replicas, out, moving-to, healthy, lag-entries, commands-per-second]
      additionalProperties: false
      properties:
        id: {type: integer}
        leader: {type: [string, 'null']}
        replicas: {type: array, items: {type: string}}
        out: {type: array, items: {type: string}, description: Replicas that have no vote until they are back and have caught up}
        moving-to: {type: array, items: {type: string}, description: Empty unless the group is moving}
        lag-entries:
          description: By follower, how many committed entries it is not known to have
          type: object
          additionalProperties: {type: integer}
        commands-per-second: {type: integer, description: Averaged over about two minutes}
        split-from: {type: integer, description: The shard from which a split has made this one}
        filling: {type: boolean, description: It is still copying its tables from that shard}
        healthy: {type: boolean}
    Digests:
      type: object
      required: [group, index, agree, digests, unheard]
      properties:
        group: {type: integer}
        index: {type: integer, format: int64}
        agree: {type: boolean}
        digests: {type: object, description: By node, additionalProperties: {type: string}}
        unheard: {type: object, description: 'By node, why its replica was not compared', additionalProperties: {type: string}}
        next-page-token: {type: string}
    Upgrade:
      type: object
      required: [level, newest-level, nodes, blockers]
      properties:
        level: {type: integer, description: The active level}
        newest-level: {type: integer, description: The level that finalizing makes active}
        nodes:
          type: array
          items:
            type: object
            description: A node that does not answer has only its id
            required: [id]
            properties:
              id: {type: string}
              release: {type: string}
              highest-level: {type: integer}
              directory-level: {type: integer, description: The node can go back only to a release that can follow this level}
        blockers: {type: array, items: {type: string}}
    Audit:
      type: object
      required: [tables, snapshots, objects, unswept-objects, problem-count, problems, next-page-token]
      additionalProperties: false
      properties:
        tables: {type: integer}
        snapshots: {type: integer}
        objects: {type: integer}
        unswept-objects: {type: integer}
        problem-count: {type: integer}
        problems: {type: array, items: {$ref: '#/components/schemas/Problem'}}
        next-page-token: {type: [string, 'null']}
    Problem:
      type: object
      required: [kind, subject, detail]
      additionalProperties: false
      properties:
        kind: {type: string}
        subject: {type: string}
        detail: {type: string}
    Health:
      type: object
      required: [status]
      additionalProperties: false
      properties:
        status: {const: ready}

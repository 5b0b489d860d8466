openapi: 3.0.3
info:
  title: Gemlog HTTP API
  version: "1"
  description: The Durable Streams protocol with Gemlog's extensions. See http.md for examples.
servers:
  - url: http://127.0.0.1:7401
security:
  - bearerToken: []
  - {}
paths:
  /v1/stream/{name}:
    parameters:
      - $ref: "#/components/parameters/name"
      - $ref: "#/components/parameters/awareness"
    put:
      operationId: createLog
      summary: Create a log, or confirm that it has this media type, expiry and closure
      parameters:
        - $ref: "#/components/parameters/writerEpoch"
        - $ref: "#/components/parameters/writeId"
        - $ref: "#/components/parameters/streamClosed"
        - name: If-None-Match
          in: header
          description: Fail with 412 if the log exists.
          schema: { type: string, enum: ["*"] }
        - $ref: "#/components/parameters/retainEntries"
        - $ref: "#/components/parameters/retainSeconds"
        - $ref: "#/components/parameters/snapshotted"
        - name: Stream-TTL
          in: header
          description: Delete the log after this many seconds without a write, a GET or an open live read.
          schema: { $ref: "#/components/schemas/Number" }
        - name: Stream-Expires-At
          in: header
          description: Delete the log at this time. Excludes Stream-TTL.
          schema: { type: string, format: date-time }
        - name: Stream-Forked-From
          in: header
          description: Create the log as a copy of the one at this path. Needs read on it. See forks.md.
          schema: { type: string, example: /v1/stream/doc/7 }
        - name: Stream-Fork-Offset
          in: header
          description: Copy the entries up to this offset. The default is the source's end.
          schema: { type: string }
        - name: Stream-Fork-Sub-Offset
          in: header
          description: Also copy this many further JSON messages, or bytes of the next entry.
          schema: { $ref: "#/components/schemas/Number" }
      requestBody: { $ref: "#/components/requestBodies/Entries" }
      responses:
        "200": { $ref: "#/components/responses/Written" }
        "201": { $ref: "#/components/responses/Written" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: appendToLog
      summary: Append atomically, close the log, or both
      description: >-
        The status is 204, except that new entries from a producer get 200.
        The three producer headers must be given together. With them, a denial gets 401 instead of 403.
      parameters:
        - $ref: "#/components/parameters/writerEpoch"
        - $ref: "#/components/parameters/writeId"
        - $ref: "#/components/parameters/ifMatch"
        - $ref: "#/components/parameters/createdAfter"
        - $ref: "#/components/parameters/streamClosed"
        - $ref: "#/components/parameters/snapshotted"
        - $ref: "#/components/parameters/absent"
        - name: format
          in: query
          description: The body has up to 10,000 entries, each after its length in 4 big-endian bytes.
          schema: { type: string, enum: [length-prefixed] }
        - name: Stream-Seq
          in: header
          description: Must sort bytewise above the log's previous value.
          schema: { type: string }
        - name: Producer-Id
          in: header
          schema: { type: string, minLength: 1, maxLength: 1600 }
        - name: Producer-Epoch
          in: header
          description: >-
            A higher epoch starts at sequence 0, and fences the lower ones of the same Producer-Id
            and token subject. It does not fence a writer with another subject.
          schema: { $ref: "#/components/schemas/Number" }
        - name: Producer-Seq
          in: header
          description: Counts the requests of an epoch from 0. A repeated one stores nothing.
          schema: { $ref: "#/components/schemas/Number" }
        - name: Gemlog-Announced-Bytes
          in: header
          description: |
            The body size of the producer's next append. An empty append that would create the log
            is refused unless that fits the quotas too.
          schema: { $ref: "#/components/schemas/Number" }
      requestBody: { $ref: "#/components/requestBodies/Entries" }
      responses:
        "200": { $ref: "#/components/responses/Written" }
        "204": { $ref: "#/components/responses/Written" }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: readLog
      summary: Read entries, wait for them, or stream them
      parameters:
        - name: offset
          in: query
          description: >-
            Read after this offset or entry number. -1, the default, is the start, and now is the
            end. A position beyond the end is refused. A live read needs offset, last or since.
          schema: { type: string }
        - name: last
          in: query
          description: Only the last N entries within the other bounds. Excludes offset.
          schema: { type: integer, minimum: 0, maximum: 10000 }
        - name: before
          in: query
          description: >-
            End at this offset or entry number, which includes that entry, or at now. A position
            beyond the end is refused. Not in a live read.
          schema: { type: string }
        - name: since
          in: query
          description: Start at the first entry stamped at or after this time, in Unix milliseconds.
          schema: { type: integer, minimum: 0 }
        - name: until
          in: query
          description: End before the first entry stamped at or after this time. Not in a live read.
          schema: { type: integer, minimum: 0 }
        - name: limit
          in: query
          description: Only the first N of the selected entries. At least 1 in a long-poll, and not in SSE.
          schema: { type: integer, minimum: 0 }
        - name: paged
          in: query
          description: >-
            End the response at 1 MiB or 10,000 entries. The default is true only for format=entries
            without limit, last, before or until. A live read is always paged.
          schema: { type: boolean }
        - name: live
          in: query
          schema: { type: string, enum: [long-poll, sse] }
        - name: format
          in: query
          description: Return an array of Entry objects, whatever the log's type.
          schema: { type: string, enum: [entries] }
        - $ref: "#/components/parameters/absent"
        - name: cursor
          in: query
          description: The Stream-Cursor of the previous live response.
          schema: { type: string }
        - $ref: "#/components/parameters/createdAfter"
        - name: If-None-Match
          in: header
          schema: { type: string }
        - name: Last-Event-ID
          in: header
          description: Replaces offset in a live read.
          schema: { type: string }
      responses:
        "200":
          description: >-
            Consecutive entries, or server-sent events of the types data and control. A failure
            while entries are streamed aborts the response.
          headers: &readHeaders
            Gemlog-Created-After: { $ref: "#/components/headers/Gemlog-Created-After" }
            Stream-Next-Offset: { $ref: "#/components/headers/Stream-Next-Offset" }
            Stream-Closed: { $ref: "#/components/headers/Stream-Closed" }
            Gemlog-First-Entry: { $ref: "#/components/headers/EntryNumber" }
            Gemlog-Last-Entry: { $ref: "#/components/headers/EntryNumber" }
            Stream-Up-To-Date:
              description: Present at the end of the log, or if the requested range is empty.
              schema: { type: boolean }
            Gemlog-Previous-Offset:
              description: With last, the offset before these entries, if the log retains earlier ones.
              schema: { type: string }
            Stream-Cursor:
              description: Present in a long-poll response.
              schema: { type: string }
            Stream-SSE-Data-Encoding:
              description: Present if the data events are base64.
              schema: { type: string, enum: [base64] }
            ETag:
              schema: { type: string }
          content:
            application/json:
              schema:
                type: array
                items:
                  anyOf:
                    - $ref: "#/components/schemas/Entry"
                    - description: A message of a JSON log.
            text/event-stream:
              schema: { type: string }
            "*/*":
              schema: { type: string, format: binary }
        "204":
          description: The long-poll timed out, or the log is closed at this offset.
          headers: *readHeaders
        "304":
          description: If-None-Match has the current ETag.
        default: { $ref: "#/components/responses/Error" }
    head:
      operationId: describeLog
      summary: Get the type, the end, the retained range and the expiry
      parameters:
        - $ref: "#/components/parameters/createdAfter"
      responses:
        "200":
          description: The log exists.
          headers:
            Gemlog-Created-After: { $ref: "#/components/headers/Gemlog-Created-After" }
            Stream-Next-Offset: { $ref: "#/components/headers/Stream-Next-Offset" }
            Stream-Closed: { $ref: "#/components/headers/Stream-Closed" }
            Gemlog-First-Entry: { $ref: "#/components/headers/EntryNumber" }
            Gemlog-Last-Entry: { $ref: "#/components/headers/EntryNumber" }
            Stream-TTL:
              schema: { $ref: "#/components/schemas/Number" }
            Stream-Expires-At:
              schema: { type: string, format: date-time }
            ETag:
              description: The value for If-Match.
              schema: { type: string }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: deleteLog
      summary: Delete a log, whose entry numbers are never reused
      parameters:
        - $ref: "#/components/parameters/writerEpoch"
        - $ref: "#/components/parameters/writeId"
        - $ref: "#/components/parameters/ifMatch"
        - $ref: "#/components/parameters/createdAfter"
      responses:
        "204": { description: The log is deleted. }
        default: { $ref: "#/components/responses/Error" }
  /v1/trim/{name}:
    post:
      operationId: trimLog
      summary: Remove the entries below a number
      parameters:
        - $ref: "#/components/parameters/writerEpoch"
        - $ref: "#/components/parameters/writeId"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/ifMatch"
        - $ref: "#/components/parameters/createdAfter"
        - $ref: "#/components/parameters/awareness"
        - name: before
          in: query
          required: true
          schema: { $ref: "#/components/schemas/Number" }
      responses:
        "204": { description: The entries are removed. }
        default: { $ref: "#/components/responses/Error" }
  /v1/fence/{name}:
    post:
      operationId: fenceLog
      summary: Issue a writer epoch, without which every later write to the name gets 412
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/writeId"
        - name: claim
          in: query
          description: The epoch to issue, which makes a repetition harmless. Start with 0. Unless it raises the epoch, the request gets 412 version-changed, with the next claim in Gemlog-Next-Writer-Epoch.
          schema: { $ref: "#/components/schemas/Number" }
      responses:
        "204":
          description: The fence is durable.
          headers:
            Gemlog-Writer-Epoch:
              description: Higher than every earlier one of this name.
              schema: { $ref: "#/components/schemas/Number" }
        default: { $ref: "#/components/responses/Error" }
  /v1/revision/{name}:
    get:
      operationId: getRevision
      summary: Read the revision of a log's snapshots and retention, with append or manage
      parameters:
        - $ref: "#/components/parameters/name"
      responses:
        "204":
          description: It rises with each discarded snapshot, and each change of the retention that names it.
          headers:
            Gemlog-Created-After: { $ref: "#/components/headers/Gemlog-Created-After" }
            Gemlog-Revision:
              description: 0 for a new or absent log.
              schema: { $ref: "#/components/schemas/Number" }
        default: { $ref: "#/components/responses/Error" }
  /v1/retention/{name}:
    put:
      operationId: setRetention
      summary: Change the given limits of an existing log
      parameters:
        - $ref: "#/components/parameters/writerEpoch"
        - $ref: "#/components/parameters/writeId"
        - $ref: "#/components/parameters/revision"
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/ifMatch"
        - $ref: "#/components/parameters/createdAfter"
        - $ref: "#/components/parameters/retainEntries"
        - $ref: "#/components/parameters/retainSeconds"
        - $ref: "#/components/parameters/snapshotted"
      responses:
        "204": { description: The retention is durable. }
        default: { $ref: "#/components/responses/Error" }
  /v1/snapshot/{name}:
    parameters:
      - $ref: "#/components/parameters/name"
      - $ref: "#/components/parameters/createdAfter"
      - name: name
        in: query
        description: A named version, of up to 256 bytes. Without it, the request concerns the unnamed snapshots.
        schema: { type: string }
      - name: at
        in: query
        description: The offset or the number of the last entry that the snapshot stands for. PUT needs it, and the default is the latest.
        schema: { type: string }
    put:
      operationId: putSnapshot
      summary: Store a version, or replace the unnamed snapshot at a lower offset
      parameters:
        - $ref: "#/components/parameters/revision"
        - $ref: "#/components/parameters/writerEpoch"
        - $ref: "#/components/parameters/writeId"
        - name: confirm
          in: query
          description: Lets retention trim through this unnamed snapshot. It needs manage.
          schema: { type: boolean, enum: [true] }
      requestBody:
        description: Up to 10 MiB.
        content:
          "*/*":
            schema: { type: string, format: binary }
      responses:
        "204": { description: The snapshot is durable. }
        default: { $ref: "#/components/responses/Error" }
    get:
      operationId: getSnapshot
      summary: Read a snapshot
      parameters:
        - $ref: "#/components/parameters/survivingSnapshots"
      responses:
        "200":
          description: The bytes as they were stored.
          headers:
            Stream-Next-Offset: { $ref: "#/components/headers/Stream-Next-Offset" }
            Gemlog-Created-After: { $ref: "#/components/headers/Gemlog-Created-After" }
            Gemlog-Snapshot-Timestamp:
              description: When it was stored, in Unix milliseconds.
              schema: { $ref: "#/components/schemas/Number" }
            Gemlog-Snapshot-Confirmed:
              description: Present if it is confirmed.
              schema: { type: boolean }
          content:
            application/octet-stream:
              schema: { type: string, format: binary }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: discardSnapshot
      summary: Remove a snapshot. Give name or at, so that a repetition removes no other
      parameters:
        - $ref: "#/components/parameters/revision"
        - $ref: "#/components/parameters/writerEpoch"
        - $ref: "#/components/parameters/writeId"
      responses:
        "204": { description: The snapshot is removed. }
        default: { $ref: "#/components/responses/Error" }
  /v1/snapshots/{name}:
    get:
      operationId: listSnapshots
      summary: List the snapshots and versions of a log, by offset
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/createdAfter"
        - $ref: "#/components/parameters/survivingSnapshots"
      responses:
        "200":
          description: The snapshots, without their bytes.
          headers:
            Gemlog-First-Retained: { $ref: "#/components/headers/EntryNumber" }
            Gemlog-Log-Start:
              description: Whether the first retained entry is the first of the content. See snapshots.md.
              schema: { type: string, enum: [start, trimmed, unknown] }
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [offset, entryNumber, sizeBytes, timestampMillis, confirmed]
                  properties:
                    name: { type: string }
                    offset: { type: string }
                    entryNumber: { $ref: "#/components/schemas/Number" }
                    sizeBytes: { type: integer }
                    timestampMillis: { $ref: "#/components/schemas/Number" }
                    confirmed: { type: boolean }
        default: { $ref: "#/components/responses/Error" }
  /v1/streams:
    get:
      operationId: listLogs
      summary: List the names with a prefix, sorted. The listing is not atomic
      parameters:
        - name: prefix
          in: query
          schema: { type: string, default: "" }
        - name: after
          in: query
          description: Only names that follow this one in the order of their UTF-8 bytes.
          schema: { type: string, default: "" }
        - name: limit
          in: query
          description: The size of a page. Without it, all names are streamed.
          schema: { type: integer, minimum: 1, maximum: 10000 }
        - name: surviving
          in: query
          description: Accepts a listing that may lack the lost logs of a sealed shard, instead of 423.
          schema: { type: boolean, default: false }
      responses:
        "200":
          description: The names. A failure while they are streamed aborts the response.
          headers:
            Link:
              description: The next page, as rel="next", unless this is the last.
              schema: { type: string }
          content:
            application/json:
              schema: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Error" }
  /v1/changes:
    parameters:
      - name: prefix
        in: query
        schema: { type: string, default: "" }
      - name: partition
        in: query
        description: Only part I, counted from 0, of N parts of the logs, as I/N.
        schema: { type: string, pattern: "^[0-9]+/[0-9]+$", default: 0/1 }
      - name: limit
        in: query
        description: The most changes in a page.
        schema: { type: integer, minimum: 1, maximum: 10000, default: 10000 }
      - name: live
        in: query
        description: Sends one event for each page, as the changes commit.
        schema: { type: string, enum: [sse] }
      - name: Last-Event-ID
        in: header
        description: With live=sse, it replaces the cursor. The id "cursor-too-long" gets 400.
        schema: { type: string }
    get:
      operationId: readChanges
      summary: Read which logs under a prefix have changed, as changes.md specifies
      parameters:
        - name: cursor
          in: query
          description: That of the previous page, or "now". Without one, the feed begins with the existing logs.
          schema: { type: string }
      responses:
        "200": { $ref: "#/components/responses/Changes" }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: readChangesAfterLongCursor
      summary: The same, with the cursor as the body
      requestBody:
        content:
          text/plain:
            schema: { type: string, maxLength: 4194304 }
      responses:
        "200": { $ref: "#/components/responses/Changes" }
        default: { $ref: "#/components/responses/Error" }
  /v1/quota:
    parameters:
      - $ref: "#/components/parameters/tenantPrefix"
    get:
      operationId: getQuotaVersion
      summary: Read the version for a conditional change
      responses:
        "200":
          description: The field version.
          content:
            application/json:
              schema: { type: object }
        default: { $ref: "#/components/responses/Error" }
    put:
      operationId: setQuota
      summary: Replace all limits of a prefix
      parameters:
        - $ref: "#/components/parameters/quotaVersion"
        - $ref: "#/components/parameters/writeId"
        - { name: maxLogs, in: query, schema: { type: integer, minimum: 0 } }
        - { name: maxBytes, in: query, schema: { type: integer, minimum: 0 } }
        - name: bytesPerSecond
          in: query
          schema: { type: integer, minimum: 1 }
      responses:
        "200": { $ref: "#/components/responses/RuleChange" }
        default: { $ref: "#/components/responses/Error" }
    delete:
      operationId: removeQuota
      summary: Remove all limits of a prefix
      parameters:
        - $ref: "#/components/parameters/quotaVersion"
        - $ref: "#/components/parameters/writeId"
      responses:
        "200": { $ref: "#/components/responses/RuleChange" }
        default: { $ref: "#/components/responses/Error" }
  /v1/usage:
    get:
      operationId: getUsage
      summary: Measure the logs and bytes under a prefix
      parameters:
        - $ref: "#/components/parameters/tenantPrefix"
      responses:
        "200":
          description: The fields prefix, logCount, bytes and limits. See tenants.md.
          content:
            application/json:
              schema: { type: object }
        default: { $ref: "#/components/responses/Error" }
  /v1/revoke:
    get:
      operationId: getRevocationTime
      summary: Get the time up to which a revocation would now apply
      responses:
        "200":
          description: The field issuedBefore, in Unix milliseconds.
          content:
            application/json:
              schema: { type: object }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: revokeSubject
      summary: Invalidate the tokens of a subject that were issued until now
      parameters:
        - { name: subject, in: query, required: true, schema: { type: string } }
        - name: issuedBefore
          in: query
          description: That of a GET, so that a repeated or late request revokes no later token. The default is now.
          schema: { type: integer, format: int64 }
      responses:
        "200": { $ref: "#/components/responses/RuleChange" }
        default: { $ref: "#/components/responses/Error" }
  /v1/deletion:
    parameters:
      - $ref: "#/components/parameters/tenantPrefix"
    get:
      operationId: getDeletion
      summary: Show whether the prefix is being deleted
      responses:
        "200":
          description: The fields running and version.
          content:
            application/json:
              schema: { type: object }
        default: { $ref: "#/components/responses/Error" }
    post:
      operationId: deletePrefix
      summary: Delete every log under the prefix, or wait for the running deletion
      parameters:
        - $ref: "#/components/parameters/writeId"
        - name: version
          in: query
          description: That of a GET. If a deletion may have ended since, the request gets 412 with the code version-changed.
          schema: { type: string }
      responses:
        "202": { description: The servers continue to delete. }
        "204": { description: The prefix has no log. }
        default: { $ref: "#/components/responses/Error" }
  /v1/presence/{name}:
    post:
      operationId: joinPresence
      summary: Join a log's presence, only within the WebSocket, as presence.md specifies
      parameters:
        - $ref: "#/components/parameters/name"
        - $ref: "#/components/parameters/awareness"
      responses:
        "200": { description: A stream of chunks. }
        default: { $ref: "#/components/responses/Error" }
  /v1/socket:
    get:
      operationId: openSocket
      summary: Open a WebSocket that carries further requests, as http.md specifies
      security: []
      responses:
        "101": { description: The connection is now a WebSocket. }
        default: { $ref: "#/components/responses/Error" }
components:
  securitySchemes:
    bearerToken:
      type: http
      scheme: bearer
      description: Required by a node with TLS credentials.
  parameters:
    tenantPrefix:
      name: prefix
      in: query
      required: true
      schema: { type: string }
    awareness:
      name: awareness
      in: query
      description: Address the Yjs awareness log of this name instead of the document's log.
      schema: { type: string }
    name:
      name: name
      in: path
      required: true
      description: Up to 512 bytes of UTF-8. A slash may be literal or percent-encoded.
      schema: { type: string }
    absent:
      name: absent
      in: query
      description: Treat an absent log as an empty one of type application/octet-stream, which an append creates.
      schema: { type: string, enum: [empty] }
    ifMatch:
      name: If-Match
      in: header
      description: The offset or entry number at which the log must end, in double quotes, or an ETag.
      schema: { type: string }
    createdAfter:
      name: Gemlog-Created-After
      in: header
      description: Restricts the request to the log that reported this value, or 0. After its deletion, the request gets 410.
      schema: { $ref: "#/components/schemas/Number" }
    revision:
      name: Gemlog-Revision
      in: header
      description: That of GET /v1/revision. If the log has changed since, the request gets 412 version-changed, so a late repetition undoes nothing.
      schema: { $ref: "#/components/schemas/Number" }
    quotaVersion:
      name: version
      in: query
      description: That of a GET. If a rule of the prefix may have changed since, the request gets 412 version-changed.
      schema: { type: string }
    writeId:
      name: Gemlog-Write-Id
      in: header
      description: Makes the request take effect at most once, through any servers. If an earlier attempt has completed a write to a log, the response is 204 with Gemlog-Write-Result. See http.md#write-ids.
      schema: { type: string }
    writerEpoch:
      name: Gemlog-Writer-Epoch
      in: header
      description: The latest epoch of a fenced name.
      schema: { $ref: "#/components/schemas/Number" }
    retainEntries:
      name: Gemlog-Retain-Entries
      in: header
      description: Trim all but this many entries. It needs manage, and HEAD returns it.
      schema: { type: string, pattern: "^([1-9][0-9]*|none)$" }
    retainSeconds:
      name: Gemlog-Retain-Seconds
      in: header
      description: Trim the entries that are older than this. It needs manage, and HEAD returns it.
      schema: { type: string, pattern: "^([1-9][0-9]*|none)$" }
    snapshotted:
      name: Gemlog-Snapshotted
      in: header
      description: From now on, retention trims the log only through a confirmed snapshot.
      schema: { type: boolean }
    survivingSnapshots:
      name: surviving
      in: query
      description: Accepts what has survived of a sealed log, instead of 423.
      schema: { type: boolean, enum: [true] }
    streamClosed:
      name: Stream-Closed
      in: header
      description: Close the log after the entries of this request.
      schema: { type: boolean }
  headers:
    Stream-Next-Offset:
      description: >-
        The position after the entries written or returned. A producer's duplicate gets that of
        its original, if that is among its last five appends, and else its If-Match or none.
      schema: { type: string, example: "0000000000000000_0000000000000002" }
    Stream-Closed:
      description: Present if the log is closed.
      schema: { type: boolean }
    Gemlog-Created-After:
      description: The last entry number of the deleted log whose name this one reuses, unless that is 0.
      schema: { $ref: "#/components/schemas/Number" }
    EntryNumber:
      description: An inclusive bound of the entries written, returned or retained, if there are any.
      schema: { $ref: "#/components/schemas/Number" }
    ProducerNumber:
      schema: { $ref: "#/components/schemas/Number" }
  requestBodies:
    Entries:
      description: >-
        Up to 10 MiB: one entry, or one per element of a JSON array. The media type must be the log's.
      content:
        application/json:
          schema: {}
        "*/*":
          schema: { type: string, format: binary }
  responses:
    RuleChange:
      description: The controllers have stored the change. The fields are message and unconfirmedServers.
      content:
        application/json:
          schema: { type: object }
    Changes:
      description: One page. A cursor that a restore or a loss has invalidated gets 410 instead.
      content:
        text/event-stream:
          schema: { type: string }
        application/json:
          schema:
            type: object
            required: [changes, cursor, upToDate]
            properties:
              changes:
                type: array
                items:
                  type: object
                  required: [log, firstEntryNumber, lastEntryNumber, createdAfter, deleted]
                  properties:
                    log: { type: string }
                    firstEntryNumber: { $ref: "#/components/schemas/Number" }
                    lastEntryNumber: { $ref: "#/components/schemas/Number" }
                    createdAfter: { $ref: "#/components/schemas/Number" }
                    deleted: { type: boolean }
              cursor: { type: string }
              upToDate: { type: boolean }
    Written:
      description: The write is durable.
      headers:
        Stream-Next-Offset: { $ref: "#/components/headers/Stream-Next-Offset" }
        Stream-Closed: { $ref: "#/components/headers/Stream-Closed" }
        Gemlog-First-Entry: { $ref: "#/components/headers/EntryNumber" }
        Gemlog-Last-Entry: { $ref: "#/components/headers/EntryNumber" }
        Gemlog-First-Retained: { $ref: "#/components/headers/EntryNumber" }
        Producer-Epoch: { $ref: "#/components/headers/ProducerNumber" }
        Producer-Seq: { $ref: "#/components/headers/ProducerNumber" }
    Error:
      description: |
        | Status | Codes |
        |---|---|
        | 400 | invalid, offset-beyond-end, unsupported |
        | 401 | unauthorized; with producer headers, also the first three codes of 403 |
        | 403 | forbidden, host-not-allowed, origin-not-allowed, stale-epoch |
        | 404 | not-found, unknown-path |
        | 405 | method-not-allowed |
        | 408 | slow-sender |
        | 409 | closed, configuration-mismatch, content-type-mismatch, deleted (the source of a fork), name-reserved, name-used, sequence-gap, sequence-regression, snapshot-exists, snapshot-superseded, stale-write-id |
        | 410 | trimmed, deleted, history-changed, other-cluster |
        | 412 | precondition-failed, fenced, version-changed |
        | 413, 414, 431 | too-large |
        | 423 | sealed, prefix-deleting |
        | 429 | too-many-readers, quota-exceeded, rate-limited |
        | 500 | internal (outcome unknown) |
        | 503 | overloaded, unavailable |
        | 504 | outcome-unknown |
        | 507 | storage-full |
      headers:
        Gemlog-Outcome:
          schema: { $ref: "#/components/schemas/Outcome" }
        Stream-Next-Offset: { $ref: "#/components/headers/Stream-Next-Offset" }
        Producer-Epoch: { $ref: "#/components/headers/ProducerNumber" }
        Producer-Expected-Seq: { $ref: "#/components/headers/ProducerNumber" }
        Producer-Received-Seq: { $ref: "#/components/headers/ProducerNumber" }
      content:
        application/json:
          schema:
            type: object
            required: [code, outcome, message]
            properties:
              code: { type: string }
              outcome: { $ref: "#/components/schemas/Outcome" }
              message: { type: string }
  schemas:
    Number: { type: integer, format: int64, minimum: 0, maximum: 9007199254740991 }
    Outcome:
      description: A rejected request had no effect. An unknown one may take effect, at most once.
      type: string
      enum: [rejected, unknown]
    Entry:
      type: object
      required: [number, timestampMillis, base64]
      properties:
        number: { $ref: "#/components/schemas/Number" }
        timestampMillis: { type: integer, format: int64 }
        base64: { type: string, format: byte }

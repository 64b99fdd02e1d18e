openapi: 3.1.0
info:
  title: Obligo
  version: "1"
  description: |
    Every process of a cluster serves all of this. `x-role` is the least that a request needs: `anyone`, any `token`,
    a `ledger` of the node in question, a `reader` or an `operator`. Answers may gain fields. Whatever takes GET takes HEAD.
security: [{bearer: []}]

paths:
  /v1/batches:
    post:
      operationId: sendBatches
      summary: Save batches of one node, all or none. Sending a saved batch again is harmless.
      x-role: ledger
      requestBody:
        required: true
        description: At most 16 MiB. As JSON, one batch a line.
        content:
          application/x-ndjson:
            schema: {$ref: "#/components/schemas/Batch"}
            example: {node: a, epoch: 0, through: 3, events: [{type: ask, id: 1}, {type: ask, id: 2}]}
          application/x-obligo-batches: {}
      responses:
        "200": {$ref: "#/components/responses/Position"}
        "307": {$ref: "#/components/responses/Moved"}
        "409": {$ref: "#/components/responses/Conflict"}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/nodes/{node}/events:
    post:
      operationId: postEvents
      summary: Save records at a node that sources.json names, all or none. Any process takes them.
      x-role: ledger
      parameters:
        - {name: node, in: path, required: true, schema: {type: string}, example: a}
        - {name: writer, in: query, description: Required if the source lists its writers., schema: {type: string}, example: web-1}
        - {name: seq, in: query, description: "The number of an exact writer's post, from 1. Only exact writers have one, and they must.", schema: {type: integer, format: int64, minimum: 1}}
        - {name: until, in: query, description: "A time in ISO 8601, or in the source's unit. An exact writer promises that no later post has a record before it. Any other says that it then had nothing more to send, and a named one's empty post must have it.", schema: {type: string}}
        - {name: last, in: query, description: "This writer will post no more, so a source of exact writers, or of any, stops waiting for it. An exact writer cannot come back.", schema: {type: boolean, const: true}}
        - {name: bad, in: query, description: "Refuse this post if it has a bad record, even if the source would leave a gap for that.", schema: {type: string, const: refuse}}
        - {name: Obligo-Overtakes-Ms, in: header, description: "How much earlier this writer began the oldest of its posts that have no answer yet. A writer that is not exact has then come so much less far than this post's records.", schema: {type: integer, format: int64, minimum: 0}}
        - {name: gap, in: query, description: "Events of any writer may have been lost, so the open epochs up to now end as gaps. With seq, only those between this writer's last until and this one.", schema: {type: boolean, const: true}}
      requestBody:
        description: >-
          At most 16 MiB of JSON objects, one a line or in a list, shaped as sources.json says. It may be packed with gzip, and must then also unpack to no more.
          If its records have no ids, a body that is sent again with the same Idempotency-Key header is saved once.
        content:
          application/x-ndjson:
            schema: {type: object}
            example: {type: ask, id: 1}
      responses:
        "200": {description: All are saved., content: {application/json: {schema: {$ref: "#/components/schemas/RecordCounts"}}}}
        "409":
          description: The node has closed. Or an exact writer's post does not follow from what is saved, and `next` and `until` say where it goes on.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "413": {$ref: "#/components/responses/TooLarge"}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/nodes/{node}/writers/{writer}:
    get:
      operationId: writerPosition
      summary: Where an exact writer goes on. Any process answers.
      x-role: ledger
      parameters:
        - {name: node, in: path, required: true, schema: {type: string}, example: c}
        - {name: writer, in: path, required: true, schema: {type: string}, example: web-1}
      responses:
        "200":
          description: What is saved of the writer.
          headers: {Obligo-Time: {description: "The nodes' time, in milliseconds since 1970.", schema: {type: integer, format: int64}}}
          content:
            application/json:
              schema:
                type: object
                required: [next, until, ended]
                properties:
                  next: {type: integer, format: int64, description: The number of its next post.}
                  until: {type: [string, "null"], format: date-time, description: That post may hold no record before this.}
                  ended: {type: boolean}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/nodes/{node}/position:
    get:
      operationId: position
      summary: Where the node's next batch begins. The node's own ledger may ask too.
      x-role: reader
      parameters:
        - {name: node, in: path, required: true, schema: {type: string}, example: a}
      responses:
        "200": {$ref: "#/components/responses/Position"}
        "307": {$ref: "#/components/responses/Moved"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/schema:
    get:
      operationId: schema
      summary: The nodes and the declared events, in the order that numbers them in the binary forms.
      x-role: token
      parameters:
        - {name: confirm, in: query, description: "Ask the control log, since this process may not have heard of the newest events.", schema: {type: boolean}}
        - {name: unless, in: query, description: "The fingerprint of a schema that the asker has, in 16 hexadecimal digits. Processes use it among themselves.", schema: {type: string}, example: "0000000000000000"}
      responses:
        "200": {description: The schema., content: {application/json: {schema: {$ref: "#/components/schemas/Schema"}}}}
        "204": {description: The schema has that fingerprint.}
        "503": {$ref: "#/components/responses/Refused"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/verdicts:
    get:
      operationId: verdicts
      summary: The verdict log. Resuming from a cursor, at any process, repeats nothing and misses nothing.
      x-role: reader
      parameters:
        - {name: after, in: query, description: A verdict's cursor., schema: {type: string}}
        - {name: follow, in: query, description: Go on as verdicts are logged., schema: {type: boolean}, example: false}
        - {name: only, in: query, description: Verdicts separated by commas., schema: {type: string}, example: "met,broken"}
        - {name: rule, in: query, description: Rules separated by commas. Each must be in some version of the rules., schema: {type: string}, example: answered}
        - {name: node, in: query, description: Triggering nodes separated by commas. A dash is the instances that no event triggers., schema: {type: string}, example: "a,c"}
        - {name: since, in: query, description: "Only instances from this time on. The cluster's epochs must be times of day.", schema: {type: string, format: date-time}}
        - {name: until, in: query, description: Only instances before this time., schema: {type: string, format: date-time}}
        - {name: partition, in: query, description: Read only this partition., schema: {type: integer}}
      responses:
        "200":
          description: >-
            One verdict a line, unless `Accept` asks for the binary form. A read that fails is cut short.
            If the cursor is refused after a followed read has begun, the last line is the problem of a 410.
            While a followed read cannot reach one of several partitions, it has the problem of a 503 as a line every 5 s, and goes on.
          content:
            application/x-ndjson: {schema: {$ref: "#/components/schemas/LoggedVerdict"}}
            application/x-obligo-verdicts: {}
        "410":
          description: The cursor is from another cluster, from a history that a restore has undone, or older than what is kept.
          content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/explain:
    get:
      operationId: explain
      summary: An instance's story, recomputed from the journals. It takes some seconds if a node does not answer.
      x-role: reader
      parameters:
        - {name: rule, in: query, required: true, schema: {type: string}, example: answered}
        - {name: node, in: query, description: Only if an event triggers the rule., schema: {type: string}, example: a}
        - {name: epoch, in: query, description: Not needed for a rule of `on start`., schema: {type: integer, format: int64}, example: 0}
        - {name: index, in: query, description: Only if an event triggers the rule., schema: {type: integer}, example: 0}
      responses:
        "200": {description: The story., content: {application/json: {schema: {$ref: "#/components/schemas/Explanation"}}}}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/instances:
    get:
      operationId: instances
      summary: The newest retained events that have a value in any field, with their instances and verdicts.
      x-role: reader
      parameters:
        - {name: key, in: query, required: true, schema: {type: string}, example: "2"}
        - {name: node, in: query, description: Nodes separated by commas., schema: {type: string}, example: "a,b"}
        - {name: from, in: query, description: The first epoch to search., schema: {type: integer, format: int64}}
        - {name: to, in: query, description: The last epoch to search., schema: {type: integer, format: int64}}
        - {name: since, in: query, description: "Only events from this time on. The cluster's epochs must be times of day.", schema: {type: string, format: date-time}}
        - {name: until, in: query, description: Only events before this time., schema: {type: string, format: date-time}}
        - {name: limit, in: query, description: How many events., schema: {type: integer, minimum: 1, maximum: 200, default: 20}}
      responses:
        "200": {description: What was found., content: {application/json: {schema: {$ref: "#/components/schemas/Findings"}}}}
        "429": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/failures:
    get:
      operationId: failures
      summary: The newest broken and undecided instances of some time, and how many each rule has.
      x-role: reader
      parameters:
        - {name: since, in: query, description: "Only instances from this time on. The cluster's epochs must be times of day.", schema: {type: string, format: date-time}}
        - {name: until, in: query, description: Only instances before this time., schema: {type: string, format: date-time}}
        - {name: by, in: query, description: "With `log`, earlier instances count too if they may have been logged from `since` on, and the order is about that of the log.", schema: {type: string, enum: [event, log], default: event}}
        - {name: rule, in: query, description: List only this rule's instances. All rules are still counted., schema: {type: string}, example: answered}
        - {name: before, in: query, description: "Go on after the instance with this `rank,epoch,node,index,rule`. If it has no node, that is empty and the index is 0.", schema: {type: string}}
        - {name: limit, in: query, description: How many instances., schema: {type: integer, minimum: 1, maximum: 200, default: 50}}
      responses:
        "200": {description: What was found., content: {application/json: {schema: {$ref: "#/components/schemas/Failures"}}}}
        "429": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/inquiries/unmet:
    post:
      operationId: inquireUnmet
      tags: [internal]
      summary: A step of `failures`, for one partition. Its form may change.
      x-role: reader
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [partition, rule, from, to, by_log, limit, before]}
            example: {partition: 0, rule: "", from: 0, to: 9, by_log: false, limit: 5, before: {rank: 99, epoch: 0, node: "", index: 0, rule: ""}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/Failures"}}}}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/inquiries/counts:
    post:
      operationId: inquireCounts
      tags: [internal]
      summary: A step of `counts`, for one partition's leader. Its form may change.
      x-role: reader
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [partition]}
            example: {partition: 0}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/RuleCounts"}}}}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/inquiries/event:
    post:
      operationId: inquireEvent
      tags: [internal]
      summary: A step of `explain`, for the event at one place in a journal. Its form may change.
      x-role: reader
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [node, epoch, index]}
            example: {node: a, epoch: 0, index: 1}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {type: object, required: [first_kept, hits]}}}}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/inquiries/stored:
    post:
      operationId: inquireStored
      tags: [internal]
      summary: A step of `explain`, for an open instance in its owner's state store. Its form may change.
      x-role: reader
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [node, rule, epoch, index]}
            example: {node: a, rule: answered, epoch: 0, index: 1}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {type: object, required: [trigger, story]}}}}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/inquiries/passed-over:
    post:
      operationId: inquirePassedOver
      tags: [internal]
      summary: A step of a change of the rules, in which a source promises to save the events that it declares. Its form may change.
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [node, types]}
            example: {node: a, types: 2}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {type: object, required: [last_passed_over]}}}}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/inquiries/promise:
    post:
      operationId: inquirePromise
      tags: [internal]
      summary: A step of a change of the rules, in which a journal promises to wait for its outcome. Its form may change.
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [node, changes_its_source]}
            example: {node: a, changes_its_source: false}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {type: object, required: [first_unbegun]}}}}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/inquiries/open:
    post:
      operationId: inquireOpen
      tags: [internal]
      summary: A step of `find`, for the open instances in a node's state store. Its form may change.
      x-role: reader
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [node, key, from, entry, to, limit]}
            example: {node: a, key: "7", from: 0, entry: 0, to: 9, limit: 5}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {type: object, required: [open, left_from, left_entry]}}}}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/inquiries/matches:
    post:
      operationId: inquireMatches
      tags: [internal]
      summary: A step of `explain`, for a journal's answers to obligations. Its form may change.
      x-role: reader
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [node, lookups, from, to]}
            example: {node: b, from: 0, to: 2, lookups: [{query: 0, name: reply, from: 0, to: 2, tests: [{field: id, comparison: EQUAL, values: ["1"]}]}]}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {type: object, required: [first_kept, through, rest, gaps, matches]}}}}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/inquiries/late:
    post:
      operationId: inquireLate
      tags: [internal]
      summary: A step of `explain`, for the late events that an instance has missed. Its form may change.
      x-role: reader
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [node, lookups, epoch, index]}
            example: {node: a, epoch: 0, index: 0, lookups: []}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {type: object, required: [notes]}}}}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/inquiries/key:
    post:
      operationId: inquireKey
      tags: [internal]
      summary: A step of `instances`, for the events of one journal that have a value. Its form may change.
      x-role: reader
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [node, key, from, to, limit]}
            example: {node: a, key: "2", from: 0, to: 9, limit: 5}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {type: object, required: [first_kept, left_through, hits]}}}}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/inquiries/evidence:
    post:
      operationId: inquireEvidence
      tags: [internal]
      summary: A step of `instances`, for the logged verdicts whose triggering event has a value. Its form may change.
      x-role: reader
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [nodes, key, from, to, limit, before]}
            example: {nodes: [a], key: "2", from: 0, to: 9, limit: 5, before: 1000}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {type: object, required: [events, unread]}}}}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/inquiries/instances:
    post:
      operationId: inquireInstances
      tags: [internal]
      summary: A step of `instances`, for what one event triggers. Its form may change.
      x-role: reader
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [node, hit]}
            example: {node: a, hit: {epoch: 0, index: 1, event: {type: ask, id: 2}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/FoundEvent"}}}}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/rules:
    get:
      operationId: ruleVersions
      summary: Each version of the rules, and the epoch at which it starts.
      x-role: reader
      responses:
        "200": {description: The versions., content: {application/json: {schema: {$ref: "#/components/schemas/RuleVersions"}}}}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}
    post:
      operationId: changeRules
      summary: Replace the rules and the groups, everywhere or nowhere. Sending the same change again gets the same answer.
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [base, topology, files]
              properties:
                base: {type: integer, description: The version that it replaces. It must be the newest.}
                dry_run: {type: boolean, description: Only say what would change.}
                start: {type: [string, "null"], enum: [now, null], description: "With `now`, every rule starts with the version, and history that was not kept is unknown."}
                sources: {type: [string, "null"], description: "The text of sources.json. Without it, every source stays as it is. Each node whose source changes must answer. Send records that fit both settings until the change is made."}
                by: {type: string, maxLength: 200, description: "Who makes the change, in one line."}
                why: {type: string, maxLength: 2000, description: "The reason, in one line."}
                abandon:
                  $ref: "#/components/schemas/Names"
                  description: Rules whose open instances become undecided. Each must be changed or removed, by this change or an earlier one.
                topology: {$ref: "#/components/schemas/Topology"}
                files: {$ref: "#/components/schemas/RuleFiles"}
            example:
              base: 1
              dry_run: true
              topology: {nodes: [a, b, c]}
              files: [{name: rules.obl, text: "event ask(id: int) event reply(id: int) rule busy on epoch expect ask at a"}]
      responses:
        "200": {description: What has changed or would., content: {application/json: {schema: {$ref: "#/components/schemas/RuleChange"}}}}
        "409": {description: The base is not the newest version., content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}}
        "429": {$ref: "#/components/responses/Later"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/rules/{version}:
    get:
      operationId: rules
      summary: The rule files and the topology of one version.
      x-role: reader
      parameters:
        - {name: version, in: path, required: true, schema: {type: integer}, example: 1}
      responses:
        "200":
          description: The version.
          content:
            application/json:
              schema:
                type: object
                required: [version, start, topology, files]
                properties:
                  version: {type: integer}
                  start: {type: integer, format: int64}
                  sources: {type: [string, "null"], description: The text of sources.json.}
                  topology: {$ref: "#/components/schemas/Topology"}
                  files: {$ref: "#/components/schemas/RuleFiles"}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/rules/history:
    get:
      operationId: ruleHistory
      summary: Every version with its epochs, as `./obligo restore --rules` reads it.
      x-role: operator
      responses:
        "200":
          description: The history.
          content:
            application/json:
              schema:
                type: object
                required: [version, history]
                properties:
                  version: {type: integer, description: The newest.}
                  history: {type: string, description: Opaque.}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/catalog:
    get:
      operationId: catalog
      summary: The description and labels of each rule that has ever been in force.
      x-role: reader
      responses:
        "200": {description: The rules., content: {application/json: {schema: {$ref: "#/components/schemas/Catalog"}}}}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/counts:
    get:
      operationId: counts
      summary: All verdicts that were ever logged, by rule. Up to two seconds old.
      x-role: reader
      responses:
        "200": {description: The counts., content: {application/json: {schema: {$ref: "#/components/schemas/RuleCounts"}}}}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/status:
    get:
      operationId: status
      summary: Every process, node and partition. It asks them all, so poll the overview instead.
      x-role: reader
      responses:
        "200": {description: The status., content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}}
        "429": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/overview:
    get:
      operationId: overview
      summary: Lag, waits, rates and estimates, as the console shows them. Up to two seconds old.
      x-role: reader
      responses:
        "200": {description: The overview., content: {application/json: {schema: {$ref: "#/components/schemas/Overview"}}}}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/process:
    get:
      operationId: process
      summary: This process's counters and replicas.
      x-role: reader
      parameters:
        - {name: counters, in: query, description: Do not disturb the monitors., schema: {type: boolean}}
        - {name: glance, in: query, description: "Take each lead on trust, rather than prove it with a write at its replicas.", schema: {type: boolean}}
      responses:
        "200": {description: The report., content: {application/json: {schema: {$ref: "#/components/schemas/Process"}}}}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/processes:
    get:
      operationId: processes
      summary: The reports of some processes, as far as they answer within 700 ms. A large cluster's status is gathered this way.
      x-role: reader
      parameters:
        - {name: names, in: query, required: true, description: "At most 64, with commas between.", example: "a,log-0", schema: {type: string}}
        - {name: glance, in: query, description: As for one process., schema: {type: boolean}}
      responses:
        "200":
          description: The reports.
          content:
            application/json:
              schema: {type: object, required: [reports], properties: {reports: {type: array, items: {$ref: "#/components/schemas/Process"}}}}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/processes/{process}/lost:
    post:
      operationId: giveUp
      summary: Tell this process to stop waiting for one that is gone for good. It can lose saved events.
      x-role: operator
      parameters:
        - {name: process, in: path, required: true, schema: {type: string}, example: log-2}
      responses:
        "200": {description: Noted., content: {application/json: {schema: {type: object, properties: {}}}}}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/process/moving:
    post:
      operationId: standAside
      summary: Have this process leave its work to the other replicas, as `./obligo move` does first. It answers 200 once those have all that it helped to save.
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [moving]
              properties:
                moving: {type: boolean, description: With false it takes part again.}
            example: {moving: false}
      responses:
        "200": {description: Done., content: {application/json: {schema: {type: object, properties: {}}}}}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sites/{site}/lost:
    post:
      operationId: loseSite
      x-needs-three-sites: true
      summary: Tell this process that a site is gone for good. A seat of the control log answers 200 only once that has recorded it. It cannot be undone.
      x-role: operator
      parameters:
        - {name: site, in: path, required: true, schema: {type: string}, example: west}
      responses:
        "200": {description: Noted., content: {application/json: {schema: {type: object, properties: {}}}}}
        "503": {$ref: "#/components/responses/Refused"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/routers:
    get:
      operationId: showRouters
      summary: How many hubs there are, and how many lanes each has for searches of groups.
      x-role: reader
      responses:
        "200": {description: The setting., content: {application/json: {schema: {$ref: "#/components/schemas/Routers"}}}}
        "503": {$ref: "#/components/responses/Refused"}
        4XX: {$ref: "#/components/responses/Refused"}
    post:
      operationId: setRouters
      summary: Set how many lanes each hub has. It takes effect within seconds, and lasts until it is set again.
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [lanes]
              properties:
                lanes: {type: string, enum: ["0", "1", "2", "4", "8", auto]}
            example: {lanes: auto}
      responses:
        "200": {description: The control log has recorded it., content: {application/json: {schema: {$ref: "#/components/schemas/Routers"}}}}
        "503": {$ref: "#/components/responses/Refused"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/deployment:
    post:
      operationId: adoptDeployment
      summary: Write the processes and added nodes of a later deployment into this machine's deployment file. Its settings and paths stay.
      x-role: operator
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, description: The whole deployment file.}
      responses:
        "200": {description: Written., content: {application/json: {schema: {type: object, properties: {}}}}}
        "503": {$ref: "#/components/responses/Refused"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/accepted-loss:
    post:
      operationId: acceptLoss
      summary: Let the journals at this process go on, though they have lost epochs that they had saved. The leader of the control log also lets halted logs go on.
      x-role: operator
      parameters:
        - {name: give_up, in: query, description: "Let a halted partition go on without its open instances, if a node or a process does not answer.", schema: {type: boolean}}
      responses:
        "200": {description: Done., content: {application/json: {schema: {type: object, properties: {missing_before: {type: object, description: "By partition, the epoch before which verdicts may be missing.", additionalProperties: {type: integer, format: int64}}}}}}}
        "503": {$ref: "#/components/responses/Refused"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/backups/{backup}/{step}:
    post:
      operationId: backupStep
      summary: One step of `obligo backup` at this process. Only that command should use it, and it may change with any release.
      x-role: operator
      parameters:
        - {name: backup, in: path, required: true, example: 5e0f, schema: {type: string, pattern: "^[0-9a-f]{1,32}$"}}
        - {name: step, in: path, required: true, example: end, schema: {type: string, enum: [begin, hold, cut_partitions, cut_journals, release, pin, fetch, renew, end]}}
        - {name: file, in: query, description: "For `fetch`, a place in the list that `pin` gave.", schema: {type: integer}}
      responses:
        "200":
          description: Done.
          content:
            application/json:
              schema:
                type: object
                properties:
                  cluster: {type: string}
                  formats: {type: string}
                  groups: {type: array, items: {type: integer}}
                  files: {type: array, items: {type: object, properties: {group: {type: integer}, name: {type: string}, bytes: {type: integer, format: int64}, stamp: {type: string}}}}
                  revision: {type: integer}
                  digests: {type: object, additionalProperties: {type: string}}
                  lost: {type: array, items: {type: string}}
            application/octet-stream: {}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/alerter:
    post:
      operationId: alerterDelivers
      summary: Say that broken verdicts are being read and delivered. If no process hears this for 45 s, the status and the metrics show it.
      x-role: reader
      responses:
        "200": {description: Noted., content: {application/json: {schema: {type: object, properties: {}}}}}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/nodes/{node}/topic:
    post:
      operationId: postMessages
      summary: For the connector to Kafka alone, and it may change in any release. Only the node's leader takes it.
      x-role: ledger
      parameters:
        - {name: node, in: path, required: true, schema: {type: string}, example: b}
      requestBody:
        content:
          application/vnd.obligo.topic: {}
      responses:
        "200": {description: Where to read on., content: {application/json: {schema: {$ref: "#/components/schemas/TopicPosition"}}}}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/nodes/{node}/skip:
    post:
      operationId: skip
      summary: Pass over the record at which a partition has halted. With neither a partition nor an offset, stop waiting for idle partitions or for writers, and end the epochs up to now as gaps.
      x-role: operator
      parameters:
        - {name: node, in: path, required: true, schema: {type: string}, example: b}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              required: [as]
              properties:
                as: {enum: [irrelevant, gap, closed], description: "`closed` closes a retired node for good, and is answered with 503 until that is saved."}
                partition: {type: integer}
                offset: {type: integer, format: int64}
            example: {as: gap}
      responses:
        "200": {description: It is saved. Only a topic has a position., content: {application/json: {schema: {anyOf: [{$ref: "#/components/schemas/TopicPosition"}, {type: object, properties: {}}]}}}}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/sinks/{topic}:
    post:
      operationId: sinkReports
      summary: For the connector to Kafka alone. Only the leader of the log's first partition takes it.
      x-role: reader
      parameters:
        - {name: topic, in: path, required: true, schema: {type: string}, example: verdicts}
      requestBody:
        content:
          application/json:
            schema: {type: object, required: [problem], properties: {problem: {type: string}}}
            example: {problem: ""}
      responses:
        "200": {description: Noted., content: {application/json: {schema: {type: object, properties: {}}}}}
        "503": {$ref: "#/components/responses/Later"}
        4XX: {$ref: "#/components/responses/Refused"}

  /v1/role:
    get:
      operationId: role
      summary: The role of the token that asks.
      x-role: token
      responses:
        "200":
          description: The role.
          content:
            application/json:
              schema:
                type: object
                required: [role]
                properties: {role: {type: string, pattern: "^(operator|reader|ledger:.+)$"}}
        4XX: {$ref: "#/components/responses/Refused"}

  /metrics:
    get:
      operationId: metrics
      summary: This process's metrics, for Prometheus.
      x-role: reader
      responses:
        "200": {description: The metrics., content: {text/plain: {}}}
        4XX: {$ref: "#/components/responses/Refused"}

  /healthz:
    get:
      operationId: health
      summary: Whether what this process should lead has a leader, and the process has caught up.
      x-role: anyone
      security: []
      responses:
        "200": {description: It serves., content: {text/plain: {}}}
        "503": {$ref: "#/components/responses/Later"}

  /openapi.yaml:
    get:
      operationId: description
      summary: This description.
      x-role: anyone
      security: []
      responses:
        "200": {description: The description., content: {application/yaml: {}}}

  /:
    get:
      operationId: console
      summary: The web console, which asks for a token itself.
      x-role: anyone
      security: []
      responses:
        "200": {description: The page., content: {text/html: {}}}

  /console/{file}:
    get:
      operationId: consoleFile
      summary: One of the console's files.
      x-role: anyone
      security: []
      parameters:
        - {name: file, in: path, required: true, schema: {type: string}, example: main.js}
      responses:
        "200": {description: The file., content: {text/javascript: {}, text/css: {}, text/html: {}, image/svg+xml: {}}}
        4XX: {$ref: "#/components/responses/Refused"}

components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}

  responses:
    Position:
      description: Where the next batch begins.
      content: {application/json: {schema: {$ref: "#/components/schemas/Position"}}}
    Moved:
      description: Another process serves this node now.
      headers: {Location: {required: true, schema: {type: string}}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Conflict:
      description: Out of order, too old, or contradicting what is saved. It gives the position.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    TooLarge:
      description: 'With a `limit`, the batches could not be monitored, and `detail` gives the way out. Otherwise split the epoch with "end": "more".'
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Later:
      description: Try again.
      headers: {Retry-After: {required: true, schema: {type: integer}}}
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}
    Refused:
      description: 400 malformed, 401 no known token, 403 not for this role, 404 no such thing.
      content: {application/problem+json: {schema: {$ref: "#/components/schemas/Problem"}}}

  schemas:
    Routers:
      type: object
      required: [hubs, lanes]
      properties:
        hubs: {type: integer}
        lanes: {type: string, enum: ["0", "1", "2", "4", "8", auto], description: "With auto they follow the load."}

    Problem:
      type: object
      required: [title, status, detail]
      properties:
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        limit: {type: string, description: The setting that a batch is over.}
        epoch: {type: integer, format: int64}
        offset: {type: integer}
        next: {type: integer, format: int64, description: The number of an exact writer's next post.}
        until: {type: [string, "null"], format: date-time}
        ended: {type: boolean}
        bad_lines: {type: array, items: {type: integer}, description: "With bad=refuse, the lines for which the source would have left gaps."}

    Names: {type: array, items: {type: string}}

    Topology:
      type: object
      required: [nodes]
      properties: {nodes: {$ref: "#/components/schemas/Names"}, groups: {type: object, additionalProperties: {$ref: "#/components/schemas/Names"}}}

    RuleFiles:
      type: array
      items: {type: object, required: [name, text], properties: {name: {type: string}, text: {type: string}}}

    LateRules:
      description: The rules that start after their version, since the journals must first hold all that they read.
      type: array
      items: {type: object, required: [rule, start], properties: {rule: {type: string}, start: {type: integer, format: int64}}}

    RuleVersions:
      type: object
      required: [version, versions]
      properties:
        version: {type: integer, description: The newest.}
        versions:
          type: array
          items: {type: object, required: [version, start, rules, abandoned], properties: {version: {type: integer}, start: {type: integer, format: int64}, rules: {type: integer}, abandoned: {$ref: "#/components/schemas/Names"}, late_rules: {$ref: "#/components/schemas/LateRules"}, states_from: {type: integer, format: int64, description: The epoch from which the states that it adds are followed.}, restatements_from: {type: integer, format: int64, description: The first epoch in which a restatement covers those states.}, starts_now: {type: boolean}, made_at: {type: [string, "null"], format: date-time}, by: {type: [string, "null"]}, why: {type: [string, "null"]}}}

    RuleChange:
      type: object
      required: [version, start, extra_look_back, difference]
      properties:
        version: {type: integer, description: "The new version, or the base if nothing was applied."}
        start: {type: [integer, "null"], format: int64, description: The new version's first epoch.}
        extra_look_back: {type: integer, format: int64, description: How many epochs further back the new rules read. They may start that much later.}
        late_rules: {$ref: "#/components/schemas/LateRules"}
        sources:
          type: array
          items: {type: object, required: [node, members, gap], properties: {node: {type: string}, members: {$ref: "#/components/schemas/Names", description: "Those that differ, or none for an added node."}, gap: {type: boolean, description: Whether its open epochs end as gaps.}}}
        hastened:
          $ref: "#/components/schemas/Names"
          description: The rules that were waiting for their history, and now start with the version.
        difference:
          type: object
          required: [declared, fields, states, added, changed, reworded, removed, groups, abandoned]
          properties:
            declared: {$ref: "#/components/schemas/Names"}
            fields: {$ref: "#/components/schemas/Names"}
            states: {$ref: "#/components/schemas/Names"}
            added: {$ref: "#/components/schemas/Names"}
            changed: {$ref: "#/components/schemas/Names"}
            reworded: {$ref: "#/components/schemas/Names"}
            removed: {$ref: "#/components/schemas/Names"}
            abandoned: {$ref: "#/components/schemas/Names"}
            groups:
              type: array
              items: {type: object, required: [name, joining, leaving], properties: {name: {type: string}, joining: {$ref: "#/components/schemas/Names"}, leaving: {$ref: "#/components/schemas/Names"}}}

    Position:
      type: object
      required: [epoch, offset]
      properties: {epoch: {type: integer, format: int64}, offset: {type: integer}}

    Event:
      description: Its type, its declared fields, and any payload.
      type: object
      required: [type]
      properties: {type: {type: string}}
      additionalProperties: true

    Explanation:
      type: object
      required: [rule, version, epoch, owner, "on", formula, outcome, obligations, steps, notes]
      properties:
        rule: {type: string}
        description: {type: string}
        version: {type: integer}
        node: {type: [string, "null"]}
        epoch: {type: integer, format: int64}
        time: {type: [string, "null"], format: date-time}
        epoch_ms: {type: [integer, "null"], format: int64, description: "The length of an epoch, if `time` is given. It turns the story's other epochs into times."}
        index: {type: [integer, "null"]}
        owner: {type: string, description: The node or partition that judges it.}
        "on": {type: string, description: The rule's trigger.}
        trigger: {oneOf: [{$ref: "#/components/schemas/Event"}, {type: "null"}]}
        formula: {type: string}
        outcome:
          description: As recomputed. It is unknown if epochs that matter could not be read, and the notes say why.
          type: string
          enum: [met, broken, undecided, open, unknown]
        decided_at: {type: [integer, "null"], format: int64}
        logged:
          type: [object, "null"]
          required: [rule, verdict]
          properties:
            rule: {type: string}
            verdict: {type: string, enum: [met, broken, undecided]}
            reason: {type: [string, "null"]}
            trigger: {oneOf: [{$ref: "#/components/schemas/Event"}, {type: "null"}]}
        obligations: {type: array, items: {$ref: "#/components/schemas/Obligation"}}
        steps:
          description: What was left to prove after each epoch. Quiet epochs in a row make one step.
          type: array
          items:
            type: object
            required: [from, epoch, news, residual]
            properties:
              from: {type: integer, format: int64}
              epoch: {type: integer, format: int64}
              news: {$ref: "#/components/schemas/Texts"}
              residual: {type: string}
        steps_left_out: {type: integer, description: From the middle of a long story.}
        notes: {$ref: "#/components/schemas/Texts"}

    Obligation:
      description: An atom that was asked of one node, with the answers up to the story's last step.
      type: object
      required: [node, atom, from, gaps, matches]
      properties:
        node: {type: string}
        atom: {type: string}
        from: {type: integer, format: int64}
        to: {type: [integer, "null"], format: int64, description: Null if there is no deadline.}
        answered_through: {type: [integer, "null"], format: int64, description: Null if the node did not answer.}
        unread:
          description: Epochs at the start of the window that were not read, as after the journal's retention. They may hold matches.
          type: [object, "null"]
          required: [from, to]
          properties: {from: {type: integer, format: int64}, to: {type: integer, format: int64}}
        gaps:
          type: array
          items: {type: object, required: [from, to], properties: {from: {type: integer, format: int64}, to: {type: integer, format: int64}}}
        matches:
          description: The last hundred. Each is a count of events with the first of them, or a state's new value.
          type: array
          items:
            type: object
            required: [epoch]
            properties:
              epoch: {type: integer, format: int64}
              count: {type: [integer, "null"]}
              index: {type: [integer, "null"]}
              event: {oneOf: [{$ref: "#/components/schemas/Event"}, {type: "null"}]}
              state: {enum: ["on", "off", unknown, null]}

    Findings:
      type: object
      required: [key, events, notes]
      properties:
        key: {type: string}
        events: {type: array, description: Oldest first., items: {$ref: "#/components/schemas/FoundEvent"}}
        notes: {$ref: "#/components/schemas/Texts"}

    Failures:
      type: object
      required: [newest, rules, notes]
      properties:
        newest:
          type: array
          description: The latest first.
          items:
            type: object
            required: [rule, epoch, verdict, version]
            properties:
              rule: {type: string}
              node: {type: [string, "null"]}
              epoch: {type: integer, format: int64}
              time: {type: [string, "null"], format: date-time}
              index: {type: [integer, "null"]}
              verdict: {enum: [broken, undecided]}
              rank: {type: integer, format: int64, description: What the list is sorted by.}
              version: {type: integer}
              trigger: {oneOf: [{$ref: "#/components/schemas/Event"}, {type: "null"}]}
              reason: {type: [string, "null"]}
        rules:
          type: array
          description: Each rule that has any, with the epoch and the time of its latest. The latest come first.
          items:
            type: object
            required: [rule, broken, undecided, epoch]
            properties:
              rule: {type: string}
              broken: {type: integer, format: int64}
              undecided: {type: integer, format: int64}
              rank: {type: integer, format: int64}
              epoch: {type: integer, format: int64}
              time: {type: [string, "null"], format: date-time}
        notes: {$ref: "#/components/schemas/Texts"}

    FoundEvent:
      type: object
      required: [node, epoch, index, event, instances]
      properties:
        time: {type: [string, "null"], format: date-time}
        node: {type: string}
        epoch: {type: integer, format: int64}
        index: {type: integer}
        event: {$ref: "#/components/schemas/Event"}
        instances:
          type: array
          items:
            type: object
            required: [rule]
            properties:
              rule: {type: string}
              verdict: {enum: [met, broken, undecided, unknown, null], description: Null if the log has none. Unknown if it may have had one.}
              reason: {type: [string, "null"]}

    Batch:
      type: object
      required: [node, epoch]
      additionalProperties: false
      properties:
        node: {type: string}
        epoch: {type: integer, format: int64, minimum: 0}
        offset: {type: integer, minimum: 0, maximum: 2147483647, default: 0, description: The index of its first event within the epoch.}
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        end: {type: string, enum: [seal, more, gap], default: seal}
        through: {type: integer, format: int64, minimum: 0, description: The epochs up to this one are empty and end the same way.}
        restate: {type: boolean, description: The epoch begins with every state off.}
        knows: {type: array, items: {type: string}, description: "With `restate`: types of events that the ledger could send when it wrote this. It covers a state that was added together with its events only if it names or holds one of them."}
        close: {type: boolean, description: The node sends nothing more.}

    Schema:
      type: object
      required: [nodes, allows_undeclared, events]
      properties:
        nodes: {$ref: "#/components/schemas/Texts"}
        epoch_ms: {type: integer, format: int64, description: "The length of an epoch, if epochs count from 1970."}
        allows_undeclared: {type: boolean}
        events:
          type: array
          items:
            type: object
            required: [name, fields]
            properties:
              added_fields: {type: integer, description: How many of its last fields were added to the running cluster.}
              name: {type: string}
              fields:
                type: array
                items:
                  type: object
                  required: [name, type]
                  properties: {name: {type: string}, type: {type: string, description: 'As the rules declare it, such as uuid or decimal(2)? >= 0.'}}

    LoggedVerdict:
      description: An instance of `on epoch` or `on start` has no node or index. Only what is not met has evidence.
      type: object
      required: [rule, epoch, verdict, version, cursor]
      properties:
        rule: {type: string}
        node: {type: string}
        epoch: {type: integer, format: int64}
        index: {type: integer}
        verdict: {type: string, enum: [met, broken, undecided]}
        version: {type: integer, description: The version of the rules.}
        time: {type: string, format: date-time, description: "When its epoch began, if epochs count from 1970."}
        cursor: {type: string}
        trigger: {$ref: "#/components/schemas/Event"}
        reason: {type: string}
        own_epoch: {type: integer, format: int64, description: "The epoch in which its trigger happened, if that came late."}

    Catalog:
      type: object
      required: [version, rules]
      properties:
        version: {type: integer}
        rules:
          type: array
          items:
            type: object
            required: [name, description, labels, removed]
            properties:
              name: {type: string}
              description: {type: string}
              labels: {type: object, additionalProperties: {type: string}}
              removed: {type: boolean}
              earlier: {type: object, additionalProperties: {type: string}, description: "Its earlier descriptions, each by the last version that had it."}

    RuleCounts:
      type: object
      required: [version, rules, missing]
      properties:
        version: {type: integer}
        rules: {type: object, additionalProperties: {$ref: "#/components/schemas/Counts"}}
        missing: {$ref: "#/components/schemas/Texts", description: "What is left out, and why. If anything is, the counts are lower bounds."}

    Counts:
      type: object
      required: [met, broken, undecided]
      properties: {met: {type: integer, format: int64}, broken: {type: integer, format: int64}, undecided: {type: integer, format: int64}}

    Status:
      description: What could not be found out is null.
      type: object
      required: [settled, processes, nodes, partitions, costly]
      properties:
        settled: {type: boolean, description: Every instance of every saved epoch has its verdict in the log. It is false for good once a partition has `missing_before`.}
        stopped:
          description: The nodes and partitions whose monitors cannot do all their work, each with why and what to do.
          type: object
          additionalProperties: {type: string}
        troubles: {$ref: "#/components/schemas/Troubles"}
        costly: {$ref: "#/components/schemas/CostlyRules"}
        journals_kept_for:
          description: The nodes and partitions that hold back the trimming of the journals that their rules can read, the furthest back first.
          type: array
          items:
            type: object
            required: [owner, why]
            properties: {owner: {type: string}, from_epoch: {type: [integer, "null"], format: int64}, why: {type: string}}
        processes:
          type: array
          items:
            type: object
            required: [name, machine, url, up, replicas]
            properties:
              name: {type: string}
              machine: {type: string}
              url: {type: string}
              up: {type: boolean}
              replicas: {type: object, additionalProperties: {$ref: "#/components/schemas/Phase"}}
        nodes:
          type: array
          items:
            type: object
            required: [name, closed, waiting]
            properties:
              name: {type: string}
              served_by: {type: [string, "null"]}
              position: {oneOf: [{$ref: "#/components/schemas/Position"}, {type: "null"}]}
              closed: {type: boolean}
              silent: {type: boolean, description: Whether it is open but its ledger has ended no epoch in the last seconds.}
              progressed_through: {type: [integer, "null"], format: int64}
              open_instances: {type: [integer, "null"], format: int64}
              behind_epochs: {type: [integer, "null"], format: int64}
              ahead_epochs: {type: integer, format: int64, description: "How far its ledger is ahead of the others, or 0."}
              waiting: {$ref: "#/components/schemas/ByRule"}
              waiting_at_least: {type: boolean, description: Whether the counts of the instances that wait for it are only lower bounds.}
              source: {$ref: "#/components/schemas/Source"}
        partitions: {type: array, items: {$ref: "#/components/schemas/Partition"}}

    Partition:
      type: object
      required: [partition]
      properties:
        partition: {type: integer}
        led_by: {type: [string, "null"]}
        progressed_through: {type: [integer, "null"], format: int64}
        open_instances: {type: [integer, "null"], format: int64}
        stopped: {type: [string, "null"], description: Why its hub cannot do all its work.}
        missing_before: {type: [integer, "null"], format: int64, description: "If a loss of its verdicts was accepted, the epoch before which some may be missing."}

    CostlyRules:
      description: Rules that are late because of what they cost. A change that names one in `abandon` makes its open instances undecided.
      type: array
      items:
        type: object
        required: [rule, owner, instances]
        properties: {rule: {type: string}, owner: {type: string}, instances: {type: integer, format: int64}}

    Overview:
      description: What could not be found out is null.
      type: object
      required: [journal, epoch_ms, newest_epoch, processes, down, nodes, partitions, waits, costly, history]
      properties:
        journal: {type: string, enum: [replicated, sites, local]}
        epoch_ms: {type: integer}
        newest_epoch: {type: integer, format: int64}
        processes: {type: integer}
        down: {$ref: "#/components/schemas/Texts"}
        nodes:
          type: array
          items:
            type: object
            required: [name, site, closed, events_per_s, waiting, waiting_rules]
            properties:
              name: {type: string}
              site: {type: string}
              served_by: {type: [string, "null"]}
              closed: {type: boolean}
              silent: {type: boolean, description: Whether it is open but its ledger has ended no epoch in the last seconds.}
              saved_through: {type: [integer, "null"], format: int64}
              behind_epochs: {type: [integer, "null"], format: int64}
              ahead_epochs: {type: integer, format: int64, description: "How far its ledger is ahead of the others, or 0."}
              open_instances: {type: [integer, "null"], format: int64}
              events_per_s: {type: number}
              waiting: {type: integer, format: int64}
              waiting_at_least: {type: boolean, description: Whether the counts of the instances that wait for it are only lower bounds.}
              source: {$ref: "#/components/schemas/Source"}
              waiting_rules: {$ref: "#/components/schemas/ByRule", description: The five with most.}
        partitions: {type: array, items: {$ref: "#/components/schemas/Partition"}}
        waits:
          type: array
          items:
            type: object
            required: [owner, node, instances]
            properties: {owner: {type: string}, node: {type: string}, instances: {type: integer, format: int64}}
        costly: {$ref: "#/components/schemas/CostlyRules"}
        recent_cursor: {type: [string, "null"], description: A little before the end of the log.}
        history: {type: array, items: {$ref: "#/components/schemas/Sample"}}

    Sample:
      description: Rates between two looks at the cluster. The central bytes and the delay are estimates.
      type: object
      required: [at_ms, events_per_s, messages_per_s, monitoring_bytes_per_s, copy_bytes_per_s]
      properties:
        at_ms: {type: integer, format: int64}
        events_per_s: {type: number}
        messages_per_s: {type: number}
        monitoring_bytes_per_s: {type: number}
        copy_bytes_per_s: {type: number}
        central_bytes_per_s: {type: number}
        lean_central_bytes_per_s: {type: number}
        bare_events_per_s: {type: number, description: Those whose payload the central bytes leave out.}
        met_per_s: {type: number}
        broken_per_s: {type: number}
        undecided_per_s: {type: number}
        delay_ms: {$ref: "#/components/schemas/Percentiles"}

    Percentiles:
      type: [object, "null"]
      required: [p99, max]
      properties: {p99: {type: integer, format: int64}, max: {type: integer, format: int64}}

    Process:
      description: Counters start from zero when the process does.
      type: object
      required: [name, pid, events, batches, cpu_s, rss_mib, max_rss_mib, monitoring, copy, obligations, replicas]
      properties:
        name: {type: string}
        generation: {type: [integer, "null"], description: How often it had been moved or replaced when it started.}
        revision: {type: [integer, "null"], description: "Of its deployment file. It rises with each node that is added, and each process that is moved or replaced."}
        pid: {type: integer, format: int64}
        events: {type: integer, format: int64}
        batches: {type: integer, format: int64}
        cpu_s: {type: number}
        rss_mib: {type: number}
        max_rss_mib: {type: number}
        monitoring: {$ref: "#/components/schemas/Traffic"}
        copy: {$ref: "#/components/schemas/Traffic"}
        obligations:
          description: How many its owners have sent to other monitors.
          type: object
          required: [atoms]
          properties: {atoms: {type: integer, format: int64}}
        replicas:
          type: array
          items:
            type: object
            required: [name, participant, seat, phase, term]
            properties:
              name: {type: string}
              participant: {type: integer}
              seat: {type: integer}
              phase: {$ref: "#/components/schemas/Phase"}
              term: {type: integer, format: int64}
              lead: {$ref: "#/components/schemas/Lead"}
              stopped: {type: [string, "null"], description: Why its monitor cannot do all its work and what to do.}
              logged_through: {type: object, additionalProperties: {type: integer, format: int64}, description: "For each of a partition's nodes, the last epoch whose instances this replica has."}
        control_log: {type: [string, "null"], description: "The phase of its replica of the control log, if it has one."}
        activity: {$ref: "#/components/schemas/Activity"}
        troubles: {$ref: "#/components/schemas/Troubles"}

    Troubles:
      description: What stops or delays verdicts or pages.
      type: array
      items:
        type: object
        required: [cause, subject, detail]
        properties:
          cause: {type: string, examples: [no_leader, stopped, monitor_silent, log_overdue, behind, waiting, ledger_refused, slow_disk, full_disk, no_alerter]}
          subject: {type: string, description: "The node, the partition or the process."}
          detail: {type: string}

    Traffic:
      description: What the process has sent. Bytes are of IP packets.
      type: object
      required: [messages, segments, datagrams, bytes, cross_site_bytes, dropped, fallbacks, connections]
      properties: {messages: {type: integer, format: int64}, segments: {type: integer, format: int64}, datagrams: {type: integer, format: int64}, fallbacks: {type: integer, format: int64}, cross_site_bytes: {type: integer, format: int64}, bytes: {type: integer, format: int64}, dropped: {type: integer, format: int64}, connections: {type: integer}}

    RecordCounts:
      type: object
      required: [saved, late, repeated, passed_over]
      properties:
        saved: {type: integer, format: int64}
        late: {type: integer, format: int64, description: "Those of the saved events, and of the bad records, whose own epochs had been sealed, so that they went to a later one."}
        repeated: {type: integer, format: int64}
        passed_over: {type: integer, format: int64, description: "Records of types that are not declared, or that no entry of the source's events fits."}
        bad:
          type: object
          description: The records that have left gaps, at a source whose `bad` is `gap`. It is missing if there are none.
          required: [count, last]
          properties: {count: {type: integer, format: int64}, last: {type: string, description: "Where the last one was, and what was wrong with it."}}

    TopicPosition:
      type: object
      required: [now_ms, id, partitions]
      properties:
        now_ms: {type: integer, format: int64}
        id: {type: string, description: Kafka's id of the topic.}
        partitions:
          type: array
          items:
            type: object
            required: [offset, leader_epoch, read, waits]
            properties:
              offset: {type: integer, format: int64, description: "The first that is not saved, or -1."}
              leader_epoch: {type: integer, description: "Kafka's leader epoch of what lies before the offset, or -1."}
              read:
                description: What is remembered of the messages before the offset, to notice if a broker has others there.
                type: object
                required: [last, digest, since, newest_ms]
                properties: {last: {type: integer, format: int64}, digest: {type: integer, format: int64}, since: {type: integer, format: int64}, newest_ms: {type: integer, format: int64}}
              waits: {type: boolean}

    Source:
      description: How a node's source is doing. Null if the node takes batches.
      type: [object, "null"]
      required: [sealed_until, waited_epochs, lateness_ms, stated_lateness_ms, unsealed_events, records, stalled]
      properties:
        sealed_until: {type: string, format: date-time}
        waited_epochs: {type: integer, format: int64, description: How far it is behind the clock by design.}
        lateness_ms: {type: integer, format: int64, description: More than the stated lateness while it has widened that.}
        stated_lateness_ms: {type: integer, format: int64}
        unsealed_events: {type: integer, format: int64}
        records: {$ref: "#/components/schemas/RecordCounts", description: All since the cluster began.}
        late: {type: [string, "null"], description: Present if events have been late in the last five minutes.}
        refused: {type: [string, "null"], description: Why it has just refused a post.}
        waiting: {type: [string, "null"], description: "Why it seals nothing, or lags."}
        stalled: {type: boolean, description: Whether it has waited for longer than a failover explains.}
        silent_writers: {type: integer, description: How many writers or partitions it waits for.}
        fast_clock: {type: [string, "null"], description: Present if a writer's times have just been ahead of the nodes' clocks.}
        lost:
          description: The times that it has ended as gaps because events were lost, in milliseconds since 1970. Old ones may be joined.
          type: array
          items:
            type: object
            required: [from_ms, until_ms]
            properties:
              from_ms: {type: integer, format: int64}
              until_ms: {type: integer, format: int64}
        assumes: {type: array, items: {enum: [LATENESS, ANY_WRITERS, FORGETTING, KAFKA, PAUSES, IDLE_CUT, ARRIVAL]}, description: The assumptions that its seals rest on. Exact writers need none.}
        passed_over_types: {type: [array, "null"], items: {type: string}, description: The last 20 undeclared types that this leader has passed over.}
        first_empty_epoch: {type: [integer, "null"], format: int64, description: It has taken no record for this epoch or a later one.}
        settings_version: {type: integer, description: The version of the rules that gave it its settings.}
        widened_from: {type: object, additionalProperties: {type: integer, format: int64}, description: "By the id of a version that made events of records which it had passed over, the first epoch that it read by that version alone."}
        has_old_ids: {type: boolean, description: "Whether it still knows ids from before format level 8. Until those expire, no field can be declared."}
        last_passed_over: {type: object, additionalProperties: {type: integer, format: int64}, description: "By the hash of an undeclared type, the last epoch in which it was passed over."}
        known_types:
          description: For each change that declared events, how many types there were then, and from which epoch on it has saved them all.
          type: array
          items:
            type: object
            required: [types, from_epoch]
            properties:
              types: {type: integer}
              from_epoch: {type: integer, format: int64}

    Lead:
      description: What a replica's monitor knows, if the replica leads and the monitor answered in time.
      type: [object, "null"]
      required: [saved_through, closed, sending, throttled, judges_epochs, recovered, progressed_through, logged_through, unlogged_ms, open_instances, logged, waits, costly]
      properties:
        position: {oneOf: [{$ref: "#/components/schemas/Position"}, {type: "null"}]}
        saved_through: {type: integer, format: int64}
        closed: {type: boolean}
        sending: {type: boolean, description: Whether its ledger has ended an epoch in the last seconds.}
        throttled: {type: boolean, description: Whether it puts off instances because a ledger is far ahead of the others.}
        judges_epochs: {type: boolean, description: Whether it is a hub that has had rules of its own.}
        recovered: {type: boolean}
        progressed_through: {type: integer, format: int64}
        logged_through: {type: integer, format: int64, description: The last epoch whose instances the log has acknowledged.}
        known_fields: {type: object, description: From which epoch on its journal holds the fields that were added., properties: {digest: {type: integer, format: int64}, from_epoch: {type: integer, format: int64}, earlier: {type: array, description: The same for each earlier set of fields., items: {type: object, properties: {digest: {type: integer, format: int64}, from_epoch: {type: integer, format: int64}}}}}}
        unlogged_ms: {type: integer, format: int64, description: How long its oldest record has waited for the log's acknowledgement.}
        open_instances: {type: integer, format: int64}
        logged: {type: boolean}
        need: {type: [object, "null"], description: What the journals that it can read must keep for it., properties: {from_epoch: {type: integer, format: int64}, why: {type: string}}}
        source: {$ref: "#/components/schemas/Source"}
        costly: {$ref: "#/components/schemas/ByRule", description: Instances that are late because of what their rule costs.}
        waits:
          type: array
          items:
            type: object
            required: [node, answered_through, instances]
            properties: {node: {type: string}, answered_through: {type: integer, format: int64}, instances: {$ref: "#/components/schemas/ByRule"}, at_least: {type: boolean}}

    Activity:
      description: For the overview's estimates. An origin is a time less the length of all the epochs before it.
      type: [object, "null"]
      required: [nodes, partitions]
      properties:
        nodes:
          type: array
          items:
            type: object
            required: [node, events, central_bytes, lean_central_bytes, bare_events]
            properties: {node: {type: string}, events: {type: integer, format: int64}, central_bytes: {type: integer, format: int64}, lean_central_bytes: {type: integer, format: int64}, bare_events: {type: integer, format: int64}, origin_ms: {type: [integer, "null"], format: int64}}
        partitions:
          type: array
          items:
            type: object
            required: [partition, first, end, counts]
            properties:
              partition: {type: integer}
              first: {type: integer, format: int64}
              end: {type: integer, format: int64}
              recent:
                type: object
                description: A little before the end, with the id of its history.
                required: [count, history]
                properties:
                  count: {type: integer, format: int64}
                  history: {type: integer}
              counts: {$ref: "#/components/schemas/Counts"}
              origins: {$ref: "#/components/schemas/Percentiles"}
              lower_tiers:
                type: array
                description: The same of the verdicts that read no source with a lateness of over `tier` milliseconds, or none at all if that is -1.
                items:
                  type: object
                  required: [tier, origins]
                  properties: {tier: {type: integer, format: int64}, origins: {$ref: "#/components/schemas/Percentiles"}}

    Phase: {type: string, enum: [down, at_gate, catching_up, following, leading]}
    ByRule: {type: object, description: Numbers of instances by the name of their rule., additionalProperties: {type: integer, format: int64}}
    Texts: {type: array, items: {type: string}}

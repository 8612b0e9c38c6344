openapi: 3.1.0
info:
  title: Pawl
  version: 0.4.0
  description: >-
    Every node serves this API, and forwards requests as needed. A query parameter, request body or Idempotency-Key that an operation does not
    list gets status 400. Conditional headers such as If-Match are not supported, and get status 412.
security:
  - bearerToken: []
paths:
  /v1/messages:
    post:
      operationId: sendToStreams
      summary: Sends each message to the stream that it names. A stream that does not exist fails only its own messages.
      requestBody:
        required: true
        content:
          application/json: { schema: { type: array, minItems: 1, maxItems: 10000, items: { $ref: "#/components/schemas/StreamMessage" } } }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/SendCounts" } } } }
        "424": { $ref: "#/components/responses/PartialSend" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/stream-ids:
    post:
      operationId: findStreamIds
      summary: Looks up the ids of streams, with any role. A stream that is removed and created again has another id.
      requestBody:
        required: true
        content:
          application/json: { schema: { type: array, maxItems: 10000, items: { type: string, description: "TENANT/STREAM" } } }
      responses:
        "200":
          description: The id of each stream, or 0 if there is none. first_ids also has 0 for a stream that is restored, or whose name was used before
          content:
            application/json: { schema: { type: object, required: [ids, first_ids], properties: { ids: { type: array, items: { type: integer } }, first_ids: { type: array, items: { type: integer } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/messages:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
    post:
      operationId: sendMessages
      x-commands: [send]
      summary: Sends messages, and answers when each is durable or has failed.
      parameters:
        - { name: Idempotency-Key, in: header, schema: { type: string }, description: "The same batch under the same key, quoted or not, applies once within 10 minutes. Another batch under that key gets status 422, and none of it applies." }
        - { name: key_field, in: query, schema: { type: string }, description: "Each JSON object of the body is then a whole payload, and this field, or dotted path of fields, is its key." }
        - { name: sequence_field, in: query, schema: { type: string }, description: "With key_field, the field or dotted path that has each object's sequence." }
        - { name: sequence_epoch_field, in: query, schema: { type: string }, description: "With sequence_field, the field or dotted path that has each object's sequence epoch." }
      requestBody:
        required: true
        description: A single object, or one object per line, is accepted too.
        content:
          application/json: { schema: { type: array, minItems: 1, maxItems: 10000, items: { $ref: "#/components/schemas/Message" } } }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/SendCounts" } } } }
        "424": { $ref: "#/components/responses/PartialSend" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/outputs:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
    get:
      operationId: streamOutputs
      x-commands: [outputs]
      summary: Streams the outputs of one stream. An event has a cursor as its id and an Output as its data; a failure ends the stream with an event named problem.
      parameters:
        - { name: Last-Event-ID, in: header, schema: { type: string }, description: "Resumes after this event." }
        - { name: subscription, in: query, schema: { type: string }, description: "Starts at this subscription's cursor, instead of at the oldest retained output." }
        - { name: shard, in: query, schema: { type: string, example: 0/2 }, description: "INDEX/COUNT. Reads one of COUNT disjoint parts, from 0. Each key is in one part." }
        - { name: follow, in: query, schema: { type: boolean, default: true }, description: "If false, the stream ends after the existing outputs." }
      responses:
        "200": { description: Success, content: { text/event-stream: { schema: { type: string, x-event-data: { $ref: "#/components/schemas/Output" } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/sources:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
    get:
      operationId: listSources
      x-commands: [source list]
      summary: Lists a stream's named sources.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/SourceList" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/sources/{source}:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: source, in: path, required: true, schema: { type: string } }
    delete:
      operationId: deleteSource
      x-commands: [source delete]
      summary: Forgets what a named source has sent. Stop its producer first, since what that sends again will apply again.
      parameters:
        - { name: by_id, in: query, schema: { type: boolean, default: false }, description: "Takes the path's source as a listed id." }
        - { name: Idempotency-Key, in: header, schema: { type: string }, description: "The same request under the same key and token runs at most once within 10 minutes. A repeat gets status 204 if the first has completed, and CHANGE_EXPIRED otherwise." }
      responses:
        "204": { description: Success }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/subscriptions:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
    get:
      operationId: listSubscriptions
      x-commands: [subscription list]
      summary: Lists the subscriptions to one stream.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/SubscriptionList" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/subscriptions/{subscription}:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: subscription, in: path, required: true, schema: { type: string } }
    put:
      operationId: createSubscription
      x-commands: [subscription create]
      summary: Creates a subscription to one stream at the oldest retained output, unless it exists.
      parameters:
        - { name: replace_default, in: query, schema: { type: boolean, default: false }, description: "Deletes the subscriptions named default in its scope, so that they retain nothing." }
        - { name: discard_unread, in: query, schema: { type: boolean, default: false }, description: "With replace_default, deletes it even if no other subscription retains its uncommitted outputs." }
      responses:
        "204": { description: Success }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: deleteSubscription
      x-commands: [subscription delete]
      summary: Deletes a subscription, and releases its outputs.
      parameters:
        - { name: discard_unread, in: query, schema: { type: boolean, default: false }, description: "Deletes it even if no other subscription retains its uncommitted outputs." }
        - { name: change_id, in: query, schema: { type: string }, description: "From POST /v1/change-ids. A repeat of the request with it gets the first result." }
      responses:
        "204": { description: Success }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/subscriptions/{subscription}/webhook:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: subscription, in: path, required: true, schema: { type: string } }
    put:
      operationId: setWebhook
      x-commands: [subscription create]
      summary: Creates the subscription unless it exists, and sets the URL to which its outputs are posted.
      parameters:
        - { name: replace_default, in: query, schema: { type: boolean, default: false }, description: "Deletes the stream's subscription named default, so that it retains nothing." }
        - { name: discard_unread, in: query, schema: { type: boolean, default: false }, description: "With replace_default, deletes it even if no other subscription retains its uncommitted outputs." }
        - { name: rotate_secret, in: query, schema: { type: boolean, default: false }, description: "Replaces the secret of an existing webhook." }
        - { name: change_id, in: query, schema: { type: string }, description: "From POST /v1/change-ids. A repeat of the request with it gets the first result." }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [url]
              properties:
                url: { type: string, maxLength: 1024 }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Webhook" } } } }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/subscriptions/{subscription}/cursor:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: subscription, in: path, required: true, schema: { type: string } }
    put:
      operationId: commitCursor
      summary: Declares that the outputs of an event's shard are processed, up to the event id in the body. It needs the role consume or admin.
      requestBody:
        required: true
        content:
          text/plain: { schema: { type: string } }
      responses:
        "204": { description: Success }
        default: { $ref: "#/components/responses/Problem" }
  /v1/outputs:
    get:
      operationId: streamClusterOutputs
      summary: Streams the outputs of all tenants. An event has a cursor as its id and an Output as its data; a failure ends the stream with an event named problem.
      parameters:
        - { name: Last-Event-ID, in: header, schema: { type: string }, description: "Resumes after this event." }
        - { name: subscription, in: query, schema: { type: string }, description: "Starts at this subscription's cursor, instead of at the oldest retained output." }
        - { name: shard, in: query, schema: { type: string, example: 0/2 }, description: "INDEX/COUNT. Reads one of COUNT disjoint parts, from 0. Each key is in one part." }
        - { name: follow, in: query, schema: { type: boolean, default: true }, description: "If false, the stream ends after the existing outputs." }
      responses:
        "200": { description: Success, content: { text/event-stream: { schema: { type: string, x-event-data: { $ref: "#/components/schemas/Output" } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/subscriptions:
    get:
      operationId: listClusterSubscriptions
      summary: Lists the subscriptions to all tenants.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/SubscriptionList" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/subscriptions/{subscription}:
    parameters:
      - { name: subscription, in: path, required: true, schema: { type: string } }
    put:
      operationId: createClusterSubscription
      summary: Creates a subscription to all tenants at the oldest retained output, unless it exists.
      parameters:
        - { name: replace_default, in: query, schema: { type: boolean, default: false }, description: "Deletes the subscriptions named default in its scope, so that they retain nothing." }
        - { name: discard_unread, in: query, schema: { type: boolean, default: false }, description: "With replace_default, deletes it even if no other subscription retains its uncommitted outputs." }
      responses:
        "204": { description: Success }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: deleteClusterSubscription
      summary: Deletes a subscription, and releases its outputs.
      parameters:
        - { name: discard_unread, in: query, schema: { type: boolean, default: false }, description: "Deletes it even if no other subscription retains its uncommitted outputs." }
        - { name: change_id, in: query, schema: { type: string }, description: "From POST /v1/change-ids. A repeat of the request with it gets the first result." }
      responses:
        "204": { description: Success }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/subscriptions/{subscription}/cursor:
    parameters:
      - { name: subscription, in: path, required: true, schema: { type: string } }
    put:
      operationId: commitClusterCursor
      summary: Declares that the outputs of an event's shard are processed, up to the event id in the body. It needs the role consume or admin.
      requestBody:
        required: true
        content:
          text/plain: { schema: { type: string } }
      responses:
        "204": { description: Success }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/modules/{module}/instances:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: module, in: path, required: true, schema: { type: string } }
    get:
      operationId: listInstances
      x-commands: [instance list]
      summary: Lists a page of instances, or of those that match a condition, or counts them.
      parameters:
        - { name: where, in: query, schema: { type: string, maxLength: 2048 }, description: "A CEL expression over key and the JSON state, such as state.speed > 90." }
        - { name: fields, in: query, schema: { type: string }, description: "Paths in the JSON state, such as speed,position.lat. Each instance then has only key and fields." }
        - { name: count, in: query, schema: { type: boolean, default: false }, description: "Counts the matches of all pages, and lists none." }
        - { name: page_token, in: query, schema: { type: string }, description: "The next_page_token of the previous page." }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/InstancePage" } } } }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: importInstances
      x-commands: [instance import]
      summary: Replaces the states of many instances, or creates them. The body is JSON Lines with key, state_base64 and optionally the module_version whose layout the state has, and the etag that its instance must have. Lines whose etag fails are left out, and the problem lists them.
      parameters:
        - { name: overwrite, in: query, schema: { type: boolean, default: false }, description: "Ignores the etags." }
        - { name: Idempotency-Key, in: header, schema: { type: string }, description: "The same request under the same key and token runs at most once within 10 minutes. A repeat gets status 204 if the first has completed, and CHANGE_EXPIRED otherwise." }
      requestBody:
        required: true
        content:
          application/octet-stream: { schema: { type: string, format: binary } }
      responses:
        "200": { description: Success, content: { application/json: { schema: { type: object, required: [imported_count], properties: { imported_count: { type: integer, format: int64 } } } } } }
        "204": { description: An earlier request with this Idempotency-Key has completed }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/modules/{module}/instances/{key}:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: module, in: path, required: true, schema: { type: string } }
      - { name: key, in: path, required: true, schema: { type: string } }
    get:
      operationId: getInstance
      x-commands: [instance get]
      summary: Reads an instance linearizably.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Instance" } } } }
        default: { $ref: "#/components/responses/Problem" }
    put:
      operationId: putInstance
      x-commands: [instance put]
      summary: Replaces an instance's state with the body, or creates the instance.
      parameters:
        - { name: if_etag, in: query, schema: { type: string }, description: "Fails with GENERATION_MISMATCH if the instance has changed since a read returned this etag. With 'absent', fails if the instance exists." }
        - { name: if_generation, in: query, schema: { type: integer, format: int64 }, description: "The generation that was read. Needs if_state_sha256." }
        - { name: if_state_sha256, in: query, schema: { type: string }, description: "Fails with GENERATION_MISMATCH unless the state has this hexadecimal SHA-256, so that no message's effect is overwritten. Needs if_generation." }
        - { name: Idempotency-Key, in: header, schema: { type: string }, description: "The same request under the same key and token runs at most once within 10 minutes. A repeat gets status 204 if the first has completed, and CHANGE_EXPIRED otherwise." }
      requestBody:
        required: true
        content:
          application/octet-stream: { schema: { type: string, format: binary } }
      responses:
        "204": { description: Success }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: deleteInstance
      x-commands: [instance delete]
      summary: Deletes an instance.
      parameters:
        - { name: Idempotency-Key, in: header, schema: { type: string }, description: "The same request under the same key and token applies at most once within 10 minutes." }
        - { name: if_generation, in: query, schema: { type: integer, format: int64 }, description: "Fails with GENERATION_MISMATCH if the instance was created, reset, put, rebuilt or moved to another version after this generation." }
      responses:
        "204": { description: Success }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/modules/{module}/instances/{key}/reset:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: module, in: path, required: true, schema: { type: string } }
      - { name: key, in: path, required: true, schema: { type: string } }
    post:
      operationId: resetInstance
      x-commands: [instance reset]
      summary: Replaces an instance with an empty one.
      parameters:
        - { name: Idempotency-Key, in: header, schema: { type: string }, description: "The same request under the same key and token applies at most once within 10 minutes." }
        - { name: if_generation, in: query, schema: { type: integer, format: int64 }, description: "Fails with GENERATION_MISMATCH if the instance was created, reset, put, rebuilt or moved to another version after this generation." }
      responses:
        "204": { description: Success }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/dead-letters:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
    get:
      operationId: listDeadLetters
      x-commands: [dead-letter list]
      summary: Lists a page of dead letters, by partition and then oldest first.
      parameters:
        - { name: page_token, in: query, schema: { type: string }, description: "The next_page_token of the previous page." }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/DeadLetterPage" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/keys/{key}:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: key, in: path, required: true, schema: { type: string } }
    delete:
      operationId: eraseKey
      x-commands: [key erase]
      summary: Erases a key's instances, outputs, dead letters, log lines and history. They leave the nodes' files within history-hours plus 10 minutes, or later on a node that is down, cut off, full or damaged.
      parameters:
        - { name: Idempotency-Key, in: header, schema: { type: string }, description: "The same request under the same key and token runs at most once within 10 minutes. A repeat gets status 204 if the first has completed, and CHANGE_EXPIRED otherwise." }
      responses:
        "204": { description: Success }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/logs:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
    get:
      operationId: readLogs
      x-commands: [logs]
      summary: Reads up to 1,000 of the latest guest log lines, oldest first.
      parameters:
        - { name: contains, in: query, description: "Selects the lines whose key, module or text has this text.", schema: { type: string } }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Logs" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/cluster:
    get:
      operationId: getCluster
      x-commands: [cluster status]
      summary: Polls the health of every node, for a cluster-wide token with the role read, consume or admin.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Cluster" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/cluster/accept-time:
    post:
      operationId: acceptTime
      x-commands: [cluster accept-time]
      summary: Makes the nodes follow a forward jump of their clocks, and lists those that ignored one. It cannot be undone, and needs a cluster-wide admin token.
      responses:
        "200":
          description: Success
          content:
            application/json: { schema: { type: object, required: [node_ids], properties: { node_ids: { type: array, items: { type: integer } } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/cluster/upgrade:
    post:
      operationId: upgradeCluster
      x-commands: [cluster upgrade]
      summary: Raises the cluster version past 4, which refuses Java clients and commands of releases before 0.3.0. It needs every node and a cluster-wide admin token, and cannot be undone.
      parameters:
        - { name: disconnect_old_clients, in: query, schema: { type: boolean }, description: "Proceeds although such a client is connected. Otherwise the refusal names it." }
      responses:
        "200":
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [previous_version, cluster_version, disconnected_clients]
                properties:
                  previous_version: { type: integer }
                  cluster_version: { type: integer }
                  disconnected_clients: { type: array, items: { type: string } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/cluster/partitions:
    post:
      operationId: addPartitions
      x-commands: [cluster add-partitions]
      summary: Adds empty partitions, which streams that are created later use. It needs a cluster-wide admin token, and cannot be undone.
      parameters:
        - { name: total, in: query, required: true, schema: { type: integer, minimum: 1, maximum: 4096 }, description: "The number of partitions afterwards." }
      responses:
        "200":
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [previous_count, partition_count]
                properties:
                  previous_count: { type: integer }
                  partition_count: { type: integer }
        default: { $ref: "#/components/responses/Problem" }
  /v1/traffic:
    get:
      operationId: measureTraffic
      summary: Measures for one second the traffic of the tenants that the token may read.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Traffic" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/caller:
    get:
      operationId: getCaller
      summary: Describes the token of the request.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Caller" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/change-ids:
    post:
      operationId: createChangeId
      summary: Creates an id under which a removal, a change of versions or the creation of a token applies at most once. It needs cluster version 3.
      responses:
        "200":
          description: Success
          content:
            application/json: { schema: { type: object, required: [change_id], properties: { change_id: { type: string } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants:
    get:
      operationId: listTenants
      x-commands: [tenant list]
      summary: Lists the tenants that the token can reach.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/TenantList" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
    get:
      operationId: getTenant
      summary: Describes a tenant.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Tenant" } } } }
        default: { $ref: "#/components/responses/Problem" }
    put:
      operationId: createTenant
      x-commands: [tenant create]
      summary: Creates a tenant, unless it exists.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Tenant" } } } }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: removeTenant
      x-commands: [tenant remove]
      summary: Removes a tenant with its streams, instances, outputs and tokens.
      parameters:
        - { name: discard_unread, in: query, schema: { type: boolean, default: false }, description: "Removes it even if it has uncommitted outputs, dead letters or undelivered forwarded messages." }
        - { name: change_id, in: query, schema: { type: string }, description: "From POST /v1/change-ids. A repeat of the request with it gets the first result." }
      responses:
        "204": { description: Success }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/accept-loss:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
    post:
      operationId: acceptLoss
      x-commands: [tenant accept-loss]
      summary: Releases the tenant's streams that are held after a loss of data.
      description: Forwarded messages then stay missing, or apply again if their inputs are sent again.
      parameters:
        - { name: change_id, in: query, schema: { type: string }, description: "From POST /v1/change-ids. A repeat of the request with it gets the first result." }
      responses:
        "200":
          description: The names of the released streams
          content: { application/json: { schema: { type: object, required: [streams], properties: { streams: { type: array, items: { type: string } } } } } }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/quotas:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
    get:
      operationId: getQuotas
      summary: Shows all of a tenant's quotas.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Quotas" } } } }
        default: { $ref: "#/components/responses/Problem" }
    patch:
      operationId: changeQuotas
      x-commands: [tenant quota]
      summary: Changes the quotas that the body names, and shows all. It needs a cluster-wide token with the role admin.
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: "#/components/schemas/Quotas" } }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Quotas" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/audit:
    get:
      operationId: listAllAuditEntries
      x-commands: [audit list]
      summary: Lists each audit log that the token reaches in turn, oldest entry first.
      parameters:
        - { name: page_token, in: query, schema: { type: string }, description: "The next_page_token of the previous page." }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/AuditPage" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/audit:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
    get:
      operationId: listAuditEntries
      x-commands: [audit list]
      summary: Lists a tenant's latest administrative changes, oldest first.
      parameters:
        - { name: page_token, in: query, schema: { type: string }, description: "The next_page_token of the previous page." }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/AuditPage" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/keys/{key}/hash:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: key, in: path, required: true, schema: { type: string } }
    get:
      operationId: hashKey
      x-commands: [audit hash]
      summary: Returns the hash that stands for a key in the audit log.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/KeyHash" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/tokens:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
    get:
      operationId: listTokens
      x-commands: [token list]
      summary: Lists a tenant's tokens, without their secrets.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/TokenList" } } } }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: createToken
      x-commands: [token create]
      summary: Creates a token, whose secret is shown only here.
      parameters:
        - { name: role, in: query, required: true, schema: { type: string, enum: [send, read, consume, admin] }, description: "What the token may do." }
        - { name: expires_in_seconds, in: query, schema: { type: integer, format: int64, minimum: 1 }, description: "Its lifetime. By default it is valid until it is revoked." }
        - { name: name, in: query, schema: { type: string }, description: "Its name in the audit log." }
        - { name: stream, in: query, schema: { type: string }, description: "The only stream of the tenant that it reaches. It cannot change modules." }
        - { name: change_id, in: query, schema: { type: string }, description: "From POST /v1/change-ids. A repeat of the request with it creates no second token, and fails with CHANGE_EXPIRED and the id of the first." }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Token" } } } }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tokens/{id}:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
    delete:
      operationId: revokeToken
      x-commands: [token revoke]
      summary: Revokes a token.
      responses:
        "204": { description: Success }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tokens/{id}/resume:
    parameters:
      - { name: id, in: path, required: true, schema: { type: string } }
    post:
      operationId: resumeToken
      x-commands: [token resume]
      summary: Resumes a token that a restore has suspended.
      parameters:
        - { name: change_id, in: query, schema: { type: string }, description: "From POST /v1/change-ids. A repeat of the request with it gets the first result." }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/ResumedTokens" } } } }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/resume-tokens:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
    post:
      operationId: resumeTenantTokens
      summary: Resumes a tenant's suspended tokens.
      parameters:
        - { name: change_id, in: query, schema: { type: string }, description: "From POST /v1/change-ids. A repeat of the request with it gets the first result." }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/ResumedTokens" } } } }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/resume-tokens:
    post:
      operationId: resumeAllTokens
      summary: Resumes every suspended token.
      parameters:
        - { name: change_id, in: query, schema: { type: string }, description: "From POST /v1/change-ids. A repeat of the request with it gets the first result." }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/ResumedTokens" } } } }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
    get:
      operationId: listStreams
      x-commands: [stream list, module list]
      summary: Lists a tenant's streams and their modules.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/StreamList" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/modules/{module}:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: module, in: path, required: true, schema: { type: string } }
    get:
      operationId: getModule
      summary: Describes the current version of a module.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Module" } } } }
        default: { $ref: "#/components/responses/Problem" }
    put:
      operationId: deployModule
      x-commands: [module deploy]
      summary: Deploys a new version of a module, and creates its stream if needed. Without reset_state, the current binary changes nothing.
      parameters:
        - { name: change_id, in: query, schema: { type: string }, description: "From POST /v1/change-ids. A repeat of the request with it gets the first result. With it, the module must exist." }
        - { name: reset_state, in: query, schema: { type: boolean, default: false }, description: "Deletes the module's instances." }
        - { name: percent, in: query, schema: { type: integer, minimum: 1, maximum: 100, default: 100 }, description: "Below 100, starts a rollout to this share of the keys." }
        - { name: slices, in: query, schema: { type: integer, minimum: 1 }, description: "The number of partitions of a new stream; by default all. An existing stream must have it." }
        - { name: warm_up, in: query, schema: { type: string }, description: "The payload of a message that runs before the module's image is taken, with no effect." }
      requestBody:
        required: true
        description: The file, or a form with the file as its part module, and optionally a part config that replaces the module's current configuration.
        content:
          application/octet-stream: { schema: { type: string, format: binary } }
          # With a schema of the parts, OpenAPI Generator's TypeScript client imports a model that it omits.
          multipart/form-data: { schema: { type: string, format: binary } }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Deployment" } } } }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: removeModule
      x-commands: [module remove]
      summary: Removes a module and its instances.
      parameters:
        - { name: change_id, in: query, schema: { type: string }, description: "From POST /v1/change-ids. A repeat of the request with it gets the first result." }
      responses:
        "204": { description: Success }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/modules/{module}/config:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: module, in: path, required: true, schema: { type: string } }
    get:
      operationId: getModuleConfig
      x-commands: [module config get]
      summary: Returns the configuration of a module's current version.
      responses:
        "200": { description: Success, content: { application/octet-stream: { schema: { type: string, format: binary } } } }
        default: { $ref: "#/components/responses/Problem" }
    put:
      operationId: setModuleConfig
      x-commands: [module config set]
      summary: Replaces a module's configuration, as a new version that keeps all state. A repeat changes nothing.
      requestBody:
        description: Up to 1 MiB.
        content:
          application/octet-stream: { schema: { type: string, format: binary } }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Deployment" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/modules/{module}/rollback:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: module, in: path, required: true, schema: { type: string } }
    post:
      operationId: rollBackModule
      x-commands: [module rollback]
      summary: Returns to an earlier version's binary and configuration, as a new version. A repeat changes nothing.
      description: An instance whose layout the restored version does not accept stays on the last version of its layout.
      parameters:
        - { name: change_id, in: query, schema: { type: string }, description: "From POST /v1/change-ids. A repeat of the request with it gets the first result." }
        - { name: version, in: query, schema: { type: integer, minimum: 1 }, description: "By default, the version before the last deploy or change of configuration." }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Deployment" } } } }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
    delete:
      operationId: removeStream
      x-commands: [stream remove]
      summary: Removes a stream with its modules, instances and outputs.
      parameters:
        - { name: change_id, in: query, schema: { type: string }, description: "From POST /v1/change-ids. A repeat of the request with it gets the first result." }
        - { name: discard_forwarded, in: query, schema: { type: boolean, default: false }, description: "Removes it even if messages forwarded from or to it are not delivered yet." }
        - { name: discard_unread, in: query, schema: { type: boolean, default: false }, description: "Removes it even if it has uncommitted outputs or dead letters." }
      responses:
        "204": { description: Success }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/slices:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
    get:
      operationId: listSlices
      x-commands: [stream slices]
      summary: Lists a stream's ranges of keys, with their partitions.
      responses:
        "200":
          description: Success
          content:
            application/json:
              schema:
                type: object
                required: [slices]
                properties:
                  slices:
                    type: array
                    items:
                      type: object
                      required: [id, partition, first_hash, last_hash, instance_count]
                      properties:
                        id: { type: integer }
                        partition: { type: integer }
                        first_hash: { type: string, description: "In hexadecimal, as is last_hash." }
                        last_hash: { type: string }
                        instance_count: { type: [integer, "null"], description: "Null if the partition does not answer." }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/modules/{module}/promote:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: module, in: path, required: true, schema: { type: string } }
    post:
      operationId: promoteRollout
      x-commands: [module promote]
      summary: Raises the share of keys that run a rollout's new version. A repeat changes nothing.
      description: It fails with the reason if the rollout was aborted or stopped.
      parameters:
        - { name: percent, in: query, schema: { type: integer, minimum: 1, maximum: 100, default: 100 }, description: "100 completes the rollout." }
        - { name: change_id, in: query, schema: { type: string }, description: "From POST /v1/change-ids. A repeat of the request with it gets the first result." }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Deployment" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/modules/{module}/abort:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: module, in: path, required: true, schema: { type: string } }
    post:
      operationId: abortRollout
      x-commands: [module abort]
      summary: Ends a rollout with a rollback to its previous version. A repeat changes nothing.
      parameters:
        - { name: change_id, in: query, schema: { type: string }, description: "From POST /v1/change-ids. A repeat of the request with it gets the first result." }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Deployment" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/modules/{module}/stats:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: module, in: path, required: true, schema: { type: string } }
    get:
      operationId: getModuleStats
      x-commands: [module stats]
      summary: Compares a module's versions, and describes its last rollout.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/ModuleStats" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/modules/{module}/versions:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: module, in: path, required: true, schema: { type: string } }
    get:
      operationId: listVersions
      x-commands: [module versions]
      summary: Lists a module's versions since its last reset. A dropped one can stand for the following ones too.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/VersionList" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/modules/{module}/migrate:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: module, in: path, required: true, schema: { type: string } }
    post:
      operationId: migrateInstances
      x-commands: [module migrate]
      summary: Converts every instance that does not have the layout that its key runs. One that cannot be converted is counted, and does not stop the others.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Migration" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/modules/{module}/evict:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: module, in: path, required: true, schema: { type: string } }
    post:
      operationId: evictInstances
      summary: Drops every instance of a module from memory, and keeps their states.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Eviction" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/modules/{module}/instances/{key}/evict:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: module, in: path, required: true, schema: { type: string } }
      - { name: key, in: path, required: true, schema: { type: string } }
    post:
      operationId: evictInstance
      x-commands: [instance evict]
      summary: Drops an instance from memory, and keeps its state.
      responses:
        "204": { description: Success }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/modules/{module}/replay:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: module, in: path, required: true, schema: { type: string } }
    get:
      operationId: replayOutput
      summary: Verbosely replays the one callback that made an output or a dead letter.
      parameters:
        - { name: output_id, in: query, required: true, schema: { type: string } }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Replay" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/modules/{module}/backtest:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: module, in: path, required: true, schema: { type: string } }
    post:
      operationId: backtestModule
      x-commands: [module backtest]
      summary: Runs a file that is not deployed on the module's recorded inputs, and compares its outputs with the recorded ones. It changes nothing.
      parameters:
        - { name: since, in: query, required: true, schema: { type: string }, description: "An instant, epoch milliseconds, or a duration before now such as 1h." }
      requestBody:
        required: true
        description: The file, or a form with the file as its part module, and optionally a part config that replaces the module's current configuration.
        content:
          application/octet-stream: { schema: { type: string, format: binary } }
          # With a schema of the parts, OpenAPI Generator's TypeScript client imports a model that it omits.
          multipart/form-data: { schema: { type: string, format: binary } }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Backtest" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/modules/{module}/rebuild:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: module, in: path, required: true, schema: { type: string } }
    post:
      operationId: rebuildInstances
      summary: Rebuilds every instance of a module. One that cannot be rebuilt is counted, and does not stop the others.
      parameters:
        - { name: dry_run, in: query, schema: { type: boolean, default: false }, description: "Reports what would change, and replaces nothing." }
        - { name: config, in: query, schema: { type: string, enum: [recorded, current] }, description: "Runs each input with the configuration that it had, or with the current one. Without it, an instance for which they differ fails with CONFIRMATION_REQUIRED." }
        - { name: since, in: query, schema: { type: string }, description: "Starts from the state at this time: an instant, epoch milliseconds, or a duration before now such as 1h. Without it, from the last creation, reset or put." }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/RebuildSummary" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/modules/{module}/instances/{key}/rebuild:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: module, in: path, required: true, schema: { type: string } }
      - { name: key, in: path, required: true, schema: { type: string } }
    post:
      operationId: rebuildInstance
      x-commands: [instance rebuild]
      summary: Runs an instance's retained inputs through the current version, and replaces its state and timers with the result.
      parameters:
        - { name: dry_run, in: query, schema: { type: boolean, default: false }, description: "Reports what would change, and replaces nothing." }
        - { name: config, in: query, schema: { type: string, enum: [recorded, current] }, description: "Runs each input with the configuration that it had, or with the current one. Without it, an instance for which they differ fails with CONFIRMATION_REQUIRED." }
        - { name: since, in: query, schema: { type: string }, description: "Starts from the state at this time: an instant, epoch milliseconds, or a duration before now such as 1h. Without it, from the last creation, reset or put." }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/RebuiltInstance" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/modules/{module}/instances/{key}/replay:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: module, in: path, required: true, schema: { type: string } }
      - { name: key, in: path, required: true, schema: { type: string } }
    get:
      operationId: replayInstance
      x-commands: [instance replay]
      summary: Executes an instance's retained history again, and compares the result.
      parameters:
        - { name: verbose, in: query, schema: { type: boolean, default: false }, description: "Adds each step's state, timers, outputs and logs." }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Replay" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/dead-letters/{id}:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: id, in: path, required: true, schema: { type: string } }
    delete:
      operationId: discardDeadLetter
      x-commands: [dead-letter discard]
      summary: Deletes a dead letter.
      responses:
        "204": { description: Success }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/dead-letters/{id}/resubmit:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
      - { name: id, in: path, required: true, schema: { type: string } }
    post:
      operationId: resubmitDeadLetter
      x-commands: [dead-letter resubmit]
      summary: Runs a dead letter's callback again. If it traps, the code is CALLBACK_TRAPPED, and it gets a new id.
      responses:
        "204": { description: Success }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/dead-letters/resubmit-all:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
    post:
      operationId: resubmitAllDeadLetters
      summary: Resubmits all dead letters that the stream has now, and goes on after failures.
      parameters:
        - { name: Idempotency-Key, in: header, schema: { type: string }, description: "The same request under the same key and token runs at most once within 10 minutes. A repeat gets status 204 if the first has completed with no failure, and CHANGE_EXPIRED otherwise." }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/RemovalCounts" } } } }
        "204": { description: An earlier request with this Idempotency-Key has completed }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/streams/{stream}/dead-letters/discard-all:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
      - { name: stream, in: path, required: true, schema: { type: string } }
    post:
      operationId: discardAllDeadLetters
      summary: Deletes all dead letters that the stream has now, and goes on after failures.
      parameters:
        - { name: Idempotency-Key, in: header, schema: { type: string }, description: "The same request under the same key and token runs at most once within 10 minutes. A repeat gets status 204 if the first has completed with no failure, and CHANGE_EXPIRED otherwise." }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/RemovalCounts" } } } }
        "204": { description: An earlier request with this Idempotency-Key has completed }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tenants/{tenant}/usage:
    parameters:
      - { name: tenant, in: path, required: true, schema: { type: string } }
    get:
      operationId: getUsage
      x-commands: [tenant usage]
      summary: Shows what each stream of a tenant holds.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/UsageList" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/usage:
    get:
      operationId: getAllUsage
      summary: Shows what each stream of every tenant holds, and has used in total.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/UsageList" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/tokens:
    get:
      operationId: listAllTokens
      summary: Lists all tokens that the caller can reach, without their secrets.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/TokenList" } } } }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: createClusterToken
      summary: Creates a token for all tenants, whose secret is shown only here.
      parameters:
        - { name: role, in: query, required: true, schema: { type: string, enum: [send, read, consume, admin] }, description: "What the token may do." }
        - { name: expires_in_seconds, in: query, schema: { type: integer, format: int64, minimum: 1 }, description: "Its lifetime. By default it is valid until it is revoked." }
        - { name: name, in: query, schema: { type: string }, description: "Its name in the audit log." }
        - { name: change_id, in: query, schema: { type: string }, description: "From POST /v1/change-ids. A repeat of the request with it creates no second token, and fails with CHANGE_EXPIRED and the id of the first." }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Token" } } } }
        "424": { $ref: "#/components/responses/UnknownOutcome" }
        default: { $ref: "#/components/responses/Problem" }
  /v1/quotas:
    get:
      operationId: getDefaultQuotas
      summary: Shows the quotas of a new tenant.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Quotas" } } } }
        default: { $ref: "#/components/responses/Problem" }
    patch:
      operationId: changeDefaultQuotas
      summary: Changes the named default quotas, for new tenants and for each one that has no value of its own.
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: "#/components/schemas/Quotas" } }
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Quotas" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/nodes:
    get:
      operationId: listNodes
      summary: Shows what the catalog requires of each node. A removed node is not listed.
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/NodePlacementList" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /v1/nodes/{id}:
    parameters:
      - { name: id, in: path, required: true, schema: { type: integer } }
    put:
      operationId: addNode
      x-commands: [node add]
      summary: Adds a running node that has no cluster. The body must match its configuration.
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: "#/components/schemas/NewNode" } }
      responses:
        "202": { description: Started }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: removeNode
      x-commands: [node remove]
      summary: Starts to drain a node and then remove it. Keep its data until /v1/nodes no longer lists it.
      responses:
        "202": { description: Started }
        default: { $ref: "#/components/responses/Problem" }
  /v1/nodes/{id}/drain:
    parameters:
      - { name: id, in: path, required: true, schema: { type: integer } }
    put:
      operationId: drainNode
      x-commands: [node drain]
      summary: Starts to move every replica off a node.
      responses:
        "202": { description: Started }
        default: { $ref: "#/components/responses/Problem" }
    delete:
      operationId: cancelDrain
      summary: Lets a node take replicas again, which also cancels its removal.
      responses:
        "202": { description: Started }
        default: { $ref: "#/components/responses/Problem" }
  /v1/nodes/{id}/address:
    parameters:
      - { name: id, in: path, required: true, schema: { type: integer } }
    put:
      operationId: setNodeAddress
      x-commands: [node set-address]
      summary: Registers a new address for a node that no longer runs at its old one. It needs the catalog's leader.
      requestBody:
        required: true
        content:
          application/json: { schema: { $ref: "#/components/schemas/NodeAddress" } }
      responses:
        "204": { description: Success }
        default: { $ref: "#/components/responses/Problem" }
  /healthz:
    get:
      operationId: checkHealth
      summary: Succeeds if every event loop answers within 5 seconds.
      security: []
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /readyz:
    get:
      operationId: checkReadiness
      summary: Succeeds if the node has caught up with the catalog and has a working disk, free space and a valid certificate, and each of its replicas has caught up, is loaded, has restored its history and knows a leader.
      security: []
      responses:
        "200": { description: Success, content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } } }
        default: { $ref: "#/components/responses/Problem" }
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics, for a cluster-wide token with the role read, consume or admin.
      responses:
        "200": { description: Success, content: { text/plain: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Problem" }
  /metrics/usage:
    get:
      operationId: getUsageMetrics
      summary: The exact usage of every tenant and the lag of subscriptions, for Prometheus. Every node gives the same answer.
      responses:
        "200": { description: Success, content: { text/plain: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Problem" }
  /openapi.yaml:
    get:
      operationId: getSpecification
      summary: This file.
      security: []
      responses:
        "200": { description: Success, content: { application/yaml: { schema: {} } } }
        default: { $ref: "#/components/responses/Problem" }
  /:
    get:
      operationId: getConsole
      summary: The web console.
      security: []
      responses:
        "200": { description: Success, content: { text/html: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Problem" }
  /console/{file}:
    parameters:
      - { name: file, in: path, required: true, schema: { type: string } }
    get:
      operationId: getConsoleFile
      summary: A script, style sheet or image of the console.
      security: []
      responses:
        "200": { description: Success, content: { "*/*": { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Problem" }
components:
  securitySchemes:
    bearerToken: { type: http, scheme: bearer }
  responses:
    Problem:
      description: A failure
      headers:
        Retry-After: { description: "Seconds, with status 429 and 503.", schema: { type: integer } }
      content:
        application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } }
    PartialSend:
      description: Some messages failed, and a repeat of the request could apply others twice. Send only those in rejected_indexes again.
      content:
        application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } }
    UnknownOutcome:
      description: >-
        The change may take effect, and a repeat could do harm, so check its result first. A request that is safe to repeat gets status 504
        instead: one with an Idempotency-Key or a change_id, a put with a condition, a reset or delete with if_generation, a deploy without reset_state, and a
        rollback with version.
      content:
        application/problem+json: { schema: { $ref: "#/components/schemas/Problem" } }
  schemas:
    Message:
      type: object
      required: [key]
      properties:
        key: { type: string }
        sequence: { type: integer, format: int64, minimum: 0, description: "Identifies the message within its stream and key, so that it applies once however late it is repeated. A string of digits is accepted too." }
        sequence_epoch: { type: integer, format: int64, minimum: 0, default: 0, description: "Part of the sequence's identity. Raise it whenever the key's sequence starts again, as a boot count does. A string of digits is accepted too." }
        payload: { description: "A string is sent as UTF-8, and any other value as its JSON text without whitespace. Required, unless there is payload_base64." }
        payload_base64: { type: string, contentEncoding: base64 }
    StreamMessage:
      type: object
      allOf: [{ $ref: "#/components/schemas/Message" }]
      required: [stream]
      properties:
        stream: { type: string, description: "TENANT/STREAM, or TENANT/STREAM@ID, which gets NOT_FOUND unless the stream has that id." }
    SendCounts:
      type: object
      required: [applied, duplicates]
      properties:
        applied: { type: integer, format: int64 }
        duplicates: { type: integer, format: int64 }
    Output:
      type: object
      required: [id, time_millis, module, key, generation, payload_base64]
      properties:
        id: { type: string }
        time_millis: { type: integer, format: int64 }
        tenant: { type: string, description: "Only in the outputs of all tenants, as is stream." }
        stream: { type: string }
        module: { type: string }
        key: { type: string }
        generation: { type: integer, format: int64 }
        payload_base64: { type: string, contentEncoding: base64 }
    SourceList:
      type: object
      required: [sources]
      properties:
        sources:
          type: array
          items:
            type: object
            required: [name, id, mark_count, highest_sequence]
            properties:
              name: { type: [string, "null"] }
              id: { type: string }
              mark_count: { type: integer, description: The partitions in which the source counts against the quota. }
              highest_sequence: { type: [integer, "null"], format: int64 }
    SubscriptionList:
      type: object
      required: [subscriptions]
      properties:
        subscriptions:
          type: array
          items:
            type: object
            description: The figures cover the uncommitted outputs, and are null while a partition does not answer.
            required: [name, pending_count, pending_bytes, oldest_pending_age_millis]
            properties:
              name: { type: string }
              pending_count: { type: [integer, "null"], format: int64 }
              pending_bytes: { type: [integer, "null"], format: int64 }
              oldest_pending_age_millis: { type: [integer, "null"], format: int64 }
              webhook: { type: [string, "null"], description: "The URL of its webhook. Only an administrator gets the path and the query." }
    Webhook:
      type: object
      required: [name, webhook, secret]
      properties:
        name: { type: string }
        webhook: { type: string }
        secret: { type: string, description: "The key of the signatures, in the format of Standard Webhooks." }
    Instance:
      type: object
      required: [key, generation, module_version, timers, state_base64]
      properties:
        key: { type: string }
        generation: { type: integer, format: int64 }
        etag: { type: [string, "null"], description: "The condition for a put or import that replaces this state. Null until every node runs release 0.3.0." }
        module_version: { type: integer, format: int64 }
        timers: { type: array, items: { $ref: "#/components/schemas/Timer" } }
        state_base64: { type: string, contentEncoding: base64 }
    Timer:
      type: object
      required: [id, deadline_millis]
      properties:
        id: { type: integer, format: int64 }
        deadline_millis: { type: integer, format: int64 }
    InstanceFields:
      type: object
      required: [key, fields]
      properties:
        key: { type: string }
        fields: { type: object, additionalProperties: true, description: "The requested paths that the state has, with their values." }
    InstancePage:
      type: object
      required: [instances, next_page_token]
      properties:
        instances: { type: array, items: { anyOf: [{ $ref: "#/components/schemas/Instance" }, { $ref: "#/components/schemas/InstanceFields" }] } }
        count: { type: integer, format: int64, description: "The matches of this page. Only with where, fields or count." }
        unreadable_count: { type: integer, format: int64, description: "The instances that this page leaves out because their state is not JSON or not converted, or the expression fails on it." }
        unreadable_samples: { type: array, maxItems: 5, items: { type: object, required: [key, reason], properties: { key: { type: string }, reason: { type: string } } } }
        next_page_token: { type: [string, "null"] }
    Tenant:
      type: object
      required: [id, name]
      properties:
        id: { type: integer, format: int64 }
        name: { type: string }
    Quotas:
      type: object
      additionalProperties: false
      properties:
        messages_per_second: { type: integer, format: int64, minimum: 0 }
        fuel_per_second: { type: integer, format: int64, minimum: 0 }
        instance_count: { type: integer, format: int64, minimum: 0 }
        state_bytes: { type: integer, format: int64, minimum: 0 }
        timer_count: { type: integer, format: int64, minimum: 0 }
        backlog_bytes: { type: integer, format: int64, minimum: 0 }
        source_count: { type: integer, format: int64, minimum: 0 }
        module_bytes: { type: integer, format: int64, minimum: 0 }
    TenantList:
      type: object
      required: [tenants]
      properties:
        tenants: { type: array, items: { $ref: "#/components/schemas/Tenant" } }
    AuditPage:
      type: object
      required: [entries, next_page_token]
      properties:
        entries: { type: array, items: { $ref: "#/components/schemas/AuditEntry" } }
        next_page_token: { type: [string, "null"] }
    AuditEntry:
      type: object
      required: [time_millis, tenant, number, token_id, token_name, action, target, result, detail]
      properties:
        time_millis: { type: integer, format: int64 }
        tenant: { type: [string, "null"], description: "Whose log has the entry. Null in the cluster's log." }
        number: { type: integer, format: int64, description: "Counts the entries of that log from 1." }
        token_id: { type: string }
        token_name: { type: [string, "null"] }
        action: { type: string }
        target: { type: string }
        result: { type: string, description: "APPLIED, or the code of the refusal." }
        detail: { type: string }
    KeyHash:
      type: object
      required: [key_hash]
      properties:
        key_hash: { type: string }
    Token:
      type: object
      required: [id, tenant, role, created_at_millis, secret]
      properties:
        id: { type: string }
        tenant: { type: [string, "null"] }
        role: { type: string, enum: [send, read, consume, admin] }
        created_at_millis: { type: integer, format: int64 }
        expires_at_millis: { type: [integer, "null"], format: int64 }
        suspended: { type: boolean }
        name: { type: [string, "null"] }
        stream: { type: [string, "null"] }
        secret: { type: string }
    Module:
      type: object
      required: [name, version, sha256, size_bytes, deployed_at_millis, layout, oldest_layout, rollback_to, config_bytes]
      properties:
        name: { type: string }
        version: { type: integer, format: int64 }
        sha256: { type: string }
        size_bytes: { type: integer, format: int64 }
        deployed_at_millis: { type: integer, format: int64 }
        layout: { type: integer, format: int64, description: "The form of the state: the binary's state_version, or else its predecessor's layout." }
        oldest_layout: { type: [integer, "null"], format: int64, description: "The oldest layout that the version accepts. Null for a binary that was deployed before cluster version 4." }
        rollback_to: { type: [integer, "null"], format: int64, description: "The version that a rollback returned to, or null after a deploy." }
        config_bytes: { type: [integer, "null"], format: int64, description: "Null for a version that has been dropped or has expired." }
        rollout: { $ref: "#/components/schemas/Rollout" }
    Rollout:
      type: [object, "null"]
      required: [state, percent, version, previous_version, stop_reason]
      properties:
        state: { type: string, enum: [running, completed, aborted, stopped] }
        percent: { type: integer, description: "The share of keys that it has or, once it has ended, that it had reached." }
        version: { type: integer, format: int64 }
        previous_version: { type: integer, format: int64 }
        stop_reason: { type: [string, "null"], description: "Why the cluster stopped it." }
    ModuleStats:
      type: object
      required: [rollout, versions]
      properties:
        rollout: { $ref: "#/components/schemas/Rollout" }
        versions: { type: array, items: { $ref: "#/components/schemas/VersionStats" } }
    VersionStats:
      type: object
      description: The callbacks are those of the last rollout. Their counts are null for a version that had no part in it.
      required: [version, instance_count, callback_count, trap_count, output_count, fuel_used, fuel_per_callback]
      properties:
        version: { type: integer, format: int64 }
        instance_count: { type: integer, format: int64 }
        callback_count: { type: [integer, "null"], format: int64 }
        trap_count: { type: [integer, "null"], format: int64 }
        output_count: { type: [integer, "null"], format: int64 }
        fuel_used: { type: [integer, "null"], format: int64 }
        fuel_per_callback: { type: [integer, "null"], format: int64 }
    Deployment:
      type: object
      required: [name, version, sha256, size_bytes, deployed_at_millis, layout, oldest_layout, rollback_to, config_bytes, changed]
      properties:
        name: { type: string }
        version: { type: integer, format: int64 }
        sha256: { type: string }
        size_bytes: { type: integer, format: int64 }
        deployed_at_millis: { type: integer, format: int64 }
        layout: { type: integer, format: int64, description: "The form of the state: the binary's state_version, or else its predecessor's layout." }
        oldest_layout: { type: [integer, "null"], format: int64, description: "The oldest layout that the version accepts. Null for a binary that was deployed before cluster version 4." }
        rollback_to: { type: [integer, "null"], format: int64, description: "The version that a rollback returned to, or null after a deploy." }
        config_bytes: { type: integer, format: int64 }
        rollout: { $ref: "#/components/schemas/Rollout" }
        changed: { type: boolean, description: "False if the module was in the requested state already." }
    Stream:
      type: object
      required: [name, is_held_after_loss, modules]
      properties:
        name: { type: string }
        is_held_after_loss: { type: boolean, description: "Whether it refuses messages, because a loss of data has left its pipeline inconsistent" }
        modules: { type: array, items: { $ref: "#/components/schemas/Module" } }
    StreamList:
      type: object
      required: [streams]
      properties:
        streams: { type: array, items: { $ref: "#/components/schemas/Stream" } }
    DeadLetter:
      type: object
      required: [id, time_millis, module, module_version, key, callback, argument, reason, input_base64, logs]
      properties:
        id: { type: string }
        time_millis: { type: integer, format: int64 }
        module: { type: string }
        module_version: { type: integer, format: int64 }
        key: { type: string }
        callback: { type: string, enum: [message, timer, upgrade] }
        argument: { type: integer, description: "The timer's id, or the layout of the state that was to be converted." }
        reason: { type: string }
        input_base64: { type: string, contentEncoding: base64 }
        logs: { type: array, items: { type: string }, description: "The last 16 lines that the callback logged." }
    DeadLetterPage:
      type: object
      required: [dead_letters, next_page_token]
      properties:
        dead_letters: { type: array, items: { $ref: "#/components/schemas/DeadLetter" } }
        next_page_token: { type: [string, "null"] }
    LogLine:
      type: object
      required: [time_millis, module, key, text]
      properties:
        time_millis: { type: integer, format: int64 }
        module: { type: string }
        key: { type: string }
        text: { type: string }
    Logs:
      type: object
      required: [lines, omitted_count]
      properties:
        omitted_count: { type: integer, description: "The older lines that the leaders also hold." }
        lines: { type: array, items: { $ref: "#/components/schemas/LogLine" } }
    Node:
      type: object
      required: [id, address, zone, is_up, is_draining, leader_count, replica_count, recovering_replica_count, assigned_replica_count, resident_bytes]
      properties:
        id: { type: integer, format: int64 }
        address: { type: string }
        zone: { type: string }
        is_up: { type: boolean }
        is_draining: { type: boolean }
        leader_count: { type: integer, format: int64 }
        replica_count: { type: integer, format: int64 }
        recovering_replica_count: { type: integer, format: int64 }
        assigned_replica_count: { type: integer, format: int64 }
        resident_bytes: { type: integer, format: int64 }
    Cluster:
      type: object
      required: [is_healthy, problems, nodes, catalog_leader_id, partition_leader_ids, partition_replica_ids]
      properties:
        is_healthy: { type: boolean }
        problems: { type: array, items: { type: string } }
        nodes: { type: array, items: { $ref: "#/components/schemas/Node" } }
        catalog_leader_id: { type: integer, description: "0 if there is none." }
        partition_leader_ids: { type: array, items: { type: integer }, description: "From partition 1; 0 for one without a leader." }
        partition_replica_ids: { type: array, items: { type: array, items: { type: integer } }, description: "For each partition, in the same order, the nodes that have a replica." }
    Rates:
      type: object
      required: [applied_per_second, refused_per_second, traps_per_second, fuel_per_second]
      properties:
        applied_per_second: { type: integer, format: int64 }
        refused_per_second: { type: integer, format: int64 }
        traps_per_second: { type: integer, format: int64 }
        fuel_per_second: { type: integer, format: int64 }
    NodeRates:
      type: object
      allOf: [{ $ref: "#/components/schemas/Rates" }]
      required: [id]
      properties:
        id: { type: integer, format: int64 }
    TenantRates:
      type: object
      allOf: [{ $ref: "#/components/schemas/Rates" }]
      required: [name]
      properties:
        name: { type: string }
        refusal_reason: { type: [string, "null"], description: "Why one of its messages was refused, if any was." }
    Traffic:
      type: object
      allOf: [{ $ref: "#/components/schemas/Rates" }]
      required: [nodes, missing_node_ids, tenants, ack_p50_millis, ack_p99_millis]
      properties:
        nodes: { type: array, items: { $ref: "#/components/schemas/NodeRates" } }
        missing_node_ids: { type: array, items: { type: integer }, description: "Nodes that did not answer, whose traffic is not counted." }
        tenants: { type: array, maxItems: 10, items: { $ref: "#/components/schemas/TenantRates" }, description: "The busiest first." }
        ack_p50_millis: { type: [number, "null"], description: "Null without acknowledgements, and for the token of a tenant." }
        ack_p99_millis: { type: [number, "null"], description: "Null without acknowledgements, and for the token of a tenant." }
    RemovalCounts:
      type: object
      required: [removed_count, failed_counts]
      properties:
        removed_count: { type: integer, format: int64 }
        failed_counts: { type: object, additionalProperties: { type: integer }, description: "By error code, such as CALLBACK_TRAPPED. It is empty if all were removed." }
    VersionList:
      type: object
      required: [versions]
      properties:
        versions: { type: array, items: { $ref: "#/components/schemas/Module" } }
    Migration:
      type: object
      required: [converted_count, failed_count, left_behind_count]
      properties:
        converted_count: { type: integer, format: int64 }
        failed_count: { type: integer, format: int64, description: "The instances on which on_upgrade has trapped, now or earlier." }
        left_behind_count: { type: integer, format: int64, description: "The instances whose layout the version that their key runs does not accept." }
    Eviction:
      type: object
      required: [evicted_count]
      properties:
        evicted_count: { type: integer, format: int64 }
    UsageList:
      type: object
      required: [streams]
      properties:
        streams: { type: array, items: { $ref: "#/components/schemas/Usage" } }
    Usage:
      type: object
      required: [stream, instance_count, state_bytes, timer_count, backlog_bytes, dead_letter_count, dead_letter_bytes, failed_upgrade_count, applied_message_count, fuel_used, history_start_millis]
      properties:
        tenant: { type: string, description: "Present in the usage of all tenants." }
        stream: { type: [string, "null"], description: "Null for the totals of the removed streams." }
        applied_message_count: { type: integer, format: int64 }
        fuel_used: { type: integer, format: int64 }
        history_start_millis: { type: [integer, "null"], format: int64, description: "The time from which the stream's history is whole in every partition. Null if it is known to be whole from the start." }
        instance_count: { type: integer, format: int64 }
        state_bytes: { type: integer, format: int64 }
        timer_count: { type: integer, format: int64 }
        backlog_bytes: { type: integer, format: int64 }
        dead_letter_count: { type: integer, format: int64 }
        dead_letter_bytes: { type: integer, format: int64, description: "Their allowance has the size of the quota backlog_bytes." }
        failed_upgrade_count: { type: integer, format: int64 }
    TokenList:
      type: object
      required: [tokens]
      properties:
        tokens: { type: array, items: { $ref: "#/components/schemas/TokenSummary" } }
    TokenSummary:
      type: object
      required: [id, tenant, role, created_at_millis]
      properties:
        id: { type: string }
        tenant: { type: [string, "null"] }
        role: { type: string }
        created_at_millis: { type: integer, format: int64 }
        expires_at_millis: { type: [integer, "null"], format: int64 }
        suspended: { type: boolean, description: "Whether it is refused until it is resumed, because its restore could not tell whether it had been revoked." }
        name: { type: [string, "null"] }
        stream: { type: [string, "null"] }
    ResumedTokens:
      type: object
      required: [resumed_count]
      properties:
        resumed_count: { type: integer, format: int64, description: "Omits the tokens that were not suspended." }
    RebuiltInstance:
      type: object
      required: [key, generation, module_version, timers, state_base64, previous_timers, previous_state_base64, is_changed, input_count, skipped_count, removed_dead_letter_count]
      properties:
        key: { type: string }
        generation: { type: integer, format: int64 }
        etag: { type: [string, "null"], description: "The condition for a put or import that replaces this state. Null until every node runs release 0.3.0." }
        module_version: { type: integer, format: int64 }
        timers: { type: array, items: { $ref: "#/components/schemas/Timer" } }
        state_base64: { type: string, contentEncoding: base64 }
        previous_timers: { type: array, items: { $ref: "#/components/schemas/Timer" } }
        previous_state_base64: { type: string, contentEncoding: base64 }
        is_changed: { type: boolean }
        input_count: { type: integer, format: int64 }
        skipped_count: { type: integer, format: int64, description: "The dead letters that still trap, and the timers that were not due with this version." }
        removed_dead_letter_count: { type: integer, format: int64, description: "The dead letters that the rebuild has applied and removed, or would." }
    Backtest:
      type: object
      required: [type, instance_count, skipped_instance_count, input_count, added_output_count, removed_output_count, unchanged_output_count, trap_count, recorded_trap_count, total_fuel, max_fuel, findings, omitted_finding_count]
      properties:
        type: { type: string }
        instance_count: { type: integer, format: int64, description: "The instances that were tested to the end." }
        skipped_instance_count: { type: integer, format: int64 }
        input_count: { type: integer, format: int64 }
        added_output_count: { type: integer, format: int64, description: "A changed output counts as added and as removed." }
        removed_output_count: { type: integer, format: int64 }
        unchanged_output_count: { type: integer, format: int64 }
        trap_count: { type: integer, format: int64, description: "The callbacks in which the file traps." }
        recorded_trap_count: { type: integer, format: int64 }
        total_fuel: { type: integer, format: int64 }
        max_fuel: { type: integer, format: int64 }
        findings: { type: array, items: { $ref: "#/components/schemas/BacktestFinding" }, description: "The first 1 MiB." }
        omitted_finding_count: { type: integer, format: int64 }
    BacktestFinding:
      type: object
      required: [type, key]
      properties:
        type: { type: string, enum: [added, removed, trap, skipped] }
        key: { type: string }
        time_millis: { type: integer, format: int64 }
        callback: { type: string }
        destination_stream: { type: string, description: "Only a forwarded message has one." }
        destination_key: { type: string }
        payload_base64: { type: string, contentEncoding: base64 }
        reason: { type: string }
        input_base64: { type: string, contentEncoding: base64 }
        code: { type: string }
        detail: { type: string }
    RebuildSummary:
      type: object
      required: [rebuilt_count, changed_count, aborted_count, failed_count, skipped_count, removed_dead_letter_count, changed_keys, failures]
      properties:
        rebuilt_count: { type: integer, format: int64 }
        changed_count: { type: integer, format: int64 }
        aborted_count: { type: integer, format: int64, description: "The instances that were reset, deleted or replaced meanwhile." }
        failed_count: { type: integer, format: int64 }
        skipped_count: { type: integer, format: int64, description: "The dead letters that still trap, and the timers that were not due with this version." }
        removed_dead_letter_count: { type: integer, format: int64, description: "The dead letters that the rebuild has applied and removed, or would." }
        changed_keys: { type: array, items: { type: string }, description: "The first 100." }
        failures: { type: array, items: { $ref: "#/components/schemas/RebuildFailure" }, description: "The first 100." }
    RebuildFailure:
      type: object
      required: [key, code, detail]
      properties:
        key: { type: string }
        code: { type: string }
        detail: { type: string }
    Replay:
      type: object
      required: [key, matches, from_creation, skipped_count, step_count, replayed_state_base64, stored_state_base64, steps]
      properties:
        key: { type: string }
        matches: { type: boolean }
        from_creation: { type: boolean }
        skipped_count: { type: integer, format: int64 }
        step_count: { type: integer, format: int64 }
        previous_state_base64: { type: string, contentEncoding: base64, description: "The state before the callback of an output_id." }
        replayed_state_base64: { type: string, contentEncoding: base64 }
        stored_state_base64: { type: string, contentEncoding: base64 }
        steps: { type: array, items: { $ref: "#/components/schemas/ReplayStep" } }
    ReplayStep:
      type: object
      required: [step, time_millis, callback, argument, module_version, state_size, output_count, matches, trap, input_base64]
      properties:
        step: { type: integer, format: int64 }
        time_millis: { type: integer, format: int64 }
        callback: { type: string }
        argument: { type: integer, format: int64 }
        module_version: { type: integer, format: int64 }
        state_size: { type: integer, format: int64 }
        output_count: { type: integer, format: int64 }
        matches: { type: boolean }
        trap: { type: [string, "null"] }
        input_base64: { type: string, contentEncoding: base64 }
        state_base64: { type: string, contentEncoding: base64, description: "Only in a verbose replay, like the following." }
        timers: { type: array, items: { $ref: "#/components/schemas/Timer" } }
        outputs: { type: array, items: { $ref: "#/components/schemas/ReplayOutput" } }
        logs: { type: array, items: { type: string }, description: "The last 16 lines." }
    ReplayOutput:
      type: object
      required: [payload_base64]
      properties:
        destination_stream: { type: string, description: "Only a forwarded message has one." }
        destination_key: { type: string }
        payload_base64: { type: string, contentEncoding: base64 }
    NodePlacementList:
      type: object
      required: [nodes, moving_partition_count]
      properties:
        nodes: { type: array, items: { $ref: "#/components/schemas/NodePlacement" } }
        moving_partition_count: { type: integer, format: int64 }
    NodePlacement:
      type: object
      required: [id, is_draining, is_leaving, is_catalog_voter, assigned_replica_count]
      properties:
        id: { type: integer, format: int64 }
        is_draining: { type: boolean }
        is_leaving: { type: boolean }
        is_catalog_voter: { type: boolean }
        assigned_replica_count: { type: integer, format: int64 }
    NewNode:
      type: object
      required: [address, zone]
      properties:
        address: { type: string }
        zone: { type: string }
    NodeAddress:
      type: object
      required: [address]
      properties:
        address: { type: string }
    Caller:
      type: object
      required: [role, is_cluster_wide, node_id]
      properties:
        other_hosts: { type: array, items: { type: string }, description: The hosts of up to three other nodes. }
        node_id: { type: integer, description: "The node that has answered." }
        role: { type: string, enum: [send, read, consume, admin] }
        is_cluster_wide: { type: boolean }
        stream: { type: [string, "null"], description: "The name of the stream, if the token is limited to one." }
    Status:
      type: object
      required: [status]
      properties:
        status: { type: string }
    Problem:
      type: object
      required: [title, status, code, detail]
      properties:
        title: { type: string }
        status: { type: integer, format: int64 }
        code: { type: string, description: "Stable, such as NOT_FOUND or QUOTA_EXCEEDED." }
        detail: { type: string }
        cause_code: { type: string, description: "With the code PARTIALLY_APPLIED, why the first rejected message failed." }
        applied: { type: integer, format: int64 }
        duplicates: { type: integer, format: int64 }
        rejected_indexes: { type: array, items: { type: integer, format: int64 } }
        imported_count: { type: integer, format: int64, description: "Of an import that had conflicts." }
        conflict_lines: { type: array, items: { type: integer, format: int64 }, description: "The lines of an import, from 1, whose etag failed." }
        rejected_codes: { type: array, items: { type: string }, description: "The cause for each of rejected_indexes." }
        unknown_indexes: { type: array, items: { type: integer, format: int64 } }

openapi: 3.1.0
info:
  title: spindown
  version: "1"
  description: >
    The controller's API. `x-role` is the least privileged token that may call an operation:
    read-only, power or administrator. A standby controller redirects to the leader with 307.
security:
  - token: []

paths:
  /v1/health:
    get:
      operationId: getHealth
      summary: Whether this controller leads. Never redirected.
      security: []
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Health"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/openapi.yaml:
    get:
      operationId: getOpenApi
      summary: This description. Never redirected.
      security: []
      responses:
        "200":
          description: Success.
          content:
            application/yaml: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics. Never redirected.
      x-role: read-only
      parameters:
        - name: volume_limit
          in: query
          description: With more volumes, only the urgent ones have series of their own.
          schema: {type: integer, minimum: 0, default: 2500}
      responses:
        "200":
          description: Success.
          content:
            text/plain: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}
  /v1/status:
    get:
      operationId: getStatus
      summary: The whole cluster. Wakes no disk.
      x-role: read-only
      parameters:
        - name: volume_limit
          in: query
          description: The most entries of `volumes`. Urgent volumes take precedence.
          schema: {type: integer, minimum: 0}
        - $ref: "#/components/parameters/Cached"
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Status"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/events:
    get:
      operationId: listEvents
      summary: The event log, oldest first.
      x-role: read-only
      parameters:
        - $ref: "#/components/parameters/After"
        - $ref: "#/components/parameters/Limit"
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/EventList"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/alerts:
    get:
      operationId: listAlerts
      summary: The conditions of the alert rules that hold now, the critical ones first.
      x-role: read-only
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/AlertList"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/timeline:
    get:
      operationId: getTimeline
      summary: Samples of the last hour of the current term.
      x-role: read-only
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Timeline"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/unlisted:
    get:
      operationId: listUnlisted
      summary: The data that nodes hold and no volume lists, for each former volume.
      x-role: read-only
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/UnlistedList"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/unlisted/{id}:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
    delete:
      operationId: discardUnlisted
      summary: Erase unlisted homes and log records.
      x-role: administrator
      parameters:
        - name: force
          in: query
          description: Erase homes although no adopted volume has all copies of their ranges.
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {type: object}}
        default: {$ref: "#/components/responses/Error"}
  /v1/unlisted/{id}/adopt:
    parameters:
      - {name: id, in: path, required: true, schema: {type: string}}
    post:
      operationId: adoptUnlisted
      summary: Create a volume from unlisted homes, which may be stale.
      x-role: administrator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name]
              properties:
                name: {type: string}
                accept_gaps: {type: boolean, description: Let reads of ranges without a home fail.}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {type: object}}
        default: {$ref: "#/components/responses/Error"}
  /v1/policy:
    get:
      operationId: getPolicy
      summary: The power policy.
      x-role: read-only
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Policy"}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: setPolicy
      summary: Change the power policy online.
      x-role: administrator
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/Policy"}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Policy"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/settings:
    get:
      operationId: getSettings
      summary: The leader's settings, except those that may differ between hosts.
      x-role: read-only
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Settings"}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: changeSettings
      summary: Override online settings. null removes an override.
      x-role: administrator
      requestBody:
        required: true
        content:
          application/json: {schema: {type: object, additionalProperties: {type: [string, "null"]}}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Settings"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/cluster/quiesce:
    post:
      operationId: quiesceCluster
      summary: Stop writes for a minute and seal the logs, before a planned shutdown.
      x-role: administrator
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/ShutdownOutcome"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volumes:
    get:
      operationId: listVolumes
      summary: The volumes, by ascending ID.
      x-role: read-only
      parameters:
        - $ref: "#/components/parameters/PageAfter"
        - $ref: "#/components/parameters/PageLimit"
        - {name: name_contains, in: query, description: Ignores case., schema: {type: string}}
        - name: labels
          in: query
          description: A comma-separated list of KEY and KEY=VALUE. All must match.
          schema: {type: string}
        - $ref: "#/components/parameters/Cached"
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/VolumeList"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createVolume
      summary: Create a volume. Returns when it serves requests.
      x-role: administrator
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/VolumeSpecification"}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Volume"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volumes/{name}:
    parameters:
      - $ref: "#/components/parameters/Name"
    get:
      operationId: getVolume
      summary: One volume.
      x-role: read-only
      parameters:
        - $ref: "#/components/parameters/Cached"
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Volume"}}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: updateVolume
      summary: Grow a volume, or change its class, its replica count, its limits or its labels.
      x-role: administrator
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/VolumeUpdate"}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Volume"}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteVolume
      summary: Delete a volume and its data. Fails with 409 while a client is connected.
      x-role: administrator
      parameters:
        - name: force
          in: query
          description: Delete the volume even if it has snapshots or clients are connected.
          schema: {type: boolean, default: false}
        - name: id
          in: query
          description: Fail with 409 if the volume of this name has another `id`.
          schema: {type: integer}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Empty"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volumes/{name}/fence:
    parameters:
      - $ref: "#/components/parameters/Name"
    post:
      operationId: fenceVolume
      summary: Change the NBD URI. Returns when no earlier client can write any more.
      x-role: administrator
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Volume"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volumes/{name}/rename:
    parameters:
      - $ref: "#/components/parameters/Name"
    post:
      operationId: renameVolume
      summary: Also fences the volume. Fails with 409 while a client is connected.
      x-role: administrator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name]
              properties:
                name: {type: string}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Volume"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshots:
    get:
      operationId: listSnapshots
      summary: The snapshots of all volumes.
      x-role: read-only
      parameters:
        - $ref: "#/components/parameters/PageAfter"
        - $ref: "#/components/parameters/PageLimit"
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/SnapshotList"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createSnapshots
      summary: Take snapshots of several volumes at one instant.
      x-role: administrator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [snapshots]
              properties:
                snapshots:
                  type: array
                  minItems: 1
                  maxItems: 32
                  items: {type: string, description: VOLUME@NAME.}
                wait_seconds:
                  type: number
                  exclusiveMinimum: 0
                  description: >-
                    First wait this long for the copy of each unfinished clone, or for a revert.
                    After that the status is 504, and no snapshot is taken.
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/SnapshotList"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshot-schedules:
    get:
      operationId: listSchedules
      summary: The snapshot schedules, and their failures.
      x-role: read-only
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/ScheduleList"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/snapshot-schedules/{name}:
    parameters:
      - $ref: "#/components/parameters/Name"
    put:
      operationId: setSchedule
      summary: Create or replace a snapshot schedule.
      x-role: administrator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [interval_seconds, keep_count]
              properties:
                interval_seconds: {type: integer, minimum: 5, maximum: 31622400}
                keep_count:
                  type: integer
                  minimum: 0
                  maximum: 63
                  description: 0 takes no snapshot, and deletes those of the schedule.
                offset_seconds:
                  type: integer
                  minimum: 0
                  default: 0
                  description: Into each interval. Intervals count from Monday, 00:00 UTC.
                spread_seconds:
                  type: integer
                  minimum: 0
                  description: The volumes are distributed over this time. Default is the interval.
                volumes:
                  type: array
                  minItems: 1
                  maxItems: 64
                  default: ["*"]
                  items: {type: string, description: "A volume name, with the wildcards * and ?."}
                excluded_volumes: {type: array, maxItems: 64, items: {type: string}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/ScheduleList"}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteSchedule
      summary: Delete a snapshot schedule. Its snapshots stay.
      x-role: administrator
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {type: object}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volumes/{name}/runs:
    parameters:
      - $ref: "#/components/parameters/Name"
    get:
      operationId: listRuns
      summary: The disks of each part of a volume. Reads prefer the first.
      x-role: read-only
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/RunList"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volumes/{name}/snapshots:
    parameters:
      - $ref: "#/components/parameters/Name"
    get:
      operationId: listVolumeSnapshots
      summary: The snapshots of one volume, oldest first.
      x-role: read-only
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/SnapshotList"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volumes/{name}/snapshots/{snapshot}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - {name: snapshot, in: path, required: true, schema: {type: string}}
    delete:
      operationId: deleteSnapshot
      summary: Refused while a revert or a clone needs the snapshot.
      x-role: administrator
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {type: object}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volumes/{name}/snapshots/{snapshot}/revert:
    parameters:
      - $ref: "#/components/parameters/Name"
      - {name: snapshot, in: path, required: true, schema: {type: string}}
    post:
      operationId: revertVolume
      summary: Refused while a client is connected. Later clients wait while is_reverting is true.
      x-role: administrator
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {type: object}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volumes/{name}/snapshots/{snapshot}/clone:
    parameters:
      - $ref: "#/components/parameters/Name"
      - {name: snapshot, in: path, required: true, schema: {type: string}}
    post:
      operationId: cloneSnapshot
      summary: Create a writable volume, which serves while it copies the snapshot.
      x-role: administrator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name]
              properties:
                name: {type: string}
                class: {$ref: "#/components/schemas/VolumeClass"}
                replicas: {enum: [2, 3], description: "Like the class, by default the origin's."}
                labels: {$ref: "#/components/schemas/LabelChanges"}
                idempotency_key: {$ref: "#/components/schemas/IdempotencyKey"}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Volume"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volumes/{name}/sleep:
    parameters:
      - $ref: "#/components/parameters/Name"
    post:
      operationId: sleepVolume
      summary: Returns when the volume sleeps and its unneeded disks are in standby.
      x-role: administrator
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Volume"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volumes/{name}/wake:
    parameters:
      - $ref: "#/components/parameters/Name"
    post:
      operationId: wakeVolume
      summary: Returns when a home of every part of the volume is spinning.
      x-role: administrator
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Volume"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volumes/{name}/accept-loss:
    parameters:
      - $ref: "#/components/parameters/Name"
    post:
      operationId: acceptVolumeLoss
      summary: >-
        Lets a volume recover without the records that both members of a log pair have lost, or
        without its outdated last homes, and returns when it serves. Changes no other volume.
      x-role: administrator
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [allow_stale_reads]
              properties:
                allow_stale_reads: {const: true}
                discard_snapshots:
                  type: boolean
                  description: >-
                    Also lose the snapshots that the missing log records may have changed.
                    Without it, the status is 409 and the message names them.
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Volume"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volumes/{name}/explanation:
    parameters:
      - $ref: "#/components/parameters/Name"
    get:
      operationId: explainVolume
      summary: Why a volume is awake or asleep, and what it costs.
      x-role: read-only
      parameters:
        - $ref: "#/components/parameters/Cached"
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Explanation"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volumes/{name}/latency:
    parameters:
      - $ref: "#/components/parameters/Name"
    get:
      operationId: getVolumeLatency
      summary: When and why the requests of a volume were slow.
      x-role: read-only
      parameters:
        - $ref: "#/components/parameters/HistoryFrom"
        - $ref: "#/components/parameters/HistoryTo"
        - name: step
          in: query
          description: A duration such as 5m, for at most 1,440 steps. The default gives at most 288.
          schema: {type: string}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/VolumeLatency"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/latency:
    get:
      operationId: listSlowestVolumes
      summary: The volumes with the highest delay_ms. A failed request counts as one second.
      x-role: read-only
      parameters:
        - $ref: "#/components/parameters/HistoryFrom"
        - $ref: "#/components/parameters/HistoryTo"
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 500, default: 20}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/SlowestVolumes"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/volumes/{name}/clients/{client}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - $ref: "#/components/parameters/Client"
    put:
      operationId: grantAccess
      summary: Allow an NBD client to open the volume.
      x-role: administrator
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Volume"}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: revokeAccess
      summary: Revoke the access of an NBD client.
      x-role: administrator
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Volume"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes:
    get:
      operationId: listNodes
      summary: All nodes that have not been removed.
      x-role: read-only
      parameters:
        - $ref: "#/components/parameters/Cached"
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/NodeList"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}:
    parameters:
      - $ref: "#/components/parameters/Name"
    get:
      operationId: getNode
      summary: One node.
      x-role: read-only
      parameters:
        - $ref: "#/components/parameters/Cached"
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Node"}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeNode
      summary: Drain a node, and then remove it.
      x-role: administrator
      parameters:
        - name: wait
          in: query
          description: Wait up to 10 minutes for the removal.
          schema: {type: boolean, default: true}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Empty"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/destroyed:
    parameters:
      - $ref: "#/components/parameters/Name"
    post:
      operationId: declareNodeDestroyed
      parameters:
        - {$ref: "#/components/parameters/AllowSingleCopy"}
      summary: Give up the copies on a node, and remove it.
      x-role: administrator
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Losses"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/drain:
    parameters:
      - $ref: "#/components/parameters/Name"
    get:
      operationId: getDrain
      summary: The progress of a drain. Fails with 409 if there is none.
      x-role: read-only
      parameters:
        - name: removal
          in: query
          description: Report the removal that follows the drain.
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Evacuation"}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: drainNode
      summary: Start moving the homes of a node elsewhere.
      x-role: administrator
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Node"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/undrain:
    parameters:
      - $ref: "#/components/parameters/Name"
    post:
      operationId: undrainNode
      summary: Cancel a drain.
      x-role: administrator
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Node"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/restart:
    parameters:
      - $ref: "#/components/parameters/Name"
    post:
      operationId: restartNode
      summary: Power-cycle a node. Returns when it has rejoined.
      x-role: administrator
      parameters:
        - name: graceful
          in: query
          description: Prepare the restart first, and skip a node that is off.
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Node"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/restart-preparation:
    parameters:
      - $ref: "#/components/parameters/Name"
    put:
      operationId: prepareRestart
      summary: Move logs and managers away. Returns when the node holds no needed copy.
      x-role: administrator
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Node"}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelRestart
      summary: Cancel the preparation of a restart.
      x-role: administrator
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Node"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/maintenance:
    parameters:
      - $ref: "#/components/parameters/Name"
    put:
      operationId: startMaintenance
      summary: Declare the server in maintenance or unpowered. It keeps its data.
      x-role: administrator
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Node"}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: endMaintenance
      summary: Return the server to service.
      x-role: administrator
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Node"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/power-cut:
    parameters:
      - $ref: "#/components/parameters/Name"
    post:
      operationId: cutNodePower
      summary: Inject a power cut through the BMC.
      x-role: administrator
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Node"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/disks:
    get:
      operationId: listDisks
      summary: All disks.
      x-role: read-only
      parameters:
        - $ref: "#/components/parameters/Cached"
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/DiskList"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/disks/{index}:
    parameters:
      - $ref: "#/components/parameters/Name"
      - $ref: "#/components/parameters/Index"
    get:
      operationId: getDisk
      summary: One disk.
      x-role: read-only
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Disk"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/disks/{index}/destroyed:
    parameters:
      - $ref: "#/components/parameters/Name"
      - $ref: "#/components/parameters/Index"
    post:
      operationId: declareDiskDestroyed
      parameters:
        - {$ref: "#/components/parameters/AllowSingleCopy"}
      summary: Give up the copies on a disk.
      x-role: administrator
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Losses"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/nodes/{name}/disks/{index}/replacement:
    parameters:
      - $ref: "#/components/parameters/Name"
      - $ref: "#/components/parameters/Index"
    get:
      operationId: getReplacement
      summary: The progress of a replacement. Fails with 409 if there is none.
      x-role: read-only
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Evacuation"}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: retireDisk
      summary: Start moving the data of a disk elsewhere.
      x-role: administrator
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Disk"}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: reinstateDisk
      summary: Return a replaced disk to service.
      x-role: administrator
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Disk"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/power:
    get:
      operationId: getPower
      summary: Watts, the cap and the shed reserve.
      x-role: read-only
      parameters:
        - $ref: "#/components/parameters/Cached"
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Power"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/power/cap:
    put:
      operationId: setCap
      parameters:
        - {$ref: "#/components/parameters/PowerSource"}
        - {$ref: "#/components/parameters/PowerHost"}
        - {$ref: "#/components/parameters/PowerBootId"}
        - {$ref: "#/components/parameters/PowerTime"}
      summary: Set the cap. Idempotent. Returns when it is met or cannot be approached further.
      x-role: power
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/CapRequest"}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/CapOutcome"}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: clearCap
      parameters:
        - {$ref: "#/components/parameters/PowerSource"}
        - {$ref: "#/components/parameters/PowerHost"}
        - {$ref: "#/components/parameters/PowerBootId"}
        - {$ref: "#/components/parameters/PowerTime"}
        - {$ref: "#/components/parameters/PowerScope"}
      summary: Remove the cap.
      x-role: power
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Power"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/power/emergency:
    post:
      operationId: startEmergency
      parameters:
        - {$ref: "#/components/parameters/PowerSource"}
        - {$ref: "#/components/parameters/PowerHost"}
        - {$ref: "#/components/parameters/PowerBootId"}
        - {$ref: "#/components/parameters/PowerTime"}
      summary: Shut every server down before a deadline.
      x-role: power
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/EmergencyRequest"}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/ShutdownOutcome"}}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: renewEmergency
      parameters:
        - {$ref: "#/components/parameters/PowerSource"}
        - {$ref: "#/components/parameters/PowerHost"}
        - {$ref: "#/components/parameters/PowerBootId"}
        - {$ref: "#/components/parameters/PowerTime"}
      summary: Renew the request with the same query. Fails with 409 once it has ended.
      x-role: power
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/EmergencyRenewal"}}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Empty"}}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: endEmergency
      parameters:
        - {$ref: "#/components/parameters/PowerSource"}
        - {$ref: "#/components/parameters/PowerHost"}
        - {$ref: "#/components/parameters/PowerBootId"}
        - {$ref: "#/components/parameters/PowerTime"}
        - {$ref: "#/components/parameters/PowerScope"}
      summary: End the emergency. Does not wait for the servers to boot.
      x-role: power
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Power"}}
        default: {$ref: "#/components/responses/Error"}
  /v1/power/report:
    get:
      operationId: getPowerReport
      summary: Metered energy of a range of UTC days.
      x-role: read-only
      parameters:
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/To"
        - $ref: "#/components/parameters/Format"
        - name: volumes
          in: query
          description: With false, the array `volumes` is empty.
          schema: {type: boolean, default: true}
        - name: label
          in: query
          description: A key. It fills the array `labels`, and a CSV then has only those rows.
          schema: {type: string}
      responses:
        "200":
          description: Success.
          content:
            application/json: {schema: {$ref: "#/components/schemas/PowerReport"}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  parameters:
    AllowSingleCopy:
      name: allow_single_copy
      in: query
      description: Proceed although the repair does not fit, so that some runs keep one home.
      schema: {type: boolean, default: false}
    PowerSource:
      name: source
      in: query
      description: The owner of the request. A DELETE without it applies to every source.
      schema: {type: string}
    PowerHost:
      name: host
      in: query
      description: The name of the sending host.
      schema: {type: string}
    PowerBootId:
      name: boot_id
      in: query
      description: Of the sending host. With it, a superseded request fails with 409.
      schema: {type: string}
    PowerTime:
      name: monotonic_ns
      in: query
      description: The monotonic time of the first attempt.
      schema: {type: integer}
    PowerScope:
      name: scope
      in: query
      description: Whose requests end.
      schema: {enum: [source, all], default: source}
    Name: {name: name, in: path, required: true, schema: {type: string}}
    Client: {name: client, in: path, required: true, schema: {type: string}}
    Index: {name: index, in: path, required: true, schema: {type: integer, minimum: 0}}
    HistoryFrom:
      name: from
      in: query
      description: An RFC 3339 time, or an age such as 24h. The default is one hour before `to`.
      schema: {type: string}
    HistoryTo:
      name: to
      in: query
      description: Like `from`. Its minute is included. The default is now.
      schema: {type: string}
    Cached:
      name: cached
      in: query
      description: Answer from the periodic reports instead of asking every node and BMC.
      schema: {type: boolean, default: false}
    After:
      name: after
      in: query
      description: A sequence number. Without it, the newest events are returned.
      schema: {type: integer, minimum: 0}
    Limit: {name: limit, in: query, schema: {type: integer, minimum: 0, default: 100}}
    PageAfter:
      name: after
      in: query
      description: The `next_after` of the previous page.
      schema: {type: integer, minimum: 0, default: 0}
    PageLimit:
      name: limit
      in: query
      description: A page ends after the volume that reaches this count. Unlimited by default.
      schema: {type: integer, minimum: 1}
    From:
      name: from
      in: query
      description: The first day. By default the report covers 30 days.
      schema: {type: string, format: date}
    To:
      name: to
      in: query
      description: The last day, inclusive. Today by default.
      schema: {type: string, format: date}
    Format: {name: format, in: query, schema: {enum: [json, csv], default: json}}

  responses:
    Error:
      description: A redirect or an error. After 503 or 504 the operation may have taken effect.
      content:
        application/json: {schema: {$ref: "#/components/schemas/Error"}}

  schemas:
    Empty: {type: object, maxProperties: 0}
    VolumeClass: {enum: [standard, latency, archive, spinning]}
    VolumeState: {enum: [active, reduced, sleeping, waking, recovering]}
    NodePowerState: {enum: ["on", draining, "off", booting, failed]}
    DiskState: {enum: [active, idle, spinning_up, spinning_down, standby, "off", failed]}
    PolicyName: {enum: [always-on, idle-timeout, offload, adaptive]}
    Error:
      type: object
      additionalProperties: false
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/ErrorDetail"}
    ErrorDetail:
      type: object
      additionalProperties: false
      required: [code, message]
      properties:
        code: {type: string}
        message: {type: string}
    Health:
      type: object
      additionalProperties: false
      required: [is_leader, term, is_term_confirmed, leader_url, refusal, etcd_error]
      properties:
        etcd_error: {type: string, description: Empty while most etcd members are healthy.}
        refusal: {type: string, description: "Empty, unless etcd was rolled back."}
        is_leader: {type: boolean}
        term: {type: integer, description: Each election raises it. 0 on a standby.}
        is_term_confirmed:
          type: boolean
          description: If it is false on a leader, prefer a leader with a higher term.
        leader_url: {type: string}
    AlertList:
      type: object
      additionalProperties: false
      required: [alerts]
      properties:
        alerts:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, severity, summary, details]
            properties:
              name: {type: string, description: "Of the Prometheus rule, after Spindown."}
              severity: {type: string, enum: [critical, warning]}
              summary: {type: string}
              details: {type: array, items: {type: string}}
    Settings:
      type: object
      additionalProperties: false
      required: [settings]
      properties:
        settings:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [key, value, is_override, is_online]
            properties:
              key: {type: string}
              value: {type: string}
              is_override: {type: boolean}
              is_online: {type: boolean}
    Status:
      type: object
      additionalProperties: false
      required: [nodes, gateways, volumes, etcd_members, power, repair, scrub, single_rack,
                 capacity, policy, feature_level, outdated_members, standby_urls, leader_url,
                 broken_links]
      properties:
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
        gateways: {type: array, items: {$ref: "#/components/schemas/Gateway"}}
        volumes: {type: array, items: {$ref: "#/components/schemas/Volume"}}
        volume_summary:
          type: object
          description: Of all volumes, whatever `volume_limit`.
          additionalProperties: false
          required: [count, state_counts, waiting_count, unhealthy_count, lost_record_count,
                     offloaded_bytes]
          properties:
            count: {type: integer}
            state_counts: {type: object, additionalProperties: {type: integer}}
            waiting_count: {type: integer, description: Blocked or recovering.}
            unhealthy_count: {type: integer, description: "Blocked, degraded, or with data in one rack."}
            lost_record_count: {type: integer, description: The volumes with `has_lost_records`.}
            offloaded_bytes: {type: integer}
        certificate:
          type: [object, "null"]
          description: The host whose certificate expires first.
          properties: {host: {type: string}, expiry: {type: string, format: date-time}}
        etcd_members: {type: array, items: {$ref: "#/components/schemas/EtcdMember"}}
        power: {$ref: "#/components/schemas/Power"}
        repair: {$ref: "#/components/schemas/Repair"}
        scrub: {$ref: "#/components/schemas/Scrub"}
        single_rack: {$ref: "#/components/schemas/SingleRackData"}
        capacity: {$ref: "#/components/schemas/Capacity"}
        policy: {$ref: "#/components/schemas/PolicyName"}
        feature_level: {type: integer, description: No release with a lower level can start.}
        broken_links:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [source, targets]
            properties:
              source: {type: string, description: 'A node, or "gateway NAME".'}
              targets:
                type: array
                items: {type: string}
                description: 'The running nodes that it cannot reach, and "etcd".'
        standby_urls:
          type: array
          items: {type: string}
          description: The API of each running standby controller. Empty for an earlier release.
        outdated_members:
          type: array
          items: {type: string}
          description: Members whose release has a lower feature level than the leader's.
        leader_url: {type: string}
    Capacity:
      type: object
      additionalProperties: false
      required: [total_bytes, placed_bytes, unlisted_bytes, unlisted_volume_count, max_volume_bytes,
                 unrepairable_nodes, unrepairable_racks, repair_reserve_bytes]
      properties:
        total_bytes: {type: integer, description: Space for homes on the disks in service.}
        placed_bytes: {type: integer, description: Space that all replicas reserve.}
        provisioned_bytes: {type: integer, description: placed_bytes if every thin volume were full.}
        overcommit_ratio: {type: number}
        out_of_space_volume_count: {type: integer}
        unlisted_bytes: {type: integer, description: The part of placed_bytes that no volume lists.}
        unlisted_volume_count: {type: integer}
        max_volume_bytes: {type: integer, description: A new volume of two replicas fits up to it.}
        unrepairable_nodes:
          type: array
          items: {type: string}
          description: Nodes whose homes would not fit on the others after its failure.
        unrepairable_racks:
          type: array
          items: {type: string}
          description: Racks whose homes would not fit outside it after the failure of all its nodes.
        repair_reserve_bytes:
          type: integer
          description: Free space that new and resized volumes leave for the repair of a server.
    UnlistedList:
      type: object
      additionalProperties: false
      required: [unlisted]
      properties:
        unlisted:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [id, size_bytes, missing_bytes, stored_bytes, homes, loggers]
            properties:
              id: {type: string}
              size_bytes: {type: integer, description: The end of the last run that has a home.}
              missing_bytes: {type: integer, description: The part of size_bytes without a home.}
              stored_bytes: {type: integer, description: Of all homes.}
              homes: {type: array, items: {type: string}}
              loggers: {type: array, items: {type: string}}
    Gateway:
      type: object
      additionalProperties: false
      required: [name, pid, address]
      properties:
        name: {type: string, description: Unique. Several gateways can have the same address.}
        pid: {type: [integer, "null"]}
        address: {type: string}
    EtcdMember:
      type: object
      additionalProperties: false
      required: [url, is_healthy, error]
      properties:
        error: {type: string, description: Why it is not healthy.}
        url: {type: string}
        is_healthy: {type: boolean, description: At the last probe it had a quorum and no alarm.}
    Repair:
      type: object
      additionalProperties: false
      required: [degraded_volume_count, migrating_volume_count, remaining_bytes, unplaced_bytes]
      properties:
        degraded_volume_count: {type: integer}
        migrating_volume_count: {type: integer}
        remaining_bytes: {type: integer}
        unplaced_bytes: {type: integer}
    SingleRackData:
      type: object
      description: What the loss of one rack could destroy, summed over all racks.
      additionalProperties: false
      required: [volume_count, home_bytes, record_count]
      properties:
        volume_count: {type: integer}
        home_bytes: {type: integer}
        record_count: {type: integer}
    Scrub:
      type: object
      additionalProperties: false
      required: [period_seconds, oldest_verification, unknown_disk_count]
      properties:
        period_seconds: {type: number, description: 0 if scrubbing is disabled.}
        oldest_verification:
          type: [string, "null"]
          description: Every copy was verified or written after this time.
        unknown_disk_count: {type: integer, description: Disks that oldest_verification omits.}
    Policy:
      type: object
      additionalProperties: false
      required: [name]
      properties:
        name: {$ref: "#/components/schemas/PolicyName"}
    EventList:
      type: object
      additionalProperties: false
      required: [events]
      properties:
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
    Event:
      type: object
      additionalProperties: false
      required: [sequence, time, type, subject, reason]
      properties:
        sequence: {type: integer}
        time: {type: string, format: date-time}
        type: {type: string}
        subject: {type: string}
        reason: {type: string}
    Timeline:
      type: object
      additionalProperties: false
      required: [target_percentile, target_latency_ms, samples]
      properties:
        target_percentile: {type: number}
        target_latency_ms: {type: number}
        samples: {type: array, items: {$ref: "#/components/schemas/TimelineSample"}}
    TimelineSample:
      type: object
      additionalProperties: false
      required: [time, watts, max_watts, powered_machines, max_machines, read_latency_ms,
                 log_fill_fraction]
      properties:
        time: {type: string, format: date-time}
        watts: {type: number}
        max_watts: {type: [number, "null"]}
        powered_machines: {type: integer}
        max_machines: {type: [integer, "null"]}
        read_latency_ms: {type: [number, "null"], description: At the target percentile.}
        log_fill_fraction: {type: number, description: Of the fullest log.}
    VolumeSpecification:
      type: object
      additionalProperties: false
      required: [name, size_bytes]
      properties:
        name: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$"}
        size_bytes: {type: integer, minimum: 512, maximum: 1125899906842624, multipleOf: 512}
        class: {$ref: "#/components/schemas/VolumeClass"}
        replicas: {enum: [2, 3], default: 2}
        preallocate: {type: boolean}
        wait_until_awake: {type: boolean, default: true}
        is_restoring: {type: boolean, description: Refuses snapshots until an update clears it.}
        labels: {$ref: "#/components/schemas/LabelChanges"}
        idempotency_key: {$ref: "#/components/schemas/IdempotencyKey"}
    IdempotencyKey:
      type: string
      pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$"
      description: >-
        If the volume of this name was created with this key, the request succeeds and returns that
        volume unchanged.
    LabelChanges:
      type: object
      description: >-
        Null removes a label. The others stay. A volume has at most 16, with 512 bytes in all.
      propertyNames: {pattern: "^[A-Za-z0-9][A-Za-z0-9._/-]{0,63}$"}
      additionalProperties: {type: [string, "null"], description: Printable ASCII without a comma.}
    VolumeUpdate:
      type: object
      additionalProperties: false
      properties:
        labels: {$ref: "#/components/schemas/LabelChanges"}
        size_bytes: {type: integer, description: At least the current size.}
        replicas: {enum: [2, 3], description: The homes follow in the background.}
        is_restoring: {type: boolean}
        iops_limit: {type: integer, minimum: 0, description: Requests per second. 0 is no limit.}
        bandwidth_limit_bytes:
          {type: integer, minimum: 0, description: "Per second: 0 for no limit, or at least 131072."}
        class: {$ref: "#/components/schemas/VolumeClass"}
    VolumeList:
      type: object
      additionalProperties: false
      required: [volumes]
      properties:
        next_after: {type: [integer, "null"], description: Null on the last page.}
        volumes: {type: array, items: {$ref: "#/components/schemas/Volume"}}
    Volume:
      type: object
      additionalProperties: false
      required: [name, id, size_bytes, class, replicas, nbd_uri, state, manager, homes, loggers,
                 offloaded_bytes, redundancy, is_migrating, has_lost_records, repair_bytes,
                 single_rack_home_bytes, single_rack_record_count, unplaced_bytes,
                 used_bytes, snapshot_count, snapshot_bytes, snapshot_reserved_bytes, is_reverting,
                 uncopied_clone_bytes, serial, labels,
                 blocked_reason, iops_limit, bandwidth_limit_bytes, allowed_clients]
      properties:
        name: {type: string}
        id: {type: integer}
        serial: {type: string, description: Outlasts a rename. No other volume has it.}
        labels: {type: object, additionalProperties: {type: string}}
        size_bytes: {type: integer}
        class: {$ref: "#/components/schemas/VolumeClass"}
        replicas: {type: integer}
        nbd_uri: {type: [string, "null"], description: Null before any gateway has started.}
        unique_nbd_uri:
          {type: [string, "null"], description: Never opens a later volume of the same name.}
        state: {$ref: "#/components/schemas/VolumeState"}
        manager: {type: string}
        homes: {type: array, items: {type: string}}
        loggers: {type: array, items: {type: string}}
        offloaded_bytes: {type: integer, description: Logged data that a home lacks.}
        redundancy: {type: integer, description: The fewest intact homes of any part.}
        is_migrating: {type: boolean}
        has_lost_records: {type: boolean, description: The recovery waits for accept-loss.}
        repair_bytes: {type: integer, description: Left to copy.}
        repair_status: {type: string, description: What a repair or migration does or waits for.}
        single_rack_home_bytes:
          {type: integer, description: Runs whose intact homes are all in one rack.}
        single_rack_record_count:
          {type: integer, description: Log records whose intact copies are all in one rack.}
        unplaced_bytes: {type: integer, description: Destroyed homes for which no disk has space.}
        blocked_reason: {type: string, description: Empty unless requests or the recovery wait.}
        iops_limit: {type: integer, description: Requests per second. 0 is no limit.}
        bandwidth_limit_bytes: {type: integer, description: Per second. 0 is no limit.}
        used_bytes: {type: integer, description: Of the extents that have been written.}
        is_thin: {type: boolean}
        reserved_bytes: {type: integer, description: "For one replica, without snapshots."}
        is_out_of_space: {type: boolean, description: A write to a new chunk can fail.}
        snapshot_count: {type: integer}
        snapshot_bytes: {type: integer, description: Of the units that changed after a snapshot.}
        snapshot_reserved_bytes: {type: integer, description: The space placed for snapshot_bytes.}
        is_reverting: {type: boolean}
        is_restoring: {type: boolean, description: A restore of a backup has not completed.}
        uncopied_clone_bytes: {type: integer, description: 0 once a clone is independent.}
        allowed_clients: {type: array, items: {type: string}}
        connections:
          type: [array, "null"]
          description: Only from getVolume. Oldest first. Null if etcd does not answer.
          items: {$ref: "#/components/schemas/Connection"}
    SnapshotList:
      type: object
      required: [snapshots]
      properties:
        next_after: {type: [integer, "null"], description: Null on the last page.}
        snapshots:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [volume, name, size_bytes, creation_time, schedule, is_lost, nbd_uri]
            properties:
              volume: {type: string}
              name: {type: string}
              size_bytes: {type: integer}
              creation_time: {type: string, format: date-time}
              schedule: {type: [string, "null"], description: The schedule that has taken it.}
              is_lost: {type: boolean, description: Its reads fail after a loss of data.}
              nbd_uri:
                {type: [string, "null"], description: Never opens a later snapshot of this name.}
    ScheduleList:
      type: object
      additionalProperties: false
      required: [schedules, delay_seconds]
      properties:
        delay_seconds: {type: number, description: Wait of the oldest due work for its start.}
        schedules:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [name, interval_seconds, offset_seconds, spread_seconds, keep_count, volumes,
                       excluded_volumes, failed_volume_count, failures]
            properties:
              name: {type: string}
              interval_seconds: {type: integer}
              offset_seconds: {type: integer}
              spread_seconds: {type: integer}
              keep_count: {type: integer}
              volumes: {type: array, items: {type: string}}
              excluded_volumes: {type: array, items: {type: string}}
              failed_volume_count: {type: integer, description: Their due snapshot has failed.}
              failures:
                type: array
                maxItems: 20
                items:
                  type: object
                  additionalProperties: false
                  required: [volume, error]
                  properties:
                    volume: {type: string}
                    error: {type: string}
    RunList:
      type: object
      required: [runs]
      properties:
        runs:
          type: array
          items:
            type: object
            additionalProperties: false
            required: [offset_bytes, size_bytes, disks]
            properties:
              offset_bytes: {type: integer}
              size_bytes: {type: integer}
              disks:
                type: array
                items: {type: object, properties: {node: {type: string}, index: {type: integer}}}
    Connection:
      type: object
      additionalProperties: false
      required: [client_address, client_name, gateway, is_gateway_up, open_time, is_writer]
      properties:
        client_address: {type: string}
        client_name: {type: string, description: From the TLS certificate. Empty without TLS.}
        gateway: {type: string, description: The name of the gateway.}
        is_gateway_up: {type: boolean}
        open_time: {type: string, format: date-time}
        is_writer: {type: boolean}
    Explanation:
      type: object
      additionalProperties: false
      required: [name, state, reason, last_wake_reason, blocked_reason, watts, always_on_watts,
                 read_count, stalled_read_count, slow_read_count, disks, events, events_start]
      properties:
        name: {type: string}
        state: {$ref: "#/components/schemas/VolumeState"}
        reason: {type: string}
        last_wake_reason: {type: string}
        blocked_reason: {type: string}
        watts: {type: number, description: The share of its disks' power by placed bytes.}
        always_on_watts: {type: number}
        read_count: {type: integer}
        stalled_read_count: {type: integer}
        slow_read_count: {type: integer}
        disks: {type: array, items: {$ref: "#/components/schemas/HomeDisk"}}
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        events_start:
          type: [string, "null"]
          description: The time of the cluster's oldest event. Null if no event was dropped.
    OperationLatency:
      type: object
      additionalProperties: false
      description: The latencies are null without a successful request.
      required: [count, bytes, error_count, mean_ms, p50_ms, p99_ms, p999_ms, max_ms]
      properties:
        count: {type: integer, description: Successful requests.}
        bytes: {type: integer}
        error_count: {type: integer}
        mean_ms: {type: [number, "null"]}
        p50_ms: {type: [number, "null"]}
        p99_ms: {type: [number, "null"]}
        p999_ms: {type: [number, "null"]}
        max_ms: {type: [number, "null"]}
    LatencySample:
      type: object
      additionalProperties: false
      required: [reads, writes, disk_read_count, disk_seconds, slow_count, stalled_read_count,
                 delay_ms, causes, slowest]
      properties:
        time: {type: string, description: Of a point. The start of its step.}
        name: {type: string, description: Of a volume in a list.}
        reads: {$ref: "#/components/schemas/OperationLatency"}
        writes: {$ref: "#/components/schemas/OperationLatency"}
        disk_read_count: {type: integer, description: Reads that a disk has served.}
        disk_seconds: {type: number, description: "Their time at the disks, with the queues."}
        slow_count: {type: integer, description: Requests over target_latency_ms.}
        stalled_read_count: {type: integer, description: Slow reads with the cause spin_up.}
        delay_ms: {type: number, description: The time of the slow requests beyond the target.}
        causes:
          type: array
          description: The highest delay comes first.
          items:
            type: object
            additionalProperties: false
            required: [name, slow_count, delay_ms]
            properties:
              name: {type: string}
              slow_count: {type: integer}
              delay_ms: {type: number}
        slowest:
          type: [object, "null"]
          additionalProperties: false
          required: [end_time, operation, latency_ms, cause, node, disk]
          properties:
            end_time: {type: string}
            operation: {enum: [read, write]}
            latency_ms: {type: number}
            cause: {type: string}
            node: {type: [string, "null"], description: Of the slowest disk of a read.}
            disk: {type: [integer, "null"]}
    VolumeLatency:
      type: object
      additionalProperties: false
      required: [name, from, to, history_start, target_latency_ms, step_seconds, total, points]
      properties:
        name: {type: string}
        from: {type: string}
        to: {type: string, description: Exclusive.}
        history_start: {type: [string, "null"], description: The oldest stored minute.}
        target_latency_ms: {type: number}
        step_seconds: {type: integer}
        total: {$ref: "#/components/schemas/LatencySample"}
        points:
          type: array
          description: Steps without a request are omitted.
          items: {$ref: "#/components/schemas/LatencySample"}
    SlowestVolumes:
      type: object
      additionalProperties: false
      required: [from, to, history_start, target_latency_ms, volumes]
      properties:
        from: {type: string}
        to: {type: string, description: Exclusive.}
        history_start: {type: [string, "null"], description: The oldest stored minute.}
        target_latency_ms: {type: number}
        volumes: {type: array, items: {$ref: "#/components/schemas/LatencySample"}}
    HomeDisk:
      type: object
      additionalProperties: false
      required: [node, index, state, cause, cause_description, pending_bytes, awake_volumes]
      properties:
        node: {type: string}
        index: {type: integer}
        state: {$ref: "#/components/schemas/DiskState"}
        cause: {type: [string, "null"], description: Why the disk spins. Null if it does not.}
        cause_description: {type: [string, "null"]}
        pending_bytes: {type: integer}
        awake_volumes: {type: array, items: {type: string}}
    NodeList:
      type: object
      additionalProperties: false
      required: [nodes]
      properties:
        nodes: {type: array, items: {$ref: "#/components/schemas/Node"}}
    Node:
      type: object
      additionalProperties: false
      required: [name, id, pid, power_state, reason, address, bmc_url, boot_id, rack, data_directory,
                 watts, joules, live_log_bytes, log_fill_fraction, home_count, is_evacuating,
                 is_removal_pending, is_restart_pending, is_in_maintenance, disks]
      properties:
        name: {type: string}
        id: {type: integer}
        pid: {type: [integer, "null"]}
        power_state: {$ref: "#/components/schemas/NodePowerState"}
        reason: {type: string}
        address: {type: string}
        bmc_url: {type: string, description: Empty if the node has no BMC.}
        bmc_error: {type: string, description: Why the BMC gives no power reading. Else empty.}
        is_metered: {type: boolean, description: "If false, watts is an estimate."}
        boot_id: {type: integer, description: Increases with each start of the node.}
        rack: {type: string}
        data_directory: {type: string}
        watts: {type: number}
        joules: {type: number}
        memory_bytes: {type: integer, description: Used or reserved. 0 unless the node runs.}
        memory_limit_bytes: {type: integer, description: 0 unless the node runs.}
        memory_by_use: {type: object, additionalProperties: {type: integer}}
        live_log_bytes: {type: integer}
        log_fill_fraction: {type: number, description: Of its fullest log.}
        home_count: {type: integer}
        is_evacuating: {type: boolean}
        is_removal_pending: {type: boolean}
        is_slow: {type: boolean, description: "It is slower than its peers, and is avoided."}
        slow_disks: {type: array, items: {type: integer}, description: The indexes of such disks.}
        is_restart_pending: {type: boolean}
        is_in_maintenance: {type: boolean}
        disks: {type: array, items: {$ref: "#/components/schemas/DiskMeter"}}
    Evacuation:
      type: object
      additionalProperties: false
      required: [is_complete, home_count, stream_count, blocked_reason]
      properties:
        is_complete: {type: boolean, description: The node or disk may be destroyed.}
        home_count: {type: integer}
        stream_count: {type: integer}
        blocked_reason: {type: string}
    Losses:
      type: object
      additionalProperties: false
      required: [volumes]
      properties:
        volumes: {type: array, items: {$ref: "#/components/schemas/VolumeLoss"}}
    VolumeLoss:
      type: object
      additionalProperties: false
      required: [name, remaining_copies, working_copies, single_copy_bytes]
      properties:
        name: {type: string}
        remaining_copies: {type: integer, description: The fewest of any affected data. 0 means lost.}
        working_copies: {type: integer, description: Omits failed nodes and disks.}
        single_copy_bytes: {type: integer, description: Of the runs whose repair does not fit.}
    DiskMeter:
      type: object
      additionalProperties: false
      required: [state, watts, joules, spin_up_count]
      properties:
        state: {$ref: "#/components/schemas/DiskState"}
        watts: {type: number}
        joules: {type: number}
        spin_up_count: {type: integer}
    DiskList:
      type: object
      additionalProperties: false
      required: [disks]
      properties:
        disks: {type: array, items: {$ref: "#/components/schemas/Disk"}}
    Disk:
      type: object
      additionalProperties: false
      required: [node, index, identity, home_count, placed_bytes, capacity_bytes, live_log_bytes,
                 log_fill_fraction, replacement, state, watts, joules, spin_up_count]
      properties:
        node: {type: string}
        index: {type: integer}
        identity: {type: string, description: "The WWN, or the name of a simulated disk's files."}
        home_count: {type: integer}
        placed_bytes: {type: integer}
        capacity_bytes: {type: integer}
        is_log_device: {type: boolean, description: A flash device that holds a log and no homes.}
        live_log_bytes: {type: integer}
        log_fill_fraction: {type: number}
        is_slow: {type: boolean, description: "It is slower than its peers, and is avoided."}
        replacement: {enum: [null, evacuating, ready]}
        state: {$ref: "#/components/schemas/DiskState"}
        watts: {type: number}
        joules: {type: number}
        spin_up_count: {type: integer}
    Power:
      type: object
      additionalProperties: false
      required: [watts, powered_machines, unmetered_machines, machine_count, is_emergency, cap,
                 shed_reserve]
      properties:
        unmetered_machines: {type: integer, description: Powered servers whose watts are estimated.}
        watts: {type: number}
        powered_machines: {type: integer}
        machine_count: {type: integer}
        is_emergency: {type: boolean}
        emergency_sources: {type: array, items: {type: string}}
        cap: {oneOf: [{type: "null"}, {$ref: "#/components/schemas/Cap"}]}
        shed_reserve: {$ref: "#/components/schemas/ShedReserve"}
    Cap:
      type: object
      additionalProperties: false
      required: [max_machines, max_watts, soft, shed_percent, expires_at, obstacle]
      properties:
        max_machines: {type: [integer, "null"]}
        max_watts: {type: [number, "null"]}
        soft: {type: boolean}
        sources: {type: array, items: {type: string}}
        shed_percent: {type: [number, "null"]}
        expires_at: {type: [string, "null"], format: date-time}
        obstacle: {type: string}
    ShedReserve:
      type: object
      additionalProperties: false
      required: [machines, watts, seconds]
      properties:
        machines: {type: integer}
        watts: {type: number}
        seconds: {type: number, description: An estimate.}
    CapRequest:
      type: object
      additionalProperties: false
      properties:
        shed_percent: {type: number, exclusiveMinimum: 0, maximum: 100}
        max_machines: {type: integer, description: Excludes shed_percent.}
        max_watts: {type: number, description: Excludes shed_percent.}
        soft: {type: boolean}
        expires_in_seconds: {type: number, exclusiveMinimum: 0}
        dry_run: {type: boolean}
    CapOutcome:
      type: object
      additionalProperties: false
      required: [is_met, obstacle, max_machines, max_watts, powered_before, powered_after,
                 watts_before, watts_after, seconds, powered_off_nodes, slept_volumes]
      properties:
        is_met: {type: boolean}
        obstacle: {type: string}
        max_machines: {type: [integer, "null"]}
        max_watts: {type: [number, "null"]}
        powered_before: {type: integer}
        powered_after: {type: integer}
        watts_before: {type: number}
        watts_after: {type: number, description: An estimate in a dry run.}
        seconds: {type: number}
        powered_off_nodes: {type: array, items: {type: string}}
        slept_volumes: {type: array, items: {type: string}}
    EmergencyRequest:
      type: object
      additionalProperties: false
      required: [deadline_seconds]
      properties:
        deadline_seconds: {type: number, exclusiveMinimum: 0}
    EmergencyRenewal:
      type: object
      additionalProperties: false
      required: [deadline_seconds, age_seconds]
      properties:
        deadline_seconds: {type: number, exclusiveMinimum: 0, description: That of the request.}
        age_seconds: {type: number, exclusiveMinimum: 0, description: The time since the request.}
    ShutdownOutcome:
      type: object
      additionalProperties: false
      required: [is_complete, obstacle, seconds, offloaded_bytes]
      properties:
        is_complete: {type: boolean}
        obstacle: {type: string}
        seconds: {type: number}
        offloaded_bytes: {type: integer, description: Left in the logs.}
    PowerReport:
      type: object
      additionalProperties: false
      required: [from, to, baseline_note, cluster, disks, causes, are_causes_estimated, servers,
                 volumes]
      properties:
        from: {type: string, format: date}
        to: {type: string, format: date}
        baseline_note: {type: string}
        labels:
          type: array
          description: By the last value of the label. An empty name stands for no value.
          items: {$ref: "#/components/schemas/Energy"}
        cluster: {$ref: "#/components/schemas/Energy"}
        disks: {$ref: "#/components/schemas/Energy"}
        causes:
          type: array
          description: The energy of the disks by cause, the largest first.
          items:
            type: object
            additionalProperties: false
            required: [name, kwh, share_percent, description]
            properties:
              name: {type: string}
              kwh: {type: number}
              share_percent: {type: number}
              description: {type: string}
        are_causes_estimated:
          type: boolean
          description: A BMC does not meter disks, so their energy follows from their states.
        servers: {type: array, items: {$ref: "#/components/schemas/Energy"}}
        volumes: {type: array, items: {$ref: "#/components/schemas/Energy"}}
    Energy:
      type: object
      additionalProperties: false
      required: [name, kwh, estimated_baseline_kwh, estimated_saving_percent]
      properties:
        name: {type: string}
        kwh: {type: [number, "null"], description: Null if nothing was metered.}
        estimated_baseline_kwh: {type: [number, "null"]}
        estimated_saving_percent: {type: [number, "null"]}
        total_kwh:
          type: [number, "null"]
          description: Only for volumes and labels. With their share of the chassis and empty disks.
        volume_count: {type: integer, description: "Only for labels, like the sizes. At present."}
        size_bytes: {type: integer}
        used_bytes: {type: integer}
        is_deleted: {type: boolean, description: Only for volumes. A later one can have its name.}
        unmetered_hours: {type: number, description: Only for servers and their sum.}

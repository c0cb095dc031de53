openapi: 3.0.3
info:
  title: steer player and PoP APIs
  version: "1"
  description: >-
    The HTTP interfaces on the public addresses of edges and pop-agents. docs/integration.md explains how to use them.
    An error has a plain-text body that names its cause. A query of over 8 KiB to an edge gets 414.
tags:
  - {name: edge, description: Served by an edge.}
  - {name: pop-agent, description: Served by the pop-agent that the PoP reports to.}
paths:
  /v1/steer:
    get:
      operationId: getSteeringManifest
      tags: [edge]
      summary: The content-steering manifest, for HLS and DASH.
      description: An authorized request gets 200 even under overload or with no decision. CMCD headers are read too.
      parameters:
        - $ref: "#/components/parameters/OptionalToken"
        - $ref: "#/components/parameters/State"
        - $ref: "#/components/parameters/CMCD"
        - $ref: "#/components/parameters/MayDecline"
        - {name: _HLS_pathway, in: query, schema: {type: string}}
        - {name: _HLS_throughput, in: query, description: In bit/s., schema: {type: string}}
        - {name: _DASH_pathway, in: query, description: "A comma-separated list, quoted or not.", schema: {type: string}}
        - {name: _DASH_throughput, in: query, description: "A parallel list, in bit/s.", schema: {type: string}}
        - {name: module, in: query, description: "1 if the player enforces X-GRANT, which the reply then has.", schema: {type: string}}
        - {name: pops, in: query, description: "The comma-separated pathways of the player's manifest. RELOAD-URI repeats them, and the player is directed to no other.", schema: {type: string}}
        - {name: estimate, in: query, description: "Part of a RELOAD-URI. It identifies the player's last throughput estimate, so that any edge sees a change.", schema: {type: string}}
        - {name: elapsed, in: query, description: "With module, the ms since the player took the reply that state is from. It dates the CMCD.", schema: {type: integer, minimum: 0}}
        - {name: session, in: query, description: Names an anonymous session. The default is the CMCD sid., schema: {type: string}}
        - {name: region, in: query, description: The region of an anonymous session., schema: {type: string}}
        - {name: isp, in: query, description: The ISP of an anonymous session., schema: {type: string}}
        - {name: device, in: query, description: The device class of an anonymous session., schema: {type: string}}
      responses:
        "200":
          description: The manifest.
          headers:
            CMSD-Dynamic: {required: true, description: mb equals X-CEILING-KBPS., schema: {type: string, pattern: '^"steer";mb=\d+$'}}
          content: {application/json: {schema: {$ref: "#/components/schemas/SteeringManifest"}}}
        "403": {$ref: "#/components/responses/InvalidPlaybackToken"}
        "414": {$ref: "#/components/responses/Problem"}
        "503": {$ref: "#/components/responses/Declined"}
    options:
      operationId: preflightSteering
      tags: [edge]
      responses:
        "204": {description: Any origin may send the CMCD headers.}
  /v1/socket:
    get:
      operationId: openSocket
      tags: [edge]
      summary: The WebSocket of a module player.
      description: >-
        The player sends reports as text messages of at most 4,096 bytes, each "NUMBER SEQUENCE ELAPSED PATHWAY CMCD". The edge
        sends a SteeringManifest with X-SEQUENCE, X-REPORT and X-DEADLINE-MS when the directive changes or needs renewal.
        websocket.md has the protocol.
      parameters:
        - $ref: "#/components/parameters/OptionalToken"
        - $ref: "#/components/parameters/State"
      responses:
        "101": {description: The connection is now a WebSocket.}
        "400": {description: The request is no WebSocket handshake., content: {text/plain: {}}}
        "503": {$ref: "#/components/responses/Declined"}
        "403": {$ref: "#/components/responses/InvalidPlaybackToken"}
        "414": {$ref: "#/components/responses/Problem"}
  /v1/cmcd:
    post:
      operationId: postCMCD
      tags: [edge]
      summary: The CMCD collector.
      description: >-
        Takes version 1 and 2 records from the body (at most 64 KiB, of which the last 32 records are used), the query
        and the headers. A type other than application/json is read as one record per line.
      parameters:
        - $ref: "#/components/parameters/OptionalToken"
        - $ref: "#/components/parameters/State"
        - $ref: "#/components/parameters/CMCD"
        - $ref: "#/components/parameters/MayDecline"
      requestBody:
        content:
          application/cmcd: {}
          application/json: {}
      responses:
        "204": {description: "The request was taken, even if its records were dropped, as those of an expired token may be."}
        "403": {$ref: "#/components/responses/InvalidPlaybackToken"}
        "413": {$ref: "#/components/responses/Problem"}
        "503": {$ref: "#/components/responses/Declined"}
    options:
      operationId: preflightCMCD
      tags: [edge]
      responses:
        "204": {description: Any origin may post.}
  /v1/player.js:
    get:
      operationId: getPlayerModule
      tags: [edge]
      summary: The browser module for hls.js, dash.js and Shaka Player.
      responses:
        "200": {description: An ES module., content: {text/javascript: {}}}
  /v1/sessions:
    post:
      operationId: createSession
      tags: [edge]
      summary: Admit a viewer, and get its playback token, first path and ceiling.
      security: [{backend: []}]
      parameters:
        - name: session
          in: query
          description: A random identifier, repeated in retries. The default is a new one.
          schema: {$ref: "#/components/schemas/SessionID"}
        - $ref: "#/components/parameters/MayDecline"
      requestBody:
        description: At most 8 KiB.
        content: {application/json: {schema: {$ref: "#/components/schemas/SessionRequest"}}}
      responses:
        "201":
          description: The viewer is admitted.
          content: {application/json: {schema: {$ref: "#/components/schemas/Session"}}}
        "400": {$ref: "#/components/responses/Problem"}
        "401": {$ref: "#/components/responses/InvalidCredential"}
        "403": {$ref: "#/components/responses/WrongCredential"}
        "413": {$ref: "#/components/responses/Problem"}
        "429":
          description: No path has headroom and budget now. Retry with the same session.
          headers:
            Retry-After: {required: true, schema: {type: integer}}
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [session, error]
                properties:
                  session: {$ref: "#/components/schemas/SessionID"}
                  error: {type: string}
        "503": {$ref: "#/components/responses/Declined"}
  /v1/cdn-logs:
    post:
      operationId: postCDNLog
      tags: [edge]
      summary: CMCD, errors and bytes from a CDN's access log.
      description: The token may also be the password of basic authentication, or the header X-Amz-Firehose-Access-Key.
      security: [{provider: []}, {log-stream: []}]
      parameters:
        - name: format
          in: query
          description: steer, nginx, cloudfront-realtime, cloudfront-standard, akamai, or a name in the deployment's log_formats.
          schema: {type: string, default: steer}
        - name: pop
          in: query
          description: The PoP of the lines that name none. Without it, a line's host selects the PoP.
          schema: {type: string}
        - name: replicated
          in: query
          description: The edge uses only the lines of its own sessions, because every edge of the region gets this batch, or the sender routes by /v1/session-lookups.
          schema: {type: boolean}
      requestBody:
        required: true
        description: One request per line (a LogRecord in the format steer), a JSON array of them, or the envelope of Amazon Data Firehose, compressed with gzip or not. At most 64 MiB decompressed, and 1 MiB a line. A body whose lines are all invalid or uncounted gets 400.
        content: {application/jsonl: {}, application/json: {}, text/plain: {}}
      responses:
        "200":
          description: The number of lines with each outcome. A majority of the ledgers have stored their spend. After a 503, send the same body again.
          content: {application/json: {schema: {$ref: "#/components/schemas/LogResult"}}}
        "400": {$ref: "#/components/responses/Problem"}
        "401": {$ref: "#/components/responses/InvalidCredential"}
        "403": {$ref: "#/components/responses/WrongCredential"}
        "413": {$ref: "#/components/responses/Problem"}
        "503": {$ref: "#/components/responses/Problem"}
  /v1/session-lookups:
    post:
      operationId: lookUpSessions
      tags: [edge]
      summary: The sessions whose log lines this edge uses, so that a sender can ship each line to one edge.
      security: [{provider: []}, {log-stream: []}]
      parameters:
        - name: counts
          in: query
          description: The sender's lines since its last report, which the edge adds to steer_reporter_log_lines_total.
          style: form
          explode: true
          schema:
            type: object
            properties:
              delivered: {type: integer, minimum: 0}
              unneeded: {type: integer, minimum: 0}
              unattributed: {type: integer, minimum: 0}
              stale: {type: integer, minimum: 0}
              overflow: {type: integer, minimum: 0}
              failed: {type: integer, minimum: 0}
      requestBody:
        description: One session per line, at most 1 MiB. A line is the first 16 characters of the playback token or, for a passive player, the token, a space and the PoP's name.
        content: {text/plain: {}}
      responses:
        "200":
          description: Indexes of lines, from 0.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [owned, tentative]
                properties:
                  owned: {type: array, items: {type: integer}}
                  tentative: {type: array, items: {type: integer}, description: Sessions that only a gate renews here. Prefer an edge that owns them.}
        "400": {$ref: "#/components/responses/Problem"}
        "401": {$ref: "#/components/responses/InvalidCredential"}
        "403": {$ref: "#/components/responses/WrongCredential"}
        "413": {$ref: "#/components/responses/Problem"}
  /v1/reports:
    post:
      operationId: exchangePackedReports
      tags: [edge]
      summary: Packed player reports, for a relay that delivers the directives to its players.
      description: >-
        Version 1 has at most 8,192 records of 58 bytes, which internal/edge/batchapi/packed.go defines. Version 2 adds joins, polls, log lines
        and pushes, and internal/edge/relay/wire.go defines it.
      security: [{log-stream: []}]
      requestBody:
        content: {application/vnd.steer.packed.v1: {}, application/vnd.steer.packed.v2: {}}
      responses:
        "200": {description: One directive per report., content: {application/vnd.steer.packed.v1: {}, application/vnd.steer.packed.v2: {}}}
        "401": {$ref: "#/components/responses/InvalidCredential"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/playlists/{pop}/{group}/{path}:
    get:
      operationId: getSharedPlaylist
      tags: [edge]
      summary: A ceiling group's playlist or MPD on one PoP. See docs/shared-playlists.md.
      security: [{provider: []}, {pop: []}]
      parameters:
        - {name: pop, in: path, required: true, schema: {type: string}}
        - {name: group, in: path, required: true, description: The second field of the session's token., schema: {type: string}}
        - {name: path, in: path, required: true, description: The path below the media root. It may have slashes., schema: {type: string}}
      responses:
        "200":
          description: The playlist, which may be cached for 1 s.
          content: {application/vnd.apple.mpegurl: {}, application/dash+xml: {}}
        "401": {$ref: "#/components/responses/InvalidCredential"}
        "403":
          description: The PoP is unknown or belongs to another provider.
          content: {text/plain: {}}
        "404":
          description: The playlist is not shared. Ask the packager.
          content: {text/plain: {}}
        default:
          description: This edge lacks the packager (502) or the decisions (503). Ask the next origin.
          content: {text/plain: {}}
  /v1/group-decisions:
    get:
      operationId: listGroupDecisions
      tags: [edge]
      summary: The decisions of the edge's ceiling groups, for steer playlist-standby.
      security: [{read-only: []}]
      parameters:
        - {name: after, in: query, description: "The newest sequence that the caller has of each shard, separated by commas.", schema: {type: string}}
        - {name: settings, in: query, description: "The settings_digest that the caller has, or 0. If the edge's differs, the reply has its deployment.", schema: {type: string}}
      responses:
        "200":
          description: The message GroupUpdates of proto/group.proto.
          content: {application/x-protobuf: {}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/gate/grant:
    get:
      operationId: getGrant
      tags: [edge]
      summary: A session's signed grant for one PoP's gate.
      security: [{provider: []}, {pop: []}]
      parameters:
        - $ref: "#/components/parameters/Token"
        - $ref: "#/components/parameters/Pop"
        - {name: state, in: query, description: The state in the session's last grant that had one. It outlives the token., schema: {type: string}}
        - name: renew
          in: query
          description: The edge issues a new grant, unless the player polls it. A session that is playing outlives its token.
          schema: {type: string, enum: [playing, resuming]}
        - name: held
          in: query
          description: The ceiling of the gate's grant in kbit/s, and the ms that are left of it and of its reduced step. An edge uses them if it does not know the issuer's clock.
          schema: {type: string, pattern: '^\d+,\d+,\d+$'}
        - {name: if_known, in: query, description: Answer 421 unless this edge has the session., schema: {type: boolean}}
        - {name: may_decline, in: query, description: "Answer 421 if this edge is starting, stopping, cut off or full, and sends its players to a peer.", schema: {type: boolean}}
        - name: overhead_kbps
          in: query
          description: A rate of manifests and response headers. The grant states for how long the edge has paid for it, if at all.
          schema: {type: integer, minimum: 0, maximum: 65535}
        - name: renewed_overhead_kbps
          in: query
          description: The most of overhead_kbps that an edge without the ledger pays for. It is absent for a session's first rate, and 0 while its last one needs no renewal.
          schema: {type: integer, minimum: 0, maximum: 65535}
      responses:
        "200":
          description: The grant, signed with the key of the PoP's provider.
          content: {text/plain: {}}
        "400":
          description: The PoP is unknown or belongs to another provider, or a rate or held is malformed.
          content: {text/plain: {}}
        "401": {$ref: "#/components/responses/InvalidCredential"}
        "403": {$ref: "#/components/responses/InvalidPlaybackToken"}
        "421":
          description: Ask another edge.
          content: {text/plain: {}}
  /v1/gate/pushes:
    get:
      operationId: streamGrants
      tags: [edge]
      summary: The cuts, raises and renewals of the sessions on one PoP with a self-run gate.
      security: [{provider: []}, {pop: []}]
      parameters:
        - $ref: "#/components/parameters/Pop"
        - name: Upgrade
          in: header
          description: Subscribe to single sessions, as steer gate does. It needs HTTP/1.1.
          schema: {type: string, enum: [steer-grants]}
      responses:
        "101":
          description: >-
            The lines of a 200, for the subscribed sessions only. A command is a line of one character and a session's 16 hexadecimal digits.
            The edge sends ? for each of its sessions at the start, and to all gates for a new one. If it has just directed that session to the PoP, the grant follows on the same line.
            The gate sends + to subscribe, - to unsubscribe, and * to subscribe and get a ? if the edge has the session.
        "400":
          description: The PoP is unknown or belongs to another provider.
          content: {text/plain: {}}
        "401": {$ref: "#/components/responses/InvalidCredential"}
        "200":
          description: An endless response with all grants of the PoP. Its first line is the edge's Unix time in ms. Each later line is a signed grant, or empty as a heartbeat.
          content: {text/plain: {}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/gate/admission:
    get:
      operationId: checkAdmission
      tags: [pop-agent]
      summary: An admission token for a session's first request to a PoP, or its first after 15 s.
      security: [{provider: []}, {pop: []}]
      parameters:
        - $ref: "#/components/parameters/Token"
        - $ref: "#/components/parameters/Pop"
        - {name: grant, in: query, description: "The session's signed grant for this PoP, if the gate has one.", schema: {type: string}}
        - name: channel
          in: query
          description: The requested channel, if the gate has no grant. The token must then be for this channel and for a region that uses the PoP.
          schema: {type: string}
        - name: late
          in: query
          description: Repeats an admission whose first segment can no longer be withheld. The token then only names the session, and need not be valid.
          schema: {type: integer, enum: [1]}
      responses:
        "204":
          description: The session is admitted. If its first segment is served over 1 s after this request, ask again. Each request counts as an arrival, so ask about no other segment.
        "400":
          description: The PoP is unknown, or belongs to another provider.
          content: {text/plain: {}}
        "401": {$ref: "#/components/responses/InvalidCredential"}
        "403": {$ref: "#/components/responses/InvalidPlaybackToken"}
        "200":
          description: The session is admitted under `headroom_kbps`, so its ceiling may not rise for 10 s from its first segment.
        "429":
          description: The PoP has no headroom now or costs more than the session has paid for, or this pop-agent is its standby. Hold the player's request, and retry.
          content: {text/plain: {}}
  /v1/pop-reports:
    post:
      operationId: postPopReports
      tags: [pop-agent]
      summary: Capacity, headroom and the byte meter of each PoP.
      description: >-
        Send each report to the PoP's pop-agent and to its standby, independently. Send reports in order, and retry a
        failed request. A repeated report is ignored.
      security: [{provider: []}, {pop: []}]
      requestBody:
        required: true
        description: At most 1 MiB.
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                reports: {type: array, maxItems: 1024, items: {$ref: "#/components/schemas/PopReport"}}
      responses:
        "200":
          description: The reports that are not listed were accepted. Do not send a rejected one again.
          content:
            application/json:
              schema:
                type: object
                additionalProperties: false
                required: [rejected]
                properties:
                  rejected:
                    type: array
                    items:
                      type: object
                      additionalProperties: false
                      required: [index, error]
                      properties: {index: {type: integer}, error: {type: string}}
                  acknowledged:
                    type: array
                    description: The offers that replace all earlier ones. Only the agent that grants the PoP's headroom lists any.
                    items:
                      type: object
                      additionalProperties: false
                      required: [index, effective_at_ms]
                      properties:
                        index: {type: integer}
                        effective_at_ms: {type: integer, description: The start of the first 10 s window that the offer covers.}
        "400": {$ref: "#/components/responses/Problem"}
        "401": {$ref: "#/components/responses/InvalidCredential"}
        "403": {$ref: "#/components/responses/WrongCredential"}
        "413": {$ref: "#/components/responses/Problem"}
        "503":
          description: The pop-agent is stopping, replaced, or cut off from the edges. Count this as no answer, and send the request again.
          content: {text/plain: {schema: {type: string}}}
components:
  securitySchemes:
    backend: {type: http, scheme: bearer}
    read-only: {type: http, scheme: bearer}
    log-stream: {type: http, scheme: bearer}
    pop: {type: http, scheme: bearer, description: Valid for every PoP.}
    provider:
      type: http
      scheme: bearer
      description: >-
        Valid for one provider's PoPs. For any other PoP, a report is rejected, a log line is invalid, and a gate gets 400.
  parameters:
    Token: {name: token, in: query, required: true, description: The playback token., schema: {type: string}}
    OptionalToken:
      {name: token, in: query, description: The playback token. Required without state or anonymous sessions., schema: {type: string}}
    State: {name: state, in: query, description: The signed state from RELOAD-URI., schema: {type: string}}
    CMCD: {name: CMCD, in: query, description: One CMCD record., schema: {type: string}}
    Pop: {name: pop, in: query, required: true, description: The PoP's name in the deployment., schema: {type: string}}
    MayDecline:
      {name: Steer-May-Decline, in: header, description: Set by a load balancer that tries another edge after a 503., schema: {type: string}}
  responses:
    Problem: {description: The request is malformed or exceeds a limit., content: {text/plain: {}}}
    InvalidCredential: {description: The bearer token is missing or invalid., content: {text/plain: {}}}
    WrongCredential: {description: The bearer token is of another kind., content: {text/plain: {}}}
    InvalidPlaybackToken: {description: "The playback token is missing, invalid or expired.", content: {text/plain: {}}}
    Declined: {description: "The request has Steer-May-Decline, and the edge is starting, draining, cut off or full. Or a full edge has no room for a WebSocket. Or the edge's settings are older than the session's, and it cannot answer. Or it lacks a provider's signing key for a new session. Retry after Retry-After.", content: {text/plain: {}}}
  schemas:
    SessionID: {type: string, pattern: "^[0-9a-f]{16}$"}
    SteeringManifest:
      type: object
      additionalProperties: false
      required: [VERSION, TTL, RELOAD-URI, PATHWAY-PRIORITY, X-CEILING-KBPS, X-CEILING-HOLD-MS, X-CEILING-STEPS-KBPS]
      properties:
        VERSION: {type: integer, enum: [1]}
        TTL: {type: integer, minimum: 1}
        RELOAD-URI: {type: string, pattern: "^https?://"}
        PATHWAY-PRIORITY: {type: array, minItems: 1, maxItems: 4, uniqueItems: true, items: {type: string}}
        X-CEILING-KBPS: {type: integer, description: Play no variant above this bitrate. It lies between two rungs.}
        X-CEILING-HOLD-MS: {type: integer, description: "Only for a player that ignores X-GRANT. The time after the request at which to go down one step, and then one more each second. For a player without the module, it includes the grant's reduced step."}
        X-CEILING-STEPS-KBPS: {type: array, items: {type: integer}, description: "All values of X-CEILING-KBPS, in ascending order."}
        X-GRANT:
          type: array
          description: For module players. The ceiling, the reduced ceiling and the floor, which ends only for an idle player.
          items:
            type: object
            properties:
              kbps: {type: integer, description: "Play no variant whose BANDWIDTH is above this, except the lowest."}
              bucket_kbps: {type: integer, description: The refill rate of the token bucket.}
              until_ms: {type: integer, description: "The end of the step, counted from the sending of the request."}
        X-BUCKET-MS: {type: integer, description: The capacity of the token bucket as a duration of its refill rate.}
        X-OVERHEAD:
          type: object
          description: For a module player on a PoP without a gate. Its token bucket also pays for manifests, whose rate it reports as com.kiwara-oh.
          properties:
            kbps: {type: integer, description: "The rate to add to bucket_kbps on this pathway, or 0 to keep the previous one."}
            until_ms: {type: integer, description: "The end of that rate, counted from the sending of the request."}
        X-AWAITS-SEAT: {type: boolean, description: "Another player uses this token's seat, and there is no other. The module must stop, and resume as after a pause."}
        X-ADMITTED: {type: boolean, description: False while a joining or resuming module player must wait.}
        X-FALLBACKS:
          type: array
          items: {type: string}
          description: The pathways that a module player may take, at the grant's last step, while it reaches no edge.
        X-SIGNATURES:
          type: string
          pattern: "^\\.[A-Za-z0-9_.~-]+$"
          description: >-
            For a module player whose parameter token lacks a provider's signature, or has under half of its lifetime left. It replaces what follows
            the token from its first dot, in all media URLs and in that parameter. A WebSocket gets it once, so take it even from a late directive.
        X-PREVIOUS:
          type: string
          description: >-
            The pathway from which a module player was just moved. If neither the new one nor an edge answers, the player may go on
            there at the grant's last step, until 15 s after its last download.
        X-MODE:
          type: string
          enum: [undirected, shadow]
          description: >-
            Present if the edge will direct no move of a module player. If undirected, the player leaves a failing PoP by resuming with an error in its CMCD.
            In shadow mode it may take any listed pathway unasked, at the grant's last step, and resume unasked until that step's until_ms.
            The edge sends undirected instead if a listed pathway costs more than the grant pays for.
        X-SEQUENCE: {type: integer, description: On a WebSocket. Discard a directive whose sequence is not above the last one taken.}
        X-REPORT: {type: integer, description: On a WebSocket. The report from whose sending all durations count.}
        X-MAY-DEFER: {type: boolean, description: On a WebSocket. The next sample may wait for the report after it; see websocket.md.}
        X-DEADLINE-MS: {type: integer, default: 1000, description: Discard a directive that arrives later.}
    SessionRequest:
      type: object
      additionalProperties: false
      description: A name that is missing or unknown is derived from client_address or user_agent, or else takes its default.
      properties:
        region: {type: string}
        isp: {type: string}
        device: {type: string}
        client_address: {type: string}
        user_agent: {type: string}
        lifetime_seconds: {type: integer, minimum: 0, maximum: 604800, description: The default is 6 hours. Each poll renews a session for at least 30 minutes.}
        player: {type: string, enum: [module, standard, passive], default: standard}
        channel: {type: string, description: The default is the first. An unknown name is an error.}
        max_kbps: {type: integer, minimum: 0, description: "The highest nominal bitrate of the viewer's subscription, at least the channel's lowest rung. 0 is no limit."}
    Session:
      type: object
      additionalProperties: false
      required: [session, token, expires_at_ms, cohort, pathway, base_url, ceiling_kbps]
      properties:
        session: {$ref: "#/components/schemas/SessionID"}
        token:
          type: string
          pattern: "^[0-9a-f]{16}[A-Za-z0-9_-]+(\\.[A-Za-z0-9_.~-]+)?$"
          description: A ceiling group and the providers' signatures follow the first dot; see docs/signing.md. Every endpoint takes the token with or without them.
        expires_at_ms: {type: integer}
        cohort: {type: string, example: east/fiber/tv}
        pathway: {type: string}
        base_url: {type: string}
        ceiling_kbps: {type: integer, description: As X-CEILING-KBPS.}
        pathways: {type: array, items: {type: string}, description: The first PATHWAY-PRIORITY. The manifest of a passive player may list no other PoP.}
        allows_fallback: {type: boolean, description: "Whether pathway is a standard PoP without a gate, where viewers can share a URL while no edge answers."}
        manifest_kbps: {type: integer, description: The highest BANDWIDTH that the manifest may list.}
        media_expires_at_ms: {type: integer, description: The latest expiry of the signed URLs at a provider without a gate.}
        arm: {type: string, enum: [steered, unsteered], description: "The session's side of a canary, until the mode or share changes."}
    LogRecord:
      type: object
      description: Other members are ignored. A number may be written as a string.
      required: [time, pop, token]
      properties:
        time: {description: "A Unix time in any unit from seconds to nanoseconds, or RFC 3339. A record that is over 8 s old is stale."}
        bytes: {type: integer, description: "Counts as spend if the PoP is declared, even in a stale record. Without it, such a PoP's record is used for steering, and reported as invalid."}
        pop: {type: string}
        token: {type: string}
        status: {type: integer, description: "404, 429 and 5xx count as errors of the path."}
        refusal: {type: string, description: "Not empty if the gate refused or held the request. The status then counts for nothing."}
        kbps: {type: integer, description: "The nominal bitrate of the video segment that was served, or 0."}
        cmcd: {type: string, description: "The CMCD query parameter, encoded or not, and the CMCD headers, joined by commas."}
    LogResult:
      type: object
      additionalProperties: false
      required: [accepted, stale, ignored, invalid]
      properties:
        accepted: {type: integer}
        stale: {type: integer}
        ignored: {type: integer, description: "Records of sessions that poll another edge, or that do not belong to the PoP. Their bytes count."}
        invalid: {type: integer}
        uncounted: {type: integer, description: "Lines of any outcome whose budget window has closed or not begun, so that their bytes do not count."}
        first_error: {type: string}
        requestId: {type: string, description: Only for Amazon Data Firehose.}
        timestamp: {type: integer, description: Only for Amazon Data Firehose.}
    PopReport:
      type: object
      additionalProperties: false
      description: A report has capacity_kbps, load_kbps and headroom, or else only the meter.
      required: [pop, at_ms]
      properties:
        pop: {type: string}
        at_ms: {type: integer, description: "Unix time, within 250 ms of the pop-agent's clock."}
        previous_at_ms: {type: integer, minimum: 0, description: "The at_ms of the PoP's previous report, delivered or not. With it, admission resumes at once after the PoP was down."}
        capacity_kbps: {type: integer, minimum: 0}
        load_kbps: {type: integer, minimum: 0, description: The mean over the last few seconds.}
        headroom: {type: integer, minimum: 0, description: New viewers accepted in each 10 s window that the report covers.}
        headroom_kbps: {type: integer, minimum: 0, description: A limit on the summed nominal bitrate of those viewers.}
        valid_for_ms:
          type: integer
          minimum: 3000
          maximum: 60000
          description: >-
            Makes the report an offer, which stands this long or until a later one takes effect. Without it, the report covers
            the windows that start from 4 s after at_ms until the next report does.
        cumulative_bytes: {type: integer, minimum: 0, description: The billing meter.}
        cumulative_requests: {type: integer, minimum: 0, description: The requests on the same meter. A provider with a fee per request needs it.}
        meter_epoch: {type: integer, minimum: 0, description: Changes when the meter restarts from 0.}
        metered_at_ms: {type: integer, description: The time of a delayed meter's reading. The default is at_ms.}
        use_standby: {type: boolean, description: The standby admits viewers instead of the pop-agent. The same in every copy and retry of a report.}

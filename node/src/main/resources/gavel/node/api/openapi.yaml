openapi: 3.1.0
info:
  title: Gavel
  version: "1"
  description: |
    Every validator process serves this API, over TLS 1.3 with the key that the cluster file pins.

    A reply is JSON unless the request's `Accept` names `application/vnd.gavel.wire`, the binary encoding of the same
    record, with more weight than JSON or before it. A request's body is always binary.
    Hashes and signatures are always over the binary encoding. In JSON, bytes are hex, money is decimal text, and
    times are nanoseconds since 1970 as text. Errors follow RFC 9457.

    Trust no single validator. Verify what has a certificate against the cluster file, and believe anything else only
    from 2q - n validators. A process that has not finished recovery answers only `/v1/status`, `/v1/moves`, `/v1/cancellations`, listings, reads with `recovering` and this file. A read of
    auctions or accounts reflects every order that was confirmed before it. A process that is cut off from a quorum waits a
    second and answers from the log as it last had it, with the header `gavel-without-quorum: true`.
paths:
  /v1/openapi.yaml:
    get:
      operationId: describe
      summary: This file
      responses:
        "200":
          description: The description of the API.
          content:
            application/yaml: {schema: {type: string, format: binary}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/status:
    get:
      operationId: status
      summary: This process's clock, whom it hears, and whether it is ready
      responses:
        "200":
          description: Its own word.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Status"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/moves:
    get:
      operationId: moves
      summary: The processes that are not at the cluster file's addresses
      responses:
        "200":
          description: The latest move of each that this process knows, signed by the validator that moved.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Moves"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/placements:
    get:
      operationId: presentPlacement
      summary: The id of the present placement, which is absent while that is the roster's
      responses:
        "200":
          description: It is this validator's word alone. A roll has a quorum's.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Placed"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/placements/{placement}:
    get:
      operationId: placement
      summary: The shards and the pinned accounts of a placement
      parameters:
        - {name: placement, in: path, required: true, description: The id that an auction or a roll gives., schema: {type: string}}
      responses:
        "200":
          description: It must hash to that id.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Placement"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/unarchived:
    get:
      operationId: unarchived
      summary: The auctions of which this process holds a part that it has not archived
      responses:
        "200":
          description: A shard can be taken away only once there are none.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Unarchived"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/connection:
    get:
      operationId: challenge
      summary: The challenge that a proof of an account must sign on this connection
      responses:
        "200":
          description: It is the same for as long as the connection lasts.
          content:
            application/json: {schema: {$ref: "#/components/schemas/AccountProof.Challenge"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: proveAccount
      summary: Prove that this connection is an account's, so that strangers cannot displace it
      requestBody:
        required: true
        description: An `AccountProof`, for this connection's challenge. No other request needs it.
        content: {application/vnd.gavel.wire: {schema: {type: string, format: binary}}}
      responses:
        "204":
          description: The proof is good. An account's 16 newest proved connections to this process are kept.
        default: {$ref: "#/components/responses/Problem"}
  /v1/auctions:
    get:
      operationId: auctions
      summary: The auctions, ended ones first
      parameters:
        - $ref: "#/components/parameters/recovering"
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/edition"
      responses:
        "200":
          description: Up to 100, with every unsettled one on the last page. If there is a `next`, pass it as `from`.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Auctions"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/auctions/{auction}:
    get:
      operationId: auction
      summary: Where one auction stands
      parameters:
        - $ref: "#/components/parameters/recovering"
        - name: auction
          in: path
          required: true
          description: An id, or a name for the latest auction that has it.
          schema: {type: string}
        - $ref: "#/components/parameters/waitMs"
        - $ref: "#/components/parameters/edition"
      responses:
        "200":
          description: At once, or with `waitMs` when it has ended or the wait is over.
          content:
            application/json: {schema: {$ref: "#/components/schemas/AuctionInfo"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/auctions/{auction}/listing:
    get:
      operationId: listing
      summary: An auction's lots and close
      parameters:
        - $ref: "#/components/parameters/auction"
      responses:
        "200":
          description: It hashes to the auction's id. A process that has yet to fetch it answers 503.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Listing"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/auctions/{auction}/entries:
    post:
      operationId: submit
      summary: Send bids, replacements and withdrawals to the account's shard
      parameters:
        - $ref: "#/components/parameters/auction"
        - name: gavel-notice
          in: header
          description: >-
            Asks for a notice. The reply's head is then sent, with this header, as soon as the validator has the
            entries, and its body follows. If a notice is late, this validator may be dead. It proves nothing.
          schema: {type: string, enum: ["1"]}
        - name: abridged
          in: query
          description: With 1, a path leaves out its highest siblings where the answer before it has the same.
          schema: {type: integer, minimum: 0, maximum: 1}
        - name: proveLate
          in: query
          description: With 1, entries that are refused as `closed` come with an `exclusion` if the validator can get one within half a second.
          schema: {type: integer, minimum: 0, maximum: 1}
        - name: withinMs
          in: query
          description: A validator whose receipts now take longer than this refuses at once as `busy`, and does no work on the entries.
          schema: {type: integer, minimum: 0}
        - name: standbyFor
          in: query
          description: >-
            The number of a validator that has been sent the same entries. This one takes them only if that one stalls within the next
            few ticks, and otherwise answers 204.
          schema: {type: integer, minimum: 0}
        - name: keep
          in: query
          description: >-
            A validator that has no quorum, or has just started, keeps so many of the last entries, and takes them ahead of newer ones when it can.
            It answers them at once, with `no_quorum` or `pending`. Ask this of one validator only, and only in the last seconds.
          schema: {type: integer, minimum: 0, maximum: 512}
      requestBody:
        required: true
        description: 1 to 512 entries of 376 bytes, end to end. Sending the same bytes again is harmless.
        content:
          application/vnd.gavel.wire: {schema: {type: string, format: binary}}
      responses:
        "200":
          description: >-
            One answer for each entry, once each has a receipt or will not get one here. A refusal is this validator's word.
            After the close the answer waits for the cut, and is `closed` only if the cut lacks the entry.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Answers"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/auctions/{auction}/receipts:
    post:
      operationId: receipts
      summary: Receipts for slots, from their account's shard, before the result
      parameters:
        - $ref: "#/components/parameters/auction"
        - $ref: "#/components/parameters/waitMs"
      requestBody:
        required: true
        description: Up to 256 slots of 32 bytes, end to end.
        content:
          application/vnd.gavel.wire: {schema: {type: string, format: binary}}
      responses:
        "200":
          description: >-
            One answer for each slot. `pending` means that no receipt is known here. After the close, with `waitMs`, it comes
            once each slot has a receipt or is known to be outside the cut, or the wait is over. It comes at once if 16,384
            slots of the auction already wait. A refusal is about the auction or the process, and not the slot. Soon after
            settlement every slot gets `pending`, so ask for its fate.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Answers"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/roll:
    post:
      operationId: roll
      summary: The time, the auctions, and an account with its new entries, under a quorum's signatures
      parameters:
        - $ref: "#/components/parameters/edition"
      requestBody:
        required: true
        description: A `RollQuestion`. One that names a key is signed for this validator, and goes to that account's shard.
        content:
          application/vnd.gavel.wire: {schema: {type: string, format: binary}}
      responses:
        "200":
          description: It has no `own` if the key may read no account. If no quorum signs within 3 s, the status is 503.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Extract"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/watch:
    post:
      operationId: watch
      summary: The same, and in frames one extract after another, each with status 206
      parameters:
        - name: prompt
          in: query
          description: An extract comes every 12 s. With 1, one also follows each change, as far as the validator has time.
          schema: {type: integer, minimum: 0, maximum: 1}
        - $ref: "#/components/parameters/edition"
      requestBody:
        required: true
        description: A `RollQuestion`.
        content:
          application/vnd.gavel.wire: {schema: {type: string, format: binary}}
      responses:
        "200":
          description: The last extract. Over HTTP that is the first.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Extract"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/unwatch:
    post:
      operationId: unwatch
      summary: Ends a watch that this connection has begun
      requestBody:
        required: true
        description: The 32 bytes of its question's nonce.
        content:
          application/vnd.gavel.wire: {schema: {type: string, format: binary}}
      responses:
        "204": {description: "It has ended, or there was none."}
        default: {$ref: "#/components/responses/Problem"}
  /v1/auctions/{auction}/account-entries:
    post:
      operationId: ownEntries
      summary: An account's own entries that it does not know, and the time, from its shard, before or after the close
      parameters:
        - $ref: "#/components/parameters/auction"
        - name: since
          in: query
          description: A revision. The entries and the sums leave out the members of sets that have a lower one.
          schema: {type: integer, format: int64, minimum: 65536, maximum: 1099511627775}
        - name: lots
          in: query
          description: Bytes in hex, lowest bit first. Bit i exempts from `since` the lots whose positions are i modulo 1,024.
          schema: {type: string}
        - name: set
          in: query
          description: A revision, or 0. It exempts that revision from `since`, which then also leaves out single entries, but no commit or plain bid.
          schema: {type: integer, format: int64}
        - $ref: "#/components/parameters/edition"
      requestBody:
        required: true
        description: >-
          An `EntryQuestion`, signed for this validator as the wire format describes, by the account's present key or the one
          that the auction takes. It lists at most 262,144 prefixes. A revoked key or a suspended account gets 403.
        content:
          application/vnd.gavel.wire: {schema: {type: string, format: binary}}
      responses:
        "200":
          description: >-
            The sums, if the question names no group. Otherwise up to 4,096 entries in those groups, certified
            or not, whose prefixes it does not list. They are known to be well signed only if it sets `checked`.
            One validator may omit some, so unite the answers of q. The (2q - n)th
            highest of their clocks is the time by which to date an entry.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.OwnEntries"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/auctions/{auction}/fates:
    post:
      operationId: fates
      summary: What became of slots, from their account's shard, after the result
      security: [{}, {pass: []}]
      parameters:
        - $ref: "#/components/parameters/auction"
        - name: shard
          in: query
          description: >-
            The shard that went into the slots' hashes. Any other answers 421. Without it, a process that lacks a slot asks
            its validator's other shards, and answers 421 if one has the slot, or 503 if one cannot tell.
          schema: {type: integer, minimum: 0}
        - name: grouped
          in: query
          description: With 1, a slot whose row is in an earlier fate's proof gets `beside`, with that fate's position.
          schema: {type: integer, minimum: 0, maximum: 1}
      requestBody:
        required: true
        description: Up to 256 slots of 32 bytes, end to end.
        content:
          application/vnd.gavel.wire: {schema: {type: string, format: binary}}
      responses:
        "200":
          description: >-
            One for each slot. `excluded` means that it is not in the revealed set. It has no proof, and is final from
            2q - n validators. `unknown` means that this
            process has no result and rows, as for an auction that is cancelled or not listed.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Fates"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/auctions/{auction}/result:
    get:
      operationId: result
      summary: Every lot's result
      parameters:
        - $ref: "#/components/parameters/auction"
        - $ref: "#/components/parameters/waitMs"
      responses:
        "200":
          description: Signed by a quorum.
          content:
            application/json: {schema: {$ref: "#/components/schemas/CertifiedResult"}}
            application/vnd.gavel.wire: {}
        "204": {$ref: "#/components/responses/NotYet"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/auctions/{auction}/lots:
    get:
      operationId: lots
      summary: Several lots' results
      parameters:
        - $ref: "#/components/parameters/auction"
        - name: lots
          in: query
          required: true
          description: Their positions in the listing.
          explode: false
          schema: {type: array, minItems: 1, maxItems: 256, items: {type: integer, minimum: 0}}
        - $ref: "#/components/parameters/waitMs"
      responses:
        "200":
          description: In the order asked, under one certificate.
          content:
            application/json: {schema: {$ref: "#/components/schemas/ProvedLots"}}
            application/vnd.gavel.wire: {}
        "204": {$ref: "#/components/responses/NotYet"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/auctions/{auction}/lots/{lot}:
    get:
      operationId: lot
      summary: One lot's result
      parameters:
        - $ref: "#/components/parameters/auction"
        - $ref: "#/components/parameters/lot"
        - $ref: "#/components/parameters/waitMs"
      responses:
        "200":
          description: With its path to the certified root.
          content:
            application/json: {schema: {$ref: "#/components/schemas/ProvedLot"}}
            application/vnd.gavel.wire: {}
        "204": {$ref: "#/components/responses/NotYet"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/auctions/{auction}/rows:
    get:
      operationId: rows
      summary: This shard's revealed set
      security: [{}, {pass: []}]
      parameters:
        - $ref: "#/components/parameters/auction"
        - name: lot
          in: query
          description: The first lot.
          schema: {type: integer, minimum: 0, default: 0}
        - $ref: "#/components/parameters/page"
        - name: lastLot
          in: query
          description: The last lot. Without it, the listing's last.
          schema: {type: integer, minimum: 0}
        - $ref: "#/components/parameters/waitMs"
      responses:
        "200":
          description: Up to 128 pages of 64 rows. If there is a `next`, pass it as `lot` and `page`.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Pages"}}
            application/vnd.gavel.wire: {}
        "204": {$ref: "#/components/responses/NotYet"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/auctions/{auction}/accounts/{account}/wins:
    get:
      operationId: wins
      summary: All that one account has won, signed by its shard. A confidential auction with divisible lots needs its pass
      security: [{}, {pass: []}]
      parameters:
        - $ref: "#/components/parameters/auction"
        - {name: account, in: path, required: true, description: A name., schema: {type: string}}
        - $ref: "#/components/parameters/waitMs"
      responses:
        "200":
          description: Validators keep these only for a while. Without `proved`, read the result and the account's rows instead.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Wins"}}
            application/vnd.gavel.wire: {}
        "204": {$ref: "#/components/responses/NotYet"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/auctions/{auction}/accounts/{account}/rows:
    get:
      operationId: accountRows
      summary: One account's rows, for an auction whose entries are archived
      security: [{}, {pass: []}]
      parameters:
        - $ref: "#/components/parameters/auction"
        - {name: account, in: path, required: true, description: A name., schema: {type: string}}
        - {name: lot, in: query, description: The first lot., schema: {type: integer, minimum: 0, default: 0}}
        - $ref: "#/components/parameters/page"
        - $ref: "#/components/parameters/waitMs"
      responses:
        "200":
          description: Those on up to 128 pages. It has no proof, so believe 2q - n validators. If there is a `next`, pass it as `lot` and `page`.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.AccountRows"}}
            application/vnd.gavel.wire: {}
        "204": {$ref: "#/components/responses/NotYet"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/auctions/{auction}/lots/{lot}/bulletin:
    get:
      operationId: bulletin
      summary: The winners and the nameless curve of a confidential auction's lot, from shard 0
      parameters:
        - $ref: "#/components/parameters/auction"
        - $ref: "#/components/parameters/lot"
        - $ref: "#/components/parameters/page"
        - $ref: "#/components/parameters/waitMs"
      responses:
        "200":
          description: Up to 128 pages, each with a piece of the bulletin. If there is a `next`, pass its `page`.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Pages"}}
            application/vnd.gavel.wire: {}
        "204": {$ref: "#/components/responses/NotYet"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/auctions/{auction}/lots/{lot}/shares:
    get:
      operationId: shares
      summary: This validator's shares of one page of a lot
      security: [{}, {pass: []}]
      parameters:
        - $ref: "#/components/parameters/auction"
        - $ref: "#/components/parameters/lot"
        - $ref: "#/components/parameters/page"
        - $ref: "#/components/parameters/waitMs"
      responses:
        "200":
          description: With their proof. Page 0 in shard 0 has the reserve too.
          content:
            application/json: {schema: {$ref: "#/components/schemas/LotShares"}}
            application/vnd.gavel.wire: {}
        "204": {$ref: "#/components/responses/NotYet"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/auctions/{auction}/end:
    get:
      operationId: end
      summary: Where in the log an auction began and ended
      parameters:
        - $ref: "#/components/parameters/auction"
      responses:
        "200":
          description: For an audit.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Ended"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/auctions/{auction}/batches:
    get:
      operationId: batches
      summary: A lane's batches, once there is a result
      security: [{}, {pass: []}]
      parameters:
        - $ref: "#/components/parameters/auction"
        - name: lane
          in: query
          required: true
          description: The owner and its boot, such as 3.1.
          schema: {type: string}
        - name: number
          in: query
          required: true
          description: The highest batch.
          schema: {type: integer, minimum: 0}
        - name: digest
          in: query
          required: true
          description: That batch's header digest.
          schema: {$ref: "#/components/schemas/Digest"}
      responses:
        "200":
          description: From the one named downwards, about 2 MB at a time. An auction stored in format version 1 has `batch_v1`.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Batches"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/auctions/{auction}/chunks/{chunk}:
    get:
      operationId: chunk
      summary: The evidence that opens one chunk, once there is a result
      security: [{}, {pass: []}]
      parameters:
        - $ref: "#/components/parameters/auction"
        - name: chunk
          in: path
          required: true
          description: Its index in its lane.
          schema: {type: integer, minimum: 0}
        - name: lane
          in: query
          description: The owner and its boot, such as 3.1. Without it, the reserves.
          schema: {type: string}
      responses:
        "200":
          description: For an audit.
          content:
            application/json: {schema: {$ref: "#/components/schemas/OpenedChunk"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/accounts:
    get:
      operationId: accounts
      summary: The balances of this shard's accounts, for the exchange
      security: [{pass: []}]
      parameters:
        - $ref: "#/components/parameters/from"
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/counted"
      responses:
        "200":
          description: The next 2,000 of them. If there is a `next`, pass it as `from`.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Balances"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/accounts/{account}:
    get:
      operationId: account
      summary: One account, for its owner or the exchange
      description: >-
        The owner's pass is by its present key, or by one that an unsettled auction takes. A revoked key or a suspended
        account gets 403.
      security: [{pass: []}]
      parameters:
        - name: account
          in: path
          required: true
          description: The account's name.
          schema: {type: string}
        - $ref: "#/components/parameters/after"
        - $ref: "#/components/parameters/counted"
      responses:
        "200":
          description: From the account's shard.
          content:
            application/json: {schema: {$ref: "#/components/schemas/AccountInfo"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/orders:
    post:
      operationId: order
      summary: Give an order signed by the exchange
      requestBody:
        required: true
        description: An `Order`, of at most 16 MiB and 50,000 rows.
        content:
          application/vnd.gavel.wire: {schema: {type: string, format: binary}}
      responses:
        "200":
          description: Once it is logged. After 10 s the answer is 503, and the same order can be sent again. `too_old` with no proof means that it will not be logged from now on, and may have been before.
          content:
            application/json: {schema: {$ref: "#/components/schemas/OrderReply"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/orders/{order}:
    get:
      operationId: standing
      summary: Whether an order is decided, and whether a later one about the same thing has taken effect
      parameters:
        - {name: order, in: path, required: true, description: "The order's subject, as its block's header has it.", schema: {type: string}}
      responses:
        "200":
          description: It counts as decided only while it is among the latest 4,096 orders.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Standing"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/cancellations:
    get:
      operationId: latestCommit
      summary: The latest block that this process can prove, whose height an urgent order names when there is no quorum
      security: [{pass: []}]
      responses:
        "200":
          description: Empty if it knows of none. The log may be longer.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.LatestCommit"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: holdCancellation
      summary: Have this process of the first shard hold a cancellation, a suspension, a revocation or a withdrawal of lots, with or without a quorum
      requestBody:
        required: true
        description: An `Order` of one of those kinds.
        content:
          application/vnd.gavel.wire: {schema: {type: string, format: binary}}
      responses:
        "200":
          description: Whether it is on this disk, ahead of any vote here that could make it too late or overtake it.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Holding"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/exchange-keys:
    get:
      operationId: exchangeKeys
      summary: Who may sign what for the exchange
      responses:
        "200":
          description: The root, and every key that it has granted.
          content:
            application/json: {schema: {$ref: "#/components/schemas/ExchangeKeys"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/payouts:
    get:
      operationId: payouts
      summary: What each payout has paid, for the exchange
      security: [{pass: []}]
      parameters:
        - $ref: "#/components/parameters/from"
        - name: reference
          in: query
          description: Only the payout with this reference.
          schema: {type: string}
      responses:
        "200":
          description: Oldest first, about 2,000 rows at a time. If there is a `next`, pass it as `from`.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Payouts"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/auctions/{auction}/keys/{account}:
    get:
      operationId: auctionKeys
      summary: Which of an account's keys count in an auction, for the exchange
      security: [{pass: []}]
      parameters:
        - $ref: "#/components/parameters/auction"
        - {name: account, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: Also for an auction that has ended, so it tells whether a suspension or a revocation reached that.
          content:
            application/json: {schema: {$ref: "#/components/schemas/AuctionKeys"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/bar-dates/{account}:
    get:
      operationId: barDates
      summary: The dates of an account's last readmission, and of the suspension and the revocation that stand, for the exchange
      security: [{pass: []}]
      parameters:
        - {name: account, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: It has only the dates of orders that are among the latest 4,096.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.BarDates"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/auctions/{auction}/terms:
    get:
      operationId: terms
      summary: The digest of an unsettled auction's listing and sealed reserves, for the exchange
      security: [{pass: []}]
      parameters:
        - $ref: "#/components/parameters/auction"
      responses:
        "200":
          description: The exchange compares it with that of its own file.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Terms"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/log/blocks:
    get:
      operationId: blocks
      summary: The control log's blocks, for the exchange and the validators' spares
      security: [{pass: []}]
      parameters:
        - name: from
          in: query
          required: true
          description: The first height.
          schema: {type: integer, minimum: 1}
        - name: to
          in: query
          required: true
          description: The last height.
          schema: {type: integer, minimum: 1}
        - $ref: "#/components/parameters/edition"
      responses:
        "200":
          description: Up to 256 of them, or about 2 MB. Ask again from the last height plus one.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Blocks"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/log/height:
    get:
      operationId: logHeight
      summary: How many blocks the log has, which an order names to say when it was signed
      responses:
        "200":
          description: Unless it has `gavel-without-quorum`, it counts every block that was committed before the request.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Height"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/log/signed-height:
    get:
      operationId: signedHeight
      summary: The log's height with this validator's signature, for those who sign a draft offline
      responses:
        "200":
          description: The validator's identity signs `H("log-height", cluster, height)`.
          content:
            application/json: {schema: {$ref: "#/components/schemas/SignedHeight"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/log/successor:
    get:
      operationId: successor
      summary: The cluster that this one has handed over to
      responses:
        "200":
          description: Empty unless it has. The proof follows a moment after the handover.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Successor"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/log/handover:
    get:
      operationId: handover
      summary: The block that ended the log, which has the next cluster's roster and key
      parameters:
        - $ref: "#/components/parameters/edition"
      responses:
        "200":
          description: Empty unless this cluster has handed over.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Handover"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/log/acceptances/{cluster}:
    get:
      operationId: acceptance
      summary: Whether this validator would vote for a handover to a cluster or for a placement
      parameters:
        - {name: cluster, in: path, required: true, description: The id of the next cluster or placement., schema: {type: string}}
      responses:
        "200":
          description: It is this validator's word alone, and a handover needs a quorum's.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Acceptance"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/log/rules:
    get:
      operationId: rules
      summary: The edition of the ledger's rules
      responses:
        "200":
          description: It has no proof, so believe 2q - n validators.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Rules"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/log/inheritance:
    get:
      operationId: inheritance
      summary: Whether this cluster has yet to take over from the one before it
      responses:
        "200":
          description: It has no proof, so believe 2q - n validators.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.Inheritance"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/log/barred-keys/{key}:
    get:
      operationId: barredKey
      summary: Whether a key is revoked or its account suspended, and that account's first key, which a cluster that has handed over asks before it lets that key read
      parameters:
        - {name: key, in: path, required: true, description: A public key., schema: {type: string}}
      responses:
        "200":
          description: It has no proof, so believe 2q - n validators.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.BarredKey"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/log/inherited-names/{auction}:
    get:
      operationId: inheritedName
      summary: Whether a cluster before a handover had an auction of this name
      parameters:
        - $ref: "#/components/parameters/recovering"
        - {name: auction, in: path, required: true, description: A name., schema: {type: string}}
      responses:
        "200":
          description: It has no proof, so believe 2q - n validators. A cluster that still needs a recall says true of every name.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.InheritedName"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/log/checkpoints/{height}:
    get:
      operationId: checkpoint
      summary: A certified checkpoint of the ledger, for the exchange
      security: [{pass: []}]
      parameters:
        - name: height
          in: path
          required: true
          description: The checkpoint's block.
          schema: {type: integer, minimum: 0}
      responses:
        "200":
          description: The hashes of its snapshot's pages.
          content:
            application/json: {schema: {$ref: "#/components/schemas/CertifiedCheckpoint"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
  /v1/log/checkpoints/{height}/pages/{page}:
    get:
      operationId: snapshotPage
      summary: One page of a checkpoint's snapshot, for the exchange. The next roster's key may read the last one until its cluster has taken over
      security: [{pass: []}]
      parameters:
        - name: height
          in: path
          required: true
          description: The checkpoint's block.
          schema: {type: integer, minimum: 0}
        - name: page
          in: path
          required: true
          description: From 0.
          schema: {type: integer, minimum: 0}
        - $ref: "#/components/parameters/edition"
      responses:
        "200":
          description: It hashes to its entry in the checkpoint.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Replies.SnapshotPage"}}
            application/vnd.gavel.wire: {}
        default: {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    pass:
      type: apiKey
      in: header
      name: Authorization
      description: |
        `Gavel`, a space, and then a pass.
        That is the hex of a public key (32 bytes), a time in nanoseconds (8), and that key's signature (64) of the hash, in the
        domain `pass`, of the cluster's id and the time. The time must be within 5 minutes of the validator's clock.
        Where it is optional, a confidential auction needs it: the owner's for `fates`, or else the exchange's.
  parameters:
    auction: {name: auction, in: path, required: true, description: The auction's id., schema: {$ref: "#/components/schemas/Digest"}}
    lot: {name: lot, in: path, required: true, description: The lot's position in the listing., schema: {type: integer, minimum: 0}}
    page: {name: page, in: query, description: A page of the lot's rows., schema: {type: integer, minimum: 0, default: 0}}
    from: {name: from, in: query, description: Where the list starts., schema: {type: integer, minimum: 0, default: 0}}
    after: {name: after, in: query, description: An ended auction whose end the answer must include., schema: {$ref: "#/components/schemas/Digest"}}
    counted: {name: counted, in: query, description: "With 1, the answer waits until `held` has every entry that has a receipt.", schema: {type: integer, minimum: 0, maximum: 1, default: 0}}
    recovering: {name: recovering, in: query, description: "With 1, a process that has not finished recovery answers from its stored log, with `gavel-without-quorum`.", schema: {type: integer, minimum: 0, maximum: 1, default: 0}}
    edition: {name: edition, in: query, description: "The newest rules that the client knows, such as 7 for `v7`. Any but the validator's own gets 426. It may be left out for a reply in JSON, except one with an account's entries.", schema: {type: integer}}
    waitMs: {name: waitMs, in: query, description: How long to wait for it., schema: {type: integer, minimum: 0, maximum: 10000, default: 0}}
  responses:
    NotYet:
      description: The lots are still sealed, or this process does not hold the result, rows or shares yet.
    Problem:
      description: |
        The `type` is `urn:gavel:problem:` and one of `malformed` (400), `unauthorized` (401), `forbidden` (403),
        `not-found` (404), `wrong-method` (405), `too-slow` (408), `archived` (409), `cancelled` (410), `too-large` (413),
        `wrong-shard` (421), `bug` (500), `busy` (503) and `not-ready` (503). After a 503, ask another validator.
      content:
        application/problem+json: {schema: {$ref: "#/components/schemas/Problem.Body"}}
  # What follows is derived from the records. OpenApiTest checks it, and says how to write it again.
  schemas:
    AccountInfo:
      type: object
      required: [balance, admissions]
      properties:
        balance: {$ref: "#/components/schemas/Balance"}
        admissions: {type: array, items: {$ref: "#/components/schemas/AccountInfo.Admission"}}
    AccountInfo.Admission:
      type: object
      required: [auction, key, funds]
      properties:
        auction: {$ref: "#/components/schemas/Digest"}
        key: {$ref: "#/components/schemas/VerifyingKey"}
        withdrawnLots: {type: integer}
        funds: {$ref: "#/components/schemas/Money"}
    AccountProof.Challenge:
      type: object
      required: [nonce]
      properties:
        nonce: {$ref: "#/components/schemas/Digest"}
    Address:
      type: object
      required: []
      properties:
        endpoint: {$ref: "#/components/schemas/Roster.Endpoint"}
    Answers:
      type: object
      required: [certificates, answers]
      properties:
        certificates: {type: array, items: {$ref: "#/components/schemas/CertifiedHeader"}}
        exclusion: {$ref: "#/components/schemas/Exclusion"}
        answers: {type: array, items: {$ref: "#/components/schemas/Answers.Answer"}}
    Answers.Acknowledged:
      type: object
      required: [type, certificate, path]
      properties:
        type: {type: string, enum: [acknowledged]}
        certificate: {type: integer}
        path: {$ref: "#/components/schemas/MerkleTree.Path"}
    Answers.Answer:
      oneOf:
        - {$ref: "#/components/schemas/Answers.Acknowledged"}
        - {$ref: "#/components/schemas/Answers.Refused"}
        - {$ref: "#/components/schemas/Answers.Pending"}
      discriminator:
        propertyName: type
        mapping:
          acknowledged: "#/components/schemas/Answers.Acknowledged"
          refused: "#/components/schemas/Answers.Refused"
          pending: "#/components/schemas/Answers.Pending"
    Answers.Pending:
      type: object
      required: [type]
      properties:
        type: {type: string, enum: [pending]}
    Answers.Refused:
      type: object
      required: [type, reason, retryAfterMs]
      properties:
        type: {type: string, enum: [refused]}
        reason: {$ref: "#/components/schemas/Reason"}
        retryAfterMs: {type: integer}
    AuctionInfo:
      type: object
      required: [id, name, closeNs, lots, stage]
      properties:
        id: {$ref: "#/components/schemas/Digest"}
        placement: {$ref: "#/components/schemas/Digest"}
        name: {type: string}
        cut: {type: array, items: {type: integer}}
        closeNs: {type: string, pattern: '^-?[0-9]+$'}
        edition: {$ref: "#/components/schemas/Edition"}
        lots: {type: integer}
        changes: {$ref: "#/components/schemas/Capacity"}
        stage: {$ref: "#/components/schemas/Stage"}
        withdrawn: {type: array, items: {type: integer}}
        reason: {type: string}
    AuctionKeys:
      type: object
      required: [key, revoked, suspended]
      properties:
        key: {$ref: "#/components/schemas/VerifyingKey"}
        revoked: {type: array, items: {$ref: "#/components/schemas/VerifyingKey"}}
        suspended: {type: boolean}
    Balance:
      type: object
      required: [account, key, suspended, funds, held, charged, pendingPayouts, paidOut]
      properties:
        account: {type: string}
        key: {$ref: "#/components/schemas/VerifyingKey"}
        suspended: {type: boolean}
        deposit: {$ref: "#/components/schemas/Money"}
        funds: {$ref: "#/components/schemas/Money"}
        held: {$ref: "#/components/schemas/Money"}
        charged: {$ref: "#/components/schemas/Money"}
        pendingPayouts: {$ref: "#/components/schemas/Money"}
        paidOut: {$ref: "#/components/schemas/Money"}
    Batch:
      type: object
      required: [type, header, entries, signature]
      properties:
        type: {type: string, enum: [batch]}
        header: {$ref: "#/components/schemas/BatchHeader"}
        entries: {$ref: "#/components/schemas/Entries"}
        signature: {$ref: "#/components/schemas/Signature"}
    BatchHeader:
      type: object
      required: [auction, shard, lane, number, first, count, root, parent, aimNs, records]
      properties:
        auction: {$ref: "#/components/schemas/Digest"}
        shard: {type: integer}
        lane: {$ref: "#/components/schemas/LaneId"}
        number: {type: integer}
        first: {type: integer}
        count: {type: integer}
        root: {$ref: "#/components/schemas/Digest"}
        parent: {$ref: "#/components/schemas/Digest"}
        aimNs: {type: string, pattern: '^-?[0-9]+$'}
        records: {type: array, items: {$ref: "#/components/schemas/Stamp"}}
    BatchV1:
      type: object
      required: [type, signed, entries, signature]
      properties:
        type: {type: string, enum: [batch_v1]}
        signed: {$ref: "#/components/schemas/ReceiptHeader"}
        previous: {$ref: "#/components/schemas/CertifiedHeader"}
        entries: {$ref: "#/components/schemas/Entries"}
        signature: {$ref: "#/components/schemas/Signature"}
    Blind:
      type: object
      required: [auction, validator, key, sealed, signature]
      properties:
        auction: {$ref: "#/components/schemas/Digest"}
        validator: {type: integer}
        key: {$ref: "#/components/schemas/Element"}
        sealed: {$ref: "#/components/schemas/Ciphertext"}
        signature: {$ref: "#/components/schemas/Signature"}
    Block:
      type: object
      required: [commit, body]
      properties:
        commit: {$ref: "#/components/schemas/Commit"}
        body: {$ref: "#/components/schemas/Body"}
    BlockHeader:
      type: object
      required: [height, parent, commands]
      properties:
        height: {type: integer, format: int64}
        parent: {$ref: "#/components/schemas/Digest"}
        commands: {$ref: "#/components/schemas/Digest"}
        decision: {$ref: "#/components/schemas/BlockHeader.Decision"}
    BlockHeader.Decision:
      type: object
      required: [order, outcome]
      properties:
        order: {$ref: "#/components/schemas/Digest"}
        outcome: {$ref: "#/components/schemas/Outcome"}
    Body:
      type: object
      required: [commands]
      properties:
        commands: {type: array, items: {$ref: "#/components/schemas/Command"}}
    Boots:
      type: object
      required: [numbers]
      properties:
        numbers: {type: array, items: {type: integer}}
    Bulletin.Piece:
      type: object
      required: [pages, bytes]
      properties:
        pages: {type: integer}
        bytes: {type: string, contentEncoding: base16}
    Capacity:
      type: object
      required: [amendments, amended, curtailed, curtailedAt]
      properties:
        amendments: {type: integer}
        amended: {type: array, items: {$ref: "#/components/schemas/Capacity.Level"}}
        curtailed: {type: array, items: {$ref: "#/components/schemas/Capacity.Level"}}
        curtailedAt: {type: array, items: {type: integer, format: int64}}
    Capacity.Level:
      type: object
      required: [lot, mw]
      properties:
        lot: {type: integer}
        mw: {type: integer}
    Certificate:
      type: object
      required: [cohorts]
      properties:
        cohorts: {type: array, items: {$ref: "#/components/schemas/Certificate.Cohort"}}
    Certificate.Cohort:
      type: object
      required: [boots, signers]
      properties:
        boots: {$ref: "#/components/schemas/Boots"}
        signers: {type: array, items: {$ref: "#/components/schemas/Certificate.Signer"}}
    Certificate.Signer:
      type: object
      required: [validator, timeNs, signature]
      properties:
        validator: {type: integer}
        timeNs: {type: string, pattern: '^-?[0-9]+$'}
        signature: {$ref: "#/components/schemas/Signature"}
    CertifiedCheckpoint:
      type: object
      required: [checkpoint, certificate]
      properties:
        checkpoint: {$ref: "#/components/schemas/Checkpoint"}
        certificate: {$ref: "#/components/schemas/Certificate"}
    CertifiedHeader:
      type: object
      required: [header, certificate]
      properties:
        header: {$ref: "#/components/schemas/ReceiptHeader"}
        certificate: {$ref: "#/components/schemas/Certificate"}
    CertifiedResult:
      type: object
      required: [type, result, certificate]
      properties:
        type: {type: string, enum: [certified_result]}
        result: {$ref: "#/components/schemas/Result"}
        certificate: {$ref: "#/components/schemas/Certificate"}
    Charges:
      type: object
      required: [packed]
      properties:
        packed: {type: string, contentEncoding: base16}
    Checkpoint:
      type: object
      required: [height, block, pages]
      properties:
        height: {type: integer, format: int64}
        block: {$ref: "#/components/schemas/Digest"}
        pages: {type: array, items: {$ref: "#/components/schemas/Digest"}}
        successor: {$ref: "#/components/schemas/Digest"}
    ChunkId:
      type: object
      required: [index]
      properties:
        lane: {$ref: "#/components/schemas/LaneId"}
        index: {type: integer}
    Ciphertext:
      type: object
      required: [u, proof, body]
      properties:
        u: {$ref: "#/components/schemas/Element"}
        proof: {$ref: "#/components/schemas/Proof"}
        body: {type: string, contentEncoding: base16}
    Claim:
      type: object
      required: [key, elements]
      properties:
        key: {$ref: "#/components/schemas/Element"}
        elements: {$ref: "#/components/schemas/Elements"}
    Collateral:
      type: string
      enum: [deposit, limit]
    Combination:
      type: object
      required: [chunk, form, claim, proofs]
      properties:
        chunk: {$ref: "#/components/schemas/ChunkId"}
        skipped: {$ref: "#/components/schemas/Places"}
        form: {$ref: "#/components/schemas/Form"}
        claim: {$ref: "#/components/schemas/Claim"}
        proofs: {type: array, items: {$ref: "#/components/schemas/ShareProof"}}
    Command:
      oneOf:
        - {$ref: "#/components/schemas/Order"}
        - {$ref: "#/components/schemas/Command.OrderV1"}
        - {$ref: "#/components/schemas/Command.CloseShard"}
        - {$ref: "#/components/schemas/Command.CloseShardV1"}
        - {$ref: "#/components/schemas/Command.PublishProvedBlind"}
        - {$ref: "#/components/schemas/Command.PublishBlind"}
        - {$ref: "#/components/schemas/Command.HoldShard"}
        - {$ref: "#/components/schemas/Command.Settle"}
        - {$ref: "#/components/schemas/Command.AdoptRules"}
      discriminator:
        propertyName: type
        mapping:
          order: "#/components/schemas/Order"
          order_v1: "#/components/schemas/Command.OrderV1"
          close_shard: "#/components/schemas/Command.CloseShard"
          close_shard_v1: "#/components/schemas/Command.CloseShardV1"
          publish_proved_blind: "#/components/schemas/Command.PublishProvedBlind"
          publish_blind: "#/components/schemas/Command.PublishBlind"
          hold_shard: "#/components/schemas/Command.HoldShard"
          settle: "#/components/schemas/Command.Settle"
          adopt_rules: "#/components/schemas/Command.AdoptRules"
    Command.AdoptRules:
      type: object
      required: [type, edition, certificate]
      properties:
        type: {type: string, enum: [adopt_rules]}
        edition: {$ref: "#/components/schemas/Edition"}
        certificate: {$ref: "#/components/schemas/Certificate"}
    Command.CloseShard:
      type: object
      required: [type, proof]
      properties:
        type: {type: string, enum: [close_shard]}
        proof: {$ref: "#/components/schemas/CutProof"}
    Command.CloseShardV1:
      type: object
      required: [type, proof]
      properties:
        type: {type: string, enum: [close_shard_v1]}
        proof: {$ref: "#/components/schemas/CutProofV1"}
    Command.HoldShard:
      type: object
      required: [type, auction, shard, certificate]
      properties:
        type: {type: string, enum: [hold_shard]}
        auction: {$ref: "#/components/schemas/Digest"}
        shard: {type: integer}
        certificate: {$ref: "#/components/schemas/Certificate"}
    Command.OrderV1:
      type: object
      required: [type, order]
      properties:
        type: {type: string, enum: [order_v1]}
        order: {$ref: "#/components/schemas/Order"}
    Command.PublishBlind:
      type: object
      required: [type, blind]
      properties:
        type: {type: string, enum: [publish_blind]}
        blind: {$ref: "#/components/schemas/Blind"}
    Command.PublishProvedBlind:
      type: object
      required: [type, blind]
      properties:
        type: {type: string, enum: [publish_proved_blind]}
        blind: {$ref: "#/components/schemas/ProvedBlind"}
    Command.Settle:
      type: object
      required: [type, settlement]
      properties:
        type: {type: string, enum: [settle]}
        settlement: {$ref: "#/components/schemas/Settlement"}
    Commit:
      type: object
      required: [view, header, certificate]
      properties:
        view: {type: integer, format: int64}
        header: {$ref: "#/components/schemas/BlockHeader"}
        certificate: {$ref: "#/components/schemas/Certificate"}
    Cursor:
      type: object
      required: [auction, chains]
      properties:
        auction: {$ref: "#/components/schemas/Digest"}
        chains: {type: array, items: {$ref: "#/components/schemas/EntryChain"}}
    Cut:
      type: object
      required: [points]
      properties:
        points: {type: array, items: {$ref: "#/components/schemas/Tip"}}
    CutProof:
      type: object
      required: [auction, shard, cut, certificate]
      properties:
        auction: {$ref: "#/components/schemas/Digest"}
        shard: {type: integer}
        cut: {$ref: "#/components/schemas/Cut"}
        certificate: {$ref: "#/components/schemas/Certificate"}
    CutProofV1:
      type: object
      required: [auction, shard, tips, reports]
      properties:
        auction: {$ref: "#/components/schemas/Digest"}
        shard: {type: integer}
        tips: {type: array, items: {$ref: "#/components/schemas/CertifiedHeader"}}
        reports: {type: array, items: {$ref: "#/components/schemas/Report"}}
    Digest:
      {type: string, pattern: '^[0-9a-f]{64}$'}
    Disclosure:
      type: string
      enum: [public, confidential]
    Draft.Approval:
      type: object
      required: [key, signature]
      properties:
        key: {$ref: "#/components/schemas/VerifyingKey"}
        signature: {$ref: "#/components/schemas/Signature"}
    Edition:
      type: string
      enum: [v4, v5, v6, v7]
    Element:
      {type: string, pattern: '^[0-9a-f]{64}$'}
    Elements:
      type: object
      required: [packed]
      properties:
        packed: {type: string, contentEncoding: base16}
    Ended:
      type: object
      required: [id, name, closeNs, lots, listedAt, base, endedAt]
      properties:
        id: {$ref: "#/components/schemas/Digest"}
        name: {type: string}
        cut: {type: array, items: {type: integer}}
        closeNs: {type: string, pattern: '^-?[0-9]+$'}
        changes: {$ref: "#/components/schemas/Capacity"}
        lots: {type: integer}
        listedAt: {type: integer, format: int64}
        base: {type: integer, format: int64}
        endedAt: {type: integer, format: int64}
        withdrawn: {type: array, items: {type: integer}}
        cancelled: {type: string}
    Endorsement:
      type: object
      required: [validator, signature]
      properties:
        validator: {type: integer}
        signature: {$ref: "#/components/schemas/Signature"}
    Entries:
      type: object
      required: [bytes]
      properties:
        bytes: {type: string, contentEncoding: base16}
    EntryChain:
      type: object
      required: [key, lane, count, head]
      properties:
        key: {type: integer}
        lane: {$ref: "#/components/schemas/LaneId"}
        count: {type: integer}
        head: {$ref: "#/components/schemas/Digest"}
    ExchangeKeys:
      type: object
      required: [root, rootAt, twoSignatures, twoSignaturesAt, grants, formerRoots]
      properties:
        root: {$ref: "#/components/schemas/ExchangeKeys.Root"}
        rootAt: {type: integer, format: int64}
        twoSignatures: {type: boolean}
        twoSignaturesAt: {type: integer, format: int64}
        grants: {type: array, items: {$ref: "#/components/schemas/ExchangeKeys.Grant"}}
        formerRoots: {type: array, items: {$ref: "#/components/schemas/VerifyingKey"}}
    ExchangeKeys.Grant:
      type: object
      required: [name, key, roles, grantedAt, revoked]
      properties:
        name: {type: string}
        key: {$ref: "#/components/schemas/VerifyingKey"}
        roles: {type: array, items: {$ref: "#/components/schemas/Role"}}
        grantedAt: {type: integer, format: int64}
        revoked: {type: boolean}
    ExchangeKeys.Root:
      type: object
      required: [threshold, keys]
      properties:
        threshold: {type: integer}
        keys: {type: array, items: {$ref: "#/components/schemas/VerifyingKey"}}
    Exclusion:
      type: object
      required: [path, endorsements]
      properties:
        path: {$ref: "#/components/schemas/MerkleTree.Path"}
        endorsements: {type: array, items: {$ref: "#/components/schemas/Endorsement"}}
    Extract:
      type: object
      required: [serial, schedule, news, path, certificate]
      properties:
        serial: {type: integer, format: int64}
        schedule: {$ref: "#/components/schemas/Schedule"}
        own: {$ref: "#/components/schemas/Own"}
        news: {type: array, items: {$ref: "#/components/schemas/Entries"}}
        path: {$ref: "#/components/schemas/MerkleTree.Path"}
        certificate: {$ref: "#/components/schemas/Certificate"}
    Form:
      type: string
      enum: [blinded, plain]
    HandoverProof:
      type: object
      required: [block]
      properties:
        block: {$ref: "#/components/schemas/Block"}
    Instruction:
      oneOf:
        - {$ref: "#/components/schemas/Instruction.Enrol"}
        - {$ref: "#/components/schemas/Instruction.Allow"}
        - {$ref: "#/components/schemas/Instruction.Credit"}
        - {$ref: "#/components/schemas/Instruction.ListAuction"}
        - {$ref: "#/components/schemas/Instruction.ListAuctionV1"}
        - {$ref: "#/components/schemas/Instruction.SuspendV1"}
        - {$ref: "#/components/schemas/Instruction.Suspend"}
        - {$ref: "#/components/schemas/Instruction.Revoke"}
        - {$ref: "#/components/schemas/Instruction.ChangeKey"}
        - {$ref: "#/components/schemas/Instruction.PayOut"}
        - {$ref: "#/components/schemas/Instruction.PayOutV1"}
        - {$ref: "#/components/schemas/Instruction.Cancel"}
        - {$ref: "#/components/schemas/Instruction.WithdrawLots"}
        - {$ref: "#/components/schemas/Instruction.Amend"}
        - {$ref: "#/components/schemas/Instruction.Curtail"}
        - {$ref: "#/components/schemas/Instruction.GrantKey"}
        - {$ref: "#/components/schemas/Instruction.RevokeKey"}
        - {$ref: "#/components/schemas/Instruction.SetRoot"}
        - {$ref: "#/components/schemas/Instruction.TwoSignatures"}
        - {$ref: "#/components/schemas/Instruction.Place"}
        - {$ref: "#/components/schemas/Instruction.Drop"}
        - {$ref: "#/components/schemas/Instruction.DropV1"}
        - {$ref: "#/components/schemas/Instruction.HandOver"}
        - {$ref: "#/components/schemas/Instruction.Inherit"}
        - {$ref: "#/components/schemas/Instruction.RecallV1"}
        - {$ref: "#/components/schemas/Instruction.Recall"}
        - {$ref: "#/components/schemas/Instruction.HandOverV1"}
        - {$ref: "#/components/schemas/Instruction.InheritV1"}
      discriminator:
        propertyName: type
        mapping:
          enrol: "#/components/schemas/Instruction.Enrol"
          allow: "#/components/schemas/Instruction.Allow"
          credit: "#/components/schemas/Instruction.Credit"
          list_auction: "#/components/schemas/Instruction.ListAuction"
          list_auction_v1: "#/components/schemas/Instruction.ListAuctionV1"
          suspend_v1: "#/components/schemas/Instruction.SuspendV1"
          suspend: "#/components/schemas/Instruction.Suspend"
          revoke: "#/components/schemas/Instruction.Revoke"
          change_key: "#/components/schemas/Instruction.ChangeKey"
          pay_out: "#/components/schemas/Instruction.PayOut"
          pay_out_v1: "#/components/schemas/Instruction.PayOutV1"
          cancel: "#/components/schemas/Instruction.Cancel"
          withdraw_lots: "#/components/schemas/Instruction.WithdrawLots"
          amend: "#/components/schemas/Instruction.Amend"
          curtail: "#/components/schemas/Instruction.Curtail"
          grant_key: "#/components/schemas/Instruction.GrantKey"
          revoke_key: "#/components/schemas/Instruction.RevokeKey"
          set_root: "#/components/schemas/Instruction.SetRoot"
          two_signatures: "#/components/schemas/Instruction.TwoSignatures"
          place: "#/components/schemas/Instruction.Place"
          drop: "#/components/schemas/Instruction.Drop"
          drop_v1: "#/components/schemas/Instruction.DropV1"
          hand_over: "#/components/schemas/Instruction.HandOver"
          inherit: "#/components/schemas/Instruction.Inherit"
          recall_v1: "#/components/schemas/Instruction.RecallV1"
          recall: "#/components/schemas/Instruction.Recall"
          hand_over_v1: "#/components/schemas/Instruction.HandOverV1"
          inherit_v1: "#/components/schemas/Instruction.InheritV1"
    Instruction.Allow:
      type: object
      required: [type, allowances]
      properties:
        type: {type: string, enum: [allow]}
        allowances: {type: array, items: {$ref: "#/components/schemas/Instruction.Allowance"}}
    Instruction.Allowance:
      type: object
      required: [account, bids]
      properties:
        account: {type: string}
        bids: {type: integer}
    Instruction.Amend:
      type: object
      required: [type, auction, lots]
      properties:
        type: {type: string, enum: [amend]}
        auction: {$ref: "#/components/schemas/Digest"}
        lots: {type: array, items: {$ref: "#/components/schemas/Capacity.Level"}}
    Instruction.Cancel:
      type: object
      required: [type, auction, reason]
      properties:
        type: {type: string, enum: [cancel]}
        auction: {$ref: "#/components/schemas/Digest"}
        newCloseNs: {type: string, pattern: '^-?[0-9]+$'}
        reason: {type: string}
    Instruction.ChangeKey:
      type: object
      required: [type, account, key]
      properties:
        type: {type: string, enum: [change_key]}
        account: {type: string}
        key: {$ref: "#/components/schemas/VerifyingKey"}
    Instruction.Credit:
      type: object
      required: [type, reference, transfers]
      properties:
        type: {type: string, enum: [credit]}
        reference: {type: string}
        transfers: {type: array, items: {$ref: "#/components/schemas/Instruction.Transfer"}}
    Instruction.Curtail:
      type: object
      required: [type, auction, earlier, lots, refunds, charged]
      properties:
        type: {type: string, enum: [curtail]}
        auction: {$ref: "#/components/schemas/Digest"}
        earlier: {type: integer}
        lots: {type: array, items: {$ref: "#/components/schemas/Capacity.Level"}}
        refunds: {type: array, items: {$ref: "#/components/schemas/Instruction.Transfer"}}
        charged: {type: array, items: {$ref: "#/components/schemas/RowsStored"}}
    Instruction.Drop:
      type: object
      required: [type, kind, name]
      properties:
        type: {type: string, enum: [drop]}
        kind: {$ref: "#/components/schemas/Instruction.Drop.Kind"}
        name: {type: string}
    Instruction.Drop.Kind:
      type: string
      enum: [listings, keys, cancellations]
    Instruction.DropV1:
      type: object
      required: [type, topic]
      properties:
        type: {type: string, enum: [drop_v1]}
        topic: {$ref: "#/components/schemas/Digest"}
    Instruction.Enrol:
      type: object
      required: [type, accounts]
      properties:
        type: {type: string, enum: [enrol]}
        accounts: {type: array, items: {$ref: "#/components/schemas/Instruction.Enrolment"}}
    Instruction.Enrolment:
      type: object
      required: [account, key]
      properties:
        account: {type: string}
        key: {$ref: "#/components/schemas/VerifyingKey"}
        deposit: {$ref: "#/components/schemas/Money"}
    Instruction.GrantKey:
      type: object
      required: [type, name, key, roles]
      properties:
        type: {type: string, enum: [grant_key]}
        name: {type: string}
        key: {$ref: "#/components/schemas/VerifyingKey"}
        roles: {type: array, items: {$ref: "#/components/schemas/Role"}}
    Instruction.HandOver:
      type: object
      required: [type, roster, key]
      properties:
        type: {type: string, enum: [hand_over]}
        roster: {$ref: "#/components/schemas/Roster"}
        key: {$ref: "#/components/schemas/ThresholdKey"}
    Instruction.HandOverV1:
      type: object
      required: [type, roster, key]
      properties:
        type: {type: string, enum: [hand_over_v1]}
        roster: {$ref: "#/components/schemas/Instruction.RosterV1"}
        key: {$ref: "#/components/schemas/ThresholdKey"}
    Instruction.Inherit:
      type: object
      required: [type, roster, key, last, page, bytes]
      properties:
        type: {type: string, enum: [inherit]}
        roster: {$ref: "#/components/schemas/Roster"}
        key: {$ref: "#/components/schemas/ThresholdKey"}
        last: {$ref: "#/components/schemas/CertifiedCheckpoint"}
        page: {type: integer}
        bytes: {type: string, contentEncoding: base16}
    Instruction.InheritV1:
      type: object
      required: [type, roster, key, last, page, bytes]
      properties:
        type: {type: string, enum: [inherit_v1]}
        roster: {$ref: "#/components/schemas/Instruction.RosterV1"}
        key: {$ref: "#/components/schemas/ThresholdKey"}
        last: {$ref: "#/components/schemas/CertifiedCheckpoint"}
        page: {type: integer}
        bytes: {type: string, contentEncoding: base16}
    Instruction.ListAuction:
      type: object
      required: [type, listing, reserves]
      properties:
        type: {type: string, enum: [list_auction]}
        listing: {$ref: "#/components/schemas/Listing"}
        reserves: {type: array, items: {$ref: "#/components/schemas/Ciphertext"}}
    Instruction.ListAuctionV1:
      type: object
      required: [type, listing, reserves]
      properties:
        type: {type: string, enum: [list_auction_v1]}
        listing: {$ref: "#/components/schemas/Listing"}
        reserves: {type: array, items: {$ref: "#/components/schemas/Ciphertext"}}
    Instruction.PayOut:
      type: object
      required: [type, reference, transfers]
      properties:
        type: {type: string, enum: [pay_out]}
        reference: {type: string}
        transfers: {type: array, items: {$ref: "#/components/schemas/Instruction.Transfer"}}
    Instruction.PayOutV1:
      type: object
      required: [type, reference, transfers]
      properties:
        type: {type: string, enum: [pay_out_v1]}
        reference: {type: string}
        transfers: {type: array, items: {$ref: "#/components/schemas/Instruction.Transfer"}}
    Instruction.Place:
      type: object
      required: [type, placement]
      properties:
        type: {type: string, enum: [place]}
        placement: {$ref: "#/components/schemas/Placement"}
    Instruction.Recall:
      type: object
      required: [type, auctions]
      properties:
        type: {type: string, enum: [recall]}
        auctions: {type: array, items: {type: string}}
    Instruction.RecallV1:
      type: object
      required: [type, auctions]
      properties:
        type: {type: string, enum: [recall_v1]}
        auctions: {type: array, items: {type: string}}
    Instruction.Revoke:
      type: object
      required: [type, account, replacement]
      properties:
        type: {type: string, enum: [revoke]}
        account: {type: string}
        replacement: {$ref: "#/components/schemas/VerifyingKey"}
    Instruction.RevokeKey:
      type: object
      required: [type, name]
      properties:
        type: {type: string, enum: [revoke_key]}
        name: {type: string}
    Instruction.RosterV1:
      type: object
      required: [name, epoch, threshold, shards, exchange, members]
      properties:
        name: {type: string}
        epoch: {type: integer}
        threshold: {type: integer}
        shards: {type: integer}
        exchange: {$ref: "#/components/schemas/VerifyingKey"}
        members: {type: array, items: {$ref: "#/components/schemas/Roster.Member"}}
    Instruction.SetRoot:
      type: object
      required: [type, root]
      properties:
        type: {type: string, enum: [set_root]}
        root: {$ref: "#/components/schemas/ExchangeKeys.Root"}
    Instruction.Suspend:
      type: object
      required: [type, account, suspended]
      properties:
        type: {type: string, enum: [suspend]}
        account: {type: string}
        suspended: {type: boolean}
    Instruction.SuspendV1:
      type: object
      required: [type, account, suspended]
      properties:
        type: {type: string, enum: [suspend_v1]}
        account: {type: string}
        suspended: {type: boolean}
    Instruction.Transfer:
      type: object
      required: [account, amount]
      properties:
        account: {type: string}
        amount: {$ref: "#/components/schemas/Money"}
    Instruction.TwoSignatures:
      type: object
      required: [type, needed]
      properties:
        type: {type: string, enum: [two_signatures]}
        needed: {type: boolean}
    Instruction.WithdrawLots:
      type: object
      required: [type, auction, lots]
      properties:
        type: {type: string, enum: [withdraw_lots]}
        auction: {$ref: "#/components/schemas/Digest"}
        lots: {type: array, items: {type: integer}}
    LaneId:
      type: object
      required: [owner, boot]
      properties:
        owner: {type: integer}
        boot: {type: integer}
    Listing:
      type: object
      required: [name, closeNs, lots]
      properties:
        name: {type: string}
        closeNs: {type: string, pattern: '^-?[0-9]+$'}
        rules: {$ref: "#/components/schemas/MarketRules"}
        lots: {type: array, items: {$ref: "#/components/schemas/Listing.Lot"}}
    Listing.Lot:
      type: object
      required: [name, lowest, highest]
      properties:
        name: {type: string}
        product: {$ref: "#/components/schemas/Product"}
        deposit: {$ref: "#/components/schemas/Money"}
        lowest: {$ref: "#/components/schemas/Money"}
        highest: {$ref: "#/components/schemas/Money"}
    LotResult:
      type: object
      required: [lot, rows]
      properties:
        lot: {type: string}
        withdrawn: {type: boolean}
        reserve: {$ref: "#/components/schemas/Money"}
        rows: {type: integer}
        cleared: {$ref: "#/components/schemas/LotResult.Cleared"}
        winner: {$ref: "#/components/schemas/Offer"}
    LotResult.Cleared:
      type: object
      required: [askedMw, soldMw, marginMw]
      properties:
        askedMw: {type: integer, format: int64}
        soldMw: {type: integer}
        price: {$ref: "#/components/schemas/Money"}
        marginMw: {type: array, items: {type: integer}}
    LotShares:
      type: object
      required: [sealed, shares]
      properties:
        sealed: {$ref: "#/components/schemas/LotShares.Sealed"}
        shares: {$ref: "#/components/schemas/ProvedShares"}
    LotShares.Sealed:
      type: object
      required: [auction, shard, lot, entries]
      properties:
        auction: {$ref: "#/components/schemas/Digest"}
        shard: {type: integer}
        lot: {type: integer}
        entries: {$ref: "#/components/schemas/Entries"}
        reserve: {$ref: "#/components/schemas/Ciphertext"}
    MarketRules:
      type: object
      required: [ties, collateral, disclosure]
      properties:
        ties: {$ref: "#/components/schemas/Ties"}
        collateral: {$ref: "#/components/schemas/Collateral"}
        disclosure: {$ref: "#/components/schemas/Disclosure"}
    MerkleTree.Path:
      type: object
      required: [index, count, siblings]
      properties:
        index: {type: integer}
        count: {type: integer}
        siblings: {type: array, items: {$ref: "#/components/schemas/Digest"}}
    Money:
      {type: string, pattern: '^[0-9]+\.[0-9]{2}$'}
    Move:
      type: object
      required: [validator, shard, count, address, signature]
      properties:
        validator: {type: integer}
        shard: {type: integer}
        count: {type: integer}
        address: {$ref: "#/components/schemas/Address"}
        signature: {$ref: "#/components/schemas/Signature"}
    Offer:
      type: object
      required: [slot, account, amount, rank]
      properties:
        slot: {$ref: "#/components/schemas/Digest"}
        account: {type: string}
        amount: {$ref: "#/components/schemas/Money"}
        rank: {$ref: "#/components/schemas/Rank"}
    OpenedChunk:
      type: object
      required: [combination, blinds]
      properties:
        combination: {$ref: "#/components/schemas/Combination"}
        blinds: {type: array, items: {$ref: "#/components/schemas/Scalar"}}
    Order:
      type: object
      required: [type, issuedNs, content, signature]
      properties:
        type: {type: string, enum: [order]}
        issuedNs: {type: string, pattern: '^-?[0-9]+$'}
        signers: {$ref: "#/components/schemas/Order.Signers"}
        content: {$ref: "#/components/schemas/Order.Content"}
        signature: {$ref: "#/components/schemas/Signature"}
    Order.After:
      type: object
      required: [type, height, instruction]
      properties:
        type: {type: string, enum: [after]}
        height: {type: integer, format: int64}
        instruction: {$ref: "#/components/schemas/Instruction"}
    Order.AtLeast:
      type: object
      required: [type, height, instruction]
      properties:
        type: {type: string, enum: [at_least]}
        height: {type: integer, format: int64}
        instruction: {$ref: "#/components/schemas/Instruction"}
    Order.Content:
      oneOf:
        - {$ref: "#/components/schemas/Instruction.Enrol"}
        - {$ref: "#/components/schemas/Instruction.Allow"}
        - {$ref: "#/components/schemas/Instruction.Credit"}
        - {$ref: "#/components/schemas/Instruction.ListAuction"}
        - {$ref: "#/components/schemas/Instruction.ListAuctionV1"}
        - {$ref: "#/components/schemas/Instruction.SuspendV1"}
        - {$ref: "#/components/schemas/Instruction.Suspend"}
        - {$ref: "#/components/schemas/Instruction.Revoke"}
        - {$ref: "#/components/schemas/Instruction.ChangeKey"}
        - {$ref: "#/components/schemas/Instruction.PayOut"}
        - {$ref: "#/components/schemas/Instruction.PayOutV1"}
        - {$ref: "#/components/schemas/Instruction.Cancel"}
        - {$ref: "#/components/schemas/Instruction.WithdrawLots"}
        - {$ref: "#/components/schemas/Instruction.Amend"}
        - {$ref: "#/components/schemas/Instruction.Curtail"}
        - {$ref: "#/components/schemas/Instruction.GrantKey"}
        - {$ref: "#/components/schemas/Instruction.RevokeKey"}
        - {$ref: "#/components/schemas/Instruction.SetRoot"}
        - {$ref: "#/components/schemas/Instruction.TwoSignatures"}
        - {$ref: "#/components/schemas/Instruction.Place"}
        - {$ref: "#/components/schemas/Instruction.Drop"}
        - {$ref: "#/components/schemas/Instruction.DropV1"}
        - {$ref: "#/components/schemas/Instruction.HandOver"}
        - {$ref: "#/components/schemas/Instruction.Inherit"}
        - {$ref: "#/components/schemas/Instruction.RecallV1"}
        - {$ref: "#/components/schemas/Instruction.Recall"}
        - {$ref: "#/components/schemas/Instruction.HandOverV1"}
        - {$ref: "#/components/schemas/Instruction.InheritV1"}
        - {$ref: "#/components/schemas/Order.After"}
        - {$ref: "#/components/schemas/Order.AtLeast"}
      discriminator:
        propertyName: type
        mapping:
          enrol: "#/components/schemas/Instruction.Enrol"
          allow: "#/components/schemas/Instruction.Allow"
          credit: "#/components/schemas/Instruction.Credit"
          list_auction: "#/components/schemas/Instruction.ListAuction"
          list_auction_v1: "#/components/schemas/Instruction.ListAuctionV1"
          suspend_v1: "#/components/schemas/Instruction.SuspendV1"
          suspend: "#/components/schemas/Instruction.Suspend"
          revoke: "#/components/schemas/Instruction.Revoke"
          change_key: "#/components/schemas/Instruction.ChangeKey"
          pay_out: "#/components/schemas/Instruction.PayOut"
          pay_out_v1: "#/components/schemas/Instruction.PayOutV1"
          cancel: "#/components/schemas/Instruction.Cancel"
          withdraw_lots: "#/components/schemas/Instruction.WithdrawLots"
          amend: "#/components/schemas/Instruction.Amend"
          curtail: "#/components/schemas/Instruction.Curtail"
          grant_key: "#/components/schemas/Instruction.GrantKey"
          revoke_key: "#/components/schemas/Instruction.RevokeKey"
          set_root: "#/components/schemas/Instruction.SetRoot"
          two_signatures: "#/components/schemas/Instruction.TwoSignatures"
          place: "#/components/schemas/Instruction.Place"
          drop: "#/components/schemas/Instruction.Drop"
          drop_v1: "#/components/schemas/Instruction.DropV1"
          hand_over: "#/components/schemas/Instruction.HandOver"
          inherit: "#/components/schemas/Instruction.Inherit"
          recall_v1: "#/components/schemas/Instruction.RecallV1"
          recall: "#/components/schemas/Instruction.Recall"
          hand_over_v1: "#/components/schemas/Instruction.HandOverV1"
          inherit_v1: "#/components/schemas/Instruction.InheritV1"
          after: "#/components/schemas/Order.After"
          at_least: "#/components/schemas/Order.AtLeast"
    Order.Signers:
      type: object
      required: [content, last, others]
      properties:
        content: {$ref: "#/components/schemas/Digest"}
        last: {$ref: "#/components/schemas/VerifyingKey"}
        others: {type: array, items: {$ref: "#/components/schemas/Draft.Approval"}}
    OrderReply:
      type: object
      required: [outcome]
      properties:
        outcome: {$ref: "#/components/schemas/Outcome"}
        proof: {$ref: "#/components/schemas/Commit"}
    Outcome:
      oneOf:
        - {$ref: "#/components/schemas/Outcome.Applied"}
        - {$ref: "#/components/schemas/Outcome.Repeated"}
        - {$ref: "#/components/schemas/Outcome.Listed"}
        - {$ref: "#/components/schemas/Outcome.Cancelled"}
        - {$ref: "#/components/schemas/Outcome.Refused"}
        - {$ref: "#/components/schemas/Outcome.Barred"}
        - {$ref: "#/components/schemas/Outcome.Crossed"}
      discriminator:
        propertyName: type
        mapping:
          applied: "#/components/schemas/Outcome.Applied"
          repeated: "#/components/schemas/Outcome.Repeated"
          listed: "#/components/schemas/Outcome.Listed"
          cancelled: "#/components/schemas/Outcome.Cancelled"
          refused: "#/components/schemas/Outcome.Refused"
          barred: "#/components/schemas/Outcome.Barred"
          crossed: "#/components/schemas/Outcome.Crossed"
    Outcome.Applied:
      type: object
      required: [type]
      properties:
        type: {type: string, enum: [applied]}
    Outcome.Barred:
      type: object
      required: [type, repeated, reached, missed]
      properties:
        type: {type: string, enum: [barred]}
        repeated: {type: boolean}
        reached: {type: array, items: {$ref: "#/components/schemas/Digest"}}
        missed: {type: array, items: {$ref: "#/components/schemas/Digest"}}
    Outcome.Cancelled:
      type: object
      required: [type, auction, reason]
      properties:
        type: {type: string, enum: [cancelled]}
        auction: {$ref: "#/components/schemas/Digest"}
        reason: {type: string}
    Outcome.Crossed:
      type: object
      required: [type]
      properties:
        type: {type: string, enum: [crossed]}
    Outcome.Listed:
      type: object
      required: [type, auction]
      properties:
        type: {type: string, enum: [listed]}
        auction: {$ref: "#/components/schemas/Digest"}
    Outcome.Refused:
      type: object
      required: [type, refusal, culprit]
      properties:
        type: {type: string, enum: [refused]}
        refusal: {$ref: "#/components/schemas/Refusal"}
        culprit: {type: string}
    Outcome.Repeated:
      type: object
      required: [type]
      properties:
        type: {type: string, enum: [repeated]}
    Own:
      type: object
      required: [account, holdings]
      properties:
        account: {$ref: "#/components/schemas/AccountInfo"}
        holdings: {type: array, items: {$ref: "#/components/schemas/Own.Holding"}}
    Own.Holding:
      type: object
      required: [keys, cursor]
      properties:
        keys: {$ref: "#/components/schemas/AuctionKeys"}
        cursor: {$ref: "#/components/schemas/Cursor"}
    Page:
      type: object
      required: [shard, lot, number, lotRows, rows]
      properties:
        shard: {type: integer}
        lot: {type: integer}
        number: {type: integer}
        lotRows: {type: integer}
        bulletin: {$ref: "#/components/schemas/Bulletin.Piece"}
        rows: {type: array, items: {$ref: "#/components/schemas/Page.Row"}}
    Page.Membership:
      type: object
      required: [rank]
      properties:
        rank: {$ref: "#/components/schemas/Rank"}
        commit: {$ref: "#/components/schemas/Digest"}
    Page.Row:
      type: object
      required: [slot, account, deposit, rank, standing]
      properties:
        slot: {$ref: "#/components/schemas/Digest"}
        account: {type: string}
        deposit: {$ref: "#/components/schemas/Money"}
        rank: {$ref: "#/components/schemas/Rank"}
        set: {$ref: "#/components/schemas/Page.Membership"}
        replaces: {$ref: "#/components/schemas/Digest"}
        standing: {$ref: "#/components/schemas/Standing"}
    Payout:
      type: object
      required: [reference, fromAuction, rows]
      properties:
        reference: {type: string}
        fromAuction: {type: integer}
        rows: {type: array, items: {$ref: "#/components/schemas/Payout.Row"}}
    Payout.Row:
      type: object
      required: [account, ordered, place]
      properties:
        account: {type: string}
        ordered: {$ref: "#/components/schemas/Money"}
        place: {type: integer}
        paid: {$ref: "#/components/schemas/Money"}
    Placement:
      type: object
      required: [number, shards, auctions, added, pins]
      properties:
        number: {type: integer}
        shards: {type: integer}
        auctions: {type: integer}
        added: {type: array, items: {$ref: "#/components/schemas/Placement.Added"}}
        pins: {type: array, items: {$ref: "#/components/schemas/Placement.Pin"}}
    Placement.Added:
      type: object
      required: [shard, since, endpoints]
      properties:
        shard: {type: integer}
        since: {type: integer}
        endpoints: {type: array, items: {$ref: "#/components/schemas/Roster.Endpoint"}}
    Placement.Pin:
      type: object
      required: [draw, shard]
      properties:
        draw: {type: integer, format: int64}
        shard: {type: integer}
    Places:
      type: object
      required: [bits]
      properties:
        bits: {type: string, contentEncoding: base16}
    Problem.Body:
      type: object
      required: [type, title, status, detail]
      properties:
        type: {type: string}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
    Product:
      type: object
      required: [minutes]
      properties:
        quantity: {type: integer}
        minutes: {type: integer}
        deliveryStart: {type: string}
        border: {type: string}
        eic: {type: string}
        contract: {type: string}
    Proof:
      {type: string, pattern: '^[0-9a-f]{256}$'}
    ProvedBlind:
      type: object
      required: [auction, validator, key, sealed, signature]
      properties:
        auction: {$ref: "#/components/schemas/Digest"}
        validator: {type: integer}
        key: {$ref: "#/components/schemas/Element"}
        sealed: {$ref: "#/components/schemas/SealedScalar"}
        signature: {$ref: "#/components/schemas/Signature"}
    ProvedLot:
      type: object
      required: [summary, certificate, result, path]
      properties:
        summary: {$ref: "#/components/schemas/Summary"}
        certificate: {$ref: "#/components/schemas/Certificate"}
        result: {$ref: "#/components/schemas/LotResult"}
        path: {$ref: "#/components/schemas/MerkleTree.Path"}
    ProvedLots:
      type: object
      required: [summary, certificate, lots]
      properties:
        summary: {$ref: "#/components/schemas/Summary"}
        certificate: {$ref: "#/components/schemas/Certificate"}
        lots: {type: array, items: {$ref: "#/components/schemas/ProvedLots.Lot"}}
    ProvedLots.Lot:
      type: object
      required: [result, path]
      properties:
        result: {$ref: "#/components/schemas/LotResult"}
        path: {$ref: "#/components/schemas/MerkleTree.Path"}
    ProvedPage:
      type: object
      required: [page, amounts, path]
      properties:
        page: {$ref: "#/components/schemas/Page"}
        salt: {$ref: "#/components/schemas/ProvedPage.Salt"}
        amounts: {type: string, contentEncoding: base16}
        verdicts: {type: string, contentEncoding: base16}
        path: {$ref: "#/components/schemas/MerkleTree.Path"}
    ProvedPage.Salt:
      type: object
      required: [secrets]
      properties:
        secrets: {type: array, items: {$ref: "#/components/schemas/Digest"}}
        leaves: {type: string, contentEncoding: base16}
    ProvedRow:
      type: object
      required: [lot, page]
      properties:
        lot: {$ref: "#/components/schemas/ProvedLot"}
        page: {$ref: "#/components/schemas/ProvedPage"}
    ProvedShares:
      type: object
      required: [shares, proof]
      properties:
        shares: {$ref: "#/components/schemas/Elements"}
        proof: {$ref: "#/components/schemas/ShareProof"}
    ProvedWins:
      type: object
      required: [wins, leaf, path, certificate]
      properties:
        wins: {type: array, items: {$ref: "#/components/schemas/Win"}}
        leaf: {$ref: "#/components/schemas/ProvedWins.Leaf"}
        path: {$ref: "#/components/schemas/MerkleTree.Path"}
        certificate: {$ref: "#/components/schemas/Certificate"}
    ProvedWins.Leaf:
      type: object
      required: [account, next, wins]
      properties:
        account: {type: string}
        next: {type: string}
        wins: {$ref: "#/components/schemas/Digest"}
    Rank:
      type: object
      required: [stampNs, shard, lane, batch, index]
      properties:
        stampNs: {type: string, pattern: '^-?[0-9]+$'}
        shard: {type: integer}
        lane: {$ref: "#/components/schemas/LaneId"}
        batch: {type: integer}
        member: {type: integer}
        index: {type: integer}
    Reason:
      type: string
      enum: [unknown_auction, unknown_lot, unknown_account, wrong_shard, bad_signature, bad_proof, insufficient_funds, too_many_bids, closed, cancelled, busy, no_quorum, not_ready, overtaken, outdated_entry, old_auction, key_revoked, account_suspended, no_room, lot_withdrawn]
    ReceiptHeader:
      type: object
      required: [auction, shard, lane, number, first, count, root, previous]
      properties:
        auction: {$ref: "#/components/schemas/Digest"}
        shard: {type: integer}
        lane: {$ref: "#/components/schemas/LaneId"}
        number: {type: integer}
        first: {type: integer}
        count: {type: integer}
        root: {$ref: "#/components/schemas/Digest"}
        previous: {$ref: "#/components/schemas/ReceiptHeader.Link"}
    ReceiptHeader.Link:
      type: object
      required: [certified, root, stampNs]
      properties:
        certified: {$ref: "#/components/schemas/Digest"}
        root: {$ref: "#/components/schemas/Digest"}
        stampNs: {type: string, pattern: '^-?[0-9]+$'}
    Refusal:
      type: string
      enum: [bad_signature, busy, too_old, unknown_account, account_exists, key_taken, reference_taken, too_much_money, insufficient_funds, too_many_changes, ledger_full, name_taken, too_many_auctions, auction_ended, unknown_auction, past_close_entry, unsettled_auction, bad_successor, handed_over, not_inherited, bad_inheritance, other_reserves, no_room, retired, inherited_name, nothing_to_revoke, names_unknown, unknown_lot, past_close, too_many_divisible_lots, older_rules, sold_whole, not_settled, cut_further, refund_too_large, not_permitted, too_few_of_the_root, second_signature, new_root_unproved, keys_changed, key_granted_before, unknown_key, too_many_keys, bad_placement, between_auctions, unarchived, too_many_pins]
    Replies.Acceptance:
      type: object
      required: [accepted]
      properties:
        accepted: {type: boolean}
    Replies.AccountRows:
      type: object
      required: [rows]
      properties:
        rows: {type: array, items: {$ref: "#/components/schemas/RevealedRow"}}
        next: {$ref: "#/components/schemas/Replies.Place"}
    Replies.Auctions:
      type: object
      required: [auctions]
      properties:
        auctions: {type: array, items: {$ref: "#/components/schemas/AuctionInfo"}}
        next: {type: integer}
    Replies.Balances:
      type: object
      required: [balances]
      properties:
        placement: {$ref: "#/components/schemas/Digest"}
        balances: {type: array, items: {$ref: "#/components/schemas/Balance"}}
        next: {type: integer}
    Replies.BarDates:
      type: object
      required: []
      properties:
        readmittedNs: {type: string, pattern: '^-?[0-9]+$'}
        suspendedNs: {type: string, pattern: '^-?[0-9]+$'}
        revokedNs: {type: string, pattern: '^-?[0-9]+$'}
    Replies.BarredKey:
      type: object
      required: [barred, present]
      properties:
        barred: {type: boolean}
        present: {type: boolean}
        first: {$ref: "#/components/schemas/VerifyingKey"}
    Replies.Batches:
      type: object
      required: [batches]
      properties:
        batches: {type: array, items: {$ref: "#/components/schemas/StoredBatch"}}
    Replies.Blocks:
      type: object
      required: [blocks]
      properties:
        blocks: {type: array, items: {$ref: "#/components/schemas/Block"}}
    Replies.Fates:
      type: object
      required: [fates]
      properties:
        fates: {type: array, items: {$ref: "#/components/schemas/SlotFate"}}
    Replies.Handover:
      type: object
      required: []
      properties:
        proof: {$ref: "#/components/schemas/HandoverProof"}
    Replies.Height:
      type: object
      required: [height]
      properties:
        height: {type: integer, format: int64}
    Replies.Holding:
      type: object
      required: [holds]
      properties:
        holds: {type: boolean}
    Replies.Inheritance:
      type: object
      required: [awaited]
      properties:
        awaited: {type: boolean}
    Replies.InheritedName:
      type: object
      required: [used]
      properties:
        used: {type: boolean}
    Replies.LatestCommit:
      type: object
      required: []
      properties:
        commit: {$ref: "#/components/schemas/Commit"}
    Replies.Moves:
      type: object
      required: [moves]
      properties:
        moves: {type: array, items: {$ref: "#/components/schemas/Move"}}
    Replies.OwnEntries:
      type: object
      required: [clockNs, hasLines, keys, sums, entries, more]
      properties:
        clockNs: {type: string, pattern: '^-?[0-9]+$'}
        hasLines: {type: boolean}
        keys: {$ref: "#/components/schemas/AuctionKeys"}
        sums: {type: string, contentEncoding: base16}
        entries: {$ref: "#/components/schemas/Entries"}
        more: {type: boolean}
    Replies.Pages:
      type: object
      required: [pages]
      properties:
        pages: {type: array, items: {$ref: "#/components/schemas/ProvedPage"}}
        next: {$ref: "#/components/schemas/Replies.Place"}
    Replies.Payouts:
      type: object
      required: [payouts]
      properties:
        payouts: {type: array, items: {$ref: "#/components/schemas/Payout"}}
        next: {type: integer}
    Replies.Place:
      type: object
      required: [lot, page]
      properties:
        lot: {type: integer}
        page: {type: integer}
    Replies.Placed:
      type: object
      required: []
      properties:
        placement: {$ref: "#/components/schemas/Digest"}
    Replies.Rules:
      type: object
      required: [edition]
      properties:
        edition: {$ref: "#/components/schemas/Edition"}
    Replies.SnapshotPage:
      type: object
      required: [bytes]
      properties:
        bytes: {type: string, contentEncoding: base16}
    Replies.Standing:
      type: object
      required: [decided, superseded]
      properties:
        decided: {type: boolean}
        superseded: {type: boolean}
    Replies.Successor:
      type: object
      required: []
      properties:
        cluster: {$ref: "#/components/schemas/Digest"}
        proof: {$ref: "#/components/schemas/CertifiedCheckpoint"}
    Replies.Terms:
      type: object
      required: [digest]
      properties:
        digest: {$ref: "#/components/schemas/Digest"}
    Replies.Unarchived:
      type: object
      required: [count, names]
      properties:
        count: {type: integer}
        names: {type: array, items: {type: string}}
    Replies.Wins:
      type: object
      required: []
      properties:
        proved: {$ref: "#/components/schemas/ProvedWins"}
    Report:
      type: object
      required: [claims, vote]
      properties:
        claims: {$ref: "#/components/schemas/Cut"}
        vote: {$ref: "#/components/schemas/Vote"}
    Result:
      type: object
      required: [auction, revealed, lots]
      properties:
        auction: {$ref: "#/components/schemas/Digest"}
        revealed: {type: array, items: {$ref: "#/components/schemas/Digest"}}
        lots: {type: array, items: {$ref: "#/components/schemas/LotResult"}}
    RevealedRow:
      type: object
      required: [lot, slot, account, deposit, rank, status]
      properties:
        lot: {type: string}
        slot: {$ref: "#/components/schemas/Digest"}
        account: {type: string}
        amount: {$ref: "#/components/schemas/Money"}
        deposit: {$ref: "#/components/schemas/Money"}
        rank: {$ref: "#/components/schemas/Rank"}
        replaces: {$ref: "#/components/schemas/Digest"}
        megawatts: {$ref: "#/components/schemas/RevealedRow.Megawatts"}
        status: {$ref: "#/components/schemas/tally.Status"}
    RevealedRow.Megawatts:
      type: object
      required: [quantity, filled]
      properties:
        quantity: {type: integer}
        filled: {type: integer}
    Role:
      type: string
      enum: [market, accounts, money, read]
    Roster:
      type: object
      required: [name, epoch, threshold, shards, exchange, members]
      properties:
        name: {type: string}
        epoch: {type: integer}
        threshold: {type: integer}
        shards: {type: integer}
        exchange: {$ref: "#/components/schemas/VerifyingKey"}
        edition: {$ref: "#/components/schemas/Edition"}
        predecessor: {$ref: "#/components/schemas/Digest"}
        accountsFrom: {type: integer}
        members: {type: array, items: {$ref: "#/components/schemas/Roster.Member"}}
    Roster.Endpoint:
      type: object
      required: [host, peerPort, apiPort]
      properties:
        host: {type: string}
        peerPort: {type: integer}
        apiPort: {type: integer}
    Roster.Member:
      type: object
      required: [name, identity, tlsPin, endpoints]
      properties:
        name: {type: string}
        identity: {$ref: "#/components/schemas/VerifyingKey"}
        tlsPin: {$ref: "#/components/schemas/Digest"}
        endpoints: {type: array, items: {$ref: "#/components/schemas/Roster.Endpoint"}}
    RowsStored:
      type: object
      required: [type, auction, shard, revealed, certificate]
      properties:
        type: {type: string, enum: [rows_stored]}
        auction: {$ref: "#/components/schemas/Digest"}
        shard: {type: integer}
        revealed: {$ref: "#/components/schemas/Digest"}
        charges: {$ref: "#/components/schemas/Charges"}
        certificate: {$ref: "#/components/schemas/Certificate"}
    Scalar:
      {type: string, pattern: '^[0-9a-f]{64}$'}
    Schedule:
      type: object
      required: [first, auctions]
      properties:
        first: {type: integer}
        placement: {$ref: "#/components/schemas/Digest"}
        auctions: {type: array, items: {$ref: "#/components/schemas/AuctionInfo"}}
        successor: {$ref: "#/components/schemas/Digest"}
    SealedScalar:
      type: object
      required: [challenge, copies, shown]
      properties:
        challenge: {$ref: "#/components/schemas/Digest"}
        copies: {type: array, items: {$ref: "#/components/schemas/Ciphertext"}}
        shown: {type: array, items: {$ref: "#/components/schemas/Scalar"}}
    Settlement:
      type: object
      required: [result, stored]
      properties:
        result: {$ref: "#/components/schemas/CertifiedResult"}
        charges: {type: array, items: {$ref: "#/components/schemas/Charges"}}
        stored: {type: array, items: {$ref: "#/components/schemas/Certificate"}}
    ShareProof:
      type: object
      required: [validator, share, a, b, f]
      properties:
        validator: {type: integer}
        share: {$ref: "#/components/schemas/Element"}
        a: {$ref: "#/components/schemas/Element"}
        b: {$ref: "#/components/schemas/Element"}
        f: {$ref: "#/components/schemas/Scalar"}
    Signature:
      {type: string, pattern: '^[0-9a-f]{128}$'}
    SignedHeight:
      type: object
      required: [validator, height, signature]
      properties:
        validator: {type: integer}
        height: {type: integer, format: int64}
        signature: {$ref: "#/components/schemas/Signature"}
    SlotFate:
      oneOf:
        - {$ref: "#/components/schemas/SlotFate.Included"}
        - {$ref: "#/components/schemas/SlotFate.Excluded"}
        - {$ref: "#/components/schemas/SlotFate.Unknown"}
        - {$ref: "#/components/schemas/SlotFate.Beside"}
      discriminator:
        propertyName: type
        mapping:
          included: "#/components/schemas/SlotFate.Included"
          excluded: "#/components/schemas/SlotFate.Excluded"
          unknown: "#/components/schemas/SlotFate.Unknown"
          beside: "#/components/schemas/SlotFate.Beside"
    SlotFate.Beside:
      type: object
      required: [type, fate]
      properties:
        type: {type: string, enum: [beside]}
        fate: {type: integer}
    SlotFate.Excluded:
      type: object
      required: [type]
      properties:
        type: {type: string, enum: [excluded]}
    SlotFate.Included:
      type: object
      required: [type, proof]
      properties:
        type: {type: string, enum: [included]}
        proof: {$ref: "#/components/schemas/ProvedRow"}
    SlotFate.Unknown:
      type: object
      required: [type]
      properties:
        type: {type: string, enum: [unknown]}
    Stage:
      type: string
      enum: [open, closed, unlocked, settled, cancelled]
    Stamp:
      type: object
      required: [number, stampNs]
      properties:
        number: {type: integer}
        stampNs: {type: string, pattern: '^-?[0-9]+$'}
    Standing:
      type: string
      enum: [funded, bad_signature, unfunded, withdrawn, applied, void, revoked, suspended, incomplete, lot_withdrawn]
    Status:
      type: object
      required: [cluster, validator, shard, clockNs, ready, voting, leader, logHeight]
      properties:
        cluster: {$ref: "#/components/schemas/Digest"}
        validator: {type: integer}
        shard: {type: integer}
        clockNs: {type: string, pattern: '^-?[0-9]+$'}
        ready: {type: boolean}
        voting: {type: array, items: {type: integer}}
        leader: {type: integer}
        logHeight: {type: integer, format: int64}
    StoredBatch:
      oneOf:
        - {$ref: "#/components/schemas/Batch"}
        - {$ref: "#/components/schemas/BatchV1"}
      discriminator:
        propertyName: type
        mapping:
          batch: "#/components/schemas/Batch"
          batch_v1: "#/components/schemas/BatchV1"
    Summary:
      type: object
      required: [auction, revealed, lots]
      properties:
        auction: {$ref: "#/components/schemas/Digest"}
        revealed: {type: array, items: {$ref: "#/components/schemas/Digest"}}
        lots: {$ref: "#/components/schemas/Digest"}
    ThresholdKey:
      type: object
      required: [threshold, key, shareKeys]
      properties:
        threshold: {type: integer}
        key: {$ref: "#/components/schemas/Element"}
        shareKeys: {type: array, items: {$ref: "#/components/schemas/Element"}}
    Ties:
      type: string
      enum: [earliest, equal]
    Tip:
      type: object
      required: [lane, number, digest, stampNs]
      properties:
        lane: {$ref: "#/components/schemas/LaneId"}
        number: {type: integer}
        digest: {$ref: "#/components/schemas/Digest"}
        stampNs: {type: string, pattern: '^-?[0-9]+$'}
    VerifyingKey:
      {type: string, pattern: '^[0-9a-f]{64}$'}
    Vote:
      type: object
      required: [validator, timeNs, boots, signature]
      properties:
        validator: {type: integer}
        timeNs: {type: string, pattern: '^-?[0-9]+$'}
        boots: {$ref: "#/components/schemas/Boots"}
        signature: {$ref: "#/components/schemas/Signature"}
    Win:
      type: object
      required: [lot, price, askedMw, bids]
      properties:
        lot: {type: integer}
        price: {$ref: "#/components/schemas/Money"}
        askedMw: {type: integer, format: int64}
        bids: {type: array, items: {$ref: "#/components/schemas/Win.Bid"}}
    Win.Bid:
      type: object
      required: [slot, amount, quantity, filled]
      properties:
        slot: {$ref: "#/components/schemas/Digest"}
        amount: {$ref: "#/components/schemas/Money"}
        quantity: {type: integer}
        filled: {type: integer}
    tally.Status:
      type: string
      enum: [bad_signature, unfunded, withdrawn, applied, void, unopenable, over_deposit, won, lost, revoked, suspended, incomplete, lot_withdrawn]

openapi: 3.1.0
info:
  title: Gavel's desk
  version: "1"
  description: |
    What `gavel desk` serves to programs on the trader's own machine. It prints `http://127.0.0.1:PORT/#TOKEN`, and every
    call needs that token. The desk holds the key, seals the bids and verifies what validators say. Calls carry amounts
    in the clear, so never send them through a proxy.

    Each of a firm's users has an address of its own, whose token is `NAME~SECRET`. A call beyond that user's rights gets 403,
    and one whose user is removed while it is under way gets 410.

    The statuses 400, 401, 403, 409, 413 and 503 mean that the bids are as they were. After any other failure that is not
    known. Status 200 alone confirms nothing: read the `conclusion`, a book's `verdict`, or a list's `caveats`.

    With the header `Prefer: respond-async`, a slow call answers 202 and a ticket, with which its answer is collected.

    The desk stores and sends nothing of an instruction until a quorum has answered it, or for `put` has lately given the time. In an outage it waits in memory:

    - **Without a ticket** it waits for 30 to 60 s. Status 503 then says that nothing was sent, and that nothing will be. It is dropped
      if its caller hangs up first, but a caller that has no answer cannot know whether it had been sent by then.
    - **With a ticket** it waits until the close, or until the desk stops, even if nobody asks for its answer. To give it up, call
      `drop`, which says whether it is sure never to be sent. At most 100 wait, with 400,000 rows in all, and a further one gets 409.

    Instructions take effect in the order in which they came. Each is dated from then, and gets 400 if the desk then finds an instruction for one of its bids that may be later.
security: [{token: []}]
paths:
  /api/proof:
    get:
      operationId: proof
      summary: Shows that the desk has this port, which any user can take once it stops. Check it on each new connection, before sending the token.
      security: []
      parameters:
        - {name: challenge, in: query, required: true, description: Fresh random text., schema: {type: string}}
        - {name: user, in: query, description: "What the token has before its `~`, if it has one.", schema: {type: string}}
      responses:
        "200":
          description: The HMAC-SHA-256 of the challenge under the token, both as text, in hex.
          content: {application/json: {schema: {type: object, required: [proof], properties: {proof: {type: string}}}}}
  /api/overview:
    get:
      operationId: overview
      summary: The account, its funds, and the auctions, oldest first.
      parameters:
        - {$ref: "#/components/parameters/stored"}
        - {$ref: "#/components/parameters/pushed"}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/Overview"}}}}
        "202": {$ref: "#/components/responses/UnderWay"}
        default: {$ref: "#/components/responses/Problem"}
  /api/auctions/{auction}/listing:
    get:
      operationId: listing
      summary: The auction's lots and rules.
      parameters: [{$ref: "#/components/parameters/auction"}]
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/Listing"}}}}
        "202": {$ref: "#/components/responses/UnderWay"}
        default: {$ref: "#/components/responses/Problem"}
  /api/auctions/{auction}/book:
    post:
      operationId: setBook
      summary: Makes the account's bids equal to the rows, all or nothing. With no rows it withdraws every bid.
      parameters: [{$ref: "#/components/parameters/auction"}, {$ref: "#/components/parameters/given"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Book"}}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/Booked"}}}}
        "202": {$ref: "#/components/responses/UnderWay"}
        default: {$ref: "#/components/responses/Problem"}
  /api/auctions/{auction}/put:
    post:
      operationId: put
      summary: A direct instruction. It sets and withdraws lines, or sets the book, and reads no bids. Any number may be on their way.
      parameters: [{$ref: "#/components/parameters/auction"}, {$ref: "#/components/parameters/given"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Direct"}}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/Saved"}}}}
        "202": {$ref: "#/components/responses/UnderWay"}
        default: {$ref: "#/components/responses/Problem"}
  /api/auctions/{auction}/bids:
    get:
      operationId: bids
      summary: The account's bids, wherever they were placed.
      parameters: [{$ref: "#/components/parameters/auction"}, {$ref: "#/components/parameters/stored"}, {$ref: "#/components/parameters/pushed"}, {$ref: "#/components/parameters/earlier"}]
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/Statement"}}}}
        "202": {$ref: "#/components/responses/UnderWay"}
        default: {$ref: "#/components/responses/Problem"}
  /api/auctions/{auction}/end:
    get:
      operationId: end
      summary: Waits until the auction is settled or cancelled. If that takes long it answers 503, so ask again.
      parameters: [{$ref: "#/components/parameters/auction"}]
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/Auction"}}}}
        "202": {$ref: "#/components/responses/UnderWay"}
        default: {$ref: "#/components/responses/Problem"}
  /api/auctions/{auction}/awards:
    get:
      operationId: awards
      summary: What the account won and was charged in a settled auction, lot by lot.
      parameters: [{$ref: "#/components/parameters/auction"}]
      responses:
        "200": {description: The answer., content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Award"}}}}}
        "202": {$ref: "#/components/responses/UnderWay"}
        default: {$ref: "#/components/responses/Problem"}
  /api/auctions/{auction}/plan:
    post:
      operationId: plan
      summary: Previews an instruction, with its mistakes and slips. It sends nothing.
      parameters: [{$ref: "#/components/parameters/auction"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Form"}}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/Plan"}}}}
        "202": {$ref: "#/components/responses/UnderWay"}
        default: {$ref: "#/components/responses/Problem"}
  /api/auctions/{auction}/send:
    post:
      operationId: send
      summary: Carries out an instruction, and gives a verdict for each bid.
      parameters: [{$ref: "#/components/parameters/auction"}, {$ref: "#/components/parameters/given"}]
      requestBody: {required: true, content: {application/json: {schema: {$ref: "#/components/schemas/Form"}}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/Outcome"}}}}
        "202": {$ref: "#/components/responses/UnderWay"}
        default: {$ref: "#/components/responses/Problem"}
  /api/auctions/{auction}/pulse:
    get:
      operationId: pulse
      summary: Whether there is a quorum, and the latest listing of this name, by the last push. Pushes stop within a minute of the last pulse.
      parameters: [{$ref: "#/components/parameters/auction"}]
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/Pulse"}}}}
        "202": {$ref: "#/components/responses/UnderWay"}
        default: {$ref: "#/components/responses/Problem"}
  /api/files/{kind}:
    post:
      operationId: readFile
      summary: Turns a CSV or xlsx file, or a bid document, into an instruction for `plan` and `send`. It sends nothing.
      parameters: [{$ref: "#/components/parameters/kind"}, {$ref: "#/components/parameters/name"}]
      requestBody: {required: true, content: {application/octet-stream: {schema: {type: string, format: binary}}}}
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/Form"}}}}
        "202": {$ref: "#/components/responses/UnderWay"}
        default: {$ref: "#/components/responses/Problem"}
  /api/answers/{ticket}:
    get:
      operationId: answer
      summary: The answer to a call that gave a ticket. Anybody may collect it for ten minutes, and then gets 410.
      description: The answers take at most an eighth of the heap. To make room, large ones that were collected go first, and then the largest.
      parameters: [{$ref: "#/components/parameters/ticket"}]
      responses:
        "200": {description: The answer., content: {application/json: {schema: {type: [object, array]}}}}
        "202": {$ref: "#/components/responses/UnderWay"}
        default: {$ref: "#/components/responses/Problem"}
  /api/answers/{ticket}/drop:
    post:
      operationId: drop
      summary: Gives up an instruction that is not sent yet. One that has failed is no longer listed afterwards.
      parameters: [{$ref: "#/components/parameters/ticket"}]
      responses:
        "200":
          description: If it is `dropped`, nothing of it was or will be sent. Otherwise collect its answer.
          content: {application/json: {schema: {type: object, required: [dropped], properties: {dropped: {type: boolean}}}}}
        default: {$ref: "#/components/responses/Problem"}
  /api/firm:
    get:
      operationId: firm
      summary: Who calls, the latest entries of the log, and for the owner every user's address.
      responses:
        "200": {description: The answer., content: {application/json: {schema: {$ref: "#/components/schemas/Firm"}}}}
        "202": {$ref: "#/components/responses/UnderWay"}
        default: {$ref: "#/components/responses/Problem"}
  /api/waiting:
    get:
      operationId: waiting
      summary: The instructions with tickets that have had to wait for over 2 s and have not succeeded, oldest first.
      responses:
        "200": {description: The answer., content: {application/json: {schema: {type: array, items: {$ref: "#/components/schemas/Waiting"}}}}}
        default: {$ref: "#/components/responses/Problem"}
components:
  securitySchemes:
    token: {type: http, scheme: bearer}
  parameters:
    auction: {name: auction, in: path, required: true, description: The auction's id., schema: {$ref: "#/components/schemas/Digest"}}
    given: {name: Gavel-Given, in: header, description: "When the call was made, by the desk's clock, which every answer gives as `Gavel-Time`. Count from that by your own. A call that is held up then overrides nothing that was said meanwhile, and after 5 s it is always refused as `overtaken`.", schema: {$ref: "#/components/schemas/Time"}}
    kind: {name: kind, in: path, required: true, schema: {$ref: "#/components/schemas/Kind"}}
    ticket: {name: ticket, in: path, required: true, schema: {type: string}}
    name: {name: name, in: query, description: What error messages call the file., schema: {type: string}}
    earlier: {name: earlier, in: query, description: Whether to list the amounts that the bids had before. `recent` may leave out large earlier books., schema: {type: string, enum: ["true", "false", recent], default: "true"}}
    stored: {name: stored, in: query, description: Answer from the account's folder alone., schema: {type: boolean}}
    pushed: {name: pushed, in: query, description: "While pulses are taken, answer from the last push. The pulse says how old that is.", schema: {type: boolean}}
  responses:
    UnderWay: {description: There is no answer yet., content: {application/json: {schema: {$ref: "#/components/schemas/Ticket"}}}}
    Problem: {description: The call failed., content: {application/json: {schema: {$ref: "#/components/schemas/Problem"}}}}
  schemas:
    Money: {type: string, pattern: '^[0-9]+\.[0-9]{2}$'}
    Digest: {type: string, pattern: '^[0-9a-f]{64}$'}
    Time: {type: string, pattern: '^[0-9]+$', description: Nanoseconds since 1970 in UTC.}
    Kind: {type: string, enum: [place, book, replace, withdraw, again]}
    SlipKind: {type: string, enum: [range, deposit, further, unread]}
    Row:
      description: One bid, as text under the columns of a file. Error messages call the row by its `number`.
      type: object
      required: [lot]
      properties:
        lot: {type: string}
        amount: {type: string}
        quantity: {type: string}
        deposit: {type: string}
        reference: {type: string}
        line: {type: string}
        slot: {description: As a saved list has it. It names no bid. A change that has it needs a line or a reference too. In a new bid or a book it keeps a reference whose text is unknown., type: string}
        unreferenced: {description: The file's cell for the reference is empty. On a lot that has had a bid with none it means no bid that has one., type: boolean}
        delivery: {description: "A saved list's `border`, `eic`, `delivery_start` and `minutes`. A bid or replacement is refused if its lot has others.", type: object, additionalProperties: {type: string}}
        number: {type: integer}
    Book:
      type: object
      required: [rows]
      properties:
        rows: {type: array, items: {$ref: "#/components/schemas/Row"}}
        borders: {$ref: "#/components/schemas/Borders"}
        allow: {type: array, items: {$ref: "#/components/schemas/SlipKind"}}
    Borders: {description: With these a book sets only the bids on their lots., type: array, minItems: 1, items: {type: string}}
    Booked:
      description: Only a `confirmed` book is known to stand. An `unconfirmed` one counts whole or not at all. One that `needs_attention` does not stand as it was meant.
      type: object
      required: [verdict, reasons, notes, placed, changed, withdrawn, unchanged]
      properties:
        verdict: {type: string, enum: [confirmed, unconfirmed, needs_attention]}
        reasons: {type: array, items: {type: string}}
        notes: {description: What is worth knowing even of a confirmed book. One says so if unchanged rows rank anew., type: array, items: {type: string}}
        commit: {$ref: "#/components/schemas/Digest"}
        placed: {type: integer}
        changed: {type: integer}
        withdrawn: {type: integer}
        unchanged: {type: integer}
    Direct:
      type: object
      additionalProperties: false
      properties:
        bids: {type: array, items: {$ref: "#/components/schemas/Row"}}
        withdrawals: {type: array, items: {$ref: "#/components/schemas/Row"}, description: Each has only a lot and perhaps a line.}
        book: {type: boolean, description: Whether the bids are the whole book. It then has no withdrawals.}
        allow: {type: array, items: {$ref: "#/components/schemas/SlipKind"}}
    Saved:
      type: object
      additionalProperties: false
      required: [conclusion, rows, overridesBeforeNs, alerts]
      properties:
        conclusion: {type: string, enum: [confirmed, unconfirmed, needs_attention], description: Confirmed means that every row is saved and there is no alert. It does not say what stands.}
        rows: {type: array, items: {$ref: "#/components/schemas/SavedRow"}, description: The bids and then the withdrawals. A book has one row for its commit.}
        overridesBeforeNs: {$ref: "#/components/schemas/Time"}
        fundsAsOfNs: {$ref: "#/components/schemas/Time", description: "Only under a credit limit. The alerts leave out what other machines have bid since then, or ever if it is 0."}
        alerts: {type: array, items: {type: string}}
    SavedRow:
      type: object
      additionalProperties: false
      required: [lot, line, slot, verdict]
      properties:
        lot: {type: string}
        line: {type: string, description: Empty for a book and for a whole lot.}
        slot: {$ref: "#/components/schemas/Digest"}
        verdict: {type: string, enum: [saved, unconfirmed, refused, waiting]}
        why: {type: string}
    Form:
      description: |
        An instruction. For `again` the rows are the bids to leave out. `allow` has the ids of the slips that are meant.
        To confirm a plan, send the same rows with every step's `latest` in `shown`. Nothing is then sent if a bid that it would override has
        changed. Changes that were made by the instructions in `after` do not count, if those had tickets and had not been over for a minute when this one came.
        An `again` sends nothing if one of those has ended without being confirmed.
      type: object
      required: [kind, rows]
      properties:
        kind: {$ref: "#/components/schemas/Kind"}
        rows: {type: array, items: {$ref: "#/components/schemas/Row"}}
        borders: {$ref: "#/components/schemas/Borders"}
        document:
          description: The bid document that the rows were read from. Leave both as `readFile` gave them.
          type: object
          required: [name, base64]
          properties: {name: {type: string}, base64: {type: string}}
        allow: {type: array, items: {type: string}}
        shown: {type: array, items: {$ref: "#/components/schemas/Digest"}}
        id: {description: The name by which a later instruction's `after` can refer to it. The default is its ticket., type: string}
        after: {type: array, items: {type: string}}
        label: {description: A few words by which pages list it while it waits., type: string}
    Overview:
      type: object
      required: [account, board, auctions]
      properties:
        account: {type: string}
        board: {type: string}
        auctions: {type: array, items: {$ref: "#/components/schemas/Auction"}}
        clockNs: {$ref: "#/components/schemas/Time"}
        funds: {$ref: "#/components/schemas/Funds"}
        refusal: {type: string}
    Funds:
      description: What is `free` leaves out the exposure under credit limits. It is missing if the desk cannot read all the bids that make that up.
      type: object
      required: [held, charged]
      properties:
        free: {$ref: "#/components/schemas/Money"}
        held: {$ref: "#/components/schemas/Money"}
        charged: {$ref: "#/components/schemas/Money"}
    Auction:
      description: The lots that are `withdrawn` are given by their positions in the listing.
      type: object
      required: [id, name, closeNs, lots, stage]
      properties:
        id: {$ref: "#/components/schemas/Digest"}
        name: {type: string}
        cut: {type: array, items: {type: integer}, description: "The shards that had closed when it was cancelled, if any had."}
        closeNs: {$ref: "#/components/schemas/Time"}
        lots: {type: integer}
        stage: {type: string, enum: [open, closed, unlocked, settled, cancelled]}
        edition: {type: string, description: That of its rules. It is missing if the auction was listed under those of 4.0.0.}
        changes:
          description: The MW that `amended` lots offer in place of the listing's, and those that `curtailed` lots have been cut to.
          type: object
          required: [amendments, amended, curtailed, curtailedAt]
          properties:
            amendments: {type: integer}
            amended: {type: array, items: {$ref: "#/components/schemas/Level"}}
            curtailed: {type: array, items: {$ref: "#/components/schemas/Level"}}
            curtailedAt: {type: array, items: {type: integer}}
        withdrawn: {type: array, items: {type: integer}}
        reason: {type: string}
    Level:
      type: object
      required: [lot, mw]
      properties:
        lot: {type: integer}
        mw: {type: integer}
    Listing:
      type: object
      required: [name, closeNs, lots]
      properties:
        name: {type: string}
        closeNs: {$ref: "#/components/schemas/Time"}
        rules: {$ref: "#/components/schemas/Rules"}
        lots: {type: array, items: {$ref: "#/components/schemas/Lot"}}
    Rules:
      type: object
      required: [ties, collateral, disclosure]
      properties:
        ties: {type: string, enum: [earliest, equal]}
        collateral: {type: string, enum: [deposit, limit]}
        disclosure: {type: string}
    Lot:
      type: object
      required: [name, lowest, highest]
      properties:
        name: {type: string}
        product: {$ref: "#/components/schemas/Product"}
        deposit: {$ref: "#/components/schemas/Money"}
        lowest: {$ref: "#/components/schemas/Money"}
        highest: {$ref: "#/components/schemas/Money"}
    Product:
      description: A lot with a `quantity` in MW is divisible, and its prices are for each MWh.
      type: object
      required: [minutes]
      properties:
        quantity: {type: integer}
        minutes: {type: integer}
        deliveryStart: {type: string}
        border: {type: string}
        eic: {type: string}
        contract: {type: string}
    Statement:
      type: object
      required: [auction, bids, earlier, caveats]
      properties:
        auction: {$ref: "#/components/schemas/Auction"}
        bids: {type: array, items: {$ref: "#/components/schemas/Bid"}}
        earlier: {type: array, items: {$ref: "#/components/schemas/Bid"}}
        exposure: {$ref: "#/components/schemas/Money"}
        caveats: {$ref: "#/components/schemas/Caveats"}
    Bid:
      description: It has a `rank` once it has a receipt, and a `status` once it is revealed.
      type: object
      required: [slot, lot, line, deposit, reference, state]
      properties:
        slot: {$ref: "#/components/schemas/Digest"}
        lot: {type: string}
        line: {type: string}
        amount: {$ref: "#/components/schemas/Money"}
        quantity: {type: integer}
        filled: {type: integer}
        deposit: {$ref: "#/components/schemas/Money"}
        reference: {type: string}
        state: {type: string, enum: [unconfirmed, refused, acknowledged, replaced, withdrawn, waiting, revealed, excluded]}
        rank: {type: object}
        status: {type: string}
        reason: {type: string}
        change: {$ref: "#/components/schemas/Change"}
        remark: {type: string}
    Change:
      description: A replacement or a withdrawal that has no receipt.
      type: object
      required: [slot, withdrawal, failed, inSet]
      properties:
        slot: {$ref: "#/components/schemas/Digest"}
        withdrawal: {type: boolean}
        amount: {$ref: "#/components/schemas/Money"}
        quantity: {type: integer}
        failed: {type: boolean}
        inSet: {description: Whether it is part of a book or another set., type: boolean}
        reason: {type: string}
    Caveats:
      description: With a `doubt` the answer may be out of date. The `alerts` say what the trader has to put right.
      type: object
      required: [alerts, notes]
      properties:
        doubt: {type: string}
        excess: {$ref: "#/components/schemas/Money"}
        alerts: {type: array, items: {type: string}}
        notes: {type: array, items: {type: string}}
    Award:
      description: The MW are 0 on a lot that is sold whole.
      type: object
      required: [lot, price, askedMw, wonMw, charge, bids]
      properties:
        lot: {$ref: "#/components/schemas/Lot"}
        price: {$ref: "#/components/schemas/Money"}
        askedMw: {type: integer}
        wonMw: {type: integer}
        charge: {$ref: "#/components/schemas/Money"}
        curtailed:
          type: object
          required: [leftMw, refund]
          properties:
            leftMw: {type: integer}
            refund: {$ref: "#/components/schemas/Money"}
        bids: {type: array, items: {$ref: "#/components/schemas/WinningBid"}}
    WinningBid:
      type: object
      required: [slot, amount, reference]
      properties:
        slot: {$ref: "#/components/schemas/Digest"}
        amount: {$ref: "#/components/schemas/Money"}
        quantity: {type: integer}
        filled: {type: integer}
        reference: {type: string}
    Plan:
      type: object
      required: [steps, mistakes]
      properties:
        steps: {type: array, items: {$ref: "#/components/schemas/Step"}}
        mistakes: {type: array, items: {type: string}}
        doubt: {type: string}
        exposure: {$ref: "#/components/schemas/Money"}
    Step:
      type: object
      required: [action, lot, line, reference, deposit, beside, slips, ranksAnew]
      properties:
        action: {type: string, enum: [place, replace, keep, withdraw, repeat, carry, leave_out]}
        lot: {type: string}
        line: {type: string}
        reference: {type: string}
        from: {$ref: "#/components/schemas/Bid"}
        latest: {$ref: "#/components/schemas/Digest"}
        amount: {$ref: "#/components/schemas/Money"}
        quantity: {type: integer}
        deposit: {$ref: "#/components/schemas/Money"}
        beside: {type: array, items: {$ref: "#/components/schemas/Bid"}}
        slips: {type: array, items: {$ref: "#/components/schemas/Slip"}}
        whyLeftOut: {type: string}
        ranksAnew: {description: Whether a book moves it unchanged from another line. That costs it its place in a tie., type: boolean}
    Slip:
      type: object
      required: [kind, id, message]
      properties:
        kind: {$ref: "#/components/schemas/SlipKind"}
        id: {type: string}
        message: {type: string}
    Outcome:
      type: object
      required: [auction, conclusion, rows, caveats]
      properties:
        conclusion: {type: string, enum: [confirmed, unconfirmed, needs_attention], description: Only `confirmed` says that what stands equals what was asked.}
        auction: {$ref: "#/components/schemas/Auction"}
        rows: {type: array, items: {$ref: "#/components/schemas/OutcomeRow"}}
        caveats: {$ref: "#/components/schemas/Caveats"}
        commit: {$ref: "#/components/schemas/Digest"}
        acknowledgement: {$ref: "#/components/schemas/Acknowledgement"}
    OutcomeRow:
      type: object
      required: [step, verdict]
      properties:
        step: {$ref: "#/components/schemas/Step"}
        verdict: {type: string, enum: [done, unconfirmed, refused, overridden, waiting, left_out]}
        bid: {$ref: "#/components/schemas/Bid"}
        why: {type: string}
    Pulse:
      description: There is no `witness` without a quorum.
      type: object
      properties:
        witness: {type: integer}
        asOfNs: {type: string, description: "The validators' time up to which the desk has every entry with a receipt, from any machine."}
        latest: {$ref: "#/components/schemas/Auction"}
    Ticket:
      type: object
      required: [ticket, done, total, waiting]
      properties:
        ticket: {type: string}
        done: {type: integer}
        total: {type: integer}
        waiting: {description: Whether it is an instruction of which nothing is stored or sent yet., type: boolean}
    Waiting:
      description: The `rows` are the first few of its `size`. One that is no longer `waiting` is being sent or has failed, and its answer does not expire while it is listed.
      type: object
      required: [ticket, id, auction, kind, size, rows, waiting, stored]
      properties:
        ticket: {type: string}
        id: {type: string}
        user: {type: string}
        auction: {$ref: "#/components/schemas/Digest"}
        kind: {$ref: "#/components/schemas/Kind"}
        size: {type: integer}
        stored: {description: Whether anything of it was stored. Otherwise one that has failed never counts., type: boolean}
        rows: {type: array, items: {$ref: "#/components/schemas/Row"}}
        label: {type: string}
        waiting: {type: boolean}
    User:
      description: With `borders` it trades only on those.
      type: object
      required: [name, right, borders]
      properties:
        name: {type: string}
        right: {type: string, enum: [read, trade]}
        borders: {type: array, items: {type: string}}
    Firm:
      type: object
      required: [you, users, log]
      properties:
        you: {$ref: "#/components/schemas/User"}
        users:
          type: array
          items: {type: object, required: [user, address], properties: {user: {$ref: "#/components/schemas/User"}, address: {type: string}}}
        log:
          type: array
          items:
            description: It has no `result` while it is under way, or if the desk stopped first.
            type: object
            required: [timeNs, id, user, action, what]
            properties:
              timeNs: {$ref: "#/components/schemas/Time"}
              id: {type: string}
              user: {type: string}
              auction: {$ref: "#/components/schemas/Digest"}
              action: {type: string}
              what: {type: string}
              result: {type: string}
    Acknowledgement: {description: The XML that answers a bid document. There is none while it is unknown whether the bids count., type: string}
    Problem:
      description: The `slips` are the kinds that would have to be allowed.
      type: object
      required: [detail]
      properties:
        detail: {type: string}
        slips: {type: array, items: {$ref: "#/components/schemas/SlipKind"}}
        unsetBook: {type: boolean, description: Whether a book was sent and will never count.}
        overtaken: {type: boolean, description: Whether all that stopped it is an instruction that may be later.}
        acknowledgement: {$ref: "#/components/schemas/Acknowledgement"}

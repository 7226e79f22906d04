/** The vectors that the Java code makes and checks, in its WireVectorsTest. */
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { hexToBytes } from "@noble/hashes/utils.js";
import * as gavel from "../src/client/index.ts";
import { NOW_MS, sealerAt } from "./paper.ts";

interface Case {
  name: string;
  valid: boolean;
  bytes: string;
}

const { decode, Invalid } = gavel;
const vectors = JSON.parse(
  readFileSync(new URL("../../protocol/src/test/resources/wire-vectors.json", import.meta.url), "utf8"),
);
const { auction } = vectors;
const cluster = new gavel.Cluster(JSON.stringify({ format: "gavel-cluster", version: 1, ...vectors.cluster }));
const [first] = vectors.entries;
const entry = { auction, shard: vectors.shard, slot: first.slot, bytes: hexToBytes(first.entry) };

function verdicts(kind: string, cases: Case[], verify: (bytes: Uint8Array) => unknown) {
  assert.ok(cases.length > 0);
  for (const { name, valid, bytes } of cases) {
    const run = () => verify(hexToBytes(bytes));
    test(`${kind}: ${valid ? "accepts" : "refuses"} ${name}`, () => (valid ? void run() : assert.throws(run, Invalid)));
  }
}

test("ids and shards", () => {
  assert.equal(cluster.auctionId(decode(gavel.Listing, hexToBytes(vectors.listing))), auction);
  assert.equal(cluster.shardOf(vectors.account), vectors.shard);
});

test("a cluster whose first shard has no accounts places them as Java does", () => {
  const many = new gavel.Cluster(JSON.stringify({ format: "gavel-cluster", version: 1, ...vectors.manyShards }));
  assert.deepEqual(
    Array.from({ length: 8 }, (_, n) => many.shardOf(`a${n}`)),
    vectors.shardsOfNumbers,
  );
});

test("an edited cluster file is refused", () => {
  const edited = { ...vectors.cluster, roster: { ...vectors.cluster.roster, threshold: 1 } };
  assert.throws(() => new gavel.Cluster(JSON.stringify({ format: "gavel-cluster", version: 1, ...edited })), Invalid);
});

test("a successor's fingerprint is Java's, and covers its predecessor", () => {
  const { successor } = vectors;
  const read = (predecessor?: string) =>
    new gavel.Cluster(
      JSON.stringify({
        format: "gavel-cluster",
        version: 1,
        ...successor,
        roster: { ...successor.roster, predecessor },
      }),
    );
  assert.equal(successor.roster.predecessor, cluster.id);
  assert.equal(read(cluster.id).id, successor.id);
  assert.throws(() => read(successor.id), Invalid);
  assert.throws(() => read(), Invalid);
});

test("a draft out of range is not sealed", () => {
  const sealer = sealerAt(NOW_MS);
  const draft = { lot: 0, line: 1, amountCents: 1n, depositCents: 2n };
  const slips = [
    { lot: -1 },
    { lot: 0.5 },
    { amountCents: -1n },
    { depositCents: gavel.MAX_CENTS + 1n },
    { line: undefined, replaces: { ...sealer.bid(draft), auction: "00" } },
  ];
  for (const slip of slips) {
    assert.throws(() => sealer.bid({ ...draft, ...slip }), Invalid);
  }
});

verdicts("receipt", vectors.receipts, (bytes) => gavel.verifyReceipt(cluster, entry, decode(gavel.Receipt, bytes)));
verdicts("result", vectors.results, (bytes) =>
  gavel.verifyResult(cluster, auction, decode(gavel.CertifiedResult, bytes)),
);
verdicts("lot", vectors.lots, (bytes) => gavel.verifyLot(cluster, auction, 2, decode(gavel.ProvedLot, bytes)));
verdicts("listing", vectors.malformedListings, (bytes) => decode(gavel.Listing, bytes));

test("a revealed set has Java's order and statuses, and must be whole and unchanged", () => {
  const lot = decode(gavel.ProvedLot, hexToBytes(vectors.lots[0].bytes));
  const [one, other] = vectors.pages.map((page: string) => decode(gavel.ProvedPage, hexToBytes(page)));
  assert.deepEqual(
    gavel.verifyRows(lot, [other, one]).map((row) => row.status),
    vectors.statuses,
  );
  assert.throws(() => gavel.verifyRows(lot, [one]), Invalid);
  assert.throws(() => gavel.verifyRows(lot, [one, one]), Invalid);
  assert.throws(() => gavel.verifyRows(lot, [one, { ...other, amounts: one.amounts }]), Invalid);
  assert.throws(() => gavel.verifyLot(cluster, auction, 1, lot), Invalid);
});

test("a refusal is final only when 2q - n validators give it", async () => {
  const refusal = gavel.Answers.encode({
    certificates: [],
    answers: [{ type: "refused", reason: "closed", retryAfterMs: 0 }],
  });
  const refusedBy = (count: number) =>
    new gavel.Client(cluster, (member) => async () => {
      if (cluster.members.indexOf(member) >= count) {
        throw new gavel.Unsent("unreachable");
      }
      return { status: 200, body: refusal };
    }).place(entry);
  assert.deepEqual(await refusedBy(1), { type: "unknown" });
  assert.deepEqual(await refusedBy(2), { type: "refused", reason: "closed" });
});

test("the wait for a result outlasts an outage, and ends when a quorum does not know the auction", async () => {
  const answering = (...rounds: number[]) => {
    let asked = 0;
    return new gavel.Client(cluster, () => async (_, path) => {
      const status = path.includes("/result") ? rounds[Math.floor(asked++ / cluster.members.length)] : 0;
      if (!status) {
        throw new gavel.Unsent("it is down");
      }
      return { status, body: new TextEncoder().encode(JSON.stringify({ detail: `status ${status}` })) };
    });
  };
  await assert.rejects(answering(0, 503, 404).result(auction), /status 404/);
});

test("one liar's 'not yet' does not keep it waiting for an auction that a quorum does not know", async () => {
  let rounds = 0;
  const client = new gavel.Client(cluster, (member) => async (_, path) => {
    if (member === cluster.members[0] && path.includes("/result") && rounds++ === 0) {
      return { status: 204, body: new Uint8Array() };
    }
    return { status: 404, body: new TextEncoder().encode("{}") };
  });
  await assert.rejects(client.result(auction));
  assert.equal(rounds, 1);
});

test("a reader whose result is late waits on more validators than may fail", async (t) => {
  t.mock.timers.enable({ apis: ["Date"] });
  const polls: number[] = [];
  let open = 0;
  const client = new gavel.Client(cluster, () => async (_, path) => {
    if (!path.includes("/result")) {
      throw new gavel.Unsent("it is down");
    }
    const turn = polls.push(++open);
    await new Promise((resume) => setImmediate(resume));
    t.mock.timers.tick(13_000);
    open--;
    const notYet = { status: 204, body: new Uint8Array() };
    return turn === 1 ? notYet : { status: 404, body: new TextEncoder().encode("{}") };
  });
  await assert.rejects(client.result(auction));
  assert.equal(polls[0], 1);
  assert.equal(Math.max(...polls), cluster.members.length - cluster.quorum + 1);
});

test("a validator that never finishes does not keep the others from being asked again", async (t) => {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  const asked = new Set<gavel.Member>();
  const client = new gavel.Client(cluster, (member) => async (_, path) => {
    if (!path.includes("/result")) {
      throw new gavel.Unsent("it is down");
    }
    if (member === cluster.members[0]) {
      return new Promise<never>(() => {});
    }
    const again = asked.has(member);
    asked.add(member);
    return { status: again ? 200 : 204, body: hexToBytes(again ? vectors.results[0].bytes : "") };
  });
  let lots: unknown;
  client.result(auction).then((result) => {
    lots = result;
  });
  for (let seconds = 0; seconds < 30 && lots === undefined; seconds++) {
    await new Promise((resume) => setImmediate(resume));
    t.mock.timers.tick(1_000);
  }
  assert.notEqual(lots, undefined);
});

test("no number of validators can answer with another auction", async () => {
  const listing = hexToBytes(vectors.listing);
  const { name, closeNs, lots } = decode(gavel.Listing, listing);
  const info = { id: auction, name, closeNs, lots: lots.length, stage: "open", reason: undefined } as const;
  const client = new gavel.Client(cluster, () => async (_, path) => ({
    status: 200,
    body: path.endsWith("/listing") ? listing : gavel.AuctionInfo.encode(info),
  }));
  assert.deepEqual(await client.auction(name), info);
  assert.deepEqual(await client.auction(auction), info);
  await assert.rejects(client.auction("next-day"), /another auction/);
  await assert.rejects(client.auction("00".repeat(32)), /another auction/);
});

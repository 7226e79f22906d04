/** Each function returns what a proof shows, or throws `Invalid`. */
import { bytesToHex } from "@noble/hashes/utils.js";
import type { Cluster } from "./cluster.ts";
import { check, decode, type Hex, int, long } from "./codec.ts";
import type { Entry } from "./entry.ts";
import { hash, leadsTo, merkleRoot } from "./hash.ts";
import type { Certificate, CertifiedResult, ProvedLot, ProvedPage, Rank, Receipt } from "./records.ts";
import { BatchHeader, LotResult, Page, Row, Summary, Verdict } from "./records.ts";

const AMOUNT_BYTES = 8;
const VERDICT_BYTES = 9;

export type RowStatus = Verdict["status"];

export interface RevealedRow extends Row {
  amount: bigint | undefined;
  /** What a bid on a divisible lot asked for, and what it won. */
  megawatts?: { quantity: number; filled: number };
  status: RowStatus;
}

/** Negative if `a` was acknowledged first. */
export function compareRanks(a: Rank, b: Rank): number {
  return (
    Number(a.stampNs - b.stampNs) ||
    a.shard - b.shard ||
    a.lane.owner - b.lane.owner ||
    a.lane.boot - b.lane.boot ||
    a.batch - b.batch ||
    a.index - b.index ||
    (a.member ?? -1) - (b.member ?? -1)
  );
}

/** @param verified certificates that this function has passed, since the receipts of one batch share theirs */
export function verifyReceipt(
  cluster: Cluster,
  entry: Entry,
  { next, path }: Receipt,
  verified = new Set<Receipt["next"]>(),
): Rank {
  const { header, certificate } = next;
  const { auction, shard, lane, number, previous } = header;
  check(auction === entry.auction && shard === entry.shard, "the receipt is for another auction or shard");
  check(leadsTo(path, hash("entry", entry.bytes), previous.root), "the receipt is for another entry");
  check(
    verified.has(next) || cluster.certifies(shard, hash("batch", BatchHeader.encode(header)), certificate),
    "no quorum signed the receipt",
  );
  verified.add(next);
  return { stampNs: previous.stampNs, shard, lane, batch: number - 1, index: path.index };
}

const lotLeaf = (lot: LotResult) => hash("lot-result", LotResult.encode(lot));

const isUnder = ({ path, result }: ProvedLot, summary: Summary) => leadsTo(path, lotLeaf(result), summary.lots);

function verifySummary(cluster: Cluster, auction: Hex, summary: Summary, certificate: Certificate): void {
  check(summary.auction === auction, "the result is another auction's");
  check(cluster.certifies(0, hash("result", Summary.encode(summary)), certificate), "no quorum signed the result");
}

/** Every lot's result, in the listing's order. */
export function verifyResult(cluster: Cluster, auction: Hex, { result, certificate }: CertifiedResult): LotResult[] {
  verifySummary(cluster, auction, { ...result, lots: merkleRoot(result.lots.map(lotLeaf)) }, certificate);
  return result.lots;
}

export function verifyLot(cluster: Cluster, auction: Hex, lot: number, proved: ProvedLot): ProvedLot {
  check(proved.path.index === lot && isUnder(proved, proved.summary), "this is not that lot's result");
  verifySummary(cluster, auction, proved.summary, proved.certificate);
  return proved;
}

/** The status of a row that has no verdict, unless it is its lot's winner. */
function statusOf(row: Row, amount: bigint | undefined): RowStatus {
  if (row.standing !== "funded") {
    return row.standing;
  }
  if (amount === undefined) {
    return "unopenable";
  }
  if (amount > row.deposit) {
    return "over_deposit";
  }
  return "lost";
}

/** Of a public page, or of the page that an extract is from. A whole confidential page, which only the exchange gets, has none here. */
export function pageLeaf({ page, salt, amounts, verdicts = Uint8Array.of() }: ProvedPage): Hex | undefined {
  if (!salt) {
    return hash("page", hash("page-rows", Page.encode(page)), amounts, verdicts);
  }
  const { secrets, leaves = Uint8Array.of() } = salt;
  const all: string[] = bytesToHex(leaves).match(/.{64}/g) ?? [];
  const proved = page.rows.every((row, at) =>
    all.includes(
      hash(
        "salted-row",
        secrets[at] ?? "",
        int.encode(page.lot),
        Row.encode(row),
        amounts.subarray(AMOUNT_BYTES * at, AMOUNT_BYTES * (at + 1)),
        verdicts.subarray(VERDICT_BYTES * at, VERDICT_BYTES * (at + 1)),
      ),
    ),
  );
  return proved && secrets.length === page.rows.length ? hash("salted-page", leaves) : undefined;
}

/** The rows that a slot's fate proves, given a verified summary. */
export function verifyFate(summary: Summary, lot: ProvedLot, page: ProvedPage): RevealedRow[] {
  check(isUnder(lot, summary), "the lot is not part of the result");
  return verifyPage({ ...lot, summary }, page);
}

function verifyPage(lot: ProvedLot, proved: ProvedPage): RevealedRow[] {
  const { page, amounts, verdicts, path } = proved;
  const rows = page.rows.length;
  // The leaf hashes the two end to end, so their lengths are what tells them apart.
  check(
    amounts.length === AMOUNT_BYTES * rows && (verdicts === undefined || verdicts.length === VERDICT_BYTES * rows),
    "a page needs one amount for each row",
  );
  check(
    page.lot === lot.path.index && leadsTo(path, pageLeaf(proved), lot.summary.revealed[page.shard]),
    "a page of bids is not part of this lot's result",
  );
  return page.rows.map((row, at) => {
    const cents = decode(long, amounts.subarray(AMOUNT_BYTES * at, AMOUNT_BYTES * (at + 1)));
    const amount = cents < 0n ? undefined : cents;
    const { quantity, filled, status } = verdicts
      ? decode(Verdict, verdicts.subarray(VERDICT_BYTES * at, VERDICT_BYTES * (at + 1)))
      : { quantity: 0, filled: 0, status: statusOf(row, amount) };
    return {
      ...row,
      rank: row.set?.rank ?? row.rank,
      amount,
      ...(quantity > 0 && { megawatts: { quantity, filled } }),
      status: row.slot === lot.result.winner?.slot ? "won" : status,
    };
  });
}

/** The whole revealed set of a verified lot, in rank order, from its pages in every shard. */
export function verifyRows(lot: ProvedLot, pages: ProvedPage[]): RevealedRow[] {
  // An extract proves neither its page number nor that its rows differ, so its rows cannot be counted.
  check(!pages.some(({ salt }) => salt?.leaves), "an extract is not a whole page of bids");
  const distinct = new Map(pages.map((proved) => [`${proved.page.shard}/${proved.page.number}`, proved]));
  const rows = [...distinct.values()].flatMap((page) => verifyPage(lot, page));
  check(rows.length === lot.result.rows, `the lot has ${lot.result.rows} rows, and its pages hold ${rows.length}`);
  return rows.sort((a, b) => compareRanks(a.rank, b.rank));
}

/** One step of a demand curve. `mw` is asked for at exactly this price, and `totalMw` at this price or a higher one. */
export interface DemandStep {
  price: bigint;
  mw: number;
  totalMw: number;
}

/** The curve of a divisible lot's valid bids, dearest first, from all of its verified rows. It goes on below the reserve. */
export function demandCurve(rows: RevealedRow[]): DemandStep[] {
  const byPrice = new Map<bigint, number>();
  for (const { amount, megawatts, status } of rows) {
    if (amount !== undefined && megawatts && (status === "won" || status === "lost")) {
      byPrice.set(amount, (byPrice.get(amount) ?? 0) + megawatts.quantity);
    }
  }
  return steps([...byPrice]);
}

/** From the MW at each price. */
export function steps(byPrice: [bigint, number][]): DemandStep[] {
  let totalMw = 0;
  return byPrice
    .toSorted(([a], [b]) => Number(b - a))
    .map(([price, mw]) => {
      totalMw += mw;
      return { price, mw, totalMw };
    });
}

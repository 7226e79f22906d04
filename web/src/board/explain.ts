/** The board's reasons, as sentences: why a lot ended as it did, and why lots are still sealed. */
import type {
  AuctionInfo,
  Cluster,
  Listing,
  LotResult,
  Rank,
  RevealedRow,
  RowStatus,
  Status,
} from "../client/index.ts";
import { compareRanks } from "../client/verify.ts";
import { count, money, number, stamp } from "../ui/format.ts";
import { repeated, tieRanks } from "./lines.ts";
import { type Pulse, serverOf } from "./source.ts";

type Valid = RevealedRow & { amount: bigint };

/** What the listing and its amendments say of a divisible lot. */
export interface Offer {
  mw: number;
  ties: "earliest" | "equal";
}

export const offerOf = ({ lots, rules }: Listing, lot: number): Offer => ({
  mw: lots[lot]?.product?.quantity ?? 0,
  ties: rules?.ties ?? "earliest",
});

export const WITHDRAWN = "The exchange withdrew this lot before the close, so no bid on it counts.";

export function capacityChanges({ changes }: AuctionInfo, position: number): string[] {
  const of = (levels: { lot: number; mw: number }[] = []) =>
    levels.filter(({ lot }) => lot === position).map(({ mw }) => number(mw));
  return [
    ...of(changes?.amended).map(
      (mw) => `The exchange amended the offer to ${mw} MW before the close, and all bids stood.`,
    ),
    ...of(changes?.curtailed).map(
      (mw) =>
        `The exchange curtailed this lot to ${mw} MW after the settlement. Each winner keeps the same fraction, and is refunded the rest.`,
    ),
  ];
}

const EXCLUSIONS: [RowStatus, string][] = [
  ["over_deposit", "the amount was above the deposit"],
  ["unfunded", "the account's funds did not cover it"],
  ["bad_signature", "no account that may bid signed it"],
  ["unopenable", "the sealed amount was malformed"],
  ["withdrawn", "withdrawn or replaced by the bidder"],
  ["revoked", "the exchange revoked the key before the close"],
  ["suspended", "the exchange suspended the account before the close"],
  ["incomplete", "the rest of its set did not arrive before the close"],
];

export const isValid = (row: RevealedRow): row is Valid => row.status === "won" || row.status === "lost";

/** Valid bids, and then the rest, each by falling amount. The winner is first, and other equal amounts keep their order. */
export function bestFirst(rows: RevealedRow[]): RevealedRow[] {
  return rows.toSorted(
    (a, b) =>
      Number(b.status === "won") - Number(a.status === "won") ||
      Number(isValid(b)) - Number(isValid(a)) ||
      Number((b.amount ?? -1n) - (a.amount ?? -1n)),
  );
}

/** `since` is the winner's rank in the tie, and `rival` the next bid's. */
function order(best: Valid, since: Rank, second: Valid, rival: Rank): string {
  const [own, other] = [stamp(since.stampNs), stamp(rival.stampNs)];
  // Before version 4 a row kept its first rank, also if its bid was changed and came back.
  const cameBack = compareRanks(best.rank, since) < 0;
  const acknowledged = compareRanks(best.rank, since) > 0 ? "Its price was first acknowledged" : "It was acknowledged";
  const began = cameBack ? `It was changed, and came back at ${own}` : `${acknowledged} at ${own}`;
  if (compareRanks(rival, since) < 0) {
    return `${began}. After ${other}, ${second.account}'s was changed, and ranks from when it came back, which was later`;
  }
  if (since.stampNs === rival.stampNs) {
    return `Both it and ${second.account}'s have the stamp ${own}, and it is first by shard, lane, batch and position`;
  }
  return cameBack
    ? `${began}, before ${second.account}'s was acknowledged at ${other}`
    : `${began}, and ${second.account}'s at ${other}`;
}

function outcome({ reserve, winner }: LotResult, rows: RevealedRow[]): string[] {
  const tieRank = tieRanks(rows);
  const byTie = rows.filter(isValid).sort((a, b) => compareRanks(tieRank(a), tieRank(b)));
  const [best, ...rest] = bestFirst(byTie).filter(isValid);
  if (reserve === undefined) {
    return ["The reserve could not be opened, so the lot cannot be sold."];
  }
  if (best === undefined) {
    return ["There was no valid bid."];
  }
  const highest = `The highest valid bid was ${best.account}'s ${money(best.amount)}`;
  if (best.amount < reserve) {
    return [`${highest}, which is ${money(reserve - best.amount)} below the reserve.`];
  }
  const margin = best.amount === reserve ? "exactly" : `${money(best.amount - reserve)} above`;
  const [second] = rest;
  const tied = rest.filter((row) => row.amount === best.amount).length;
  const won = `${highest}, which is ${margin} the reserve.`;
  if (second === undefined) {
    return [won, "It was the only valid bid."];
  }
  if (tied === 0) {
    return [won, `The next was ${second.account}'s ${money(second.amount)}.`];
  }
  const rule = `It tied with ${count(tied, "other bid")}, and a tie goes to the earliest acknowledgment.`;
  return [won, `${rule} ${order(best, winner?.rank ?? best.rank, second, tieRank(second))}.`];
}

function clearing(
  { askedMw, soldMw, price }: NonNullable<LotResult["cleared"]>,
  rows: RevealedRow[],
  offer: Offer,
): string[] {
  if (askedMw === 0n) {
    return ["There was no valid bid at or above the reserve."];
  }
  const demand = `Valid bids at or above the reserve asked for ${number(Number(askedMw))} MW, and ${number(offer.mw)} MW were on offer.`;
  if (askedMw <= offer.mw) {
    return [demand, "All of them were filled, so the price is the reserve."];
  }
  if (offer.mw === 0) {
    return [demand];
  }
  if (price === undefined) {
    return [demand, "The accounts with the highest bid would each have got less than 1 MW."];
  }
  const margin = rows.flatMap((row) => (isValid(row) && row.amount === price && row.megawatts) || []);
  const asked = margin.reduce((mw, { quantity }) => mw + quantity, 0);
  const filled = margin.reduce((mw, bid) => mw + bid.filled, 0);
  const rule = offer.ties === "equal" ? "in equal parts for each account" : "in order of acknowledgment";
  const reasons = [
    demand,
    `${money(price)} is the highest price at which the demand covers the offer, and every winner pays it.`,
  ];
  if (filled < asked) {
    reasons.push(
      `Bids at that price asked for ${number(asked)} MW and got ${number(filled)} MW${margin.length > 1 ? `, ${rule}` : ""}.`,
    );
  }
  if (soldMw < offer.mw) {
    reasons.push(`The parts are rounded down to whole MW, which left ${number(offer.mw - soldMw)} MW unsold.`);
  }
  return reasons;
}

/** `rows` is the lot's revealed set, in rank order. A divisible lot needs its `offer`. */
export function whyItEnded(result: LotResult, rows: RevealedRow[], offer?: Offer): string[] {
  const { withdrawn, reserve, cleared, winner } = result;
  if (withdrawn) {
    return [WITHDRAWN];
  }
  const price = cleared?.price ?? winner?.amount;
  const toBeat = price ?? reserve;
  const copies = repeated(rows);
  const exclusions = EXCLUSIONS.flatMap(([status, why]) => {
    const out = rows.filter((row) => row.status === status && !copies.has(row.slot));
    const higher = out.filter(({ amount }) => amount !== undefined && toBeat !== undefined && amount > toBeat).length;
    const remark =
      higher > 0
        ? ` Among them, ${count(higher, "bid")} exceeded the ${price === undefined ? "reserve" : "price"}.`
        : "";
    return out.length > 0 ? [`${count(out.length, "bid")} did not count: ${why}.${remark}`] : [];
  });
  const reasons = cleared && offer && reserve !== undefined ? clearing(cleared, rows, offer) : outcome(result, rows);
  return [...reasons, ...exclusions];
}

/** The names of the validators that are not among `voting`. */
export function silent(cluster: Cluster, voting: number[]): string[] {
  return cluster.members.filter((_, at) => !voting.includes(at + 1)).map((member) => member.name);
}

export function shortOfQuorum(cluster: Cluster, { shards }: Pulse): Status | undefined {
  return shards.find((status) => status !== undefined && status.voting.length < cluster.quorum);
}

/** Whether the others may have gone on without this validator, which it cannot tell from their being down. */
export const isCutOff = (cluster: Cluster, { shards }: Pulse) => shards[0].voting.length < cluster.quorum;

/** What an auction that is past its close, and has no result, is waiting for. */
export function whatIsMissing(cluster: Cluster, auction: AuctionInfo, pulse: Pulse): string {
  const short = shortOfQuorum(cluster, pulse);
  const viewer = serverOf(cluster, pulse) ? "validator" : "machine";
  if (short) {
    const where = cluster.shards > 1 ? ` in shard ${short.shard}` : "";
    return (
      `Opening takes ${cluster.quorum} validators, and this ${viewer} hears ${short.voting.length}${where}. ` +
      `It needs ${cluster.quorum - short.voting.length} more of: ${silent(cluster, short.voting).join(", ")}. ` +
      `If they are down, no bid can be read, and deposits stay held. If only this ${viewer} is cut off, see another's board.`
    );
  }
  if (auction.stage === "open") {
    const ahead = pulse.auctions?.find(({ stage }) => stage === "closed" || stage === "unlocked");
    return ahead
      ? `Auctions open one at a time, and ${ahead.name} is still being opened.`
      : `This ${viewer} has yet to see the close recorded, which takes ${cluster.quorum} and fixes the set of bids.`;
  }
  return auction.stage === "closed"
    ? `The close is recorded. ${cluster.quorum} validators' shares of every bid are being gathered.`
    : "The bids are unlocked, and the result is being tallied and signed.";
}

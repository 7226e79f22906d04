/** What a lot's rows show of their lines. A row's `replaces` names the entry below it, or its first one before version 4. */
import type { Rank, RevealedRow } from "../client/index.ts";
import { compareRanks } from "../client/verify.ts";

/** Labels, by slot, for the rows whose status says too little: it does not tell a replaced bid from a withdrawn one. */
export function lineLabels(rows: RevealedRow[]): Map<string, string> {
  const bids = rows.filter(({ status }) => status !== "applied" && status !== "void");
  const underBid = new Set(bids.flatMap(({ account, replaces }) => (replaces ? [`${account} ${replaces}`] : [])));
  const standing = new Set(
    bids
      .filter(({ status }) => status !== "withdrawn")
      .flatMap(({ account, slot, replaces }) => [`${account} ${slot}`, `${account} ${replaces ?? slot}`]),
  );
  const copies = repeated(rows);
  const labels = new Map<string, string>();
  for (const { account, slot, replaces, status } of rows) {
    // Only before version 4 could the entry that a row names stand, or be named by a standing bid as well.
    const besideStanding = standing.has(`${account} ${replaces}`);
    if (status === "withdrawn" && (underBid.has(`${account} ${slot}`) || besideStanding)) {
      labels.set(slot, copies.has(slot) ? "Sent again" : "Replaced");
    } else if (status === "applied" && besideStanding) {
      labels.set(slot, "Affirmation");
    }
  }
  return labels;
}

/** The slots of the rows that the next bid on their line repeats, as every book does with its unchanged rows. */
export function repeated(rows: RevealedRow[]): Set<string> {
  const words = (slot: string | undefined, { account, amount, megawatts, deposit }: RevealedRow) =>
    `${slot} ${account} ${amount} ${megawatts?.quantity} ${deposit}`;
  const repeats = new Set(rows.filter(({ amount }) => amount !== undefined).map((row) => words(row.replaces, row)));
  return new Set(
    rows.filter((row) => row.status === "withdrawn" && repeats.has(words(row.slot, row))).map(({ slot }) => slot),
  );
}

/** Gives a bid's rank in a tie: the earliest in the unbroken run, down its line, with its amount and deposit. */
export function tieRanks(rows: RevealedRow[]): (bid: RevealedRow) => Rank {
  const bySlot = new Map<string | undefined, RevealedRow>(rows.map((row) => [row.slot, row]));
  const rankOf = (bid: RevealedRow) => {
    let { rank } = bid;
    let below = bySlot.get(bid.replaces);
    while (below && below.amount === bid.amount && below.deposit === bid.deposit) {
      rank = compareRanks(below.rank, rank) < 0 ? below.rank : rank;
      below = bySlot.get(below.replaces);
    }
    return rank;
  };
  const ranks = new Map(rows.filter(({ standing }) => standing === "funded").map((bid) => [bid, rankOf(bid)]));
  return (bid) => ranks.get(bid) ?? bid.rank;
}

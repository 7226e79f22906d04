/** What a trader may conclude about its lines, given that some entries may never count and some have yet to come. */
import type { Entry, Header } from "./entry.ts";
import { isLater, topFirst } from "./history.ts";
import { type LineValue, lineId } from "./lines.ts";
import type { Rank } from "./records.ts";

/** One of the account's entries. It has a rank if it has a receipt, or if its set's commit has one. */
export type OwnEntry = Entry &
  Header & { amountCents: bigint | undefined; megawatts: number | undefined; rank: Rank | undefined };

/**
 * A line is `unconfirmed` while its last word has no receipt. That word may never count, and `place` gets it one. So it is while a
 * set that may change the line lacks its commit. An `invalid` bid cannot win: its deposit does not cover it, or its content does not suit its lot.
 */
export interface OwnLine extends LineValue<OwnEntry> {
  state: "stands" | "unfunded" | "invalid" | "withdrawn" | "unconfirmed" | "lot_withdrawn" | "cancelled";
}

function stateOf({ top, sweptBy, unfunded }: LineValue<OwnEntry>): OwnLine["state"] {
  if (sweptBy.some(({ rank }) => rank) || (top.withdrawal && top.rank)) {
    return "withdrawn";
  }
  if (!top.rank || sweptBy.length > 0) {
    return "unconfirmed";
  }

  return unfunded ? "unfunded" : "stands";
}

/**
 * Only its commit shows whether a set is a book, so until then it puts every earlier bid in doubt.
 *
 * @param placed the entries that the values were made of
 * @param staged the members of sets that are not whole
 */
export function withStates(values: LineValue<OwnEntry>[], placed: OwnEntry[], staged: OwnEntry[]): OwnLine[] {
  const books = placed.filter(({ sweeps, withdrawal, rank }) => sweeps && !withdrawal && rank);
  const pending = staged.filter((member) => !books.some((book) => isLater(book, member))).sort(topFirst);
  const bids = new Map(
    pending
      .filter(({ withdrawal }) => !withdrawal)
      .reverse()
      .map((bid) => [lineId(bid), bid]),
  );
  const lines = values.map((value): OwnLine => {
    const state = stateOf(value);
    const rival = state === "withdrawn" ? bids.get(lineId(value.top)) : pending[0];
    const mayChange = rival && [value.top, ...value.sweptBy].every((word) => !word.rank || isLater(rival, word));
    return { ...value, state: mayChange ? "unconfirmed" : state };
  });
  const known = new Set(values.map(({ top }) => lineId(top)));
  const fresh = [...bids.values()]
    .filter((bid) => !known.has(lineId(bid)))
    .map((top): OwnLine => ({ top, earlier: [], sweptBy: [], tie: top, unfunded: false, state: "unconfirmed" }));
  return [...lines, ...fresh];
}

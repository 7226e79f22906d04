/** What the instructions that the table does not show yet mean for the next one. The library's plans leave them out. */
import type { Form, OwnBid, Row } from "./api.ts";
import type { Sent } from "./instructions.ts";

/** Those of one lot's bids that the row of a change may name. */
export function namedBy({ lot, line, reference, unreferenced }: Row, onLot: OwnBid[]): OwnBid[] {
  const bids = onLot.filter((bid) => bid.lot === lot || lot === "");
  if (line || reference) {
    return bids.filter((bid) => (line ? bid.line === line : bid.reference === reference));
  }
  const unnamed = bids.filter((bid) => unreferenced && !bid.reference);
  return unnamed.length > 0 ? unnamed : bids;
}

/**
 * Whether a previewed form may override what an earlier instruction stores, though its preview did not show that. A row that gives a
 * line means what was shown there, and only a replacement or a withdrawal is sure to put no other bid on it.
 */
export const mayFollow = ({ kind, rows }: Form, earlier: Pick<Sent, "kind">) =>
  kind === "book" || earlier.kind === "replace" || earlier.kind === "withdraw" || !rows.some(({ line }) => line);

/** The waiting instruction that gives a single new bid's line another, so that the library is sure to stop it. */
export function inTheWay({ kind, rows }: Form, unsent: Sent[], divisible: Set<string>): Sent | undefined {
  const [row] = rows;
  if (kind !== "place" || !row || rows.length > 1 || row.line) {
    return undefined;
  }
  const lot = row.lot.trim();
  const name = ({ line, reference }: Row) => line || (divisible.has(lot) && reference?.trim()) || "1";
  const onLot = (each: Sent) => each.rows.filter((other) => other.lot.trim() === lot);
  const hasLine = (each: Sent) => onLot(each).some((other) => name(other) === name(row));
  const mayClear = (each: Sent) => each.kind === "book" || (each.kind === "withdraw" && onLot(each).length > 0);
  const last = unsent.findLast((each) => mayClear(each) || (each.kind === "place" && hasLine(each)));
  return last && last.kind !== "withdraw" && hasLine(last) ? last : undefined;
}

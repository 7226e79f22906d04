/** The order in which bids are listed. */
import { cents } from "./api.ts";

/** Keeps each lot's bids together, the dearest first. The lots come in the order in which they first appear. */
export function inCurves<T extends { lot: string }>(bids: T[], amountOf: (bid: T) => string | undefined): T[] {
  const places = new Map([...new Set(bids.map(({ lot }) => lot))].map((lot, at) => [lot, at]));
  return bids
    .map((bid) => ({ bid, place: places.get(bid.lot) ?? 0, price: cents(amountOf(bid) ?? "0") }))
    .sort((one, other) => one.place - other.place || Number(other.price - one.price))
    .map(({ bid }) => bid);
}

/** The lots whose megawatts the exchange has changed since the listing. */
import { count, number } from "../ui/format.ts";
import { Notice } from "../ui/parts.tsx";
import type { Auction } from "./api.ts";
import type { Terms } from "./terms.ts";

const SHOWN = 12;

export function Amended({ auction, terms }: { auction: Auction; terms: Terms }) {
  const amended = auction.changes?.amended ?? [];
  if (amended.length === 0 || terms.lots.length === 0) {
    return null;
  }
  const offers = amended.slice(0, SHOWN).map(({ lot, mw }) => `${terms.lots[lot]} to ${number(mw)} MW`);
  return (
    <Notice tone="wait">
      The exchange has amended {count(amended.length, "lot")}: {offers.join(", ")}
      {amended.length > SHOWN && ", and others that the board shows"}. All bids stand.
    </Notice>
  );
}

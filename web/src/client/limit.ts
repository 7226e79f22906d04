/** Which of an account's bids its funds cover under a credit limit, by the tally's rule. */
import { check } from "./codec.ts";
import type { Word } from "./history.ts";
import type { Listing } from "./records.ts";
import { coverCents, flawOf } from "./terms.ts";

/**
 * The tally drops the cheapest bids until the rest fit, which is the same as taking the dearest until one does not.
 *
 * @param bids those that stand, in the order in which they win ties
 */
export function overLimit<W extends Word>(bids: W[], fundsCents: bigint, listing: Listing): Set<W> {
  const asks = bids.map((bid) => {
    const cents = bid.amountCents;
    check(cents !== undefined, "the exposure is not known, since the key cannot read the amounts of some bids");
    return { bid, cents };
  });
  const byLot = new Map<number, { megawatts: bigint; exposureCents: bigint }>();
  const unfunded = new Set<W>();
  let totalCents = 0n;
  for (const { bid, cents } of asks.sort((a, b) => Number(b.cents - a.cents))) {
    if (flawOf(listing, { ...bid, amountCents: cents })) {
      // A bid whose quantity does not suit its lot is invalid, and costs nothing.
      continue;
    }
    const lot = byLot.get(bid.lot) ?? { megawatts: 0n, exposureCents: 0n };
    byLot.set(bid.lot, lot);
    lot.megawatts += BigInt(bid.megawatts ?? 0);
    const costCents = coverCents(listing, bid.lot, cents, lot.megawatts);
    if (costCents > lot.exposureCents) {
      totalCents += costCents - lot.exposureCents;
      lot.exposureCents = costCents;
    }
    if (totalCents > fundsCents) {
      unfunded.add(bid);
    }
  }
  return unfunded;
}

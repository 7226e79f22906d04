/** What a listing asks of a bid. Validators can check that only after the close. */
import type { Hex } from "./codec.ts";
import type { AuctionInfo, Listing } from "./records.ts";

const MOST_MEGAWATTS = 1_000_000;
/** More than a cluster has open at once. */
const MOST_KNOWN = 64;

/** The listings that this program has verified, the latest last. An auction's id is its listing's hash, so any client's copy will do. */
const known = new Map<Hex, Listing>();

export const knownListing = (auction: Hex) => known.get(auction);

export function noteListing(auction: Hex, listing: Listing): void {
  known.delete(auction);
  known.set(auction, listing);
  for (const oldest of [...known.keys()].slice(0, -MOST_KNOWN)) {
    known.delete(oldest);
  }
}

export const takesDeposits = ({ rules }: Listing) => rules?.collateral !== "limit";

export const isSoldByTheMegawatt = ({ lots }: Listing, lot: number) => lots[lot]?.product?.quantity !== undefined;

/** The listing with what each lot offers after the auction's amendments. It no longer hashes to the auction's id. */
export function asAmended(listing: Listing, { changes }: Pick<AuctionInfo, "changes">): Listing {
  const offered = new Map(changes?.amended.map(({ lot, mw }) => [lot, mw]));
  const lots = listing.lots.map((lot, at) =>
    lot.product && offered.has(at) ? { ...lot, product: { ...lot.product, quantity: offered.get(at) } } : lot,
  );
  return { ...listing, lots };
}

/** The most that so many MW at this price can cost on the lot, or the price itself if the lot is sold whole. */
export function coverCents({ lots }: Listing, lot: number, cents: bigint, megawatts: bigint): bigint {
  const product = lots[lot]?.product;
  return product?.quantity !== undefined ? (cents * megawatts * BigInt(product.minutes) + 59n) / 60n : cents;
}

/** Why the tally will find the bid `unopenable` or `over_deposit`, if it will. */
export function flawOf(
  listing: Listing,
  bid: { lot: number; amountCents: bigint; megawatts?: number | undefined; depositCents: bigint },
): string | undefined {
  const { lot, amountCents, megawatts = 0, depositCents } = bid;
  const name = listing.lots[lot]?.name;
  if (name === undefined) {
    return `the auction has no lot at position ${lot}`;
  }
  if (!isSoldByTheMegawatt(listing, lot) && megawatts !== 0) {
    return `${name} is sold whole, so give no megawatts`;
  }
  if (isSoldByTheMegawatt(listing, lot) && !(megawatts >= 1 && megawatts <= MOST_MEGAWATTS)) {
    return `${name} is sold by the megawatt, so give megawatts from 1 to ${MOST_MEGAWATTS}`;
  }
  return takesDeposits(listing) && coverCents(listing, lot, amountCents, BigInt(megawatts)) > depositCents
    ? `the deposit does not cover what the bid on ${name} could cost`
    : undefined;
}

/** Judges what a quorum has shown of one account's entries, by the rules of their listing. */
import { contentOf } from "./content.ts";
import { commitOf, type Entry, headerOf } from "./entry.ts";
import { cutOff } from "./false-links.ts";
import { allFollowed } from "./following.ts";
import { overLimit } from "./limit.ts";
import { type LineValue, lineValues } from "./lines.ts";
import type { AuctionInfo, Listing } from "./records.ts";
import type { Sealer } from "./sealer.ts";
import type { Own } from "./skipping.ts";
import { type OwnEntry, type OwnLine, withStates } from "./states.ts";
import { flawOf } from "./terms.ts";
import { compareRanks } from "./verify.ts";

export function ownLines(
  read: Own,
  sealer: Sealer,
  info: AuctionInfo,
  listing: Listing,
  fundsCents?: bigint,
): OwnLine[] {
  const { entries, placed, receipts } = read;
  // Also the members of a set that has no commit yet, since that may still come.
  for (const entry of entries.filter((each) => !placed.has(each) || headerOf(each).tiedTo === undefined)) {
    sealer.see(entry);
  }
  const keys = sealer.keysOf(entries);
  const opened = (entry: Entry, proof = entry): OwnEntry => {
    const { amountCents, megawatts } = contentOf(entry, keys.get(entry)) ?? {};
    return { ...entry, ...headerOf(entry), amountCents, megawatts, rank: receipts.get(proof)?.rank };
  };
  const own = allFollowed([...placed].map(([entry, proof]) => opened(entry, proof)));
  for (const change of own.filter(({ tiedTo }) => tiedTo !== undefined)) {
    sealer.see(change);
  }
  const hasMarks = info.edition === "v5";
  const unlimited = (some: OwnEntry[]) => lineValues(some, undefined, hasMarks);
  own.sort((a, b) => (a.rank && b.rank ? compareRanks(a.rank, b.rank) : Number(!a.rank) - Number(!b.rank)));
  if (info.stage === "cancelled") {
    return unlimited(own).map((value) => ({ ...value, state: "cancelled" }));
  }
  const withdrawnLots = new Set(info.withdrawn);
  const isOut = (entry: OwnEntry) => withdrawnLots.has(entry.lot) && !commitOf(entry);
  const live = own.filter((entry) => !isOut(entry));
  const values = fundsCents === undefined ? unlimited(live) : funded(listing, live, fundsCents, hasMarks);
  const staged = entries
    .filter((entry) => !placed.has(entry) && !commitOf(entry))
    .map((entry) => opened(entry))
    .filter((member) => !isOut(member));
  const unsure = cutOff(read, keys);
  const readable = new Set(entries.filter((entry) => keys.get(entry)).map(({ slot }) => slot));
  const standing = ({ amountCents, ...bid }: OwnEntry): OwnLine["state"] => {
    const isInvalid = amountCents === undefined ? readable.has(bid.slot) : flawOf(listing, { ...bid, amountCents });
    return isInvalid ? "invalid" : unsure.has(bid.slot) ? "unconfirmed" : "stands";
  };
  return [
    ...withStates(values, live, staged).map((line) =>
      line.state === "stands" ? { ...line, state: standing(line.top) } : line,
    ),
    ...unlimited(own.filter(isOut)).map((value): OwnLine => ({ ...value, state: "lot_withdrawn" })),
  ];
}

function funded(
  listing: Listing,
  inRankOrder: OwnEntry[],
  fundsCents: bigint,
  hasMarks: boolean,
): LineValue<OwnEntry>[] {
  if (listing.rules?.collateral !== "limit") {
    return lineValues(inRankOrder, fundsCents, hasMarks);
  }

  const values = lineValues(inRankOrder, undefined, hasMarks);
  const topsByTie = new Map(values.filter(({ sweptBy }) => sweptBy.length === 0).map(({ tie, top }) => [tie, top]));
  const bids = inRankOrder.flatMap((entry) => topsByTie.get(entry) ?? []).filter(({ withdrawal }) => !withdrawal);
  const unfunded = overLimit(bids, fundsCents, listing);
  return values.map((value) => ({ ...value, unfunded: unfunded.has(value.top) }));
}

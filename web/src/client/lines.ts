/** What the tally would make of one account's entries in one auction, if these were all of them. */
import type { Hex } from "./codec.ts";
import { type Header, lineDigits } from "./entry.ts";
import { type LineHistory, lotHistory, type Word } from "./history.ts";
import type { AuctionInfo } from "./records.ts";

export interface LineValue<W extends Word> extends LineHistory<W> {
  /** The entry whose rank a bid has in a tie. */
  tie: W;
  /** Whether it is a bid whose deposit does not fit the funds. */
  unfunded: boolean;
}

export const lineId = ({ lot, line }: Pick<Header, "lot" | "line">) => `${lot}/${lineDigits(line)}`;

/** The listings that share this one's lines, oldest first: the cancelled ones whose place it took, and itself. */
export function lineage(all: AuctionInfo[], auction: Hex): Hex[] {
  const upTo = all.slice(0, all.findIndex(({ id }) => id === auction) + 1);
  const namesakes = upTo.filter(({ name }) => name === upTo.at(-1)?.name);
  const held = namesakes.findLastIndex(({ id, stage }) => id !== auction && stage !== "cancelled");
  return namesakes.slice(held + 1).map(({ id }) => id);
}

export type ListedLots = { id: Hex; lots: string[] };

/** Each listing of a lineage that had the last one's lot, with its position there, oldest first. */
export function placesOf(listings: ListedLots[], lot: number): { id: Hex; lot: number }[] {
  const name = listings.at(-1)?.lots[lot] ?? "";
  return listings
    .map(({ id, lots }) => ({ id, lot: lots[lot] === name ? lot : lots.indexOf(name) }))
    .filter((place) => place.lot >= 0);
}

/** The entries down from a bid that have its very price, quantity and deposit. Sealing a price again costs no rank. */
function unbrokenRun<W extends Word>(top: W, earlier: W[]): W[] {
  const isSame = ({ amountCents, megawatts, depositCents }: W) =>
    amountCents !== undefined &&
    amountCents === top.amountCents &&
    megawatts === top.megawatts &&
    depositCents === top.depositCents;
  const end = earlier.findIndex((word) => !isSame(word));
  return [top, ...(end < 0 ? earlier : earlier.slice(0, end))];
}

/**
 * Each line's value, in the rank order of their tops.
 *
 * @param inRankOrder each slot once, with the commits of whole books, and those with no known rank last
 * @param fundsCents without it, every deposit is taken to fit
 * @param hasMarks false for an auction that has no `edition`
 */
export function lineValues<W extends Word>(inRankOrder: W[], fundsCents?: bigint, hasMarks = true): LineValue<W>[] {
  const ranks = new Map(inRankOrder.map((word, rank) => [word, rank]));
  const byRank = (a: W, b: W) => (ranks.get(a) ?? 0) - (ranks.get(b) ?? 0);
  const isCommit = (word: W) => word.sweeps && !word.withdrawal;
  const books = inRankOrder.filter(isCommit);
  const lots = new Map<number, W[]>();
  for (const word of inRankOrder.filter((each) => !isCommit(each))) {
    const onLot = lots.get(word.lot) ?? [];
    lots.set(word.lot, onLot);
    onLot.push(word);
  }
  let takenCents = 0n;
  return [...lots.values()]
    .flatMap((words) => lotHistory(words, books, hasMarks))
    .sort((a, b) => byRank(a.top, b.top))
    .map(({ top, earlier, sweptBy }) => {
      const cents = sweptBy.length > 0 ? 0n : top.depositCents;
      const unfunded = fundsCents !== undefined && takenCents + cents > fundsCents;
      takenCents += unfunded ? 0n : cents;
      return { top, earlier, sweptBy, tie: unbrokenRun(top, earlier).sort(byRank)[0] ?? top, unfunded };
    });
}

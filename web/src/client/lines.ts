/** What the tally would make of one account's entries in one auction, if these were all of them. */
import { type Header, lineDigits } from "./entry.ts";
import { type LineHistory, lotHistory, type Word } from "./history.ts";

export interface LineValue<W extends Word> extends LineHistory<W> {
  /** The entry whose rank a bid has in a tie. */
  tie: W;
  /** Whether it is a bid whose deposit does not fit the funds. */
  unfunded: boolean;
}

export const lineId = ({ lot, line }: Pick<Header, "lot" | "line">) => `${lot}/${lineDigits(line)}`;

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
 * @param hasMarks whether marks end bids, as they do only in an auction whose `edition` is `v5`
 */
export function lineValues<W extends Word>(inRankOrder: W[], fundsCents?: bigint, hasMarks = false): LineValue<W>[] {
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

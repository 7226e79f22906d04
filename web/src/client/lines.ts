/** What the tally would make of one account's entries in one auction, if these were all of them. */
import type { Hex } from "./codec.ts";
import { type Header, lineDigits, NO_TAG } from "./entry.ts";
import type { AuctionInfo } from "./records.ts";

/** What the rules look at. `amountCents` is missing in a withdrawal, and where the key cannot read it. */
export type Word = Pick<Header, "lot" | "line" | "revision" | "withdrawal" | "depositCents"> & {
  slot: Hex;
  amountCents: bigint | undefined;
  megawatts?: number;
} & Partial<Pick<Header, "tag" | "mark" | "sweeps" | "seen" | "successor">>;

export interface LineValue<W extends Word> {
  /** The line's last word, which is a bid or a withdrawal. */
  top: W;
  /** What that has overridden, from the top down. */
  earlier: W[];
  /** The later withdrawals of the whole lot, and commits of books. Any of them ends the bid. */
  sweptBy: W[];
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

const byTag = ({ tag: a = NO_TAG }: Word, { tag: b = NO_TAG }: Word) => Number(a > b) - Number(a < b);

const laterFirst = (a: Word, b: Word) => b.revision - a.revision || byTag(a, b);

/** Negative if `a` overrides `b`: the highest revision does, then the lowest tag, then a withdrawal, and then the lowest slot. */
const topFirst = (a: Word, b: Word) =>
  laterFirst(a, b) || Number(b.withdrawal) - Number(a.withdrawal) || (a.slot < b.slot ? -1 : 1);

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

/** A line from its top down. It starts afresh after a sweep, and lacks the conditional changes that have lapsed. */
function inEffect<W extends Word>(downwards: W[], sweeps: W[]): W[] {
  let upwards: W[] = [];
  let ended = 0;
  let broken = 0;
  for (const word of downwards.toReversed()) {
    const before = upwards.at(-1);
    const sweep = sweeps.find((each) => laterFirst(word, each) < 0);
    if (sweep && (!before || laterFirst(sweep, before) < 0)) {
      upwards = [];
      ended = sweep.revision;
      broken = ended;
    }
    const top = upwards.at(-1);
    const end = top && top.mark !== word.mark ? top.revision : ended;
    if (word.seen === undefined || (word.successor ? broken : end) <= word.seen) {
      const reprices = top && top.mark === word.mark && !top.withdrawal && !word.withdrawal;
      broken = reprices || word.seen !== undefined ? broken : word.revision;
      ended = word.withdrawal ? word.revision : end;
      upwards.push(word);
    }
  }
  return upwards.reverse();
}

/**
 * Each line's value, in the rank order of their tops.
 *
 * @param inRankOrder each slot once, with the commits of whole books, and those with no known rank last
 * @param fundsCents without it, every deposit is taken to fit
 */
export function lineValues<W extends Word>(inRankOrder: W[], fundsCents?: bigint): LineValue<W>[] {
  const ranks = new Map(inRankOrder.map((word, rank) => [word, rank]));
  const byRank = (a: W, b: W) => (ranks.get(a) ?? 0) - (ranks.get(b) ?? 0);
  const lines = new Map<string, [W, ...W[]]>();
  const sweeps = inRankOrder.filter((word) => word.sweeps).sort(laterFirst);
  const isCommit = (word: W) => word.sweeps && !word.withdrawal;
  const over = (word: W) => sweeps.filter((sweep) => isCommit(sweep) || sweep.lot === word.lot);
  for (const word of inRankOrder.filter((each) => !isCommit(each)).sort(topFirst)) {
    const line = lines.get(lineId(word));
    if (line) {
      line.push(word);
    } else {
      lines.set(lineId(word), [word]);
    }
  }
  let takenCents = 0n;
  return [...lines.values()]
    .map((line) => inEffect(line, over(line[0])))
    .filter((line): line is [W, ...W[]] => line.length > 0)
    .sort(([a], [b]) => byRank(a, b))
    .map(([top, ...earlier]) => {
      const sweptBy = over(top).filter((sweep) => top.revision > 0 && laterFirst(sweep, top) < 0);
      const cents = sweptBy.length > 0 ? 0n : top.depositCents;
      const unfunded = fundsCents !== undefined && takenCents + cents > fundsCents;
      takenCents += unfunded ? 0n : cents;
      return { top, earlier, sweptBy, tie: unbrokenRun(top, earlier).sort(byRank)[0] ?? top, unfunded };
    });
}

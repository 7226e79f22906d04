/** One key's entries on one lot, by the rules for lines, sweeps, conditions and marks. Vectors hold it to Java's `LotHistory`. */
import type { Hex } from "./codec.ts";
import { type Header, lineDigits, NO_MARK, NO_TAG } from "./entry.ts";

/** What the rules look at. `amountCents` is missing in a withdrawal, and where the key cannot read it. */
export type Word = Pick<Header, "lot" | "line" | "revision" | "withdrawal" | "depositCents"> & {
  slot: Hex;
  amountCents: bigint | undefined;
  megawatts?: number;
} & Partial<Pick<Header, "tag" | "mark" | "sweeps" | "tiedTo" | "seen" | "successor">>;

export interface LineHistory<W extends Word> {
  /** The line's last word, which is a bid or a withdrawal. */
  top: W;
  /** What that has overridden, from the top down. */
  earlier: W[];
  /** The later withdrawals of the whole lot, commits of books, and entries with its mark. Any of them ends the bid. */
  sweptBy: W[];
}

const byTag = ({ tag: a = NO_TAG }: Word, { tag: b = NO_TAG }: Word) => Number(a > b) - Number(a < b);

const laterFirst = (a: Word, b: Word) => b.revision - a.revision || byTag(a, b);

export const isLater = (a: Word, b: Word) => laterFirst(a, b) < 0;

/** Negative if `a` overrides `b`: the highest revision does, then the lowest tag, then a withdrawal, and then the lowest slot. */
export const topFirst = (a: Word, b: Word) =>
  laterFirst(a, b) || Number(b.withdrawal) - Number(a.withdrawal) || (a.slot < b.slot ? -1 : 1);

const markOf = (word: Word) => word.mark ?? NO_MARK;

/** A line, as far as the words have been taken. */
class Track<W extends Word> {
  /** Its words since something from elsewhere last ended it. */
  upwards: W[] = [];
  /** That, unless the line has had a word since. */
  private end: W | undefined;
  /** Its last word's, which that may have taken from the bid below it. */
  mark = NO_MARK;
  /** The revision at which a bid on it last ended. */
  private ended = 0;
  /** The last at which anything unconditional happened but a new price. */
  broken = 0;

  get top(): W | undefined {
    return this.end ? undefined : this.upwards.at(-1);
  }

  get hasBid(): boolean {
    return this.top?.withdrawal === false;
  }

  /** The last revision at which it is known not to have had a bid with this mark. */
  lacked(mark: Hex): number {
    return this.top && this.mark !== mark ? this.top.revision : this.ended;
  }

  sweep(sweep: W | undefined): this {
    const last = this.end ?? this.top;
    if (sweep && (!last || isLater(sweep, last))) {
      this.endWith(sweep);
    }
    return this;
  }

  endWith(word: W): void {
    this.end = word;
    this.ended = word.revision;
    this.broken = word.seen === undefined ? word.revision : this.broken;
  }

  put(word: W, mark: Hex): void {
    const reprices = this.hasBid && this.mark === mark && !word.withdrawal;
    this.broken = reprices || word.seen !== undefined ? this.broken : word.revision;
    this.ended = word.withdrawal ? word.revision : this.lacked(mark);
    this.upwards = this.end ? [] : this.upwards;
    this.upwards.push(word);
    this.end = undefined;
    this.mark = mark;
  }
}

/**
 * @param words all that count on the lot
 * @param books the commits of the key's whole books
 * @param hasMarks whether a mark names a bid in their auction
 */
export function lotHistory<W extends Word>(words: W[], books: W[], hasMarks: boolean): LineHistory<W>[] {
  const sweeps = [...books, ...words.filter((word) => word.sweeps)].sort(laterFirst);
  const lines = new Map<string, Track<W>>();
  const marks = new Map<Hex, { words: W[]; lines: Set<Track<W>> }>();

  for (const word of words.toSorted(topFirst).reverse()) {
    const sweep = sweeps.find((each) => isLater(word, each));
    const line = (lines.get(lineDigits(word.line)) ?? new Track<W>()).sweep(sweep);
    lines.set(lineDigits(word.line), line);
    const isNamed = hasMarks && markOf(word) !== NO_MARK;
    const isByMark = isNamed && word.withdrawal && word.seen !== undefined;
    const findsItsBid = line.hasBid && line.mark === markOf(word);
    if (word.seen !== undefined && !isByMark) {
      const lastOfMark = marks.get(markOf(word))?.words.at(-1)?.revision ?? 0;
      const changed = isNamed && findsItsBid ? 0 : Math.max(lastOfMark, line.lacked(markOf(word)));
      if ((word.successor ? line.broken : changed) > word.seen) {
        continue;
      }
    }

    const isInABook = books.some((book) => laterFirst(book, word) === 0);
    const inherits = hasMarks && !isNamed && line.hasBid && !word.withdrawal && word.seen === undefined && !isInABook;
    const mark = inherits ? line.mark : markOf(word);
    if (!isByMark || findsItsBid || !line.hasBid) {
      line.put(word, mark);
    }
    if (hasMarks && mark !== NO_MARK && word.revision > 0) {
      const uses = marks.get(mark) ?? { words: [], lines: new Set() };
      marks.set(mark, uses);
      for (const other of isNamed && !isInABook ? uses.lines : []) {
        if (!other.sweep(sweep).hasBid || other.mark !== mark) {
          uses.lines.delete(other);
        } else if (isLater(word, other.top as W)) {
          other.endWith(word);
        }
      }
      uses.words.push(word);
      uses.lines.add(line);
    }
  }

  return [...lines.values()].flatMap(({ upwards, mark }) => {
    const [top, ...earlier] = upwards.toReversed();
    const namesakes = top?.withdrawal ? [] : (marks.get(mark)?.words ?? []).filter((word) => word.mark === mark);
    const sweptBy = [...new Set([...sweeps, ...namesakes])].filter((end) => top?.revision && isLater(end, top));
    return top ? [{ top, earlier, sweptBy }] : [];
  });
}

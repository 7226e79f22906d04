/** The line on which each tied change of one key on one lot acts. Vectors hold it to Java's `Following`. */
import { type Line, lineDigits, lineOf, NO_MARK, NO_TAG } from "./entry.ts";
import { isLater, topFirst, type Word } from "./history.ts";

/** One book, and what came after it until the next. */
class Era {
  /** By line, as are the bids. */
  rows = new Map<string, Word>();
  bids = new Map<string, Word>();
  /** Each line's last bid that is not tied. */
  untied = new Map<string, Word>();
  /** By a change's name for its bid. */
  found = new Map<string, Line>();
  taken = new Set<string>();
}

const isNamed = ({ mark = NO_MARK }: Word) => !mark.startsWith("000000");

/** Of most marks the tally keeps only the first half. */
const labelOf = ({ mark = NO_MARK }: Word) => mark.slice(0, 8);

const ownLine = (change: Word, seen: number) =>
  lineOf((BigInt(`0x${lineDigits(change.line)}`) ^ (BigInt(seen) << 64n)).toString(16).padStart(32, "0"));

const asksTheSame = (a: Word, b: Word | undefined) =>
  a.amountCents !== undefined && a.amountCents === b?.amountCents && (a.megawatts ?? 0) === (b.megawatts ?? 0);

const nameOf = (line: Line, revision: number) => `${lineDigits(line)}/${revision}`;

function follow(change: Word, seen: number, bid: Word | undefined, then: Era, now: Era): Line {
  const line = bid?.line ?? change.line;
  const areNamed = (row: Word) => isNamed(row) && isNamed(change);
  const there = now.rows.get(lineDigits(line));
  const isFree = (row: Word) => !now.taken.has(lineDigits(row.line));
  const rows = [...now.rows].sort(([a], [b]) => (a < b ? -1 : 1)).map(([, row]) => row);
  const like =
    rows.find((row) => isFree(row) && areNamed(row) && row.mark === change.mark) ??
    [...(there ? [there] : []), ...rows].find((row) => isFree(row) && !areNamed(row) && asksTheSame(row, bid));
  if (like) {
    now.found.set(nameOf(change.line, seen), like.line);
    now.taken.add(lineDigits(like.line));
    return like.line;
  }
  const isAnothers =
    there &&
    (areNamed(there)
      ? there.mark !== change.mark
      : [...then.bids].some(
          ([digits, old]) =>
            digits !== lineDigits(line) &&
            (asksTheSame(there, old) || (isNamed(there) && labelOf(there) === labelOf(old))),
        ));
  return isAnothers ? ownLine(change, seen) : line;
}

/**
 * The same words in their order, each with the line on which it acts.
 *
 * @param words all that count on the lot
 * @param wholeBooks the commits of the key's whole books
 */
function followed<W extends Word>(words: W[], wholeBooks: W[]): W[] {
  const books = [...wholeBooks, ...words.filter(({ sweeps, tag = NO_TAG }) => sweeps && tag !== NO_TAG)].sort(topFirst);
  const eras = new Map<Word | undefined, Era>();
  const era = (book: Word | undefined) => eras.get(book) ?? (eras.set(book, new Era()).get(book) as Era);
  const placed = new Map<string, W>();
  const moved = new Map<W, W>();

  for (const word of words.toSorted(topFirst).reverse()) {
    const book = books.find((each) => !isLater(each, word));
    const now = era(book);
    const { tiedTo } = word;
    let { line } = word;
    if (tiedTo !== undefined) {
      const name = nameOf(line, tiedTo);
      line = placed.get(name)?.line ?? line;
      if (book && book.revision > tiedTo) {
        const then = era(books.find(({ revision }) => revision <= tiedTo));
        line = now.found.get(name) ?? follow(word, tiedTo, placed.get(name), then, now);
      }
      const last = line === word.line ? undefined : now.untied.get(lineDigits(line));
      if (last && isNamed(last) && isNamed(word) && labelOf(last) !== labelOf(word)) {
        line = ownLine(word, tiedTo);
      }
    }
    const acting = line === word.line ? word : { ...word, line };
    const isInTheBook = book !== undefined && !isLater(word, book);
    moved.set(word, acting);
    if (word.sweeps && !isInTheBook) {
      now.bids.clear();
    } else if (word.withdrawal) {
      now.bids.delete(lineDigits(line));
    } else {
      now.bids.set(lineDigits(line), word);
      placed.set(nameOf(word.line, word.revision), acting);
      if (isInTheBook) {
        now.rows.set(lineDigits(line), word);
      }
      if (tiedTo === undefined) {
        now.untied.set(lineDigits(line), word);
      }
    }
  }
  return words.map((word) => moved.get(word) ?? word);
}

/** The same for all of a key's words, with the commits of its whole books. */
export function allFollowed<W extends Word>(words: W[]): W[] {
  const isCommit = (word: W) => word.sweeps && !word.withdrawal;
  const books = words.filter(isCommit);
  const moved = new Map<W, W | undefined>();
  for (const lot of new Set(words.filter(({ tiedTo }) => tiedTo !== undefined).map((word) => word.lot))) {
    const onLot = words.filter((word) => word.lot === lot && !isCommit(word));
    for (const [at, word] of followed(onLot, books).entries()) {
      moved.set(onLot[at] as W, word);
    }
  }
  return words.map((word) => moved.get(word) ?? word);
}

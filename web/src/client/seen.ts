import type { Unchecked } from "./clock.ts";
import type { Hex } from "./codec.ts";
import { type Header, type Line, NO_MARK } from "./entry.ts";
import { lineId } from "./lines.ts";

/** One of the account's lines. */
export interface At {
  lot: number;
  line: Line;
}

type Word = At & Pick<Header, "revision" | "sweeps" | "mark" | "withdrawal">;

/** What one sealer has sealed or been shown. It dates the next entry above these, and may refuse one for them, but never alters it. */
export class Seen {
  /** The word with the highest revision on each line, and with each mark. */
  private readonly lasts = new Map<string, Word>();
  private readonly marked = new Map<Hex, Word>();
  /** The highest revision on each lot, and of its withdrawals as a whole. */
  private readonly lots = new Map<number, number>();
  private readonly sweeps = new Map<number, number>();
  private highest = 0;
  private book = 0;

  note({ lot, line, revision, sweeps, mark, withdrawal }: Word): void {
    const word = { lot, line, revision, mark, withdrawal };
    if (revision >= (this.lasts.get(lineId(word))?.revision ?? 0)) {
      this.lasts.set(lineId(word), word);
    }
    if (mark !== NO_MARK && revision >= (this.marked.get(mark)?.revision ?? 0)) {
      this.marked.set(mark, word);
    }
    for (const byLot of sweeps ? [this.lots, this.sweeps] : [this.lots]) {
      byLot.set(lot, Math.max(revision, byLot.get(lot) ?? 0));
    }
    this.highest = Math.max(revision, this.highest);
  }

  noteBook(revision: number): void {
    this.book = Math.max(revision, this.book);
  }

  /** The highest revision that a word on the line must override. */
  onLine(at: At): number {
    return Math.max(this.lasts.get(lineId(at))?.revision ?? 0, this.sweptAt(at.lot));
  }

  onLot(lot: number): number {
    return Math.max(this.lots.get(lot) ?? 0, this.book);
  }

  get anywhere(): number {
    return Math.max(this.highest, this.book);
  }

  bidOn(at: At): Word | undefined {
    const last = this.lasts.get(lineId(at));
    const isSwept = last && last.revision > 0 && last.revision < this.sweptAt(at.lot);
    return last?.withdrawal || isSwept ? undefined : last;
  }

  bidWith(mark: Hex): Word | undefined {
    const last = this.marked.get(mark);
    return last && this.bidOn(last)?.mark === mark ? last : undefined;
  }

  copy(): Seen {
    return Object.assign(new Seen(), structuredClone({ ...this }));
  }

  private sweptAt(lot: number): number {
    return Math.max(this.sweeps.get(lot) ?? 0, this.book);
  }
}

type Note = (seen: Seen) => void;

/** A `Seen` that forgets the entries whose dates prove false. Those are never sent, and nothing must be dated above them. */
export class Sightings {
  private readonly sure = new Seen();
  private all = new Seen();
  private doubts: { note: Note; unchecked: Unchecked }[] = [];

  constructor(private readonly verdict: (unchecked: Unchecked) => boolean | undefined) {}

  add(note: Note, unchecked: Unchecked | undefined): void {
    note(this.all);
    if (unchecked) {
      this.doubts.push({ note, unchecked });
    } else {
      note(this.sure);
    }
  }

  get seen(): Seen {
    const [oldest] = this.doubts;
    if (oldest && this.verdict(oldest.unchecked) !== undefined) {
      const kept = this.doubts.filter(({ unchecked }) => this.verdict(unchecked) !== false);
      if (kept.length < this.doubts.length) {
        this.all = this.sure.copy();
      }
      this.doubts = [];
      for (const { note, unchecked } of kept) {
        this.add(note, this.verdict(unchecked) ? undefined : unchecked);
      }
    }
    return this.all;
  }
}

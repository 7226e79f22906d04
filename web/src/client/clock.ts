/** A stopwatch stands still in sleep. The wall clock then moves against it, as it also does when it is set. */
const STEP_MS = 100;
const FRESH_MS = 60_000;
/** A stopwatch that is left alone gains less than this part. */
const DRIFT = 1e-4;
/** A time service slews the stopwatch with the wall clock, by up to this part of its count. */
const SLEW = 1 / 9;
/** An entry is not sent if the stopwatch may have moved its date by more. */
const ASTRAY_MS = 1_000;
/** An answer that took longer may have lain unread for long enough to misdate a change. */
const SLOW_MS = 500;

/** The stopwatch that the machine's processes share, when this one's own began. */
const STARTED_MS =
  typeof globalThis.process?.hrtime === "function"
    ? Number(process.hrtime.bigint()) / 1e6 - performance.now()
    : performance.timeOrigin;

/** What an old reading made of the validators' time, at one moment of the machine's stopwatch. */
export interface Unchecked {
  machineMs: number;
  leastMs: number;
  mostMs: number;
}

/** One validator's time, and this machine's stopwatch when it arrived. */
export interface Sample {
  clockMs: number;
  stopwatchMs: number;
}

export const sampleOf = (clockNs: bigint): Sample => ({
  clockMs: Number(clockNs / 1_000_000n),
  stopwatchMs: performance.now(),
});

/** How far this machine's wall clock is from its stopwatch. That stays the same while both run. */
const gapMs = () => Date.now() - performance.now();

/** How far the validators' time was ahead of the stopwatch: most likely, at least and at most. */
interface Reading {
  aheadMs: number;
  leastMs: number;
  mostMs: number;
  gapMs: number;
  beganMs: number;
}

/** The validators' time, carried forward by this machine's stopwatch. This machine's own time plays no part. */
export class Clock {
  private last: Reading | undefined;
  private renewal: Promise<void> | undefined;
  private readonly verdicts = new WeakMap<Unchecked, boolean>();

  /** @param ask gives a quorum's clocks */
  constructor(
    private readonly overlap: number,
    private readonly ask: () => Promise<Sample[]>,
  ) {}

  /**
   * The latest time known to have passed. It throws if the machine may have slept since the last reading, because a change
   * would then be dated too early and could lose to an older one. It renews an old reading in the background.
   */
  passedMs(): number {
    const last = this.running();
    if (!(last && performance.now() - last.beganMs < FRESH_MS)) {
      this.renew().catch(() => undefined);
    }
    if (!last) {
      throw new Error("this machine has slept or its clock was set, so await client.clock() and seal again");
    }
    return performance.now() + last.aheadMs;
  }

  /** How the time that `passedMs` gives now came about, unless its reading is too recent to need a check. */
  unchecked(): Unchecked | undefined {
    const { last } = this;
    const nowMs = performance.now();
    if (!last || last.aheadMs - last.leastMs + SLEW * (nowMs - last.beganMs) <= ASTRAY_MS) {
      return undefined;
    }
    return { machineMs: STARTED_MS + nowMs, leastMs: nowMs + last.aheadMs, mostMs: nowMs + last.mostMs };
  }

  /** Whether a later reading bears that time out. It throws if no quorum gives one. */
  async bearsOut(unchecked: Unchecked): Promise<boolean> {
    const askedMs = performance.now();
    while (this.verdict(unchecked, askedMs) === undefined) {
      await this.renew();
    }
    return this.verdict(unchecked) === true;
  }

  /** The same without asking. It is undefined until there is such a reading, and then never changes. */
  verdict(unchecked: Unchecked, askedMs = performance.now()): boolean | undefined {
    const { machineMs, leastMs, mostMs } = unchecked;
    const { last } = this;
    const thenMs = machineMs - STARTED_MS;
    if (!this.verdicts.has(unchecked) && last && last.beganMs >= Math.min(thenMs, askedMs) - STEP_MS) {
      const strayMs = Math.max(leastMs - thenMs - last.mostMs, thenMs + last.leastMs - mostMs);
      this.verdicts.set(unchecked, strayMs <= ASTRAY_MS);
    }
    return this.verdicts.get(unchecked);
  }

  /** The time for polls, where this machine's time will do until there is a reading. */
  guessMs(): number {
    return Date.now() + (this.last ? this.last.aheadMs - this.last.gapMs : 0);
  }

  /** A slow reading with none before it is taken once more. */
  async read(): Promise<void> {
    const isFirst = !this.running();
    const beganMs = performance.now();
    await this.readWith(this.ask);
    if (isFirst && performance.now() - beganMs > SLOW_MS) {
      await this.readWith(this.ask);
    }
  }

  /** Takes the time from a quorum's answers. Liars cannot move the (2q - n)th highest outside the honest clocks. */
  async readWith<T extends Sample>(ask: () => Promise<T[]>): Promise<T[]> {
    return (await this.readFrom(ask, (samples) => samples)) as T[];
  }

  /** The same from an answer that has a quorum's clocks, if there is one. */
  async readFrom<T>(ask: () => Promise<T | undefined>, samplesOf: (answer: T) => Sample[]): Promise<T | undefined> {
    const began = { gapMs: gapMs(), beganMs: performance.now() };
    const answer = await ask();
    if (answer === undefined) {
      return undefined;
    }
    const aheadMs = samplesOf(answer)
      .map(({ clockMs, stopwatchMs }) => clockMs - stopwatchMs)
      .sort((a, b) => b - a);
    const readMs = aheadMs[this.overlap - 1] as number;
    // Answers that were handled late make the time seem early, by up to the wait. Within that, an earlier reading still holds.
    const { last } = this;
    const keptMs = last ? last.aheadMs - DRIFT * (performance.now() - last.beganMs) : readMs;
    const mostMs = readMs + performance.now() - began.beganMs;
    this.last = { ...began, aheadMs: Math.max(readMs, Math.min(keptMs, mostMs)), leastMs: readMs, mostMs };
    return answer;
  }

  private renew(): Promise<void> {
    this.renewal ??= this.read().finally(() => {
      this.renewal = undefined;
    });
    return this.renewal;
  }

  /** The last reading, if the stopwatch has run since. */
  private running() {
    return this.last && Math.abs(gapMs() - this.last.gapMs) < STEP_MS ? this.last : undefined;
  }
}

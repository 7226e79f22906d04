/**
 * Finds out that a connection has died with no word to either end, as Java's `SilenceWatch` does. When an answer is late it
 * pings, when the pong is late it dials the same validator, and only a new connection that opens first replaces the old one.
 */
import { setTimeout as sleep } from "node:timers/promises";

const LOOK_MS = 100;
/** For an answer, and then for a pong. */
const PATIENCE_MS = 500;
/** The wait for a connection that has worked since it was asked. It bounds the pings in an overload. */
const BETWEEN_PINGS_MS = 1_250;
/** A validator that was paused answers on both connections at about the same time. */
const HEAD_START_MS = 200;
const RETRY_MS = 1_000;
/** A ping would wait behind a longer body, so one goes ahead of it. */
const SHORT_BODY_BYTES = 1_024;
/** What a line of 256 kbit/s sends. */
const BYTES_PER_MS = 32;
const MEMORY_MS = 5_000;
const FIRST_GAP_MS = 200;
const LONGEST_GAP_MS = 1_000;
const FREE_MS = 2_000;

/** A request that has no answer yet. A long poll lets the validator wait `holdMs` for news. */
export interface Wait {
  askedMs: number;
  holdMs: number;
  bodyBytes: number;
}

export interface Watched {
  /** Counted below TLS, where one record can take seconds on a slow line. */
  bytesRead(): number;
  ping(): void;
  /** Opens a second connection to the same validator. */
  dialRival(): Promise<{ takeOver(): void; close(): void }>;
}

/** What all of a program's connections share: one line, and one router. */
export class Uplink {
  /** When honest replies last filled the line, so that a silent connection may only be starved. */
  fullMs = -Infinity;
  /** When a connection was last found dead. They tend to die together. */
  deathMs = -Infinity;
  /** The bodies of the unanswered requests. */
  bytesOnTheirWay = 0;
  private nextTurnMs = -Infinity;
  private gapMs = FIRST_GAP_MS;

  /** When all are silent the cluster may be overloaded, so handshakes go ever further apart until one shows a death. */
  mayDial(nowMs: number): boolean {
    if (nowMs - this.fullMs < 2 * PATIENCE_MS) {
      return false;
    }
    if (nowMs < this.nextTurnMs) {
      return nowMs - this.deathMs < FREE_MS;
    }
    this.gapMs = nowMs - this.nextTurnMs > MEMORY_MS ? FIRST_GAP_MS : Math.min(2 * this.gapMs, LONGEST_GAP_MS);
    this.nextTurnMs = nowMs + this.gapMs;
    return true;
  }
}

export class SilenceWatch {
  private readonly waits = new Set<Wait>();
  private timer: ReturnType<typeof setInterval> | undefined;
  private bytesRead = 0;
  private heardMs = performance.now();
  private pingedMs: number | undefined;
  private dialling = false;
  /** How long a pong has lately taken, or was awaited in vain on the connection before this one. */
  private lag = { ms: 0, atMs: 0 };

  constructor(
    private readonly uplink: Uplink,
    private readonly connection: Watched,
  ) {}

  /** The other may only have been slow. Each replacement doubles the patience, so that a long transfer ends at last. */
  succeed(replaced: SilenceWatch): void {
    this.lag = { ms: replaced.pongPatienceMs, atMs: performance.now() };
  }

  /** Returns what to call when the request has ended. */
  begin(wait: Wait): () => void {
    if (this.waits.size === 0) {
      this.listen(wait.askedMs - 1);
      this.lag.ms = wait.askedMs - this.lag.atMs > MEMORY_MS ? 0 : this.lag.ms;
      this.timer = setInterval(() => this.look(), LOOK_MS).unref();
      if (wait.bodyBytes > SHORT_BODY_BYTES) {
        this.ping(wait.askedMs);
      }
    }
    this.waits.add(wait);
    this.uplink.bytesOnTheirWay += wait.bodyBytes;
    return () => {
      this.listen(performance.now());
      this.waits.delete(wait);
      this.uplink.bytesOnTheirWay -= wait.bodyBytes;
      if (this.waits.size === 0) {
        clearInterval(this.timer);
        this.pingedMs = undefined;
      }
    };
  }

  private get pongPatienceMs(): number {
    return Math.max(PATIENCE_MS, 2 * this.lag.ms);
  }

  private listen(nowMs: number): void {
    const bytesRead = this.connection.bytesRead();
    if (bytesRead > this.bytesRead) {
      this.bytesRead = bytesRead;
      this.heardMs = nowMs;
      if (this.pingedMs !== undefined) {
        this.lag = { ms: Math.max(this.lag.ms, nowMs - this.pingedMs), atMs: nowMs };
      }
      this.pingedMs = undefined;
    }
  }

  private look(): void {
    const nowMs = performance.now();
    this.listen(nowMs);
    const waits = [...this.waits];
    const { pingedMs } = this;
    if (pingedMs === undefined) {
      if (this.uplink.deathMs - this.heardMs > PATIENCE_MS || waits.some((wait) => this.isLate(wait, nowMs))) {
        this.ping(nowMs);
      }
      return;
    }
    const isBehind = waits.some(({ bodyBytes, askedMs }) => bodyBytes > SHORT_BODY_BYTES && askedMs < pingedMs);
    const sendingMs = isBehind ? this.uplink.bytesOnTheirWay / BYTES_PER_MS : 0;
    if (!this.dialling && nowMs >= pingedMs + this.pongPatienceMs + sendingMs && this.uplink.mayDial(nowMs)) {
      void this.race(pingedMs);
    }
  }

  private ping(nowMs: number): void {
    this.pingedMs = nowMs;
    this.connection.ping();
  }

  private isLate({ askedMs, holdMs }: Wait, nowMs: number): boolean {
    const hasWorked = this.heardMs >= askedMs;
    return nowMs >= askedMs + holdMs + PATIENCE_MS && (!hasWorked || nowMs >= this.heardMs + BETWEEN_PINGS_MS);
  }

  private async race(pingedMs: number): Promise<void> {
    this.dialling = true;
    const rival = await this.connection.dialRival().catch(() => undefined);
    await sleep(rival ? HEAD_START_MS : RETRY_MS, undefined, { ref: false });
    this.dialling = false;
    this.listen(performance.now());
    if (rival && this.pingedMs === pingedMs) {
      this.uplink.deathMs = performance.now();
      rival.takeOver();
    } else {
      rival?.close();
    }
  }
}

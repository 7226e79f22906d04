import type { Cluster } from "./cluster.ts";
import type { Entry } from "./entry.ts";
import type { Reason } from "./records.ts";
import type { Rota } from "./rota.ts";
import { untaken } from "./sealer.ts";
import { type Fate, Lost, Unsent, type Validator } from "./validator.ts";

const UNKNOWN: Fate<Reason> = { type: "unknown" };
const ABOUT_VALIDATOR: Reason[] = ["busy", "no_quorum", "not_ready"];
/** After these the entry can never count, whoever has a copy. The other reasons can pass, as when the account is credited. */
const FINAL: Reason[] = [
  "unknown_lot",
  "lot_withdrawn",
  "wrong_shard",
  "bad_signature",
  "closed",
  "cancelled",
  "outdated_entry",
  "old_auction",
  "key_revoked",
  "account_suspended",
];

/** A calm validator's receipts take less. */
const LEAST_WITHIN_MS = 150;
const LONGEST_GAP_MS = 2_000;

/** One entry on its way. */
export class Parcel {
  settled = false;
  /** What 2q - n validators have said, if it is not final. */
  refusal: Reason | undefined;
  readonly refusers = new Map<Validator, Reason>();

  constructor(
    readonly entry: Entry,
    private readonly resolve: (fate: Fate<Reason>) => void,
  ) {}

  settle(fate: Fate<Reason>): void {
    this.settled = true;
    this.resolve(fate);
  }
}

/**
 * Takes one request's worth of entries, of one auction and shard, to their fates. Each validator takes them once at
 * most on a connection that works. When one fails the next is asked at once, and when they are slow, more are asked beside them. While one holds the
 * entries, only a much quicker one may take a copy, so in an overload they wait for their turn in a single queue.
 */
export class Delivery {
  private readonly unasked: Validator[];
  private readonly flying = new Set<Validator>();
  private readonly holders = new Set<Validator>();
  private readonly began = performance.now();
  /** Whether the latest copy to be answered was turned away, which shows that the wait is the whole cluster's. */
  private crowded = false;
  private timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly cluster: Cluster,
    private readonly rota: Rota,
    private readonly parcels: Parcel[],
  ) {
    this.unasked = rota.validators;
  }

  start(): void {
    this.askMore(1);
    this.hedgeLater();
  }

  /** While there is a quorum, any n - q + 1 validators include one that works, so more copies would gain nothing. */
  private askMore(count: number, withinMs?: number): void {
    const open = this.parcels.filter(({ settled, refusal }) => !settled && !refusal);
    const room = this.cluster.members.length - this.cluster.quorum + 1 - this.flying.size;
    for (const validator of open.length > 0 ? this.unasked.splice(0, Math.min(count, room)) : []) {
      void this.offer(validator, open, withinMs);
    }
    // A refusal that is not final waits for every copy that is on its way.
    if (this.flying.size === 0 || this.parcels.every(({ settled }) => settled)) {
      clearTimeout(this.timer);
      this.finish();
    }
  }

  private get ageMs(): number {
    return performance.now() - this.began;
  }

  private hedgeLater(): void {
    const hedge = () => {
      this.hedgeLater();
      for (const validator of this.flying) {
        this.rota.passOver(validator);
      }
      if (this.holders.size > 0) {
        this.askMore(this.crowded ? 1 : 2 * this.flying.size, Math.max(LEAST_WITHIN_MS, Math.round(this.ageMs / 2)));
      } else {
        this.askMore(2 * this.flying.size);
      }
    };
    const gapMs = this.crowded && this.holders.size > 0 ? Math.min(this.ageMs, LONGEST_GAP_MS) : 0;
    this.timer = setTimeout(hedge, Math.max(this.rota.patienceMs, gapMs));
  }

  private async offer(validator: Validator, parcels: Parcel[], withinMs?: number): Promise<void> {
    const sent = performance.now();
    const entries = parcels.map(({ entry }) => entry);
    this.flying.add(validator);
    const fates = await validator
      .sendAll(entries, {
        wanted: (at) => !parcels[at]?.settled,
        onNotice: () => this.holders.add(validator),
        withinMs,
      })
      .catch((error) => {
        if (error instanceof Lost) {
          this.unasked.unshift(validator);
        }
        return error instanceof Unsent ? [] : entries.map(() => UNKNOWN);
      });
    this.flying.delete(validator);
    this.holders.delete(validator);
    this.crowded =
      withinMs !== undefined &&
      fates.length > 0 &&
      fates.every((fate) => fate.type === "refused" && fate.reason === "busy");
    if (this.crowded) {
      this.unasked.push(validator);
      this.askMore(this.flying.size === 0 ? 1 : 0);
      return;
    }
    if (fates.some(({ type }) => type === "acknowledged")) {
      this.rota.served(validator, performance.now() - sent);
    } else if (parcels.some(({ settled }) => !settled)) {
      this.rota.passOver(validator);
    }
    parcels.forEach((parcel, at) => void (fates[at] && this.hear(validator, parcel, fates[at])));
    this.askMore(1);
  }

  private hear(validator: Validator, parcel: Parcel, fate: Fate<Reason>): void {
    // A validator that loses its quorum says so of entries that are already in a batch too.
    if (fate.type !== "refused" || fate.reason === "no_quorum") {
      untaken.delete(parcel.entry);
    }
    if (fate.type === "acknowledged") {
      parcel.settle(fate);
    } else if (fate.type === "refused" && !ABOUT_VALIDATOR.includes(fate.reason)) {
      parcel.refusers.set(validator, fate.reason);
      const same = [...parcel.refusers.values()].filter((reason) => reason === fate.reason);
      if (same.length >= this.cluster.overlap && FINAL.includes(fate.reason)) {
        parcel.settle(fate);
      } else if (same.length >= this.cluster.overlap && fate.reason !== "no_room") {
        parcel.refusal ??= fate.reason;
      }
    }
  }

  private finish(): void {
    for (const parcel of this.parcels.filter(({ settled }) => !settled)) {
      const { refusal, entry, refusers } = parcel;
      // Each validator has only a part of an account's room, so all have been asked before that is believed.
      const full = [...refusers.values()].filter((reason) => reason === "no_room").length >= this.cluster.quorum;
      const objection = refusal ?? (full ? "no_room" : undefined);
      parcel.settle(objection && untaken.has(entry) ? { type: "unknown", objection } : UNKNOWN);
    }
  }
}

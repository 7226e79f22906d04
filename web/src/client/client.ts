import { bytesToHex } from "@noble/hashes/utils.js";
import type { Cluster, Member } from "./cluster.ts";
import { type Hex, Invalid } from "./codec.ts";
import { Delivery, Parcel } from "./delivery.ts";
import { AuctionInfo, type Listing, type LotResult } from "./records.ts";
import { Rota } from "./rota.ts";
import type { Entry } from "./sealer.ts";
import { type Fate, Rejected, type Transport, Validator } from "./validator.ts";
import type { RevealedRow } from "./verify.ts";

/** How long a read waits before more validators are asked as well. */
const PATIENCE_MS = 300;
const POLL_MS = 4_000;
/** From so long after the close, a reader waits on more validators than may fail. */
const RESULT_IS_LATE_MS = 12_000;
/** Few enough that a burst spreads over several batches, and that one question can ask for all their receipts. */
const REQUEST_ENTRIES = 256;

/** Uses a whole cluster, and trusts no single validator. */
export class Client {
  private readonly rota: Rota;
  /** What `place` was given in this turn of the event loop, by auction and shard. */
  private readonly queued = new Map<string, Parcel[]>();
  /** The auction that was last read. */
  private latest: AuctionInfo | undefined;

  constructor(
    private readonly cluster: Cluster,
    connect: (member: Member) => Transport,
  ) {
    this.rota = new Rota(cluster.members.map((member) => new Validator(cluster, connect(member))));
  }

  /** The auction with this id, or the latest with this name, by the word of 2q - n validators. */
  async auction(nameOrId: string): Promise<AuctionInfo> {
    const agreed = this.agreement();
    const found = await this.first(async (validator) => {
      const info = await validator.auction(nameOrId);
      return agreed(bytesToHex(AuctionInfo.encode(info))) ? info : undefined;
    });
    if (found === undefined) {
      throw new Error(`no ${this.cluster.overlap} validators agree on ${nameOrId}`);
    }
    // Bids stay sealed until the close that the id hashes, against more liars than it takes to agree on a later one.
    const listed = found.stage === "open" ? await this.listing(found.id) : found;
    if (listed.name !== found.name || listed.closeNs !== found.closeNs) {
      throw new Error(`${this.cluster.overlap} validators gave a false name or close for auction ${found.id}`);
    }
    this.latest = found;
    return found;
  }

  /**
   * The validators' time in ms, for a `Sealer`. It takes the least difference from this machine's clock that all of 2q - n
   * answers bear out, so liars cannot make a right clock seem wrong.
   */
  async clock(): Promise<() => number> {
    const leastWrong = (fromMs: number, toMs: number) => Math.min(Math.max(0, fromMs), toMs);
    const ends: number[] = [];
    const aheadMs = await this.first(async (validator) => {
      const askedMs = Date.now();
      const theirsMs = Number((await validator.status(0)).clockNs / 1_000_000n);
      const enough = ends.push(leastWrong(theirsMs - Date.now(), theirsMs - askedMs)) >= this.cluster.overlap;
      return enough ? leastWrong(Math.min(...ends), Math.max(...ends)) : undefined;
    });
    if (aheadMs === undefined) {
      throw new Error(`fewer than ${this.cluster.overlap} validators told the time`);
    }
    return () => Date.now() + aheadMs;
  }

  async listing(auction: Hex): Promise<Listing> {
    return (await this.first((validator) => validator.listing(auction))) as Listing;
  }

  /**
   * Offers the entry to validators until it has a receipt or 2q - n turn it away for the same reason. A reason that can
   * pass, such as a lack of funds, leaves its fate unknown. It is safe to repeat. Calls that are made together share a request.
   */
  place(entry: Entry): Promise<Fate> {
    if (this.queued.size === 0) {
      setTimeout(() => this.flush());
    }
    const destination = `${entry.auction}/${entry.shard}`;
    const parcels = this.queued.get(destination) ?? [];
    this.queued.set(destination, parcels);
    return new Promise((resolve) => parcels.push(new Parcel(entry, resolve)));
  }

  private flush(): void {
    for (const parcels of this.queued.values()) {
      for (let from = 0; from < parcels.length; from += REQUEST_ENTRIES) {
        new Delivery(this.cluster, this.rota, parcels.slice(from, from + REQUEST_ENTRIES)).start();
      }
    }
    this.queued.clear();
  }

  /**
   * Waits for every lot's result, for as long as the lots are sealed or the validators are out of reach. It throws if the
   * auction is cancelled or unknown.
   */
  result(auction: Hex): Promise<LotResult[]> {
    return this.until(auction, (validator) => validator.result(auction, POLL_MS));
  }

  /** The same for the revealed set of the lot at this position. */
  rows(auction: Hex, lot: number): Promise<RevealedRow[]> {
    return this.until(auction, async (validator) => {
      const proved = await validator.lot(auction, lot, POLL_MS);
      return proved && validator.rows(proved);
    });
  }

  private async until<T>(auction: Hex, ask: (validator: Validator) => Promise<T | undefined>): Promise<T> {
    const closeMs = this.latest?.id === auction ? Number(this.latest.closeNs / 1_000_000n) : Date.now();
    const { members, quorum } = this.cluster;
    const atOnce = () => (Date.now() < closeMs + RESULT_IS_LATE_MS ? 1 : members.length - quorum + 1);
    for (;;) {
      const answer = await this.first(ask, POLL_MS + PATIENCE_MS, atOnce, true).catch((failure: AggregateError) => {
        // Fewer may all be behind the listing, while the rest are down.
        const lasting = failure.errors.filter((error) => error instanceof Rejected || error instanceof Invalid);
        if (lasting.length >= this.cluster.quorum) {
          throw failure;
        }
        return undefined;
      });
      if (answer !== undefined) {
        return answer;
      }
      const info = await this.auction(auction).catch(() => undefined);
      if (info?.stage === "cancelled") {
        throw new Error(`the auction was cancelled: ${info.reason}`);
      }
      await new Promise((resume) => setTimeout(resume, PATIENCE_MS));
    }
  }

  /** Counts one claim from each validator, and says when 2q - n have made the same. */
  private agreement(): (claim: string) => boolean {
    const claims: string[] = [];
    return (claim) => {
      claims.push(claim);
      return claims.filter((other) => other === claim).length >= this.cluster.overlap;
    };
  }

  /**
   * The first answer. Each validator is asked once: the next when one has no answer, and twice as many more when they
   * are slow. It throws if none has one, and a quorum fail.
   */
  private first<T>(
    ask: (validator: Validator) => Promise<T | undefined>,
    patienceMs = PATIENCE_MS,
    atOnce = () => 1,
    polling = false,
  ) {
    return new Promise<T | undefined>((resolve, reject) => {
      const unasked = this.rota.validators;
      const errors: unknown[] = [];
      const flying = new Set<Validator>();
      let timer: ReturnType<typeof setTimeout> | undefined;
      let notYet = false;
      const heard = (validator: Validator, answer: T | undefined) => {
        flying.delete(validator);
        if (answer !== undefined) {
          unasked.length = 0;
          notYet = false;
          resolve(answer);
        }
        askMore(1);
      };
      const hedge = () => {
        for (const slow of flying) {
          this.rota.passOver(slow);
        }
        askMore(2 * flying.size);
      };
      const askMore = (count: number) => {
        clearTimeout(timer);
        for (const validator of unasked.splice(0, Math.max(count, atOnce() - flying.size))) {
          flying.add(validator);
          ask(validator).then(
            (answer) => {
              notYet ||= polling && answer === undefined;
              heard(validator, answer);
            },
            (error) => {
              errors.push(error);
              heard(validator, undefined);
            },
          );
        }
        if (unasked.length > 0) {
          timer = setTimeout(hedge, patienceMs);
        } else if (flying.size === 0 && errors.length >= this.cluster.quorum) {
          reject(new AggregateError(errors, `no validator gave an answer that verifies (${errors[0]})`));
        } else if (flying.size === 0) {
          resolve(undefined);
        } else if (notYet) {
          // Those that had no answer may have one by then, and a liar need never finish.
          timer = setTimeout(() => resolve(undefined), patienceMs);
        }
      };
      askMore(1);
    });
  }
}

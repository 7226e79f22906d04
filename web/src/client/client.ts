import { bytesToHex } from "@noble/hashes/utils.js";
import type { Cluster, Member } from "./cluster.ts";
import type { Hex } from "./codec.ts";
import { AuctionInfo, type Listing, type LotResult, type Reason } from "./records.ts";
import type { Entry } from "./sealer.ts";
import { type Fate, type Transport, Validator } from "./validator.ts";
import type { RevealedRow } from "./verify.ts";

/** How long one validator has before the next is asked as well. */
const PATIENCE_MS = 600;
const POLL_MS = 4_000;
const ABOUT_VALIDATOR: Reason[] = ["busy", "no_quorum", "not_ready"];

/** Uses a whole cluster, and trusts no single validator. */
export class Client {
  private readonly validators: Validator[];

  constructor(
    private readonly cluster: Cluster,
    connect: (member: Member) => Transport,
  ) {
    const all = cluster.members.map((member) => new Validator(cluster, connect(member)));
    const home = Math.floor(Math.random() * all.length);
    this.validators = [...all.slice(home), ...all.slice(0, home)];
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
    return found;
  }

  async listing(auction: Hex): Promise<Listing> {
    return (await this.first((validator) => validator.listing(auction))) as Listing;
  }

  /** Offers the entry to each validator in turn, until it has a receipt or 2q - n refuse it. It is safe to repeat. */
  async place(entry: Entry): Promise<Fate> {
    const agreed = this.agreement();
    const isFinal = (fate: Fate) =>
      fate.type === "acknowledged" ||
      (fate.type === "refused" && !ABOUT_VALIDATOR.includes(fate.reason) && agreed(fate.reason));
    // A validator that failed to answer may still have taken the entry.
    const fate = await this.first((validator) =>
      validator.send(entry).then(
        (said) => (isFinal(said) ? said : undefined),
        () => undefined,
      ),
    );
    return fate ?? { type: "unknown" };
  }

  /** Waits for every lot's result, for as long as the lots are sealed. It throws if the auction is cancelled. */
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
    for (;;) {
      const answer = await this.first(ask, POLL_MS + PATIENCE_MS);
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

  /** The first answer. Each validator is asked once, when the one before fails or is slow. It throws if all fail. */
  private first<T>(ask: (validator: Validator) => Promise<T | undefined>, patienceMs = PATIENCE_MS) {
    return new Promise<T | undefined>((resolve, reject) => {
      const unasked = [...this.validators];
      const errors: unknown[] = [];
      let flying = 0;
      let timer: ReturnType<typeof setTimeout> | undefined;
      const heard = (answer: T | undefined) => {
        flying--;
        if (answer !== undefined) {
          unasked.length = 0;
          resolve(answer);
        }
        askNext();
      };
      const askNext = () => {
        clearTimeout(timer);
        const validator = unasked.shift();
        if (validator) {
          flying++;
          timer = setTimeout(askNext, patienceMs);
          ask(validator).then(heard, (error) => {
            errors.push(error);
            heard(undefined);
          });
        } else if (errors.length === this.validators.length) {
          reject(new AggregateError(errors, `no validator gave an answer that verifies (${errors[0]})`));
        } else if (flying === 0) {
          resolve(undefined);
        }
      };
      askNext();
    });
  }
}

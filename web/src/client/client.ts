import { bytesToHex } from "@noble/hashes/utils.js";
import type { Bulletin } from "./bulletin.ts";
import { Clock, sampleOf } from "./clock.ts";
import type { Cluster, Member } from "./cluster.ts";
import { type Hex, Invalid } from "./codec.ts";
import { Delivery, Parcel } from "./delivery.ts";
import { Downloads } from "./downloads.ts";
import { commitOf, type Entry, headerOf, NO_MARK } from "./entry.ts";
import type { HandoverProof } from "./handover.ts";
import { ownLines } from "./own-lines.ts";
import { type Placement, placements } from "./placement.ts";
import { AuctionInfo, type Listing, type LotResult } from "./records.ts";
import { auctionIn, countIn, type Extract, holdingIn, newQuestion } from "./roll.ts";
import { Rota } from "./rota.ts";
import { dateChecks, type Sealer } from "./sealer.ts";
import { holdingAt, ofQuorum, sift, unite } from "./search.ts";
import type { SealedSet } from "./sets.ts";
import { isSigned } from "./signing.ts";
import { type Receipts, readRecent, type Source, withRanks } from "./skipping.ts";
import type { OwnLine } from "./states.ts";
import { knownListing } from "./terms.ts";
import { type Fate, Rejected, type Transport, Validator } from "./validator.ts";
import type { RevealedRow } from "./verify.ts";

/** How long a read waits before more validators are asked as well. */
const PATIENCE_MS = 300;
const POLL_MS = 4_000;
/** With no extract by then, it asks a quorum itself. */
const EXTRACT_MS = 3_000;
/** From so long after the close, a reader waits on more validators than may fail. */
const RESULT_IS_LATE_MS = 12_000;
/** Few enough that a burst spreads over several batches, and that one question can ask for all their receipts. */
const REQUEST_ENTRIES = 256;
/** One page of an account's entries. With more, it is worth looking for books to skip. */
const FEW_ENTRIES = 4_096;

/** Up to so many, one copy of all costs less than a quorum's copies of the last book. */
const EXTRACT_ENTRIES = 16_384;

const samplesOf = ({ certificate }: Extract) =>
  certificate.cohorts.flatMap(({ signers }) => signers.map(({ timeNs }) => sampleOf(timeNs)));

/** Uses a whole cluster, and trusts no single validator. */
export class Client {
  private readonly validators: Validator[];
  private readonly downloads: Downloads;
  private readonly rota: Rota;
  private readonly time: Clock;
  /** What `place` was given in this turn of the event loop, by auction and shard. */
  private readonly queued = new Map<string, Parcel[]>();
  /** Placements by their ids. */
  private readonly fetched = new Map<Hex, Placement>();
  /** The auction that was last read. */
  private latest: AuctionInfo | undefined;
  /** The sealers that have been told of the cancelled listings before their own. */
  private readonly told = new WeakSet<Sealer>();

  constructor(
    private readonly cluster: Cluster,
    connect: (member: Member, cluster: Cluster) => Transport,
  ) {
    cluster.checkSignaturesBy(isSigned);
    this.downloads = new Downloads(cluster.overlap);
    this.validators = cluster.members.map(
      (member) => new Validator(cluster, connect(member, cluster), undefined, this.downloads),
    );
    this.rota = new Rota(this.validators);
    this.time = new Clock(cluster.overlap, async () => {
      const extract = await this.extract();
      return extract
        ? samplesOf(extract)
        : ofQuorum(cluster, this.rota.validators, async (validator) => sampleOf((await validator.status(0)).clockNs));
    });
  }

  /** The auction with this id, or the latest with this name, by an extract or the word of 2q - n validators that hear a quorum. */
  async auction(nameOrId: string): Promise<AuctionInfo> {
    const extract = await this.extract();
    const found = (extract && auctionIn(extract, nameOrId)) ?? (await this.agreedAuction(nameOrId));
    // Bids stay sealed until the close that the id hashes, against more liars than it takes to agree on a later one.
    const listed = found.stage === "open" ? (knownListing(found.id) ?? (await this.listing(found.id))) : found;
    if (listed.name !== found.name || listed.closeNs !== found.closeNs) {
      throw new Error(`${this.cluster.overlap} validators gave a false name or close for auction ${found.id}`);
    }
    await this.notePlacement(found);
    this.latest = found;
    return found;
  }

  private async notePlacement({ id, placement: wanted }: AuctionInfo): Promise<void> {
    if (wanted && !this.fetched.has(wanted)) {
      const placement = (await this.first((validator) => validator.placement(wanted))) as Placement;
      this.fetched.set(wanted, placement);
      this.cluster.learn(placement);
    }
    placements.set(id, (wanted && this.fetched.get(wanted)) || null);
  }

  /** Whether it knows the shards of this auction, and their addresses. */
  private isPlaced(auction: Hex): boolean {
    const placement = placements.get(auction);
    if (placement) {
      this.cluster.learn(placement);
    }
    return placement !== undefined;
  }

  /** From one validator, unless that is slow or false. There is none if none comes soon. */
  private async extract(sealer?: Sealer, most = FEW_ENTRIES): Promise<Extract | undefined> {
    let timer: ReturnType<typeof setTimeout> | undefined;
    let isWanted = true;
    const late = new Promise<undefined>((resolve) => {
      timer = setTimeout(() => resolve(undefined), EXTRACT_MS);
    });
    const asked = this.first(async (validator) => {
      const number = this.validators.indexOf(validator) + 1;
      return isWanted
        ? validator.extract(sealer?.shard ?? 0, sealer?.rollQuestion(number, most) ?? newQuestion())
        : undefined;
    });
    return Promise.race([asked.catch(() => undefined), late]).finally(() => {
      isWanted = false;
      clearTimeout(timer);
    });
  }

  private async agreedAuction(nameOrId: string): Promise<AuctionInfo> {
    const agreed = this.agreement();
    const found = await this.first(async (validator) => {
      const info = await validator.auction(nameOrId);
      return agreed(bytesToHex(AuctionInfo.encode(info))) ? info : undefined;
    });
    if (found === undefined) {
      throw new Error(`no ${this.cluster.overlap} validators that hear a quorum agree on ${nameOrId}`);
    }
    return found;
  }

  /** The proof of the cluster's handover, unless 2q - n validators say that it has made none. It throws if there is neither. */
  async handover(): Promise<HandoverProof | undefined> {
    const agreed = this.agreement();
    const found = await this.first(async (validator) => {
      const proof = await validator.handover();
      return proof || agreed("none") ? { proof } : undefined;
    });
    if (found === undefined) {
      throw new Error(`no ${this.cluster.overlap} validators agree, and none has a proof`);
    }
    return found.proof;
  }

  /** Asks a quorum for the validators' time, by which a `Sealer` dates its entries. Each call of `lines` renews it too. */
  async clock(): Promise<Clock> {
    await this.time.read();
    return this.time;
  }

  /**
   * The account's lines in the sealer's auction, from a quorum. They cover every entry that had a receipt when this was
   * called, whoever sent it, and what the sealer makes next overrides them.
   *
   * @param fundsCents what the account's deposits may add up to, or its exposure under a credit limit
   */
  async lines(sealer: Sealer, fundsCents?: bigint): Promise<OwnLine[]> {
    const source = this.sourceOf(sealer);
    const read = this.auction(sealer.auction);
    const [recent, info, listing] = await Promise.all([
      this.isPlaced(sealer.auction) ? readRecent(source) : read.then(() => readRecent(source)),
      read,
      knownListing(sealer.auction) ?? this.listing(sealer.auction),
    ]);
    const hasReferences = recent.entries.some((entry) => !commitOf(entry) && headerOf(entry).mark !== NO_MARK);
    if (info.stage === "open" && hasReferences && !this.told.has(sealer)) {
      sealer.seeCancelled(await this.cancelledBefore(info));
      this.told.add(sealer);
    }
    const hasLimit = fundsCents !== undefined && listing.rules?.collateral === "limit";
    return withRanks(source, recent, hasLimit, async (all) => ownLines(all, sealer, info, listing, fundsCents));
  }

  /** The listings whose place this open one took, by the word of 2q - n validators. */
  private async cancelledBefore({ id, name }: AuctionInfo): Promise<Map<Hex, Listing>> {
    const agreed = this.agreement();
    let isWanted = true;
    const ids = await this.first(async (validator) => {
      const others = (await validator.auctions(() => isWanted)).filter((it) => it.name === name && it.id !== id);
      const last = others.slice(others.findLastIndex(({ stage }) => stage !== "cancelled") + 1).map((it) => it.id);
      return agreed(last.join()) ? last : undefined;
    }).finally(() => {
      isWanted = false;
    });
    if (ids === undefined) {
      throw new Error(`no ${this.cluster.overlap} validators agree on the earlier listings of ${name}`);
    }
    return new Map(await Promise.all(ids.map(async (each) => [each, await this.listing(each)] as const)));
  }

  private sourceOf(sealer: Sealer): Source {
    const holdings = (since: number, most: number) =>
      this.time.readWith(() =>
        ofQuorum(this.cluster, this.rota.validators, (validator) =>
          holdingAt(validator, this.validators.indexOf(validator) + 1, sealer, since, most),
        ),
      );
    return {
      entries: async (since) => unite(this.cluster, await holdings(since, Number.POSITIVE_INFINITY)),
      few: async () => {
        const extract = await this.time.readFrom(() => this.extract(sealer), samplesOf);
        const count = extract ? countIn(extract, sealer.auction) : 0;
        const isWorthAnother = count > FEW_ENTRIES && count <= EXTRACT_ENTRIES;
        const whole = isWorthAnother ? await this.extract(sealer, EXTRACT_ENTRIES) : extract;
        const holding = whole && holdingIn(whole, sealer.auction);
        const sifted = holding && sift(sealer, holding);
        if (sifted) {
          return sifted;
        }
        const some = count > FEW_ENTRIES ? undefined : await holdings(0, FEW_ENTRIES);
        return !some || some.some(({ more }) => more) ? undefined : unite(this.cluster, some);
      },
      receipts: (entries) => this.receipts(entries),
    };
  }

  /** Those that any of 2q - n validators gives. */
  private async receipts(entries: Entry[]): Promise<Receipts> {
    const receipts: Receipts = new Map();
    for (let from = 0; from < entries.length; from += REQUEST_ENTRIES) {
      const run = entries.slice(from, from + REQUEST_ENTRIES);
      let answers = 0;
      await this.first(async (validator) => {
        for (const [at, fate] of (await validator.receipts(run)).entries()) {
          if (fate.type === "acknowledged") {
            receipts.set(run[at] as Entry, fate);
          }
        }
        return ++answers >= this.cluster.overlap || run.every((entry) => receipts.has(entry)) || undefined;
      });
    }
    return receipts;
  }

  async listing(auction: Hex): Promise<Listing> {
    return (await this.first((validator) => validator.listing(auction))) as Listing;
  }

  /**
   * Offers the entry to validators until it has a receipt or 2q - n turn it away for the same reason. A reason that can
   * pass, such as a lack of funds, leaves its fate unknown. It is safe to repeat. Calls that are made together share a request.
   * An entry that was dated by an old reading of the time first waits for a new one.
   */
  async place(entry: Entry): Promise<Fate> {
    const unchecked = entry.unchecked ?? dateChecks.get(entry.bytes);
    try {
      if (unchecked && !(await this.time.bearsOut(unchecked))) {
        // A saved copy's original may have been sent.
        return dateChecks.has(entry.bytes)
          ? { type: "refused", reason: "misdated" }
          : { type: "unknown", objection: "misdated" };
      }
    } catch {
      return { type: "unknown", objection: "no_quorum" };
    }
    if (!this.isPlaced(entry.auction) && !this.cluster.members[0]?.endpoints[entry.shard]) {
      await this.auction(entry.auction).catch(() => undefined);
    }
    dateChecks.delete(entry.bytes);
    Reflect.deleteProperty(entry, "unchecked");
    if (this.queued.size === 0) {
      setTimeout(() => this.flush());
    }
    const destination = `${entry.auction}/${entry.shard}`;
    const parcels = this.queued.get(destination) ?? [];
    this.queued.set(destination, parcels);
    return new Promise((resolve) => parcels.push(new Parcel(entry, resolve)));
  }

  /**
   * Places the members, and the commit once they all have receipts. The set counts if the fate is `acknowledged`, which is
   * always the commit's. It is safe to repeat.
   */
  async placeSet({ members, commit }: SealedSet): Promise<Fate> {
    const fates = await Promise.all(members.map((member) => this.place(member)));
    const such = (wanted: Fate["type"]) => fates.find(({ type }) => type === wanted);
    return such("refused") ?? such("unknown") ?? this.place(commit);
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

  /** The same for the revealed set of the lot at this position. It throws if the auction is confidential. */
  rows(auction: Hex, lot: number): Promise<RevealedRow[]> {
    return this.until(auction, async (validator) => {
      const proved = await validator.lot(auction, lot, POLL_MS);
      if (
        proved &&
        !this.isPlaced(auction) &&
        !this.cluster.members[0]?.endpoints[proved.summary.revealed.length - 1]
      ) {
        await this.auction(auction);
      }
      return proved && validator.rows(proved);
    });
  }

  /** The same for the winners and the curve of a confidential auction's lot. */
  bulletin(auction: Hex, lot: number): Promise<Bulletin> {
    return this.until(auction, async (validator) => {
      const proved = await validator.lot(auction, lot, POLL_MS);
      return proved && validator.bulletin(proved);
    });
  }

  /** The same for the rows of the sealer's own entries, in any auction. One has none if 2q - n validators say so. */
  async ownRows(sealer: Sealer, entries: Pick<Entry, "slot">[]): Promise<(RevealedRow | undefined)[]> {
    if (!this.isPlaced(sealer.auction)) {
      await this.auction(sealer.auction);
    }
    const { auction, shard } = sealer;
    const { summary } = await this.until(auction, (validator) => validator.lot(auction, 0, POLL_MS));
    await this.time.read();
    const rows = [];
    for (let from = 0; from < entries.length; from += REQUEST_ENTRIES) {
      const slots = entries.slice(from, from + REQUEST_ENTRIES).map(({ slot }) => slot);
      const claims = new Map<Validator, string>();
      const run = await this.until(auction, async (validator) => {
        const found = await validator.rowsOf(summary, shard, slots, sealer.pass(this.time.guessMs()));
        if (!found?.includes(undefined)) {
          return found;
        }
        const claim = found.map(Boolean).join();
        const alike = [...claims.set(validator, claim).values()].filter((other) => other === claim);
        return alike.length >= this.cluster.overlap ? found : undefined;
      });
      rows.push(...run);
    }
    return rows;
  }

  private async until<T>(auction: Hex, ask: (validator: Validator) => Promise<T | undefined>): Promise<T> {
    const closeMs = this.latest?.id === auction ? Number(this.latest.closeNs / 1_000_000n) : this.time.guessMs();
    const { members, quorum } = this.cluster;
    const atOnce = () => (this.time.guessMs() < closeMs + RESULT_IS_LATE_MS ? 1 : members.length - quorum + 1);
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
   * are slow, until 2q - n replies are arriving. It throws if none has one, and a quorum fail.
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
        const silent = [...flying].filter((slow) => !this.downloads.has(slow)).length;
        const missing = this.cluster.overlap - (flying.size - silent);
        askMore(missing > 0 ? Math.min(2 * flying.size, missing + 2 * silent) : 0);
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

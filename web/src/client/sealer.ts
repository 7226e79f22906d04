import { ed25519 } from "@noble/curves/ed25519.js";
import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import type { Clock, Unchecked } from "./clock.ts";
import type { Cluster } from "./cluster.ts";
import { check, type Hex, int, long, money, text } from "./codec.ts";
import { type Content, contentOf, messageOf } from "./content.ts";
import type { Entry, Header, Line } from "./entry.ts";
import {
  BODY_AT,
  commitHeader,
  commitOf,
  datedHeader,
  ENTRY_BYTES,
  headerOf,
  NO_MARK,
  PROOF_AT,
  plainHeader,
  SALT_AT,
  SIGNATURE_AT,
  signedPart,
  slotOf,
  stage,
  U_AT,
} from "./entry.ts";
import { Envelopes, scalar } from "./envelope.ts";
import { hash } from "./hash.ts";
import { type ListedLots, lineId, placesOf } from "./lines.ts";
import { Chain, Links, masked } from "./links.ts";
import { Digest, EntryQuestion, type QuestionBody } from "./records.ts";
import { type SealedSet, slotsHash } from "./sets.ts";

const EPOCH_MS = Date.UTC(2025, 0);
const LEAST_REVISION = 2 ** 16;
export const MOST_REVISION = 2 ** 40 - 1;
/** However wrong a time is, this leaves more revisions than an account has entries. */
const LAST_DATE = MOST_REVISION - 2 ** 20;
const NO_MESSAGE = new Uint8Array(PROOF_AT - BODY_AT);

const LINE_BYTES = 16;
/** How the mark of a bid with no reference begins. */
const UNNAMED = "000000";

/** Entries that this program has sealed, and that no validator may hold. One that was read back may have been sent before. */
export const untaken = new WeakSet<Entry>();

/** `Entry.unchecked`, for a program that makes an entry anew from its bytes. */
export const dateChecks = new WeakMap<Uint8Array, Unchecked>();

/** Whoever can predict it can read a plain or write-only bid. */
type Random = (size: number) => Uint8Array;

/** One of the account's lines. */
export interface Place {
  /** The lot's position in the listing. */
  lot: number;
  line: Line;
  /** The trader's own name for the bid, by which the command line finds it. Left out, it is that of the line's bid, if the sealer has seen one. */
  reference?: string;
}

/** With neither `line` nor `replaces` it is write-only, and takes a line of its own beside all others. */
export interface Draft extends Omit<Place, "line"> {
  /** The bid becomes this line's value, in place of any that it had. */
  line?: Line;
  /** Or else any entry of the line. */
  replaces?: Entry;
  amountCents: bigint;
  /** The whole MW that it asks for, on a lot that is sold by the megawatt. They are sealed with the amount. */
  megawatts?: number;
  /** Validators see it, so it must not follow from the amount. */
  depositCents: bigint;
  /** Whether to seal it so that not even the account's key can read it before the close. */
  writeOnly?: boolean;
}

type Noted = Pick<Header, "lot" | "line" | "revision" | "sweeps" | "mark" | "withdrawal">;

type Member = Place & Pick<Draft, "amountCents" | "megawatts" | "depositCents">;

/** The secret in an account's key file. */
export function readSeed(json: string): Uint8Array {
  const { format, version, seed } = JSON.parse(json);
  check(format === "gavel-key" && version === 1, "this is not a gavel-key file of version 1");
  return Digest.encode(seed);
}

export const revisionAt = (timeMs: number) =>
  Math.max(LEAST_REVISION, Math.min(Math.floor(timeMs) - EPOCH_MS, LAST_DATE));

/** As the command line takes a reference: with composed accents, and single plain spaces between words. */
const cleaned = (reference: string) =>
  reference
    .replace(/[\p{White_Space}\u180e]+/gu, " ")
    .replace(/^ | $/g, "")
    .normalize("NFC");

/** Makes and reads one account's entries in one auction. It does not check them against the listing or the account's funds. */
export class Sealer {
  readonly key: Hex;
  readonly shard: number;
  readonly #seed: Uint8Array;
  readonly #links = { readable: new Links(), writeOnly: new Links() };
  private readonly envelopes: Envelopes;
  /** The plain bids that it has sealed or seen, by slot. No sweep ends them, so a book withdraws each. */
  private readonly plain = new Map<Hex, Place>();
  /** The highest revision that it has sealed or seen on each line and lot, and of the sweeps of each lot and of all. */
  private readonly revisions = new Map<string, number>();
  /** By line, what has that revision. */
  private readonly lasts = new Map<string, Noted>();
  /** By mark, where it has sealed or seen that at the highest revision. */
  private readonly marked = new Map<Hex, Noted>();
  /** The marks that it has sealed or seen on several lines. It cannot know which of those entries count. */
  private readonly roaming = new Set<Hex>();
  private listings: ListedLots[] = [];
  /** By line, the bids that wait in the cancelled listings. */
  private waiting = new Map<string, Noted>();

  /** @param clock from `Client.clock`. Without one it seals only plain bids */
  constructor(
    private readonly cluster: Cluster,
    readonly auction: Hex,
    private readonly account: string,
    seed: Uint8Array,
    private readonly clock?: Pick<Clock, "passedMs"> & Partial<Pick<Clock, "unchecked">>,
  ) {
    this.#seed = seed;
    this.key = bytesToHex(ed25519.getPublicKey(seed));
    this.shard = cluster.shardOf(account);
    this.envelopes = new Envelopes(cluster.sealingKey);
  }

  bid(draft: Draft, random: Random = randomBytes): Entry {
    const { lot, line, replaces, reference, depositCents } = draft;
    const plaintext = messageOf(draft);
    if (line === undefined && !replaces) {
      check(!reference, "a bid with a reference needs a line");
      if (this.clock) {
        return this.bid({ ...draft, line: bytesToHex(random(LINE_BYTES)), writeOnly: true }, random);
      }
      const plain = this.seal(plainHeader(lot, this.key, depositCents), plaintext, true, random);
      this.see(plain);
      return plain;
    }
    const place = this.placeOf(replaces ?? { lot, line: line as Line, reference });
    check(place.lot === lot && (!replaces || line === undefined), "a replacement keeps its bid's lot and line");
    const mark = reference === undefined ? this.alone(place).mark : this.mark(lot, reference);
    this.checkReferences([{ ...place, reference }], [place]);
    const header = this.header({ ...place, mark, withdrawal: false, depositCents }, plaintext, random);
    return this.seal(header, plaintext, draft.writeOnly ?? false, random);
  }

  /** Withdraws a line, given its place or any of its entries. That also overrides earlier bids which have yet to arrive. */
  withdrawal(line: Place | Entry, random: Random = randomBytes): Entry {
    return this.signEmpty(this.header({ ...this.ended(line), withdrawal: true, depositCents: 0n }, NO_MESSAGE, random));
  }

  /** Withdraws every bid on the lot, also those that it has not seen. */
  lotWithdrawal(lot: number, random: Random = randomBytes): Entry {
    const value = { lot, line: 1, mark: NO_MARK, withdrawal: true, sweeps: true, depositCents: 0n };
    return this.signEmpty(this.header(value, NO_MESSAGE, random, this.nextRevision(value, `any ${lot}`)));
  }

  /** Bids and withdrawals that count together or not at all. Lines that it does not name keep their values. */
  set(bids: Member[], withdrawals: (Place | Entry)[] = [], random: Random = randomBytes): SealedSet {
    return this.sealSet(bids, withdrawals, false, random);
  }

  /** A set that ends every other bid of the account, seen or not. A lot's bids take lines from 1, unless they name their own. */
  book(bids: (Omit<Member, "line"> & { line?: Line })[], random: Random = randomBytes): SealedSet {
    const counts = new Map<number, number>();
    const sole = this.soleLots(bids);
    const members = bids.map((bid) => {
      const number = 1 + (counts.get(bid.lot) ?? 0);
      counts.set(bid.lot, number);
      // A row's position does not make it the bid that was there, unless each is its lot's only one.
      return {
        ...bid,
        line: bid.line ?? number,
        reference: bid.reference ?? (bid.line === undefined && !sole.has(bid.lot) ? "" : undefined),
      };
    });
    // A commit needs a member.
    return this.sealSet(
      members,
      bids.length + this.plain.size > 0 ? [...this.plain.values()] : [{ lot: 0, line: 1 }],
      true,
      random,
    );
  }

  /** The lots with one of these rows, and one known bid, which is on line 1 and has no reference. */
  private soleLots(rows: { lot: number }[]): Set<number> {
    const lots = new Set<number>();
    const crowded = new Set<number>();
    for (const { lot } of rows) {
      (lots.has(lot) ? crowded : lots).add(lot);
    }
    for (const last of new Map([...this.waiting, ...this.lasts]).values()) {
      if (last.line !== 1 && !last.withdrawal && !this.isSwept(last)) {
        crowded.add(last.lot);
      }
    }
    return new Set([...lots].filter((lot) => !crowded.has(lot) && this.markOn({ lot, line: 1 }).startsWith(UNNAMED)));
  }

  private sealSet(bids: Member[], withdrawals: (Place | Entry)[], sweeps: boolean, random: Random): SealedSet {
    const given = new Set(bids.flatMap(({ lot, reference }) => (reference ? [this.mark(lot, reference)] : [])));
    // With no mark, a bid would still take the reference that another row moves off its line.
    const apart = <P extends { mark: Hex }>(place: P): P =>
      given.has(place.mark)
        ? { ...place, mark: `${UNNAMED}${bytesToHex(random(4))}01` }
        : sweeps
          ? place
          : this.alone(place);
    const values = [
      ...bids.map((bid) => ({
        ...(bid.reference ? this.placeOf(bid) : apart(this.placeOf(bid))),
        withdrawal: false,
        depositCents: bid.depositCents,
        message: messageOf(bid),
      })),
      ...withdrawals.map((line) => ({ ...this.ended(line), withdrawal: true, depositCents: 0n, message: NO_MESSAGE })),
    ];
    check(values.length > 0, "a set needs a member");
    check(new Set(values.map(lineId)).size === values.length, "a set has one value for each line");
    this.checkReferences(bids, sweeps ? undefined : values);
    check(!bids.some((bid: Draft) => bid.writeOnly), "a set's bids cannot be write-only");
    const revision = values.reduce(
      (highest, value) => Math.max(highest, this.nextRevision(value, sweeps ? "any" : undefined)),
      0,
    );
    const salted = values.map((value) => ({ ...value, header: this.header(value, value.message, random, revision) }));
    const tag = this.tag(salted.map(({ header }) => header));
    const chain = new Chain();
    const members = salted.map(({ header, withdrawal, message }, index) => {
      stage(header, index, tag);
      return withdrawal ? this.signEmpty(header) : this.seal(header, message, false, random, chain);
    });
    const header = commitHeader(this.key, revision, tag, members.length, slotsHash(members), sweeps);
    const commit = this.seal(header, NO_MESSAGE, false, random, chain);
    this.see(commit);
    return { members, commit };
  }

  /** The cents that validators will open. There are none for a withdrawal, a plain or write-only bid, or another key's. */
  readBack(entry: Entry): bigint | undefined {
    return this.read(entry)?.amountCents;
  }

  /** As `readBack`, with the quantity, which is 0 in a bid for a whole lot. */
  read(entry: Entry): Content | undefined {
    return contentOf(entry, this.keyOf(entry));
  }

  /** The key that opens this one entry, if the account's key can work that out. */
  keyOf({ bytes }: Entry): Hex | undefined {
    const header = bytes.subarray(0, U_AT);
    const { u, k } = this.envelopes.pair(this.randomness(header));
    return equalBytes(u, bytes.subarray(U_AT, BODY_AT)) ? this.bidKey(header, u, k) : undefined;
  }

  /** Makes sure that what it seals next on the entry's line overrides that entry. */
  see(entry: Entry): void {
    check(entry.auction === this.auction, "to change a bid, pass an entry of this auction, not its slot");
    const header = headerOf(entry);
    if (header.revision === 0) {
      this.plain.set(entry.slot, { lot: header.lot, line: header.line });
    }
    this.note(header, commitOf(entry) && (header.sweeps ? ["sweep"] : []));
  }

  private note(
    { lot, line, revision, sweeps, mark, withdrawal }: Noted,
    names = [lineId({ lot, line }), "any", `any ${lot}`, ...(sweeps ? [`sweep ${lot}`] : [])],
  ): void {
    const id = lineId({ lot, line });
    if (names.includes(id) && revision >= (this.revisions.get(id) ?? 0)) {
      this.lasts.set(id, { lot, line, revision, mark, withdrawal });
    }
    if (names.includes(id) && lineId(this.marked.get(mark) ?? { lot, line }) !== id) {
      this.roaming.add(mark);
    }
    if (names.includes(id) && revision >= (this.marked.get(mark)?.revision ?? 0)) {
      this.marked.set(mark, { lot, line, revision, mark, withdrawal });
    }
    for (const name of names) {
      this.revisions.set(name, Math.max(revision, this.revisions.get(name) ?? 0));
    }
  }

  /** Takes the listings that its auction has had, and the bids that wait there, since a bid keeps its mark through postponements. */
  follow(listings: ListedLots[], waiting: Noted[] = []): void {
    this.listings = listings;
    this.waiting = new Map(waiting.map((bid) => [lineId(bid), bid]));
  }

  /** One for the same key in another listing. */
  in(auction: Hex): Sealer {
    return new Sealer(this.cluster, auction, this.account, this.#seed, this.clock);
  }

  /** What stands for a reference in a header: the mark that it already has, or else the first listing's. Only the key can work it out. */
  mark(lot: number, reference: string): Hex {
    const places = [...placesOf(this.listings, lot).slice(0, -1), { id: this.auction, lot }];
    check(!reference || cleaned(reference) !== "", "a reference cannot be blank");
    // 4.0.0 took a reference as it was given.
    const marks = [...new Set(reference ? [cleaned(reference), reference] : [])].flatMap((name) =>
      places.map((at) => hash("reference-mark", this.#seed, at.id, int.encode(at.lot), text.encode(name)).slice(0, 16)),
    );
    return marks.find((mark) => this.marked.has(mark)) ?? marks[0] ?? NO_MARK;
  }

  /**
   * A reference names one bid, so giving it to a second would end the first.
   *
   * @param changed the lines that get new values together with these bids, or undefined for all
   */
  private checkReferences(bids: Place[], changed: Place[] | undefined): void {
    const marks = bids.flatMap(({ lot, reference }) => (reference ? [this.mark(lot, reference)] : []));
    const lines = changed && new Set(changed.map(lineId));
    const staysElsewhere = (mark: Hex) => {
      const last = this.marked.get(mark);
      return last && lines && !lines.has(lineId(last)) && this.markOn(last) === mark;
    };
    check(
      new Set(marks).size === marks.length && !marks.some(staysElsewhere),
      "another line of the lot has this reference: give each bid its own, or withdraw that one first",
    );
  }

  /** What `Client.furtherLine` gives if `first` is the first listing that had the lot, and `lot` its position there. */
  furtherLineFrom(
    first: Hex,
    { lot, amountCents, megawatts, reference = "" }: Omit<Draft, "depositCents">,
    twin: number,
  ): Line {
    const words = [int.encode(lot), money.encode(amountCents), text.encode(cleaned(reference)), int.encode(twin)];
    const quantity = megawatts ? [int.encode(megawatts)] : [];
    return hash("further-line", this.#seed, first, ...words, ...quantity).slice(0, 32);
  }

  /** An `Authorization` header that shows, for 5 minutes around this time, that a reader is the account. */
  pass(timeMs: number): string {
    const time = long.encode(BigInt(Math.round(timeMs)) * 1_000_000n);
    return `Gavel ${this.key}${bytesToHex(concatBytes(time, this.signature(hash("pass", this.cluster.id, time))))}`;
  }

  /** A signed question about the account's entries. */
  question(body: QuestionBody): Uint8Array {
    const signed = hash("entry-question", this.cluster.id, this.auction, int.encode(body.validator));
    return EntryQuestion.encode({ key: this.key, body, signature: bytesToHex(this.signature(signed)) });
  }

  private placeOf(given: Place | Entry): { lot: number; line: Line; mark: Hex } {
    if (typeof given === "object" && !("bytes" in given)) {
      const { lot, line, reference } = given;
      return { lot, line, mark: reference === undefined ? this.markOn(given) : this.mark(lot, reference) };
    }
    this.see(given);
    const { lot, line, mark } = headerOf(given);
    return { lot, line, mark };
  }

  /** Without a mark that could end the bid on another line. The tally then goes by the line. */
  private alone<P extends { mark: Hex }>(place: P): P {
    return this.roaming.has(place.mark) ? { ...place, mark: NO_MARK } : place;
  }

  private ended(given: Place | Entry) {
    const place = this.placeOf(given);
    return "reference" in given && given.reference ? place : this.alone(place);
  }

  /** That of the bid which the line is known to have. */
  private markOn(place: Place): Hex {
    const last = this.lasts.get(lineId(place)) ?? this.waiting.get(lineId(place));
    const hasMoved = last && (this.marked.get(last.mark)?.revision ?? 0) > last.revision;
    return !last || last.withdrawal || hasMoved || this.isSwept(last) ? NO_MARK : last.mark;
  }

  private isSwept({ lot, revision }: Noted): boolean {
    return ["sweep", `sweep ${lot}`].some((name) => (this.revisions.get(name) ?? 0) > revision);
  }

  private nextRevision(place: Place, above = lineId(place)): number {
    check(this.clock?.passedMs !== undefined, "lines are dated by the validators: give the sealer client.clock()");
    const seen = [above, "sweep", `sweep ${place.lot}`].map((name) => this.revisions.get(name) ?? 0);
    const revision = Math.max(revisionAt(this.clock.passedMs()), 1 + Math.max(...seen));
    check(revision <= MOST_REVISION, "this line can no longer be changed");
    return revision;
  }

  /** Salted headers cover their amounts, so two sets never share a tag. Its last bit keeps it from being zero. */
  private tag(headers: Uint8Array[]): Hex {
    const unsealed = new Uint8Array(headers.length * ENTRY_BYTES);
    for (const [index, header] of headers.entries()) {
      unsealed.set(header, index * ENTRY_BYTES);
    }
    const digest = this.secret("set-tag", unsealed.subarray(0, U_AT), unsealed);
    return (BigInt(`0x${digest.slice(0, 16)}`) | 1n).toString(16).padStart(16, "0");
  }

  private header(
    value: { lot: number; line: Line; mark: Hex; withdrawal: boolean; depositCents: bigint },
    plaintext: Uint8Array,
    random: Random,
    revision = this.nextRevision(value),
  ): Uint8Array {
    const header = datedHeader({ ...value, key: this.key, revision });
    // One r with two amounts would show their difference, so the salt covers the amount in case `random` repeats itself.
    header.set(hexToBytes(this.secret("entry-salt", header, random(32), plaintext).slice(0, 16)), SALT_AT);
    this.note({ ...value, revision });
    return header;
  }

  private randomness(header: Uint8Array): bigint {
    return scalar(hexToBytes(this.secret("entry-randomness", header)));
  }

  private bidKey(header: Uint8Array, u: Uint8Array, k: Uint8Array): Hex {
    return hash("bid-key", this.auction, header, u, k).slice(0, 32);
  }

  private secret(domain: string, ...parts: Uint8Array[]): Hex {
    return hash(domain, this.#seed, this.auction, ...parts);
  }

  private seal(
    header: Uint8Array,
    plaintext: Uint8Array,
    writeOnly: boolean,
    random: Random,
    links: Links | Chain = writeOnly ? this.#links.writeOnly : this.#links.readable,
  ): Entry {
    const r = writeOnly
      ? scalar(hexToBytes(this.secret("write-only-randomness", header, random(64), plaintext)))
      : this.randomness(header);
    const { u, k } = this.envelopes.pair(r);
    const key = this.bidKey(header, u, k);
    const body = masked(plaintext, hash("body-mask", key, u.subarray(0, 4)));
    const front = concatBytes(header, u, body);
    const label = hash("label-bid", slotOf(this.auction, this.shard, front));
    const proof = this.envelopes.prove(label, u, body, r, scalar(random(64)));
    const entry = this.sign(front, concatBytes(proof, links.next(key)));
    links.expect(entry, key);
    return entry;
  }

  private signEmpty(header: Uint8Array): Entry {
    return this.sign(concatBytes(header, new Uint8Array(PROOF_AT - U_AT)), new Uint8Array(SIGNATURE_AT - PROOF_AT));
  }

  private sign(front: Uint8Array, proofAndLink: Uint8Array): Entry {
    const { auction, shard } = this;
    const slot = slotOf(auction, shard, front);
    const entry = {
      auction,
      shard,
      slot,
      bytes: concatBytes(front, proofAndLink, this.signature(signedPart(slot, proofAndLink))),
    };
    untaken.add(entry);
    const unchecked = this.clock?.unchecked?.();
    if (unchecked && headerOf(entry).revision > 0) {
      dateChecks.set(entry.bytes, unchecked);
      Object.assign(entry, { unchecked });
    }
    return entry;
  }

  private signature(digest: Hex): Uint8Array {
    return ed25519.sign(hexToBytes(digest), this.#seed);
  }
}

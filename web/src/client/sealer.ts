import { equalBytes } from "@noble/curves/utils.js";
import { bytesToHex, concatBytes, hexToBytes, randomBytes } from "@noble/hashes/utils.js";
import type { Clock, Unchecked } from "./clock.ts";
import type { Cluster } from "./cluster.ts";
import { check, type Hex, int, long, text } from "./codec.ts";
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
  SALT_AT,
  SIGNATURE_AT,
  signedPart,
  slotOf,
  stage,
  U_AT,
} from "./entry.ts";
import { Envelopes, type Pair, scalar } from "./envelope.ts";
import { hash } from "./hash.ts";
import { lineId } from "./lines.ts";
import { Chain, Links, masked } from "./links.ts";
import { placements } from "./placement.ts";
import { Digest, EntryQuestion, type Listing, type QuestionBody } from "./records.ts";
import { newQuestion, type RollQuestion } from "./roll.ts";
import { type At, type Seen, Sightings } from "./seen.ts";
import { type SealedSet, slotsHash } from "./sets.ts";
import { SigningKey } from "./signing.ts";
import { flawOf, isSoldByTheMegawatt, knownListing, takesDeposits } from "./terms.ts";

const EPOCH_MS = Date.UTC(2025, 0);
const FIRST_DATE = 2 ** 17;
export const MOST_REVISION = 2 ** 40 - 1;
/** However wrong a time is, this leaves more revisions than an account has entries. */
const LAST_DATE = MOST_REVISION - 2 ** 20;
const NO_MESSAGE = new Uint8Array(PROOF_AT - BODY_AT);

/** Entries that this program has sealed, and that no validator may hold. One that was read back may have been sent before. */
export const untaken = new WeakSet<Entry>();

/** `Entry.unchecked`, for a program that makes an entry anew from its bytes. */
export const dateChecks = new WeakMap<Uint8Array, Unchecked>();

/** Whoever can predict it can read a write-only bid. */
type Random = (size: number) => Uint8Array;

/** Names a bid. What is given here decides its line, so that is the same on every machine. */
export interface Place {
  /** The lot's position in the listing. */
  lot: number;
  /** Left out, it follows from the reference on a lot that is sold by the megawatt. A lot's other rows are numbered from 1. */
  line?: Line;
  /** The trader's own name for the bid, by which the command line finds it. */
  reference?: string;
}

/** The whole of a bid. It takes the place of any that its line had. */
export interface Row extends Place {
  amountCents: bigint;
  /** The whole MW that it asks for, on a lot that is sold by the megawatt. They are sealed with the amount. */
  megawatts?: number;
  /** Validators see it, so it must not follow from the amount. Under a credit limit 0 is sealed in its place. */
  depositCents: bigint;
}

export interface Draft extends Row {
  /** An entry whose line the bid takes, and whose reference unless it has its own. */
  replaces?: Entry;
  /** Whether not even the account's key can read it before the close. Left out, that is so if nothing but its lot names it. */
  writeOnly?: boolean;
}

/** `former` has the marks that its reference had in cancelled listings, which the copies of their bids keep. */
type Named = At & { mark: Hex; former: Hex[] };

interface Unsigned {
  front: Uint8Array;
  slot: Hex;
  proofAndLink: Uint8Array;
}

/** The secret in an account's key file. */
export function readSeed(json: string): Uint8Array {
  const { format, version, seed } = JSON.parse(json);
  check(format === "gavel-key" && version === 1, "this is not a gavel-key file of version 1");
  return Digest.encode(seed);
}

export const revisionAt = (timeMs: number) => Math.max(FIRST_DATE, Math.min(Math.floor(timeMs) - EPOCH_MS, LAST_DATE));

/** As the command line takes a reference: with composed accents, and single plain spaces between words. */
const cleaned = (reference: string) =>
  reference
    .replace(/[\p{White_Space}\u180e]+/gu, " ")
    .replace(/^ | $/g, "")
    .normalize("NFC");

/**
 * Makes and reads one account's entries in one listing, which some client must have read. It seals no bid that the listing
 * makes invalid, and does not check the account's funds or the listed ranges.
 */
export class Sealer {
  readonly key: Hex;
  #shard: number | undefined;
  readonly #seed: Uint8Array;
  readonly #signer: SigningKey;
  /** The seeds that may read its key's entries. It seals for the first. */
  readonly #readers: Uint8Array[];
  readonly #links = { readable: new Links(), writeOnly: new Links() };
  private readonly envelopes: Envelopes;
  private readonly sightings = new Sightings((unchecked) => this.clock?.verdict?.(unchecked));
  /** The lines of the undated bids that it has seen in a listing from before 6.0.0. No sweep ends those. */
  private readonly undated = new Map<string, At>();
  private terms: Listing | undefined;
  private cancelled = new Map<Hex, Listing>();

  /**
   * @param seeds that of the key which the auction takes, and then those of any newer keys, the newest last. The first alone
   *   cannot then read what it seals, since that key may be a thief's
   * @param clock from `Client.clock`. Without one it only reads
   */
  constructor(
    private readonly cluster: Cluster,
    readonly auction: Hex,
    private readonly account: string,
    seeds: Uint8Array | [Uint8Array, ...Uint8Array[]],
    private readonly clock?: Pick<Clock, "passedMs"> & Partial<Pick<Clock, "unchecked" | "verdict">>,
  ) {
    const [seed, ...newer] = Array.isArray(seeds) ? seeds : [seeds];
    const readerWith = (other: Uint8Array) =>
      equalBytes(other, seed) ? seed : hexToBytes(hash("reader-of-two-keys", seed, other));
    this.#seed = seed;
    this.#readers = [...newer.map(readerWith).reverse(), seed];
    this.#signer = new SigningKey(seed);
    this.key = this.#signer.key;
    this.envelopes = new Envelopes(cluster.sealingKey);
    this.terms = knownListing(auction);
  }

  /** The account's in this auction, once `Client.auction` has read that. Until then it is the roster's, and validators may answer `wrong_shard`. */
  get shard(): number {
    this.#shard ??= placements.has(this.auction) ? this.cluster.shardOf(this.account, this.auction) : undefined;
    return this.#shard ?? this.cluster.shardOf(this.account);
  }

  bid(draft: Draft, random: Random = randomBytes): Entry {
    const { lot, line, replaces, reference, depositCents } = draft;
    const plaintext = this.validMessage(draft);
    const old = replaces && this.see(replaces);
    check(!old || (old.lot === lot && line === undefined), "a replacement keeps its bid's lot and line");
    const [place] = this.named([old ? { ...draft, line: old.line } : draft], false) as [Named];
    const value = { ...place, mark: old && reference === undefined ? old.mark : place.mark };
    this.checkReferences([value], [value]);
    const header = this.header({ ...value, withdrawal: false, depositCents }, plaintext, random);
    const writeOnly = draft.writeOnly ?? (line === undefined && !replaces && !reference);
    return this.seal([{ header, plaintext }], writeOnly, random)[0] as Entry;
  }

  /** Withdraws a line, given its place or any of its entries. That also overrides earlier bids which have yet to arrive. */
  withdrawal(line: Place | Entry, random: Random = randomBytes): Entry {
    const ended = this.ended(line);
    this.checkReferences([ended], [ended]);
    return this.signEmpty(this.header({ ...ended, withdrawal: true, depositCents: 0n }, NO_MESSAGE, random));
  }

  /** Withdraws every bid on the lot, also those that it has not seen. */
  lotWithdrawal(lot: number, random: Random = randomBytes): Entry {
    check(
      ![...this.undated.values()].some((at) => at.lot === lot && this.seen.bidOn(at)?.revision === 0),
      "the lot has an undated bid from before 6.0.0, which this would not end: withdraw that by its line first",
    );
    const value = { lot, line: 1, mark: NO_MARK, withdrawal: true, sweeps: true, depositCents: 0n };
    return this.signEmpty(this.header(value, NO_MESSAGE, random, this.revisionAbove(this.seen.onLot(lot))));
  }

  /** Bids and withdrawals that count together or not at all. Lines that it does not name keep their values. */
  set(bids: Row[], withdrawals: (Place | Entry)[] = [], random: Random = randomBytes): SealedSet {
    const ended = withdrawals.map((line) => this.ended(line));
    return this.sealSet(bids, this.named(bids, false), ended, false, random);
  }

  /** A set that ends every other bid of the account, seen or not. */
  book(bids: Row[], random: Random = randomBytes): SealedSet {
    const places = this.named(bids, true);
    const taken = new Set(places.map(lineId));
    const undated = [...this.undated.values()].filter((at) => !taken.has(lineId(at)));
    // A commit needs a member.
    const ended = bids.length + undated.length > 0 ? undated : [{ lot: 0, line: 1 }];
    return this.sealSet(
      bids,
      places,
      ended.map((at) => this.ended(at)),
      true,
      random,
    );
  }

  /** The line that a lot and a reference decide, if the lot is sold by the megawatt. */
  namedLine({ lot, reference }: Place): Line | undefined {
    if (!reference || !isSoldByTheMegawatt(this.listing, lot)) {
      return undefined;
    }
    const names = [this.listing.name, this.listing.lots[lot]?.name ?? "", cleaned(reference)];
    return hash("named-line", this.#seed, ...names.map((name) => text.encode(name))).slice(0, 32);
  }

  /** @param overrides whether a numbered row is meant to take the place of whatever is on its line */
  private named(rows: Place[], overrides: boolean): Named[] {
    const counts = new Map<number, number>();
    return rows.map(({ lot, line: given, reference }) => {
      const marks = this.marks(lot, reference);
      const line = given ?? this.namedLine({ lot, reference });
      if (line !== undefined) {
        return { lot, line, ...marks };
      }
      const numbered = { lot, line: 1 + (counts.get(lot) ?? 0), ...marks };
      counts.set(lot, numbered.line);
      check(
        overrides || !this.seen.bidOn(numbered),
        `line ${numbered.line} of the lot has a bid: give that line to replace it, or a free one to have both`,
      );
      return numbered;
    });
  }

  private ended(given: Place | Entry): Named {
    const isPlace = typeof given === "object" && !("bytes" in given);
    const { lot, line, reference }: Place = isPlace ? given : this.see(given);
    const ended = line ?? this.namedLine({ lot, reference });
    check(ended !== undefined, "give the line to withdraw, or use lotWithdrawal for every bid on the lot");
    return { lot, line: ended, ...this.marks(lot, reference) };
  }

  private sealSet(bids: Row[], places: Named[], ended: Named[], sweeps: boolean, random: Random): SealedSet {
    const values = [
      ...bids.map((bid, at) => ({
        ...(places[at] as Named),
        withdrawal: false,
        depositCents: bid.depositCents,
        message: this.validMessage(bid),
      })),
      ...ended.map((place) => ({ ...place, withdrawal: true, depositCents: 0n, message: NO_MESSAGE })),
    ];
    check(values.length > 0, "a set needs a member");
    check(new Set(values.map(lineId)).size === values.length, "a set has one value for each line");
    check(!bids.some((bid: Draft) => bid.writeOnly), "a set's bids cannot be write-only");
    this.checkReferences(places, sweeps ? undefined : values);
    this.checkReferences(ended, values);
    const revision = this.revisionAbove(
      sweeps ? this.seen.anywhere : values.reduce((highest, value) => Math.max(highest, this.seen.onLine(value)), 0),
    );
    const salted = values.map((value) => ({ ...value, header: this.header(value, value.message, random, revision) }));
    const tag = this.tag(salted.map(({ header }) => header));
    const chain = new Chain();
    salted.forEach(({ header }, index) => void stage(header, index, tag));
    const unsealed = salted.slice(0, bids.length).map(({ header, message }) => ({ header, plaintext: message }));
    const members = [
      ...this.seal(unsealed, false, random, chain),
      ...this.sign(salted.slice(bids.length).map(({ header }) => this.empty(header))),
    ];
    const header = commitHeader(this.key, revision, tag, members.length, slotsHash(members), sweeps);
    const [commit] = this.seal([{ header, plaintext: NO_MESSAGE }], false, random, chain) as [Entry];
    this.see(commit);
    return { members, commit };
  }

  /** The cents that validators will open. There are none for a withdrawal, a write-only bid, or another key's. */
  readBack(entry: Entry): bigint | undefined {
    return this.read(entry)?.amountCents;
  }

  /** As `readBack`, with the quantity, which is 0 in a bid for a whole lot. */
  read(entry: Entry): Content | undefined {
    return contentOf(entry, this.keyOf(entry));
  }

  /** The key that opens this one entry, if the account's key can work that out. */
  keyOf(entry: Entry): Hex | undefined {
    return this.keysOf([entry]).get(entry);
  }

  /** The same for many, which takes far less time. */
  keysOf(entries: Entry[]): Map<Entry, Hex> {
    const keys = new Map<Entry, Hex>();
    for (const reader of this.#readers) {
      const left = entries.filter((entry) => !keys.has(entry));
      const pairs = this.envelopes.pairs(left.map(({ bytes }) => this.randomness(bytes.subarray(0, U_AT), reader)));
      for (const [at, entry] of left.entries()) {
        const { u, k } = pairs[at] as Pair;
        if (equalBytes(u, entry.bytes.subarray(U_AT, BODY_AT))) {
          keys.set(entry, this.bidKey(entry.bytes.subarray(0, U_AT), u, k));
        }
      }
    }
    return keys;
  }

  /** Makes sure that what it seals next on the entry's line overrides that entry. Returns its header. */
  see(entry: Entry & { line?: Line }): Header {
    check(entry.auction === this.auction, "to change a bid, pass an entry of this auction, not its slot");
    const written = headerOf(entry);
    // A tied change that was read has the line on which it acts.
    const header = written.tiedTo === undefined ? written : { ...written, line: entry.line ?? written.line };
    const unchecked = entry.unchecked ?? dateChecks.get(entry.bytes);
    if (!commitOf(entry)) {
      this.sightings.add((seen) => seen.note(header), unchecked);
    } else if (header.sweeps) {
      this.sightings.add((seen) => seen.noteBook(header.revision), unchecked);
    }
    if (header.revision === 0) {
      this.undated.set(lineId(header), { lot: header.lot, line: header.line });
    }
    return header;
  }

  /** Notes the listings whose place this one took, so that it knows a reference in a bid that was copied from them. */
  seeCancelled(listings: Map<Hex, Listing>): void {
    this.cancelled = listings;
  }

  private marks(lot: number, reference = ""): Pick<Named, "mark" | "former"> {
    const former = [...(reference ? this.cancelled : [])].flatMap(([auction, { lots }]) => {
      const position = lots.findIndex(({ name }) => name === this.listing.lots[lot]?.name);
      return position < 0 ? [] : this.mark(position, reference, auction);
    });
    return { mark: this.mark(lot, reference), former };
  }

  /** What stands for a reference in a header. Only the key can work it out. */
  mark(lot: number, reference: string, auction = this.auction): Hex {
    check(!reference || cleaned(reference) !== "", "a reference cannot be blank");
    return reference
      ? hash("reference-mark", this.#seed, auction, int.encode(lot), text.encode(cleaned(reference))).slice(0, 16)
      : NO_MARK;
  }

  /**
   * A reference names one bid of its lot.
   *
   * @param changed the lines that get new values together with these, or undefined for all
   */
  private checkReferences(given: Named[], changed: At[] | undefined): void {
    const marks = given.flatMap(({ mark, former }) => [mark, ...former]).filter((mark) => mark !== NO_MARK);
    const lines = changed && new Set(changed.map(lineId));
    const staysElsewhere = (mark: Hex) => {
      const bid = this.seen.bidWith(mark);
      return bid && lines && !lines.has(lineId(bid));
    };
    check(
      new Set(marks).size === marks.length && !marks.some(staysElsewhere),
      "another line of the lot has this reference: give each bid its own, or withdraw that line first",
    );
  }

  /** An `Authorization` header that shows, for 5 minutes around this time, that a reader is the account. */
  pass(timeMs: number): string {
    const time = long.encode(BigInt(Math.round(timeMs)) * 1_000_000n);
    return `Gavel ${this.key}${bytesToHex(concatBytes(time, this.#signer.sign(hash("pass", this.cluster.id, time))))}`;
  }

  /** A signed question about the account's entries. */
  question(body: QuestionBody): Uint8Array {
    const signed = hash("entry-question", this.cluster.id, this.auction, int.encode(body.validator));
    return EntryQuestion.encode({ key: this.key, body, signature: bytesToHex(this.#signer.sign(signed)) });
  }

  /** A signed question for an extract, with up to so many of the account's entries in each auction. */
  rollQuestion(validator: number, mostEntries: number): RollQuestion {
    const question = newQuestion();
    const signature = this.#signer.sign(hash("roll-question", this.cluster.id, int.encode(validator), question.nonce));
    return { ...question, signed: { key: this.key, signature: bytesToHex(signature) }, mostEntries };
  }

  private get seen(): Seen {
    return this.sightings.seen;
  }

  private get listing(): Listing {
    this.terms ??= knownListing(this.auction);
    check(this.terms !== undefined, "a bid is checked against its listing: await client.listing(id) first");
    return this.terms;
  }

  protected validMessage(bid: Row): Uint8Array {
    const message = messageOf(bid);
    const flaw = flawOf(this.listing, bid);
    check(flaw === undefined, `this bid could not win: ${flaw}`);
    return message;
  }

  private revisionAbove(seen: number): number {
    check(this.clock?.passedMs !== undefined, "entries are dated by the validators: give the sealer client.clock()");
    const revision = Math.max(revisionAt(this.clock.passedMs()), 1 + seen);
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
    value: At & { mark: Hex; withdrawal: boolean; depositCents: bigint },
    plaintext: Uint8Array,
    random: Random,
    revision = this.revisionAbove(this.seen.onLine(value)),
  ): Uint8Array {
    const depositCents = value.withdrawal || !takesDeposits(this.listing) ? 0n : value.depositCents;
    const header = datedHeader({ ...value, depositCents, key: this.key, revision });
    // One r with two amounts would show their difference, so the salt covers the amount in case `random` repeats itself.
    header.set(hexToBytes(this.secret("entry-salt", header, random(32), plaintext).slice(0, 16)), SALT_AT);
    this.sightings.add((seen) => seen.note({ ...value, revision }), this.clock?.unchecked?.());
    return header;
  }

  private randomness(header: Uint8Array, reader = this.#reader): Uint8Array {
    return scalar(hexToBytes(hash("entry-randomness", reader, this.auction, header)));
  }

  private bidKey(header: Uint8Array, u: Uint8Array, k: Uint8Array): Hex {
    return hash("bid-key", this.auction, header, u, k).slice(0, 32);
  }

  private secret(domain: string, ...parts: Uint8Array[]): Hex {
    return hash(domain, this.#reader, this.auction, ...parts);
  }

  get #reader(): Uint8Array {
    return this.#readers[0] as Uint8Array;
  }

  private seal(
    bids: { header: Uint8Array; plaintext: Uint8Array }[],
    writeOnly: boolean,
    random: Random,
    links: Links | Chain = writeOnly ? this.#links.writeOnly : this.#links.readable,
  ): Entry[] {
    const rs = bids.map(({ header, plaintext }) =>
      writeOnly
        ? scalar(hexToBytes(this.secret("write-only-randomness", header, random(64), plaintext)))
        : this.randomness(header),
    );
    const pairs = this.envelopes.pairs(rs);
    const sealed = bids.map(({ header, plaintext }, at) => {
      const { u, k } = pairs[at] as Pair;
      const key = this.bidKey(header, u, k);
      const body = masked(plaintext, hash("body-mask", key, u.subarray(0, 4)));
      const front = concatBytes(header, u, body);
      const slot = slotOf(this.auction, this.shard, front);
      const label = hash("label-bid", slot);
      return { key, front, slot, label, u, body, r: rs[at] as Uint8Array, random: scalar(random(64)) };
    });
    const proofs = this.envelopes.prove(sealed);
    const entries = this.sign(
      sealed.map(({ key, front, slot }, at) => ({
        front,
        slot,
        proofAndLink: concatBytes(proofs[at] as Uint8Array, links.next(key)),
      })),
    );
    if (links instanceof Links) {
      sealed.forEach(({ key }, at) => void links.expect(entries[at] as Entry, key));
    }
    return entries;
  }

  private signEmpty(header: Uint8Array): Entry {
    return this.sign([this.empty(header)])[0] as Entry;
  }

  private empty(header: Uint8Array): Unsigned {
    const front = concatBytes(header, new Uint8Array(PROOF_AT - U_AT));
    return {
      front,
      slot: slotOf(this.auction, this.shard, front),
      proofAndLink: new Uint8Array(SIGNATURE_AT - PROOF_AT),
    };
  }

  private sign(unsigned: Unsigned[]): Entry[] {
    const signatures = this.#signer.signAll(unsigned.map(({ slot, proofAndLink }) => signedPart(slot, proofAndLink)));
    return unsigned.map((each, at) => this.entryOf(each, signatures[at] as Uint8Array));
  }

  private entryOf({ front, slot, proofAndLink }: Unsigned, signature: Uint8Array): Entry {
    const entry = {
      auction: this.auction,
      shard: this.shard,
      slot,
      bytes: concatBytes(front, proofAndLink, signature),
    };
    untaken.add(entry);
    const unchecked = this.clock?.unchecked?.();
    if (unchecked) {
      dateChecks.set(entry.bytes, unchecked);
      Object.assign(entry, { unchecked });
    }
    return entry;
  }
}

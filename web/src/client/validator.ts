import { concatBytes, hexToBytes } from "@noble/hashes/utils.js";
import { type Bulletin, verifyBulletin } from "./bulletin.ts";
import type { Cluster } from "./cluster.ts";
import { type Codec, check, decode, type Hex, optional } from "./codec.ts";
import { Downloads } from "./downloads.ts";
import type { Entry } from "./entry.ts";
import { HandoverProof, verifyHandover } from "./handover.ts";
import { noteReceipt } from "./links.ts";
import { Placement, placementId } from "./placement.ts";
import type { LotResult, ProvedPage, Rank, Reason, Receipt, Summary } from "./records.ts";
import {
  Answers,
  AuctionInfo,
  Auctions,
  CertifiedResult,
  Fates,
  Listing,
  OwnEntries,
  Pages,
  ProvedLot,
  Status,
} from "./records.ts";
import { Extract, RollQuestion, verifyExtract } from "./roll.ts";
import { noteListing } from "./terms.ts";
import { type RevealedRow, verifyFate, verifyLot, verifyReceipt, verifyResult, verifyRows } from "./verify.ts";

export const WIRE_TYPE = "application/vnd.gavel.wire";
export const WITHOUT_QUORUM = "gavel-without-quorum";
/** Longer than a validator holds any request, but for entries in a long overload. Those keep their places without it. */
export const TIMEOUT_MS = 15_000;
const ROWS_PER_PAGE = 64;
/** Names the newest rules that this client knows. */
const EDITION = "edition=7";
const NOT_YET = 204;
const SERVER_ERROR = 500;
const BUSY = 503;

/**
 * One request to one validator's process in a shard: a POST if it has a body. Given `onNotice`, it may send the header
 * `gavel-notice: 1`, and then calls that when the reply's head comes. `withoutQuorum` says that the reply has
 * the header `WITHOUT_QUORUM`. It calls `onPart` as each part of a reply comes, and starts its timeout anew if that returns true.
 */
export type Transport = (
  shard: number,
  path: string,
  body?: Uint8Array,
  authorization?: string,
  onNotice?: () => void,
  onPart?: () => boolean,
) => Promise<{ status: number; body: Uint8Array; withoutQuorum?: boolean }>;

/** What a transport throws if it is sure that no byte of the request left. */
export class Unsent extends Error {}

/** What a transport throws if the connection was dead, and a new one may work. The request may have arrived. */
export class Lost extends Error {}

export type Fate<Why = Reason | "misdated"> =
  | { type: "acknowledged"; receipt: Receipt; rank: Rank }
  /** `misdated` is the client's own reason. It has sent nothing, because this machine's stopwatch had strayed from the validators' time. */
  | { type: "refused"; reason: Why }
  /**
   * There is no receipt, but the entry may be in the revealed set. An `objection` is why validators turned away every copy
   * that was sent. It can pass, and a copy that was kept is then taken unless the entry is withdrawn.
   */
  | { type: "unknown"; objection?: Why };

export interface Sending {
  /** A receipt that is no longer wanted is not checked, and reads unknown. */
  wanted?: (at: number) => boolean;
  /** Called when the validator says that it has the entries. */
  onNotice?: () => void;
  /** A validator whose receipts now take longer says at once that it is busy. */
  withinMs?: number | undefined;
}

/** A validator's word that the request is at fault, so that asking again would not help. */
export class Rejected extends Error {}

/** A validator's word that it may answer the same request in a moment. */
export class Busy extends Error {}

function detail(status: number, body: Uint8Array): string {
  try {
    return String(JSON.parse(new TextDecoder().decode(body)).detail);
  } catch {
    return `HTTP status ${status}`;
  }
}

function problem({ status, body, withoutQuorum }: Awaited<ReturnType<Transport>>): Error {
  if (withoutQuorum) {
    return new Error(`${detail(status, body)}, as far as a validator that hears no quorum knows`);
  }
  const Kind = status < SERVER_ERROR ? Rejected : status === BUSY ? Busy : Error;
  return new Kind(detail(status, body));
}

/** One validator's answers. Those that have a proof are verified, and the rest are its word, given only while it hears a quorum. */
export class Validator {
  constructor(
    private readonly cluster: Cluster,
    private readonly transport: Transport,
    private readonly onDoubt: () => void = () => {
      throw new Error("the validator hears no quorum, and may have missed an order");
    },
    private readonly downloads = new Downloads(cluster.overlap),
  ) {}

  /** The same validator, whose word is taken even while it hears no quorum. Each such answer calls `onDoubt`. */
  despite(onDoubt: () => void): Validator {
    return new Validator(this.cluster, this.transport, onDoubt, this.downloads);
  }

  /** For what no later order can make untrue. */
  private get lasting(): Validator {
    return this.despite(() => {});
  }

  /** Its word. */
  status(shard: number): Promise<Status> {
    return this.ask(Status, shard, "/v1/status");
  }

  /** Its word, but about the auction asked for: another would match its own listing, and may open sooner. */
  async auction(nameOrId: string): Promise<AuctionInfo> {
    const info = await this.ask(AuctionInfo, 0, `/v1/auctions/${encodeURIComponent(nameOrId)}?${EDITION}`);
    check(info.name === nameOrId || info.id === nameOrId, "the answer is about another auction");
    return info;
  }

  /** Its word, oldest first. A liar's list need never end, so it reads on only while that is wanted. */
  async auctions(isWanted = () => true, from = 0): Promise<AuctionInfo[]> {
    const { auctions, next } = await this.ask(Auctions, 0, `/v1/auctions?from=${from}&${EDITION}`);
    return next !== undefined && next > from && isWanted()
      ? auctions.concat(await this.auctions(isWanted, next))
      : auctions;
  }

  /** That there has been no handover is only its word. */
  async handover(): Promise<HandoverProof | undefined> {
    const proof = await this.poll(optional(HandoverProof), 0, `/v1/log/handover?${EDITION}`);
    if (proof) {
      verifyHandover(this.cluster, proof);
    }
    return proof;
  }

  async listing(auction: Hex): Promise<Listing> {
    const listing = await this.ask(Listing, 0, `/v1/auctions/${auction}/listing`);
    check(this.cluster.auctionId(listing) === auction, "the listing is another auction's");
    noteListing(auction, listing);
    return listing;
  }

  async placement(id: Hex): Promise<Placement> {
    const placement = await this.lasting.ask(Placement, 0, `/v1/placements/${id}`);
    check(placementId(this.cluster.id, placement) === id, "the placement is another");
    return placement;
  }

  async extract(shard: number, question: RollQuestion): Promise<Extract> {
    const extract = await this.ask(Extract, shard, `/v1/roll?${EDITION}`, RollQuestion.encode(question));
    return verifyExtract(this.cluster, shard, question, extract);
  }

  /** Its word, in answer to a `Sealer.question`. */
  ownEntries(auction: Hex, shard: number, question: Uint8Array, since = 0): Promise<OwnEntries> {
    const query = since > 0 ? `since=${since}&${EDITION}` : EDITION;
    return this.lasting.ask(OwnEntries, shard, `/v1/auctions/${auction}/account-entries?${query}`, question);
  }

  /** Only an acknowledgment is proof. */
  async send(entry: Entry): Promise<Fate<Reason>> {
    return (await this.sendAll([entry]))[0] as Fate<Reason>;
  }

  /** The same for entries of one auction and shard. */
  sendAll(entries: Entry[], sending: Sending = {}): Promise<Fate<Reason>[]> {
    const route = sending.withinMs ? `entries?withinMs=${sending.withinMs}` : "entries";
    return this.fates(entries, route, concatBytes(...entries.map(({ bytes }) => bytes)), sending);
  }

  /** Asks for the receipt without sending the entry. After the close it waits up to `waitMs` for the cut. */
  async receipt(entry: Entry, waitMs = 0): Promise<Fate<Reason>> {
    return (await this.receipts([entry], waitMs))[0] as Fate<Reason>;
  }

  receipts(entries: Entry[], waitMs = 0): Promise<Fate<Reason>[]> {
    return this.fates(entries, `receipts?waitMs=${waitMs}`, hexToBytes(entries.map(({ slot }) => slot).join("")));
  }

  private async fates(
    entries: Entry[],
    route: string,
    body: Uint8Array,
    { wanted = () => true, onNotice }: Sending = {},
  ) {
    const [first] = entries;
    check(first !== undefined, "there is no entry");
    const reply = await this.ask(
      Answers,
      first.shard,
      `/v1/auctions/${first.auction}/${route}`,
      body,
      undefined,
      onNotice,
    );
    const verified = new Set<Receipt["next"]>();
    return entries.map((entry, at): Fate<Reason> => {
      const answer = reply.answers[at];
      if (answer?.type !== "acknowledged" || !wanted(at)) {
        return answer?.type === "refused" ? { type: "refused", reason: answer.reason } : { type: "unknown" };
      }
      const next = reply.certificates[answer.certificate];
      check(next !== undefined, "an answer names a certificate that is not there");
      const receipt = { next, path: answer.path };
      const rank = verifyReceipt(this.cluster, entry, receipt, verified);
      noteReceipt(entry, receipt);
      return { type: "acknowledged", receipt, rank };
    });
  }

  /** Nothing if there is still no result after `waitMs`. */
  async result(auction: Hex, waitMs = 0): Promise<LotResult[] | undefined> {
    const result = await this.poll(CertifiedResult, 0, `/v1/auctions/${auction}/result?waitMs=${waitMs}`);
    return result && verifyResult(this.cluster, auction, result);
  }

  async lot(auction: Hex, lot: number, waitMs = 0): Promise<ProvedLot | undefined> {
    const proved = await this.poll(ProvedLot, 0, `/v1/auctions/${auction}/lots/${lot}?waitMs=${waitMs}`);
    return proved && verifyLot(this.cluster, auction, lot, proved);
  }

  /** Nothing until it has stored the rows of every shard, a moment after the result. */
  async rows(lot: ProvedLot): Promise<RevealedRow[] | undefined> {
    const route = `rows?lot=${lot.path.index}&lastLot=${lot.path.index}&`;
    const shards = await Promise.all(lot.summary.revealed.map((_, shard) => this.pages(lot, shard, route)));
    return shards.every((pages) => pages !== undefined) ? verifyRows(lot, shards.flat()) : undefined;
  }

  /** The same for a confidential auction's lot. */
  async bulletin(lot: ProvedLot): Promise<Bulletin | undefined> {
    const pages = await this.pages(lot, 0, `lots/${lot.path.index}/bulletin?`);
    return pages && verifyBulletin(lot, pages);
  }

  /** The rows of these slots of one shard, or nothing until it has the rows. That a slot has no row is only its word. */
  async rowsOf(summary: Summary, shard: number, slots: Hex[], pass: string) {
    const path = `/v1/auctions/${summary.auction}/fates?grouped=1&shard=${shard}`;
    const { fates } = await this.lasting.ask(Fates, shard, path, hexToBytes(slots.join("")), pass);
    check(fates.length === slots.length, "each slot needs one fate");
    if (fates.some(({ type }) => type === "unknown")) {
      return undefined;
    }
    const proved = fates.map((fate) => (fate.type === "included" ? verifyFate(summary, fate.lot, fate.page) : []));
    return fates.map((fate, at) => {
      const row = proved[fate.type === "beside" ? fate.fate : at]?.find(({ slot, set }) =>
        [slot, set?.commit].includes(slots[at]),
      );
      check(row !== undefined || fate.type === "excluded", "the proof is of another slot");
      return row;
    });
  }

  /** A bulletin never has more pages than its lot's rows would fill. */
  private async pages(lot: ProvedLot, shard: number, route: string, from = 0): Promise<ProvedPage[] | undefined> {
    const run = await this.poll(Pages, shard, `/v1/auctions/${lot.summary.auction}/${route}page=${from}`);
    if (run?.next === undefined) {
      return run?.pages;
    }
    check(run.next.page > from && run.next.page * ROWS_PER_PAGE < lot.result.rows, "the lot has no such page");
    const rest = await this.pages(lot, shard, route, run.next.page);
    return rest && run.pages.concat(rest);
  }

  private async ask<T>(codec: Codec<T>, ...request: Parameters<Transport>): Promise<T> {
    const value = await this.poll(codec, ...request);
    check(value !== undefined, "the reply is empty");
    return value;
  }

  private async poll<T>(codec: Codec<T>, ...request: Parameters<Transport>): Promise<T | undefined> {
    const [shard, path, body, authorization, onNotice] = request;
    const onPart = () => {
      this.downloads.advanced(this);
      return this.downloads.includeHonestOne;
    };
    const reply = await this.transport(shard, path, body, authorization, onNotice, onPart).finally(() =>
      this.downloads.ended(this),
    );
    if (reply.status === NOT_YET) {
      return undefined;
    }
    if (reply.status !== 200) {
      throw problem(reply);
    }
    if (reply.withoutQuorum) {
      this.onDoubt();
    }
    return decode(codec, reply.body);
  }
}

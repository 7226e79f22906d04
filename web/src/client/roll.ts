/** Extracts, as in docs/wire-format.md: one validator's answer under a quorum's signatures. */
import { bytesToHex, randomBytes } from "@noble/hashes/utils.js";
import type { Cluster } from "./cluster.ts";
import { added, bytes, check, type Hex, hex, int, list, long, optional, record, type Value } from "./codec.ts";
import { ENTRY_BYTES } from "./entry.ts";
import { hash, rootOf, ZERO_DIGEST } from "./hash.ts";
import { AccountInfo, AuctionInfo, AuctionKeys, Certificate, Digest, LaneId, Path } from "./records.ts";

const Cursor = record({ auction: Digest, chains: list(record({ key: int, lane: LaneId, count: int, head: Digest })) });
const Schedule = record({
  first: int,
  placement: added(Digest),
  auctions: list(AuctionInfo),
  successor: optional(Digest),
});
const Own = optional(record({ account: AccountInfo, holdings: list(record({ keys: AuctionKeys, cursor: Cursor })) }));

export const RollQuestion = record({
  nonce: Digest,
  signed: optional(record({ key: Digest, signature: hex(64) })),
  known: list(Cursor),
  mostEntries: int,
});
export type RollQuestion = Value<typeof RollQuestion>;

export const Extract = record({
  serial: long,
  schedule: Schedule,
  own: Own,
  news: list(bytes),
  path: Path,
  certificate: Certificate,
});
export type Extract = Value<typeof Extract>;

/** For the time and the auctions alone. */
export const newQuestion = (): RollQuestion => ({
  nonce: bytesToHex(randomBytes(32)),
  signed: undefined,
  known: [],
  mostEntries: 0,
});

/** The most that an extract has, over all its auctions. */
const ENTRIES_IN_ALL = 32_768;

const countOf = ({ chains }: Value<typeof Cursor>) => chains.reduce((sum, { count }) => sum + count, 0);

/** Throws `Invalid` unless it answers the question, which must know no entries. */
export function verifyExtract(cluster: Cluster, shard: number, question: RollQuestion, extract: Extract): Extract {
  const { serial, schedule, own, news, path, certificate } = extract;
  let room = ENTRIES_IN_ALL;
  for (const [place, { cursor }] of (own?.holdings ?? []).entries()) {
    const chains = countOf(cursor) <= Math.min(question.mostEntries, room) ? cursor.chains : [];
    room -= countOf({ ...cursor, chains });
    const entries = news[place];
    check(entries?.length === countOf({ ...cursor, chains }) * ENTRY_BYTES, "the extract lacks entries");
    let at = 0;
    for (const chain of chains) {
      let head = ZERO_DIGEST;
      for (let left = chain.count; left > 0; left--, at += ENTRY_BYTES) {
        head = hash("chain", head, entries.subarray(at, at + ENTRY_BYTES));
      }
      check(head === chain.head, "the extract has other entries than were signed");
    }
  }
  const salt = hash("roll-salt", question.nonce, long.encode(serial));
  const root = rootOf(path, hash("roll-leaf", salt, optional(Digest).encode(question.signed?.key), Own.encode(own)));
  check(
    root !== undefined && cluster.certifies(shard, hash("roll", Schedule.encode(schedule), root), certificate),
    "no quorum signed the extract",
  );
  return extract;
}

/** The account's keys and entries in an auction, if a verified extract has them all. Some may be forgeries. */
export function holdingIn({ own, news }: Extract, auction: Hex) {
  const place = own?.holdings.findIndex(({ cursor }) => cursor.auction === auction) ?? -1;
  const [holding, entries] = [own?.holdings[place], news[place]];
  return holding && entries?.length === countOf(holding.cursor) * ENTRY_BYTES
    ? { keys: holding.keys, entries }
    : undefined;
}

/** How many entries name the account's keys in an auction, whether or not the extract has them. */
export function countIn({ own }: Extract, auction: Hex): number {
  const holding = own?.holdings.find(({ cursor }) => cursor.auction === auction);
  return holding ? countOf(holding.cursor) : 0;
}

/** The auction with this id, or else the latest with this name, if it is among the recent ones. */
export const auctionIn = ({ schedule }: Extract, nameOrId: string) =>
  schedule.auctions.findLast(({ id, name }) => (nameOrId.length === id.length ? id : name) === nameOrId);

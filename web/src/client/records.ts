/** The records of docs/wire-format.md. Each name is a codec and the type that it decodes to. */
import type { Value } from "./codec.ts";
import { added, bool, bytes, choice, hex, int, list, long, money, optional, record, text, union } from "./codec.ts";

export const Digest = hex(32);

export const Path = record({ index: int, count: int, siblings: list(Digest) });
export type Path = Value<typeof Path>;

/** A lot with a `quantity` is sold by the megawatt, and its prices are for each MWh. */
const Product = record({
  quantity: optional(int),
  minutes: int,
  deliveryStart: optional(text),
  border: optional(text),
  eic: optional(text),
  contract: added(text),
});

/** A listing that has none goes by the first of each. */
const MarketRules = record({
  ties: choice("earliest", "equal"),
  collateral: choice("deposit", "limit"),
  disclosure: choice("public", "confidential"),
});

export const Listing = record({
  name: text,
  closeNs: long,
  rules: added(MarketRules),
  lots: list(record({ name: text, product: added(Product), deposit: optional(money), lowest: money, highest: money })),
});
export type Listing = Value<typeof Listing>;

/** A set of rules, named for the release that brought it. Records leave out the first. */
export const Edition = choice("v4", "v5", "v6", "v7");
export type Edition = Value<typeof Edition>;

/** The MW of the lot at a position in the listing. */
const Level = record({ lot: int, mw: int });

/** What amended lots offer in place of the listing's figure, and what curtailed lots' awards have been cut to. */
const Capacity = record({ amendments: int, amended: list(Level), curtailed: list(Level), curtailedAt: list(long) });

export const AuctionInfo = record({
  id: Digest,
  /** The id of the placement that it was listed under, unless that is the roster's. */
  placement: added(Digest),
  name: text,
  /** The shards that had their cuts when it was cancelled, if any had. */
  cut: added(list(int)),
  closeNs: long,
  edition: added(Edition),
  lots: int,
  changes: added(Capacity),
  stage: choice("open", "closed", "unlocked", "settled", "cancelled"),
  /** The positions of the lots that the exchange has taken out, if there are any. */
  withdrawn: added(list(int)),
  reason: optional(text),
});
export type AuctionInfo = Value<typeof AuctionInfo>;

export const Auctions = record({ auctions: list(AuctionInfo), next: optional(int) });

export const Status = record({
  cluster: Digest,
  validator: int,
  shard: int,
  clockNs: long,
  ready: bool,
  voting: list(int),
  leader: int,
  logHeight: long,
});
export type Status = Value<typeof Status>;

export const Certificate = record({
  cohorts: list(
    record({ boots: list(int), signers: list(record({ validator: int, timeNs: long, signature: hex(64) })) }),
  ),
});
export type Certificate = Value<typeof Certificate>;

export const LaneId = record({ owner: int, boot: int });

export const BatchHeader = record({
  auction: Digest,
  shard: int,
  lane: LaneId,
  number: int,
  first: int,
  count: int,
  root: Digest,
  previous: record({ certified: Digest, root: Digest, stampNs: long }),
});

const CertifiedHeader = record({ header: BatchHeader, certificate: Certificate });

export const Receipt = record({ next: CertifiedHeader, path: Path });
export type Receipt = Value<typeof Receipt>;

export const Rank = record({ stampNs: long, shard: int, lane: LaneId, batch: int, member: added(int), index: int });
export type Rank = Value<typeof Rank>;

const Reason = choice(
  "unknown_auction",
  "unknown_lot",
  "unknown_account",
  "wrong_shard",
  "bad_signature",
  "bad_proof",
  "insufficient_funds",
  "too_many_bids",
  "closed",
  "cancelled",
  "busy",
  "no_quorum",
  "not_ready",
  "overtaken",
  "outdated_entry",
  "old_auction",
  "key_revoked",
  "account_suspended",
  "no_room",
  "lot_withdrawn",
);
export type Reason = Value<typeof Reason>;

export const Answers = record({
  certificates: list(CertifiedHeader),
  answers: list(
    union({
      acknowledged: record({ certificate: int, path: Path }),
      refused: record({ reason: Reason, retryAfterMs: int }),
      pending: record({}),
    }),
  ),
});

export const QuestionBody = record({
  validator: int,
  afterEnd: bool,
  checked: bool,
  salt: long,
  groups: bytes,
  known: bytes,
});
export type QuestionBody = Value<typeof QuestionBody>;

export const EntryQuestion = record({ key: Digest, body: QuestionBody, signature: hex(64) });

export const AuctionKeys = record({ key: Digest, revoked: list(Digest), suspended: bool });

export const AccountInfo = record({
  balance: record({
    account: text,
    key: Digest,
    suspended: bool,
    deposit: optional(money),
    funds: money,
    held: money,
    charged: money,
    pendingPayouts: money,
    paidOut: money,
  }),
  admissions: list(record({ auction: Digest, key: Digest, withdrawnLots: added(int), funds: money })),
});

export const OwnEntries = record({
  clockNs: long,
  hasLines: bool,
  keys: AuctionKeys,
  sums: bytes,
  entries: bytes,
  more: bool,
});
export type OwnEntries = Value<typeof OwnEntries>;

export const LotResult = record({
  lot: text,
  withdrawn: added(bool),
  reserve: optional(money),
  rows: int,
  cleared: added(record({ askedMw: long, soldMw: int, price: optional(money), marginMw: list(int) })),
  winner: optional(record({ slot: Digest, account: text, amount: money, rank: Rank })),
});
export type LotResult = Value<typeof LotResult>;

export const Summary = record({ auction: Digest, revealed: list(Digest), lots: Digest });
export type Summary = Value<typeof Summary>;

export const CertifiedResult = record({
  result: record({ auction: Digest, revealed: list(Digest), lots: list(LotResult) }),
  certificate: Certificate,
});
export type CertifiedResult = Value<typeof CertifiedResult>;

export const ProvedLot = record({ summary: Summary, certificate: Certificate, result: LotResult, path: Path });
export type ProvedLot = Value<typeof ProvedLot>;

export const Row = record({
  slot: Digest,
  account: text,
  deposit: money,
  rank: Rank,
  set: added(record({ rank: Rank, commit: optional(Digest) })),
  replaces: optional(Digest),
  standing: choice(
    "funded",
    "bad_signature",
    "unfunded",
    "withdrawn",
    "applied",
    "void",
    "revoked",
    "suspended",
    "incomplete",
    "lot_withdrawn",
  ),
});
export type Row = Value<typeof Row>;

export const Page = record({
  shard: int,
  lot: int,
  number: int,
  lotRows: int,
  bulletin: added(record({ pages: int, bytes })),
  rows: list(Row),
});

/** What the pieces on a bulletin's pages hold together. */
export const PackedBulletin = record({ winners: list(text), curve: bytes });

/** What became of a row, on a divisible lot or under a credit limit. */
export const Verdict = record({
  quantity: int,
  filled: int,
  status: choice(
    "bad_signature",
    "unfunded",
    "withdrawn",
    "applied",
    "void",
    "unopenable",
    "over_deposit",
    "won",
    "lost",
    "revoked",
    "suspended",
    "incomplete",
    "lot_withdrawn",
  ),
});
export type Verdict = Value<typeof Verdict>;

export const ProvedPage = record({
  page: Page,
  salt: added(record({ secrets: list(Digest), leaves: optional(bytes) })),
  amounts: bytes,
  verdicts: added(bytes),
  path: Path,
});
export type ProvedPage = Value<typeof ProvedPage>;

export const Fates = record({
  fates: list(
    union({
      included: record({ lot: ProvedLot, page: ProvedPage }),
      excluded: record({}),
      unknown: record({}),
      beside: record({ fate: int }),
    }),
  ),
});

export const Pages = record({ pages: list(ProvedPage), next: optional(record({ lot: int, page: int })) });

/** The desk's process, which holds the key and does all the sealing and verifying. Money is decimal text. */
import type { AuctionInfo, Hex, Reason, RowStatus } from "../client/index.ts";
import { decryptAnswer, encryptRequest, pass } from "./cipher.ts";

export interface Auction {
  id: Hex;
  name: string;
  closeNs: string;
  stage: AuctionInfo["stage"];
  /** The positions of the lots that the exchange has withdrawn. */
  withdrawn?: number[];
  changes?: { amendments: number; amended: { lot: number; mw: number }[]; curtailedAt: string[] };
  reason?: string;
}

export interface Funds {
  /** Less any exposure, and absent if that is not known. */
  free?: string;
  held: string;
  charged: string;
}

export interface Overview {
  account: string;
  board: string;
  auctions: Auction[];
  /** The validators' time, once they have been heard. */
  clockNs?: string;
  funds?: Funds;
  /** Why the cluster shows no funds to this key. */
  refusal?: string;
}

export interface User {
  name: string;
  right: "read" | "trade";
  /** With any, it trades only on these. */
  borders: string[];
}

export interface Firm {
  you: User;
  /** Only the owner sees them. */
  users: { user: User; address: string }[];
  log: { timeNs: string; user: string; auction?: Hex; action: string; what: string; result?: string }[];
}

export interface Pulse {
  /** The validator that was asked, unless the quorum is lost. */
  witness?: number;
  /** Up to when the desk has all that other machines have sent. */
  asOfNs?: string;
  latest?: Auction;
}

export interface OwnBid {
  slot: Hex;
  lot: string;
  line: string;
  /** With a quantity, it is the price for each MWh. */
  amount?: string;
  quantity?: number;
  /** The MW that it won. */
  filled?: number;
  deposit: string;
  reference: string;
  state: "unconfirmed" | "refused" | "acknowledged" | "replaced" | "withdrawn" | "waiting" | "revealed" | "excluded";
  rank?: { stampNs: string };
  status?: RowStatus;
  reason?: Reason;
  /** A later instruction for it that has no receipt. */
  change?: {
    slot: Hex;
    withdrawal: boolean;
    amount?: string;
    quantity?: number;
    failed: boolean;
    inSet: boolean;
    reason?: Reason;
  };
  remark?: string;
}

export interface Caveats {
  /** Why the states may be out of date. */
  doubt?: string;
  alerts: string[];
  notes: string[];
}

export interface Statement {
  bids: OwnBid[];
  /** The amounts that they had before. */
  earlier: OwnBid[];
  /** Under a credit limit, the most that the bids could be charged. */
  exposure?: string;
  caveats: Caveats;
}

export interface Row {
  lot: string;
  amount?: string;
  quantity?: string;
  deposit?: string;
  reference?: string;
  line?: string;
  /** Whether its file leaves the reference empty, so that it means a bid with none. */
  unreferenced?: boolean;
}

/** One instruction. For `again` the rows are the bids to leave out. */
export interface Form {
  kind: "place" | "book" | "replace" | "withdraw" | "again";
  rows: Row[];
  /** The only ones that a book covers. */
  borders?: string[];
  /** The bid document that the rows were read from. */
  document?: { name: string; base64: string };
  /** The ids of the slips that the trader means. */
  allow?: string[];
  /** The latest entries on its lines as the page showed them, so that it overrides no bid that the trader has not seen. */
  shown?: Hex[];
  /** The ids of the earlier instructions that the page showed in place of their entries. */
  after?: string[];
  id?: string;
  /** How to list it, where its rows say too little. */
  label?: string;
}

/** An instruction that has had to wait, and has not succeeded. It has only the first of its rows. */
export interface Waiting extends Pick<Form, "kind" | "rows" | "label"> {
  ticket: string;
  id: string;
  user: string;
  auction: Hex;
  size: number;
  /** False once it is being sent, or has failed. */
  waiting: boolean;
  /** Whether anything of it was stored. Otherwise one that has failed never counts. */
  stored: boolean;
}

export interface Slip {
  /** The last two are the page's own. */
  kind: "range" | "deposit" | "further" | "unread" | "twice" | "in_place";
  id: string;
  message: string;
}

export interface Step {
  action: "place" | "replace" | "keep" | "withdraw" | "repeat" | "carry" | "leave_out";
  lot: string;
  line: string;
  reference: string;
  from?: OwnBid;
  latest?: Hex;
  amount?: string;
  quantity?: number;
  deposit: string;
  beside: OwnBid[];
  slips: Slip[];
  whyLeftOut?: string;
  /** Whether a book moves it, unchanged, from another line. */
  ranksAnew: boolean;
}

export interface Plan {
  steps: Step[];
  mistakes: string[];
  doubt?: string;
  /** That of all the bids afterwards. */
  exposure?: string;
}

export type Verdict = "done" | "unconfirmed" | "refused" | "overridden" | "waiting" | "left_out";

export interface Outcome {
  auction: Auction;
  conclusion: "confirmed" | "unconfirmed" | "needs_attention";
  rows: { step: Step; verdict: Verdict; bid?: OwnBid; why?: string }[];
  caveats: Caveats;
  /** The XML that answers a bid document. */
  acknowledgement?: string;
}

export interface Lot {
  name: string;
  /** The lot is divisible if this has a quantity. */
  product?: { quantity?: number; minutes: number; deliveryStart?: string; border?: string };
}

export interface Listing {
  rules?: { collateral: "deposit" | "limit" };
  lots: Lot[];
}

/** What the account won on one lot. The MW are 0 if the lot is sold whole. */
export interface Award {
  lot: Lot;
  price: string;
  askedMw: number;
  wonMw: number;
  charge: string;
  curtailed?: { leftMw: number; refund: string };
  bids: { slot: Hex }[];
}

export interface Progress {
  ticket: string;
  /** Whether nothing of it is stored or sent yet, so that it can be dropped. */
  waiting: boolean;
  done: number;
  total: number;
}

const CAUSES = { 400: "mistake", 403: "refusal", 409: "refusal", 413: "mistake", 503: "outage" } as const;

/** The desk has said no, so nothing was stored or sent. After any other error that is not known. */
export class Declined extends Error {
  constructor(
    message: string,
    readonly why: "mistake" | "refusal" | "outage",
    /** Whether a book was sent, and will never count. */
    readonly unsetBook = false,
    /** Whether consent was all that it lacked, or a part of that. */
    readonly hasSlips = false,
    readonly acknowledgement?: string,
  ) {
    super(message);
  }
}

/** No desk that knows this page has answered. */
export class Unreachable extends Error {}

export const isOutage = (error: unknown) => error instanceof Declined && error.why === "outage";

const UNDER_WAY = 202;
const UNDER_WAY_MS = 200;
const UNREACHABLE_MS = 2_000;

/** A bid can also be unconfirmed with its receipt, and the table then says why. */
export const lacksReceipt = ({ state, rank, change }: OwnBid) => state === "unconfirmed" && Boolean(change || !rank);

/** Whether it counts, or may. */
export const stands = ({ state }: OwnBid) => state === "acknowledged" || state === "unconfirmed";
export const waits = ({ state }: OwnBid) => state === "waiting";

export const cents = (money: string) => BigInt(money.replace(".", ""));

/** A browser refuses to read a file that has been saved since it was chosen. */
const contents = (file: Blob) =>
  file.arrayBuffer().catch((cause) => {
    throw new Error("The file has changed since it was chosen, or cannot be read. Choose it again.", { cause });
  });

/** Is told of a slow call. With an error the desk has stopped answering, and the progress is the last that it gave. */
type Watcher = (progress: Progress, error?: Unreachable) => void;

const pause = (ms: number) => new Promise((resume) => setTimeout(resume, ms));

/** How far the desk's clock is ahead of this machine's at least. A call says by the desk's clock when it was made. */
let deskAheadMs: number | undefined;

const given = () => (deskAheadMs === undefined ? undefined : { "gavel-given": `${Date.now() + deskAheadMs}000000` });

/** A slow answer makes the desk's clock seem behind, so what was known stays as far as the answer allows. */
function hearTime(reply: Response, askedMs: number) {
  const deskMs = Number(reply.headers.get("gavel-time")?.slice(0, -6));
  if (deskMs) {
    const leastMs = deskMs - Date.now();
    deskAheadMs = Math.max(leastMs, Math.min(deskAheadMs ?? leastMs, deskMs - askedMs));
  }
}

async function ask(path: string, body?: object) {
  const askedMs = Date.now();
  const reply = await fetch(`/api/${path}`, {
    method: body ? "POST" : "GET",
    headers: { authorization: `Bearer ${pass()}`, prefer: "respond-async", ...given() },
    body:
      body &&
      (await encryptRequest(
        body instanceof Blob ? await contents(body) : new TextEncoder().encode(JSON.stringify(body)),
      )),
  }).catch((cause) => {
    throw new Unreachable("The desk is not running. Start 'gavel desk' again, and open the address that it prints.", {
      cause,
    });
  });
  hearTime(reply, askedMs);
  const answer = await decryptAnswer(await reply.arrayBuffer()).then(JSON.parse, (cause) => {
    throw new Unreachable(
      "Open the whole address that 'gavel desk' printed. It is new at every start, and ends if its user is removed.",
      { cause },
    );
  });
  if (!reply.ok) {
    const why = CAUSES[reply.status as keyof typeof CAUSES];
    throw why
      ? new Declined(answer.detail, why, answer.unsetBook, answer.slips?.length > 0, answer.acknowledgement)
      : new Error(answer.detail);
  }
  return { answer, isTicket: reply.status === UNDER_WAY };
}

/** A browser also fails calls to this machine when its network changes, so a watcher is never left while the desk may yet send. */
async function collect<T>(first: Progress, watcher?: Watcher): Promise<T> {
  let progress = first;
  for (;;) {
    await pause(UNDER_WAY_MS);
    try {
      const { answer, isTicket } = await ask(`answers/${progress.ticket}`);
      if (!isTicket) {
        return answer;
      }
      progress = answer;
      watcher?.(progress);
    } catch (error) {
      if (!watcher || !(error instanceof Unreachable)) {
        throw error;
      }
      watcher(progress, error);
      await pause(UNREACHABLE_MS);
    }
  }
}

/** A browser has six connections to a host, and a question that waits for validators must not keep one from an instruction. */
async function call<T>(path: string, body?: object, watcher?: Watcher): Promise<T> {
  const { answer, isTicket } = await ask(path, body);
  if (!isTicket) {
    return answer;
  }
  watcher?.(answer);
  return collect(answer, watcher);
}

export const overview = (pushed: boolean) => call<Overview>(pushed ? "overview?pushed=true" : "overview");
export const storedOverview = () => call<Overview>("overview?stored=true");
export const firm = () => call<Firm>("firm");
export const waiting = () => call<Waiting[]>("waiting");
/** Whether the instruction is sure never to be sent. One that has failed is no longer listed afterwards. */
export const drop = async (ticket: string) => (await call<{ dropped: boolean }>(`answers/${ticket}/drop`, {})).dropped;
/** A program's book has only a verdict, and its put only what the receipts show. */
export const follow = collect<
  | Outcome
  | { verdict: Outcome["conclusion"]; reasons: string[] }
  | { conclusion: Outcome["conclusion"]; rows: { why?: string }[]; alerts: string[] }
>;
export const readFile = (kind: Form["kind"], file: File) =>
  call<Form>(`files/${kind}?name=${encodeURIComponent(file.name)}`, file);

export function auctionApi(auction: Hex) {
  const at = (what: string) => `auctions/${auction}/${what}`;
  return {
    bids: () => call<Statement>(at("bids?pushed=true&earlier=recent")),
    storedBids: () => call<Statement>(at("bids?stored=true&earlier=recent")),
    listing: () => call<Listing>(at("listing")),
    pulse: () => call<Pulse>(at("pulse")),
    end: () => call<Auction>(at("end")),
    awards: () => call<Award[]>(at("awards")),
    plan: (form: Form) => call<Plan>(at("plan"), form),
    send: (form: Form, watcher: Watcher) => call<Outcome>(at("send"), form, watcher),
  };
}

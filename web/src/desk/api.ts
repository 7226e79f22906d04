/** The desk's process, which holds the key and does all the sealing and verifying. Money is decimal text. */
import type { AuctionInfo, Hex, Reason, RowStatus } from "../client/index.ts";

export interface Auction {
  id: Hex;
  name: string;
  closeNs: string;
  stage: AuctionInfo["stage"];
  reason?: string;
}

/** What the desk last heard, which it can tell without any validator. */
export interface Heard {
  account: string;
  /** The validators' time. */
  clockNs: string;
  auctions: Auction[];
  board: string;
}

export interface Funds {
  suspended: boolean;
  free: string;
  held: string;
  charged: string;
  /** The cluster that has the account now. */
  handedOverTo?: Hex;
}

export interface Overview {
  heard: Heard;
  funds: Funds;
}

export interface Wish {
  lot: string;
  amount: string;
  deposit?: string;
  reference: string;
}

export interface Pulse {
  /** The validator that was asked, unless the quorum is lost. */
  witness?: number;
  latest?: Auction;
}

export interface Planned {
  wish: Wish;
  deposit: string;
  repeat: boolean;
  /** The other standing bids on its lot. */
  beside: OwnBid[];
  besideUnknown: UnknownBid[];
}

export interface Preview {
  bids: Planned[];
  ignored: string[];
  /** The folder lacks some of the account's entries. */
  oldCopy: boolean;
}

export interface Placed {
  bids: OwnBid[];
  repeats: number;
  /** Why the states of the repeats may be out of date. */
  doubt?: string;
}

/** What a postponement has still to bring to the new listing. */
export interface Offer {
  unplaced: number;
  /** One has a `remedy` if the trader can have it placed all the same. */
  leftOut: { lot: string; amount?: string; reference: string; why: string; remedy?: string }[];
}

export interface OwnBid {
  slot: Hex;
  lot: string;
  amount: string;
  deposit: string;
  reference: string;
  state: "unconfirmed" | "refused" | "acknowledged" | "replaced" | "withdrawn" | "revealed" | "excluded";
  rank?: { stampNs: string };
  refusal?: Reason;
  status?: RowStatus;
  /** A change to it that is stored and has no receipt. */
  pending?: "replacement" | "withdrawal";
  changeRefusal?: Reason;
  /** Why validators have so far not taken it or its pending change, which may yet count. */
  objection?: Reason;
}

export interface Withdrawal {
  /** Every form of the bid. */
  bids: Hex[];
  state: "pending" | "confirmed" | "failed";
  reason?: Reason;
}

export interface Stored {
  bids: OwnBid[];
  /** The account's bids that its folder lacks. */
  unknown: UnknownBid[];
  remarks: {
    withdrawals: Withdrawal[];
    replaced: Hex[];
    heldBack: Hex[];
    retries: { slot: Hex; earlier: Hex }[];
    /** The bids whose amount was asked for again, if that is not confirmed. */
    unaffirmed: { slot: Hex; objection?: Reason }[];
  };
}

export type UnknownBid = Pick<OwnBid, "slot" | "lot" | "deposit" | "state">;

export interface PlannedChange {
  slot: Hex;
  lot: string;
  reference: string;
  from?: string;
  /** A withdrawal has none. */
  to?: string;
  newDeposit?: string;
  repeat: boolean;
}

export interface ChangePreview {
  changes: PlannedChange[];
  ignored: string[];
}

export interface Won {
  slot: Hex;
  lot: string;
  price: string;
}

/** The cluster has said no, so asking again is no use. */
export class Refusal extends Error {}

/** Makes a refusal an answer, which ends the asking. */
export const orRefusal = <T>(asked: Promise<T>) =>
  asked.catch((error) => (error instanceof Refusal ? error : Promise.reject(error)));

const REFUSED = 409;
const UNDER_WAY = 202;
const UNDER_WAY_MS = 200;

export interface Sending {
  done: number;
  total: number;
}

/** Whether it counts, or may. */
export const stands = ({ state }: Pick<OwnBid, "state">) => state === "acknowledged" || state === "unconfirmed";

export const withdrawalsByBid = ({ remarks }: Stored) =>
  new Map(remarks.withdrawals.flatMap((withdrawal) => withdrawal.bids.map((slot) => [slot, withdrawal] as const)));

export const cents = (money: string) => BigInt(money.replace(".", ""));

/** The token comes in the address's fragment, which no request carries, and leaves the address bar at once. */
function token(): string {
  if (location.hash) {
    sessionStorage.setItem("token", location.hash.slice(1));
    history.replaceState(null, "", "/");
  }
  return sessionStorage.getItem("token") ?? "";
}

/** A browser refuses to read a file that has been saved since it was chosen. */
const contents = (file: Blob) =>
  file.arrayBuffer().catch((cause) => {
    throw new Error("The file has changed since it was chosen, or cannot be read. Choose it again.", { cause });
  });

/** A browser has six connections to a host, and a question that waits for validators must not keep one from an instruction. */
async function call<T>(path: string, body?: object): Promise<T> {
  const reply = await fetch(`/api/${path}`, {
    method: body ? "POST" : "GET",
    headers: { authorization: `Bearer ${token()}`, prefer: "respond-async" },
    body: body instanceof Blob ? await contents(body) : JSON.stringify(body),
  }).catch((cause) => {
    throw new Error("The desk is not running. Start 'gavel desk' again, and open the address that it prints.", {
      cause,
    });
  });
  const answer = await reply.json();
  if (reply.status === UNDER_WAY) {
    await new Promise((resume) => setTimeout(resume, UNDER_WAY_MS));
    return call(`answers/${answer.ticket}`);
  }
  if (!reply.ok) {
    throw new (reply.status === REFUSED ? Refusal : Error)(answer.detail);
  }
  return answer;
}

export const overview = () => call<Overview>("overview");
export const heard = () => call<Heard>("heard");
export const pulse = (name: string) => call<Pulse>(`pulse?name=${encodeURIComponent(name)}`);
export const sending = () => call<Sending>("sending");

export function auctionApi(auction: Hex) {
  const at = (action: string, force = false) => `auctions/${auction}/${action}?force=${force}`;
  return {
    lots: () => call<string[]>(at("lots")),
    end: () => call<Auction>(at("end")),
    stored: () => call<Stored>(at("bids")),
    refresh: () => call<Stored>(at("refresh"), {}),
    glance: (validator: number) => call<unknown>(at("glance"), { validator }),
    winnings: () => call<Won[]>(at("winnings")),
    offer: () => call<Offer>(at("offer")),
    previewAgain: (leftOutToo: boolean, force: boolean) =>
      call<Preview>(`${at("preview-again", force)}&leftOut=${leftOutToo}`, {}),
    previewTyped: (typed: object, force: boolean) => call<Preview>(at("preview", force), typed),
    previewFile: (file: File, force: boolean) =>
      call<Preview>(`${at("preview-file", force)}&name=${encodeURIComponent(file.name)}`, file),
    place: ({ bids, oldCopy }: Preview, force: boolean, further: boolean) =>
      call<Placed>(at("place", force), {
        wishes: bids.map(({ wish }) => wish),
        beside: further ? bids.flatMap((bid) => [...bid.beside, ...bid.besideUnknown].map(({ slot }) => slot)) : [],
        oldCopy,
      }),
    replace: (slot: Hex, typed: object, force: boolean) => call<OwnBid>(at("replace", force), { ...typed, slot }),
    withdraw: (slots: Hex[]) => call<Stored>(at("withdraw"), { slots }),
    previewChanges: (kind: "replacing" | "withdrawing", file: File, force: boolean) =>
      call<ChangePreview>(`${at(`preview-${kind}`, force)}&name=${encodeURIComponent(file.name)}`, file),
    withdrawAll: (changes: PlannedChange[]) => call<Stored>(at("withdraw-all"), { changes }),
    replaceAll: (changes: PlannedChange[], force: boolean) => call<OwnBid[]>(at("replace-all", force), { changes }),
  };
}

export type AuctionApi = ReturnType<typeof auctionApi>;

/** The desk's process, which holds the key and does all the sealing and verifying. Money is decimal text. */
import type { AuctionInfo, Hex, Reason, RowStatus } from "../client/index.ts";

export interface Auction {
  id: Hex;
  name: string;
  closeNs: string;
  stage: AuctionInfo["stage"];
  reason?: string;
}

export interface Overview {
  account: string;
  suspended: boolean;
  free: string;
  held: string;
  charged: string;
  clockNs: string;
  auctions: Auction[];
  board: string;
}

export interface Wish {
  lot: string;
  amount: string;
  deposit?: string;
  reference: string;
}

export interface Pulse {
  quorum: boolean;
  latest?: Auction;
}

export interface Planned {
  wish: Wish;
  deposit: string;
  repeat: boolean;
  /** The standing bids on its lot that have another amount. */
  beside: OwnBid[];
}

export interface Preview {
  bids: Planned[];
  ignored: string[];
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

export interface Stored {
  bids: OwnBid[];
  /** The account's bids that its folder lacks. */
  unknown: UnknownBid[];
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

const REFUSED = 409;

export interface Sending {
  done: number;
  total: number;
}

/** Whether it counts, or may. */
export const stands = ({ state }: Pick<OwnBid, "state">) => state === "acknowledged" || state === "unconfirmed";

export const cents = (money: string) => BigInt(money.replace(".", ""));

/** The token comes in the address's fragment, which no request carries, and leaves the address bar at once. */
function token(): string {
  if (location.hash) {
    sessionStorage.setItem("token", location.hash.slice(1));
    history.replaceState(null, "", "/");
  }
  return sessionStorage.getItem("token") ?? "";
}

async function call<T>(path: string, body?: object): Promise<T> {
  const reply = await fetch(`/api/${path}`, {
    method: body ? "POST" : "GET",
    headers: { authorization: `Bearer ${token()}` },
    body: body instanceof Blob ? body : JSON.stringify(body),
  }).catch((cause) => {
    throw new Error("The desk is not running. Start 'gavel desk' again, and open the address that it prints.", {
      cause,
    });
  });
  const answer = await reply.json();
  if (!reply.ok) {
    throw new (reply.status === REFUSED ? Refusal : Error)(answer.detail);
  }
  return answer;
}

export const overview = () => call<Overview>("overview");
export const pulse = (name: string) => call<Pulse>(`pulse?name=${encodeURIComponent(name)}`);
export const sending = () => call<Sending>("sending");

export function auctionApi(auction: Hex) {
  const at = (action: string, force = false) => `auctions/${auction}/${action}?force=${force}`;
  return {
    lots: () => call<string[]>(at("lots")),
    end: () => call<Auction>(at("end")),
    stored: () => call<Stored>(at("bids")),
    refresh: () => call<Stored>(at("refresh"), {}),
    winnings: () => call<Won[]>(at("winnings")),
    standing: () => call<Wish[]>(at("standing")),
    previewWishes: (wishes: Wish[], force: boolean) => call<Preview>(at("preview-wishes", force), { wishes }),
    previewTyped: (typed: object, force: boolean) => call<Preview>(at("preview", force), typed),
    previewFile: (file: File, force: boolean) =>
      call<Preview>(`${at("preview-file", force)}&name=${encodeURIComponent(file.name)}`, file),
    place: (wishes: Wish[], force: boolean, further: boolean) =>
      call<{ bids: OwnBid[]; repeats: number }>(`${at("place", force)}&further=${further}`, { wishes }),
    replace: (slot: Hex, typed: object, force: boolean) => call<OwnBid>(at("replace", force), { ...typed, slot }),
    withdraw: (slot: Hex) => call<OwnBid>(at("withdraw"), { slot }),
    previewChanges: (kind: "replacing" | "withdrawing", file: File, force: boolean) =>
      call<ChangePreview>(`${at(`preview-${kind}`, force)}&name=${encodeURIComponent(file.name)}`, file),
    replaceAll: (changes: PlannedChange[], force: boolean) =>
      call<OwnBid[]>(at("replace-all", force), {
        changes: changes.map(({ slot, to, newDeposit }) => ({ slot, to, newDeposit })),
      }),
    withdrawAll: (bids: { slot: Hex }[]) =>
      call<Stored>(at("withdraw-all"), { changes: bids.map(({ slot }) => ({ slot })) }),
  };
}

export type AuctionApi = ReturnType<typeof auctionApi>;

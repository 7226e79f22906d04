/** What came of the trader's last instruction. One that had no receipt is followed until it has an answer. */
import type { Hex, Reason } from "../client/index.ts";
import { count, money, number } from "../ui/format.ts";
import type { Tone } from "../ui/parts.tsx";
import {
  type Auction,
  auctionApi,
  cents,
  type OwnBid,
  type Placed,
  type Stored,
  type Withdrawal,
  withdrawalsByBid,
} from "./api.ts";
import { Answer } from "./task.tsx";

export type Sent =
  | ({ type: "placed"; replacing?: boolean } & Placed)
  /** `named` is for one bid whose amount the folder has. */
  | { type: "withdrawals"; slots: Hex[]; named: OwnBid | undefined; stored: Stored }
  /** `bid` is the new one. */
  | { type: "replacement"; bid: OwnBid }
  | { type: "failed"; message: string };

export async function withdraw(auction: Auction, bids: { slot: Hex }[], named?: OwnBid): Promise<Sent> {
  const slots = bids.map(({ slot }) => slot);
  return { type: "withdrawals", slots, named, stored: await auctionApi(auction.id).withdraw(slots) };
}

type Words = [string, Tone];

const REASONS: Partial<Record<Reason, string>> = {
  closed: "the auction had closed",
  cancelled: "the auction was cancelled",
};

const why = (reason: Reason) => REASONS[reason] ?? reason.replaceAll("_", " ");
const isGone = ({ state, status }: OwnBid) =>
  state === "withdrawn" || state === "replaced" || status === "withdrawn" || status === "void";
const counts = (bid: OwnBid) => (bid.state === "acknowledged" || bid.state === "revealed") && !isGone(bid);

/** To follow a count. */
function because(reasons: (Reason | undefined)[], lead = ""): string {
  const distinct = [...new Set(reasons.flatMap((reason) => (reason ? [why(reason)] : [])))];
  return distinct.length === 0 ? "" : ` (${lead}${distinct.join("; ")})`;
}

const soFar = (objections: (Reason | undefined)[]) => because(objections, "not taken so far: ");

function placed(auction: Auction, { bids, repeats, doubt }: Placed, replacing = false): Words {
  const inState = (...states: OwnBid["state"][]) => bids.filter((bid) => states.includes(bid.state)).length;
  const [saved, refused, doubtful] = [bids.filter(counts).length, inState("refused"), inState("unconfirmed")];
  const [gone, excluded] = [bids.filter(isGone).length, inState("excluded")];
  const unsure = repeats > 0 && doubt !== undefined;
  const sentences = [
    `${replacing ? "Re-priced" : "Sealed"} in ${auction.name}, with a verified receipt: ${number(saved)} of ${count(bids.length, "bid")}.`,
    repeats > 0 && `Given before, and not placed twice: ${number(repeats)}.`,
    unsure && `Those may have been changed since: ${doubt}.`,
    gone > 0 && `Since withdrawn or replaced: ${number(gone)}.`,
    gone > 0 && repeats > 0 && "To place one anew, give it another reference.",
    refused > 0 && `Refused: ${number(refused)}${because(bids.map(({ refusal }) => refusal))}.`,
    refused > 0 && replacing && "Those bids keep their old amounts.",
    excluded > 0 && `Not stored before the close, and not counted: ${number(excluded)}.`,
    doubtful > 0 && `No receipt yet: ${number(doubtful)}${soFar(bids.map(({ objection }) => objection))}.`,
  ];
  const tone = refused + excluded > 0 ? "bad" : saved === bids.length && !unsure ? "good" : "wait";
  return [sentences.filter(Boolean).join(" "), tone];
}

type Outcome = Pick<Withdrawal, "state" | "reason">;

function changed(auction: Auction, lead: string, bid: OwnBid, { state, reason }: Outcome): Words {
  const what = `${lead} ${money(cents(bid.amount))} on ${bid.lot} in ${auction.name}`;
  switch (state) {
    case "confirmed":
      return [`${what} has a verified receipt.`, "good"];
    case "pending":
      return [`${what} has no receipt yet${soFar([reason])}.`, "wait"];
    case "failed":
      return reason
        ? [`${what} was refused (${why(reason)}). The old bid is unchanged.`, "bad"]
        : [`${what} did not take effect. The table shows what did.`, "bad"];
  }
}

function replaced(auction: Auction, bid: OwnBid): Words {
  if (isGone(bid)) {
    return [`Another change has overridden the replacement on ${bid.lot} in ${auction.name}. See the table.`, "wait"];
  }
  const state = counts(bid) ? "confirmed" : bid.state === "unconfirmed" ? "pending" : "failed";
  return changed(auction, "The replacement at", bid, { state, reason: bid.refusal ?? bid.objection });
}

function withdrawn(auction: Auction, outcomes: Outcome[]): Words {
  const reasons = (wanted: Outcome["state"]) =>
    outcomes.filter(({ state }) => state === wanted).map(({ reason }) => reason);
  const [confirmed, failed, pending] = [reasons("confirmed"), reasons("failed"), reasons("pending")];
  const sentences = [
    `Withdrawn in ${auction.name}, with a verified receipt: ${number(confirmed.length)} of ${count(outcomes.length, "bid")}.`,
    failed.length > 0 && `Not withdrawn: ${number(failed.length)}${because(failed)}.`,
    pending.length > 0 && `No receipt yet: ${number(pending.length)}${soFar(pending)}.`,
  ];
  return [sentences.filter(Boolean).join(" "), failed.length > 0 ? "bad" : pending.length > 0 ? "wait" : "good"];
}

function words(auction: Auction, sent: Sent, since: Stored | undefined): Words {
  const now = new Map(since?.bids.map((bid) => [bid.slot, bid]));
  const earlierTries = new Map(since?.remarks.retries.map(({ slot, earlier }) => [slot, earlier]));
  const unaffirmed = new Map(since?.remarks.unaffirmed.map((remark) => [remark.slot, remark]));
  const latest = (bid: OwnBid): OwnBid => {
    const row = now.get(earlierTries.get(bid.slot) ?? bid.slot) ?? bid;
    // An unchanged amount has the slot of the first bid, whose receipt is not this instruction's.
    if (bid.state === "unconfirmed" && row.state === "acknowledged" && unaffirmed.has(row.slot)) {
      return { ...row, ...unaffirmed.get(row.slot), state: "unconfirmed" };
    }
    // A refusal says why, which the result does not.
    return bid.refusal && row.state === "excluded" ? bid : row;
  };
  // An unchanged amount is answered with its bid, which may stand though the request was refused.
  const repriced = (bid: OwnBid): OwnBid =>
    bid.changeRefusal && (bid.state === "acknowledged" || bid.state === "excluded")
      ? { ...bid, state: "refused", refusal: bid.changeRefusal }
      : latest(bid);
  switch (sent.type) {
    case "failed":
      return [sent.message, "bad"];
    case "placed":
      return placed(auction, { ...sent, bids: sent.bids.map(sent.replacing ? repriced : latest) }, sent.replacing);
    case "replacement":
      return replaced(auction, repriced(sent.bid));
    case "withdrawals": {
      // A bid's own state will not do, since a replaced bid is out whatever came of the withdrawal.
      const withdrawals = withdrawalsByBid(since ?? sent.stored);
      const outcome = (slot: Hex): Outcome => withdrawals.get(slot) ?? { state: "failed" };
      return sent.named
        ? changed(auction, "The withdrawal of", sent.named, outcome(sent.named.slot))
        : withdrawn(auction, sent.slots.map(outcome));
    }
  }
}

/** `since` is the folder, if it has been read since the answer came. */
export function Report({ auction, sent, since }: { auction: Auction; sent: Sent; since: Stored | undefined }) {
  // A cancellation voids every receipt and ends every doubt, which leaves only a refusal to tell.
  const cancelled = auction.stage === "cancelled";
  const [text, tone] = words(auction, sent, cancelled ? undefined : since);
  return cancelled && tone !== "bad" ? null : (
    <Answer tone={tone} about={sent}>
      {text}
    </Answer>
  );
}

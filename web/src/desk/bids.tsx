/** The table of the account's bids in one auction. */
import { useContext } from "preact/hooks";
import { number, stamp } from "../ui/format.ts";
import { ROW_STATUS, Slot, StatusPill, type Tone } from "../ui/parts.tsx";
import { type Column, Table } from "../ui/table.tsx";
import { type Auction, type Award, type OwnBid, type Statement, stands, waits } from "./api.ts";
import { hasEnded } from "./auction.tsx";
import { inCurves } from "./curves.ts";
import { mayTradeOn, You } from "./firm.tsx";
import { lineColumn } from "./lines.tsx";
import { Unconfirmed } from "./notices.tsx";
import type { Terms } from "./terms.ts";
import { amount, ask, reason, sentence } from "./words.ts";

const STATES: Record<OwnBid["state"], [string, Tone]> = {
  unconfirmed: ["No receipt yet", "wait"],
  refused: ["Refused", "bad"],
  acknowledged: ["Sealed", "good"],
  replaced: ["Replaced", "plain"],
  withdrawn: ["Withdrawn", "plain"],
  waiting: ["To place again", "wait"],
  revealed: ["Revealed", "plain"],
  excluded: ["Not counted", "bad"],
};

/** `winners` holds the slots that won, once the result has been read. */
function describe(bid: OwnBid, { stage }: Auction, winners: Set<string> | undefined): [string, Tone] {
  if (bid.state === "replaced") {
    return STATES.replaced;
  }
  if (bid.filled && bid.quantity) {
    return [`Won ${number(bid.filled)} of ${number(bid.quantity)} MW`, "good"];
  }
  if (bid.status || winners?.has(bid.slot)) {
    return ROW_STATUS[bid.status ?? "won"];
  }
  if (stage === "cancelled" && (stands(bid) || waits(bid) || bid.state === "excluded")) {
    return ["Cancelled", "plain"];
  }
  if (stage === "settled" && stands(bid)) {
    return winners ? ["Did not win", "plain"] : ["Outcome not read yet", "wait"];
  }
  const { change } = bid;
  if (bid.state === "unconfirmed" && bid.rank && !change) {
    return ["Receipt, but in doubt", "wait"];
  }
  const [label, tone] = STATES[change && bid.rank && stands(bid) ? "acknowledged" : bid.state];
  const why = change?.reason ?? bid.reason;
  const changing =
    change && `, ${change.withdrawal ? "withdrawal" : "replacement"} ${change.failed ? "failed" : "pending"}`;
  return [label + (changing ?? "") + (why ? ` (${reason(why)})` : ""), change ? "wait" : tone];
}

interface Props {
  auction: Auction;
  statement: Statement;
  /** Whether a quorum has said what the account has. */
  wasRead: boolean;
  bidding: boolean;
  terms: Terms;
  awards: Award[] | undefined;
  /** Absent once bidding has ended. */
  onChange: ((bid: OwnBid) => void) | undefined;
}

export function Bids({
  auction,
  statement: { bids, earlier, exposure },
  wasRead,
  bidding,
  terms,
  awards,
  onChange,
}: Props) {
  const you = useContext(You);
  const winners = awards && new Set(awards.flatMap((award) => award.bids).map(({ slot }) => slot));
  const state = (bid: OwnBid) => describe(bid, auction, winners);
  const deposit: Column<OwnBid> = {
    heading: "Deposit",
    numeric: true,
    minor: true,
    cell: (bid) => amount(bid.deposit),
  };
  const columns: Column<OwnBid>[] = [
    { heading: "Lot", wraps: true, cell: (bid) => bid.lot },
    ...lineColumn(bids),
    { heading: terms.divisible.size > 0 ? "Bid" : "Amount", numeric: true, cell: ask },
    ...(terms.takesDeposits ? [deposit] : []),
    { heading: "Reference", minor: true, cell: (bid) => <span class="reference">{bid.reference}</span> },
    {
      heading: "State",
      cell: (bid) => (
        <>
          <StatusPill of={state(bid)} />
          {bid.remark && auction.stage !== "cancelled" && <div class="remark minor">{sentence(bid.remark)}</div>}
        </>
      ),
    },
    { heading: "Receipt", minor: true, cell: (bid) => (bid.rank ? stamp(BigInt(bid.rank.stampNs)) : "–") },
    { heading: "Slot", minor: true, cell: ({ slot }) => <Slot of={slot} /> },
  ];
  const present = new Set(bids);
  const change: Column<OwnBid> = {
    heading: "Action",
    numeric: true,
    cell: (bid) =>
      present.has(bid) &&
      mayTradeOn(you, terms.borders.get(bid.lot)) &&
      (stands(bid) || waits(bid)) && (
        <button
          type="button"
          aria-label={`Change the bid of ${bid.amount ?? "an unknown amount"} on ${bid.lot}`}
          onClick={() => onChange?.(bid)}
        >
          Change
        </button>
      ),
  };
  const won = (bid: OwnBid) => Number(winners?.has(bid.slot) ?? false);
  const live = bids.filter((bid) => bid.state !== "withdrawn").reverse();
  const ended = bids.filter((bid) => bid.state === "withdrawn").reverse();
  return (
    <Table
      title={`Your bids in ${auction.name}`}
      rows={[...inCurves(live, (bid) => bid.amount), ...ended, ...earlier.toReversed()].sort((a, b) => won(b) - won(a))}
      columns={onChange ? [...columns, change] : columns}
      search={{
        label: "Search your bids",
        text: (bid) => `${bid.lot} ${bid.reference}`,
        state: (bid) => state(bid)[0],
      }}
      empty={wasRead ? "You have no bids in this auction." : "Your bids have not been read from the cluster yet."}
    >
      {exposure && !hasEnded(auction) && bids.length > 0 && (
        <p class="muted">
          Your exposure is {amount(exposure)}. That is the most that these bids could cost, and your funds must cover
          it.
        </p>
      )}
      {!hasEnded(auction) && <Unconfirmed bids={bids} bidding={bidding} />}
    </Table>
  );
}

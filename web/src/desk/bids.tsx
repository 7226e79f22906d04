/** The table of the account's bids in one auction. */
import { money, stamp } from "../ui/format.ts";
import { ROW_STATUS, StatusPill, type Tone } from "../ui/parts.tsx";
import { type Column, Table } from "../ui/table.tsx";
import { type Auction, cents, type OwnBid, type Stored, stands, type Won } from "./api.ts";

const STATES: Record<OwnBid["state"], [string, Tone]> = {
  unconfirmed: ["No receipt yet", "wait"],
  refused: ["Refused", "bad"],
  acknowledged: ["Sealed", "good"],
  replaced: ["Replaced", "plain"],
  withdrawn: ["Withdrawn", "plain"],
  revealed: ["Revealed", "plain"],
  excluded: ["Not counted", "bad"],
};

const HELD_BACK: [string, Tone] = ["Held back", "bad"];

/** `winners` holds the slots that won, once the result has been read. */
function describe(bid: OwnBid, { stage }: Auction, winners: Set<string> | undefined): [string, Tone] {
  if (bid.status || winners?.has(bid.slot)) {
    return ROW_STATUS[bid.status ?? "won"];
  }
  if (bid.refusal) {
    return [`Refused: ${bid.refusal.replaceAll("_", " ")}`, "bad"];
  }
  if (stage === "cancelled" && (stands(bid) || bid.state === "excluded")) {
    return ["Cancelled", "plain"];
  }
  if (!stands(bid)) {
    return STATES[bid.state];
  }
  if (stage === "settled") {
    return winners ? ["Did not win", "plain"] : ["Outcome not read yet", "wait"];
  }
  const [own, tone] = STATES[bid.rank ? "acknowledged" : "unconfirmed"];
  if (bid.pending || bid.objection) {
    const pending = bid.pending ? `, ${bid.pending} pending` : "";
    return [own + pending + (bid.objection ? ` (${bid.objection.replaceAll("_", " ")})` : ""), "wait"];
  }
  if (bid.rank && bid.state === "unconfirmed") {
    return ["Receipt, not compared yet", "wait"];
  }
  return bid.changeRefusal ? [`${own}, change refused`, "wait"] : [own, tone];
}

interface Props {
  auction: Auction;
  stored: Stored;
  /** Whether a quorum has said what the folder lacks. */
  compared: boolean;
  winnings: Won[] | undefined;
  onChange(bid: OwnBid): void;
}

export function Bids({ auction, stored: { bids, unknown, remarks }, compared, winnings, onChange }: Props) {
  const winners = winnings && new Set(winnings.map(({ slot }) => slot));
  const remarked = new Map<string, [string, Tone]>([
    ...remarks.replaced.map((slot) => [slot, STATES.replaced] as const),
    ...remarks.heldBack.map((slot) => [slot, HELD_BACK] as const),
  ]);
  const state = (bid: OwnBid) => remarked.get(bid.slot) ?? describe(bid, auction, winners);
  const columns: Column<OwnBid>[] = [
    { heading: "Lot", wraps: true, cell: (bid) => bid.lot },
    { heading: "Amount", numeric: true, cell: (bid) => money(cents(bid.amount)) },
    { heading: "Deposit", numeric: true, minor: true, cell: (bid) => money(cents(bid.deposit)) },
    { heading: "Reference", minor: true, cell: (bid) => <span class="reference">{bid.reference}</span> },
    { heading: "State", cell: (bid) => <StatusPill of={state(bid)} /> },
    { heading: "Receipt", minor: true, cell: (bid) => (bid.rank ? stamp(BigInt(bid.rank.stampNs)) : "–") },
  ];
  const change: Column<OwnBid> = {
    heading: "Action",
    numeric: true,
    cell: (bid) =>
      stands(bid) && (
        <button
          type="button"
          aria-label={`Change the bid of ${bid.amount} on ${bid.lot}`}
          onClick={() => onChange(bid)}
        >
          Change
        </button>
      ),
  };
  const won = (bid: OwnBid) => Number(winners?.has(bid.slot) ?? false);
  return (
    <Table
      title={`Your bids in ${auction.name}`}
      rows={bids.toReversed().sort((a, b) => won(b) - won(a))}
      columns={auction.stage === "open" ? [...columns, change] : columns}
      search={{ label: "Search your bids", text: (bid) => `${bid.lot} ${bid.reference} ${state(bid)[0]}` }}
      empty={
        compared && unknown.length === 0
          ? "You have no bids in this auction."
          : "This folder has no bids in this auction."
      }
    />
  );
}

/** The account's standing bids that its folder lacks. Their amounts are elsewhere, but they can be withdrawn from here. */
import { money } from "../ui/format.ts";
import { Pill } from "../ui/parts.tsx";
import { Table } from "../ui/table.tsx";
import { type Auction, cents, type Stored, stands, type UnknownBid, withdrawalsByBid } from "./api.ts";
import { type Sent, withdraw } from "./report.tsx";
import { Mistakes, useTask } from "./task.tsx";

const SLOT_DIGITS = 12;

export function Lacking({ auction, stored, onSent }: { auction: Auction; stored: Stored; onSent(sent: Sent): void }) {
  const task = useTask();
  const withdrawals = withdrawalsByBid(stored);
  const ask = (bid: UnknownBid) =>
    confirm(`Withdraw the bid on ${bid.lot} in ${auction.name}?`) &&
    task.run(async () => onSent(await withdraw(auction, [bid])));
  return (
    <>
      <Mistakes error={task.error} />
      <Table
        title="Bids that this folder does not have"
        rows={stored.unknown.filter(stands)}
        columns={[
          { heading: "Lot", wraps: true, cell: ({ lot }) => lot },
          { heading: "Deposit", numeric: true, cell: ({ deposit }) => money(cents(deposit)) },
          { heading: "Slot", minor: true, cell: ({ slot }) => slot.slice(0, SLOT_DIGITS) },
          {
            heading: "Action",
            numeric: true,
            cell: (bid) =>
              withdrawals.get(bid.slot)?.state === "pending" ? (
                <Pill tone="wait">Withdrawal pending</Pill>
              ) : (
                <button type="button" aria-label={`Withdraw the bid on ${bid.lot}`} onClick={() => ask(bid)}>
                  Withdraw
                </button>
              ),
          },
        ]}
        search={{ label: "Search these bids", text: ({ lot, slot }) => `${lot} ${slot}` }}
      />
    </>
  );
}

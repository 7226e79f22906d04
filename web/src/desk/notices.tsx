/** What the trader must be told beside the table of its bids. */
import { count, money, sum } from "../ui/format.ts";
import { Notice } from "../ui/parts.tsx";
import { type Column, Table } from "../ui/table.tsx";
import { type Caveats, cents, lacksReceipt, type OwnBid, type Won } from "./api.ts";
import { amount, sentence } from "./words.ts";

const WON_COLUMNS: Column<Won>[] = [
  { heading: "Lot", wraps: true, cell: ({ lot }) => lot },
  { heading: "Price", numeric: true, cell: ({ price }) => amount(price) },
];

/** The total comes from the verified result, which is still there when the bids have gone to the archive. */
export function Winnings({ winnings, bids }: { winnings: Won[]; bids: OwnBid[] }) {
  const slots = new Set(bids.map(({ slot }) => slot));
  const unlisted = winnings.filter(({ slot }) => !slots.has(slot));
  if (winnings.length === 0) {
    return bids.length > 0 ? <Notice tone="plain">You won no lot. Every deposit is free again.</Notice> : null;
  }
  return (
    <>
      <Notice tone="good">
        You won {count(winnings.length, "lot")} and were charged {money(sum(winnings.map(({ price }) => cents(price))))}
        . The rest of your deposits is free again.
      </Notice>
      {unlisted.length > 0 && (
        <Table
          title="Won by bids that are not listed below"
          rows={unlisted}
          columns={WON_COLUMNS}
          search={{ label: "Search these lots", text: ({ lot }) => lot }}
        />
      )}
    </>
  );
}

/** What has no receipt, in an auction that has not ended. */
export function Unconfirmed({ bids, bidding }: { bids: OwnBid[]; bidding: boolean }) {
  const due = bids.filter(lacksReceipt);
  if (due.length === 0) {
    return null;
  }
  return (
    <Notice tone="wait">
      {due.some(({ change }) => change) && "A bid whose change is pending may still win at its old amount. "}
      {bidding
        ? "What has no receipt may or may not count. While the desk runs, it sends that again until the close."
        : "What has no receipt counts only if the validators had taken it before the close. The result will tell."}
    </Notice>
  );
}

export function FailedChanges({ bids }: { bids: OwnBid[] }) {
  const failed = bids.filter(({ change }) => change?.failed);
  return failed.length === 0 ? null : (
    <Notice tone="bad">
      {count(failed.length, "change")} did not take effect, on {failed[0]?.lot}
      {failed.length > 1 && " and other lots"}. The table shows what stands.
    </Notice>
  );
}

export function Warnings({ caveats: { doubt, alerts, notes } }: { caveats: Caveats }) {
  return (
    <>
      {alerts.map((alert) => (
        <Notice key={alert} tone="bad">
          {sentence(alert)}
        </Notice>
      ))}
      {doubt && <Notice tone="wait">Your bids may be out of date: {doubt}.</Notice>}
      {notes.map((note) => (
        <Notice key={note} tone="plain">
          {sentence(note)}
        </Notice>
      ))}
    </>
  );
}

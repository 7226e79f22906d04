/** After a postponement: the bids that stood and are not placed again yet, and those that are left out. */
import { count, message, money } from "../ui/format.ts";
import { usePoll } from "../ui/hooks.ts";
import { Notice } from "../ui/parts.tsx";
import { type Column, Table } from "../ui/table.tsx";
import { type Auction, auctionApi, cents, type Offer, orRefusal, Refusal } from "./api.ts";
import { isForceable } from "./task.tsx";

const RETRY_MS = 5_000;

const COLUMNS: Column<Offer["leftOut"][number]>[] = [
  { heading: "Lot", wraps: true, cell: ({ lot }) => lot },
  { heading: "Amount", numeric: true, cell: ({ amount }) => (amount ? money(cents(amount)) : "Not in this folder") },
  { heading: "Reference", minor: true, cell: ({ reference }) => <span class="reference">{reference}</span> },
  { heading: "Why", wraps: true, cell: ({ why }) => why },
];

interface Props {
  auction: Auction;
  /** How many bids the folder has in the new listing. */
  bids: number;
  onChosen(leftOutToo: boolean): void;
}

export function Again({ auction, bids, onChosen }: Props) {
  const ask = () => orRefusal(auctionApi(auction.id).offer());
  const { value: offer, error } = usePoll(auction.id, ask, RETRY_MS, () => true, bids);
  if (!offer || offer instanceof Refusal) {
    const failure = offer ?? error;
    return failure === undefined ? null : (
      <Notice tone="wait">Any bids that you had in the cancelled listing cannot be offered: {message(failure)}</Notice>
    );
  }
  const { unplaced, leftOut } = offer;
  return (
    <>
      {unplaced + leftOut.length > 0 && (
        <Notice tone="wait">
          <div class="bar">
            <p>
              No bid in a cancelled listing counts in this one.
              {unplaced > 0 && ` You have ${count(unplaced, "bid")} to place again.`}
              {leftOut.length > 0 && ` Left out, and listed below: ${count(leftOut.length, "bid")}.`}
            </p>
            <div class="buttons">
              {unplaced > 0 && (
                <button type="button" onClick={() => onChosen(false)}>
                  Preview them again
                </button>
              )}
              {leftOut.some(({ why, remedy }) => remedy || isForceable(why)) && (
                <button type="button" onClick={() => onChosen(true)}>
                  Preview with those left out
                </button>
              )}
            </div>
          </div>
        </Notice>
      )}
      {leftOut.length > 0 && (
        <Table
          title="Left out after the postponement"
          rows={leftOut}
          columns={COLUMNS}
          search={{ label: "Search what is left out", text: ({ lot, reference }) => `${lot} ${reference}` }}
        />
      )}
    </>
  );
}

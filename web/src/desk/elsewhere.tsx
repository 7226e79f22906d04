/** Leads to the auctions that are not shown, if the trader has a reason to go there. */
import { Fragment } from "preact";
import { count, date } from "../ui/format.ts";
import { Notice } from "../ui/parts.tsx";
import { type Auction, type Waiting, waits } from "./api.ts";
import { cancelledBefore } from "./auction.tsx";
import { useStatement } from "./statement.ts";

interface Props {
  auctions: Auction[];
  shown: Auction | undefined;
  backlog: Waiting[];
  onChoose(id: string): void;
  onChange(): void;
}

function Lead({ auction, auctions, shown, onChoose, onChange }: Props & { auction: Auction }) {
  const waiting = useStatement(auction, 0, onChange).statement?.bids.filter(waits).length ?? 0;
  const cancelled = cancelledBefore(auction, auctions);
  const succeeds = shown !== undefined && cancelled.includes(shown);
  if (waiting === 0 && !succeeds && shown?.stage === "open") {
    return null;
  }
  const urgent = waiting > 0 || succeeds;
  return (
    <Notice tone={urgent ? "wait" : "plain"}>
      <div class="bar">
        <p>
          {auction.name} {cancelled.length > 0 ? "was postponed" : "is open"}, and closes on{" "}
          {date(BigInt(auction.closeNs))}.{waiting > 0 && ` You have ${count(waiting, "bid")} to place again there.`}
        </p>
        <button type="button" class={urgent ? "primary" : ""} onClick={() => onChoose(auction.id)}>
          Go to {succeeds ? "the new listing" : auction.name}
        </button>
      </div>
    </Notice>
  );
}

function Unfinished({ auction, backlog, onChoose }: Props & { auction: Auction }) {
  const own = backlog.filter((each) => each.auction === auction.id);
  const allWait = own.every(({ waiting }) => waiting);
  const failure = own.some(({ stored }) => stored) ? "Not confirmed" : "Not sent";
  return own.length === 0 ? null : (
    <Notice tone={allWait ? "wait" : "bad"}>
      <div class="bar">
        <p>
          {allWait ? "Not sent yet" : failure} in {auction.stage === "cancelled" && "the cancelled "}
          {auction.name}: {count(own.length, "instruction")}.
        </p>
        <button type="button" onClick={() => onChoose(auction.id)}>
          Show {own.length > 1 ? "them" : "it"}
        </button>
      </div>
    </Notice>
  );
}

export function Elsewhere(props: Props) {
  return props.auctions
    .filter((auction) => auction !== props.shown)
    .map((auction) => (
      <Fragment key={auction.id}>
        <Unfinished auction={auction} {...props} />
        {auction.stage === "open" && <Lead auction={auction} {...props} />}
      </Fragment>
    ));
}

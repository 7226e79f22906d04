/** All that the account does in one auction. */
import { useEffect, useRef, useState } from "preact/hooks";
import { count, message, money, sum } from "../ui/format.ts";
import { useAfter, usePoll } from "../ui/hooks.ts";
import { Notice } from "../ui/parts.tsx";
import { Table } from "../ui/table.tsx";
import {
  type Auction,
  auctionApi,
  cents,
  type OwnBid,
  orRefusal,
  Refusal,
  type Stored,
  stands,
  type Won,
} from "./api.ts";
import { hasEnded } from "./auction.tsx";
import { Bids } from "./bids.tsx";
import { Change } from "./change.tsx";
import { Changing } from "./changing.tsx";
import { Lacking } from "./lacking.tsx";
import { Placing } from "./placing.tsx";
import { Report, type Sent } from "./report.tsx";

/** The bids are on this machine. */
const BIDS_MS = 2_000;
/** A comparison takes the word of a quorum. */
const COMPARE_MS = 60_000;
const SLOW_MS = 2_000;
const RETRY_MS = 5_000;
const MOST_NAMED = 5;

/** The total comes from the verified result, which needs neither the folder nor the archive. */
function Winnings({ winnings, bids }: { winnings: Won[]; bids: OwnBid[] }) {
  const slots = new Set(bids.map(({ slot }) => slot));
  const elsewhere = winnings.filter(({ slot }) => !slots.has(slot));
  if (winnings.length === 0) {
    return bids.length > 0 ? <Notice tone="plain">You won no lot. Every deposit is free again.</Notice> : null;
  }
  return (
    <>
      <Notice tone="good">
        You won {count(winnings.length, "lot")} and were charged {money(sum(winnings.map(({ price }) => cents(price))))}
        . The rest of your deposits is free again.
      </Notice>
      {elsewhere.length > 0 && (
        <Table
          title="Won by bids that this folder does not have"
          rows={elsewhere}
          columns={[
            { heading: "Lot", wraps: true, cell: ({ lot }) => lot },
            { heading: "Price", numeric: true, cell: ({ price }) => money(cents(price)) },
          ]}
          search={{ label: "Search these lots", text: ({ lot }) => lot }}
        />
      )}
    </>
  );
}

/** What is not certain about the bids of an auction that has not ended. */
function Doubts({ stored: { bids, unknown, remarks } }: { stored: Stored }) {
  const heldBack = new Set(remarks.heldBack);
  const unaffirmed = new Set(remarks.unaffirmed.map(({ slot }) => slot));
  const due = bids.filter(({ slot, state }) => state === "unconfirmed" && !heldBack.has(slot));
  const changing =
    due.some(({ pending }) => pending) ||
    bids.some(({ slot, state }) => state === "acknowledged" && unaffirmed.has(slot)) ||
    remarks.withdrawals.some(({ state }) => state === "pending");
  const missing = unknown.filter(stands);
  const lots = [...new Set(missing.map(({ lot }) => lot))];
  return (
    <>
      {(due.length > 0 || changing) && (
        <Notice tone="wait">
          {changing && "A bid whose change is pending may still win at its old amount. "}
          {due.some(({ rank }) => !rank) && "A bid with no receipt may or may not count. "}
          While the desk runs, it sends what has no receipt again until the close. After that, the result will tell.
        </Notice>
      )}
      {heldBack.size > 0 && (
        <Notice tone="bad">
          Held back: {count(heldBack.size, "bid")} that another copy of the folder may have placed. One that was sent
          before may still count. Withdraw what you do not want, and give the rest again.
        </Notice>
      )}
      {missing.length > 0 && (
        <Notice tone="bad">
          The account has {count(missing.length, "bid")} in this auction that this folder does not have, on{" "}
          {lots.slice(0, MOST_NAMED).join(", ")}
          {lots.length > MOST_NAMED && " and other lots"}. Such a bid counts, but its amount is not known here. The
          folder may be an old copy: use the one that has every bid.
        </Notice>
      )}
    </>
  );
}

/** Asks the cluster about the bids in each stage, and now and then until the end, since another copy may be in use. */
function useRefresh(auction: Auction) {
  const ask = () => orRefusal(auctionApi(auction.id).refresh());
  const key = `${auction.id} ${auction.stage}`;
  const { value, error } = usePoll(
    key,
    ask,
    (failed) => (failed ? RETRY_MS : COMPARE_MS),
    () => hasEnded(auction),
  );
  const slow = useAfter(key, SLOW_MS) && value === undefined;
  const failure = value instanceof Refusal ? value : error;
  return { done: value !== undefined, error: failure, overdue: slow || failure !== undefined };
}

interface Props {
  auction: Auction;
  postponed: boolean;
  quorum: boolean;
  changes: number;
  onChange(): void;
}

export function Trading({ auction, postponed, quorum, changes, onChange }: Props) {
  const api = auctionApi(auction.id);
  const [last, setLast] = useState<{ sent: Sent; atMs: number }>();
  const setSent = (sent: Sent | undefined) => setLast(sent && { sent, atMs: performance.now() });
  const [changing, setChanging] = useState<string>();
  const [settled, ended] = [auction.stage === "settled", hasEnded(auction)];
  const refreshed = useRefresh(auction);
  const nudge = changes + Number(refreshed.done);
  const read = async () => ({ askedMs: performance.now(), ...(await api.stored()) });
  const { value: stored, error } = usePoll(auction.id, read, BIDS_MS, () => ended && refreshed.done, nudge);
  const askWinnings = async () => (settled ? api.winnings() : null);
  const won = usePoll(`${auction.id} ${settled}`, askWinnings, RETRY_MS, () => true);
  const bids = stored?.bids ?? [];
  const changed = bids.find(({ slot }) => slot === changing);
  const answered = (answer: Sent) => {
    setSent(answer);
    onChange();
  };

  // Receipts also come by themselves, and then the funds have changed.
  const doubts = [...bids, ...(stored?.unknown ?? [])].filter(({ state }) => state === "unconfirmed").length;
  const doubtsBefore = useRef(0);
  useEffect(() => {
    if (doubts < doubtsBefore.current) {
      onChange();
    }
    doubtsBefore.current = doubts;
  }, [doubts]);

  return (
    <>
      {last && (
        <Report auction={auction} sent={last.sent} since={stored && stored.askedMs > last.atMs ? stored : undefined} />
      )}
      <Placing auction={auction} postponed={postponed} bids={bids.length} onSent={setSent} onChange={onChange} />
      <Changing
        auction={auction}
        offered={bids.some(stands) || (stored?.unknown.some(stands) ?? false)}
        onSent={setSent}
        onChange={onChange}
      />
      {error !== undefined && <Notice tone="wait">Your bids may be out of date: {message(error)}</Notice>}
      {!ended && (refreshed.overdue || !quorum) && (
        <Notice tone="wait">
          This folder has not been compared with the cluster just now. If another copy has been used, what it did is not
          shown.
        </Notice>
      )}
      {stored && !ended && <Doubts stored={stored} />}
      {auction.stage === "open" && stored?.unknown.some(stands) && (
        <Lacking auction={auction} stored={stored} onSent={answered} />
      )}
      {auction.stage === "cancelled" && bids.length > 0 && (
        <Notice tone="plain">None of these bids counts, and every deposit is free.</Notice>
      )}
      {stored && won.value && <Winnings winnings={won.value} bids={bids} />}
      {won.error !== undefined && <Notice tone="wait">The result cannot be read yet: {message(won.error)}</Notice>}
      {won.value && refreshed.error !== undefined && (
        <Notice tone="plain">
          The result shows which bids won, but not why others did not: {message(refreshed.error)}
        </Notice>
      )}
      {stored && (
        <Bids
          auction={auction}
          stored={stored}
          compared={refreshed.done && refreshed.error === undefined}
          winnings={won.value ?? undefined}
          onChange={({ slot }) => setChanging(slot)}
        />
      )}
      {changed && (
        <Change
          key={changed.slot}
          auction={auction}
          bid={changed}
          onSent={answered}
          onClose={() => {
            setChanging(undefined);
            onChange();
          }}
        />
      )}
    </>
  );
}

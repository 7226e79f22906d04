/** Keeps the account's bids in an auction up to date. */
import { sum } from "../ui/format.ts";
import { usePoll, useWhenChanged } from "../ui/hooks.ts";
import { type Auction, auctionApi, cents, Declined, lacksReceipt, type Statement, stands } from "./api.ts";
import { hasEnded } from "./auction.tsx";

/** The folder is on this machine. */
const STORED_MS = 2_000;
/** A read takes the word of a quorum. */
const READ_MS = 60_000;
const RETRY_MS = 5_000;

/** Reads the cluster in each stage, and now and then until the end, since the key may be in use elsewhere. */
function useRead(auction: Auction) {
  let doubtful = false;
  const read = async () => {
    try {
      const statement = await auctionApi(auction.id).bids();
      doubtful = statement.caveats.doubt !== undefined;
      return { statement, isFinal: hasEnded(auction) && !doubtful };
    } catch (error) {
      if (error instanceof Declined && error.why !== "outage") {
        return { refusal: error, isFinal: hasEnded(auction) };
      }
      throw error;
    }
  };
  const pauseMs = (failed: boolean) => (failed || doubtful ? RETRY_MS : READ_MS);
  const { value, error } = usePoll(`${auction.id} ${auction.stage}`, read, pauseMs, ({ isFinal }) => isFinal);
  return { statement: value?.statement, done: value !== undefined, error: value?.refusal ?? error };
}

export interface Shown extends Statement {
  /** When the page asked for it. */
  askedMs: number;
}

/** All that the bids do to the funds, and whether validators may have yet to count it. */
const claim = ({ bids, exposure }: Statement) =>
  [exposure, sum(bids.filter(stands).map(({ deposit }) => cents(deposit))), bids.filter(lacksReceipt).length].join();

/**
 * The folder has what each read found, and what commands that use it have sent.
 *
 * @param onFunds called when the bids need other funds, whoever has changed them
 */
export function useStatement(auction: Auction, changes: number, onFunds: () => void) {
  const read = useRead(auction);
  const ask = async (): Promise<Shown> => ({
    askedMs: performance.now(),
    ...(await auctionApi(auction.id).storedBids()),
  });
  const stored = usePoll(auction.id, ask, STORED_MS, undefined, `${changes} ${auction.stage} ${read.done}`);
  useWhenChanged(stored.value && claim(stored.value), onFunds);
  return {
    statement: stored.value,
    wasRead: read.statement !== undefined && read.statement.caveats.doubt === undefined,
    error: stored.error ?? read.error,
  };
}

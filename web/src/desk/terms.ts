/** What an auction's listing means for the forms and tables. */
import { useMemo } from "preact/hooks";
import { usePoll } from "../ui/hooks.ts";
import { type Auction, auctionApi } from "./api.ts";

const RETRY_MS = 2_000;

export interface Terms {
  lots: string[];
  /** The lots that are sold by the megawatt. */
  divisible: Set<string>;
  offeredMw: Map<string, number | undefined>;
  borders: Map<string, string | undefined>;
  /** Bids carry none under a credit limit. */
  takesDeposits: boolean;
}

export function useTerms(auction: Auction): Terms {
  const listing = usePoll(auction.id, auctionApi(auction.id).listing, RETRY_MS, () => true).value;
  return useMemo(() => {
    const lots = listing?.lots ?? [];
    return {
      lots: lots.map(({ name }) => name),
      divisible: new Set(lots.filter(({ product }) => product?.quantity !== undefined).map(({ name }) => name)),
      offeredMw: new Map(lots.map(({ name, product }) => [name, product?.quantity])),
      borders: new Map(lots.map(({ name, product }) => [name, product?.border])),
      takesDeposits: listing?.rules?.collateral !== "limit",
    };
  }, [listing]);
}

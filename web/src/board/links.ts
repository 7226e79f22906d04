import type { Hex } from "../client/index.ts";

export const ALL_AUCTIONS = "#/auctions";
export const auctionLink = (auction: Hex) => `${ALL_AUCTIONS}/${auction}`;
export const lotLink = (auction: Hex, lot: number) => `${auctionLink(auction)}/lots/${lot}`;

export function parseLink(link: string): { auction?: Hex; lot?: number } {
  const [, auction, lot] = /^#\/auctions\/([^/]+)(?:\/lots\/(\d{1,9}))?$/.exec(link) ?? [];
  return { auction, lot: lot === undefined ? undefined : Number(lot) };
}

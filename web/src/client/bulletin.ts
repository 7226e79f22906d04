import { concatBytes } from "@noble/hashes/utils.js";
import { check, decode } from "./codec.ts";
import { leadsTo } from "./hash.ts";
import { PackedBulletin, type ProvedLot, type ProvedPage } from "./records.ts";
import { type DemandStep, pageLeaf, steps } from "./verify.ts";

/** What a confidential auction makes public of one lot's bids. On a lot that is sold whole, each bid counts as 1 MW. */
export interface Bulletin {
  winners: string[];
  curve: DemandStep[];
}

function varints(bytes: Uint8Array): bigint[] {
  const numbers = [];
  let [number, shift] = [0n, 0n];
  for (const byte of bytes) {
    number |= BigInt(byte & 0x7f) << shift;
    shift += 7n;
    if (byte < 0x80) {
      numbers.push(number);
      [number, shift] = [0n, 0n];
    }
  }
  return numbers;
}

/** A verified lot's bulletin, from all of its pages in order. It throws `Invalid` otherwise. */
export function verifyBulletin({ path, summary, result }: ProvedLot, pages: ProvedPage[]): Bulletin {
  const pieces = pages.map((proved, at) => {
    const { lot, number, bulletin } = proved.page;
    check(
      bulletin?.pages === pages.length &&
        lot === path.count + path.index &&
        number === at &&
        !proved.salt &&
        leadsTo(proved.path, pageLeaf(proved), summary.revealed[0]),
      "the curve is not that of this lot's result",
    );
    return bulletin.bytes;
  });
  const { winners, curve } = decode(PackedBulletin, concatBytes(...pieces));
  const numbers = varints(curve);
  const byPrice: [bigint, number][] = [];
  for (let at = 0; at < numbers.length; at += 2) {
    byPrice.push([(byPrice.at(-1)?.[0] ?? 0n) + (numbers[at] as bigint), Number(numbers[at + 1])]);
  }
  return { winners: result.winner ? [result.winner.account] : winners.sort(), curve: steps(byPrice) };
}

/** For reading the vectors that the Java code makes. */
import { hexToBytes } from "@noble/hashes/utils.js";

export const cents = (money: string) => BigInt(money.replace(".", ""));

/** Gives these bytes in place of random ones. */
export function drawing(random: string): (size: number) => Uint8Array {
  const draws = [...hexToBytes(random)];
  return (size) => Uint8Array.from(draws.splice(0, size));
}

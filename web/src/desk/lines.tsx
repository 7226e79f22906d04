/** The lines that tell a lot's bids apart. */
import type { Column } from "../ui/table.tsx";
import { isNumbered } from "./words.ts";

const HASH_DIGITS = 6;

/** Left out while every lot has only its first line. */
export function lineColumn<T extends { line: string }>(rows: T[]): Column<T>[] {
  const cell = ({ line }: T) => (isNumbered(line) ? line : <code title={line}>{line.slice(0, HASH_DIGITS)}</code>);
  return rows.some(({ line }) => line !== "1") ? [{ heading: "Line", minor: true, cell }] : [];
}

/** The lowest number from 2 that none of these has on the lot, or may get by its position. */
export function freeLine(lot: string, others: { lot: string; line?: string }[]): string {
  const taken = others.filter((bid) => bid.lot === lot).map(({ line }) => line);
  let line = Math.max(1, taken.filter((given) => !given).length) + 1;
  while (taken.includes(String(line))) {
    line++;
  }
  return String(line);
}

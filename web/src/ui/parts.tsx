import type { ComponentChildren } from "preact";
import type { RowStatus } from "../client/index.ts";

export type Tone = "good" | "plain" | "wait" | "bad";

export function Pill({ tone, children }: { tone: Tone; children: ComponentChildren }) {
  return <span class={`pill ${tone}`}>{children}</span>;
}

export function Notice({ tone, children }: { tone: Tone; children: ComponentChildren }) {
  return (
    <div class={`notice ${tone}`} role={tone === "bad" ? "alert" : "status"}>
      {children}
    </div>
  );
}

export function Figures({ figures }: { figures: Record<string, string> }) {
  return (
    <dl class="figures">
      {Object.entries(figures).map(([name, value]) => (
        <div key={name}>
          <dt>{name}</dt>
          <dd>{value}</dd>
        </div>
      ))}
    </dl>
  );
}

const SLOT_DIGITS = 12;

export const Slot = ({ of }: { of: string }) => <code title={of}>{of.slice(0, SLOT_DIGITS)}</code>;

export const ROW_STATUS: Record<RowStatus, [label: string, tone: Tone]> = {
  won: ["Won", "good"],
  lost: ["Lost", "plain"],
  withdrawn: ["Withdrawn", "plain"],
  applied: ["Withdrawal", "plain"],
  void: ["Void", "wait"],
  unfunded: ["Unfunded", "wait"],
  over_deposit: ["Over deposit", "wait"],
  bad_signature: ["Bad signature", "wait"],
  unopenable: ["Unopenable", "wait"],
  revoked: ["Key revoked", "wait"],
  incomplete: ["Set incomplete", "wait"],
  lot_withdrawn: ["Lot withdrawn", "plain"],
  suspended: ["Account suspended", "wait"],
};

export function StatusPill({ of: [label, tone] }: { of: [string, Tone] }) {
  return <Pill tone={tone}>{label}</Pill>;
}

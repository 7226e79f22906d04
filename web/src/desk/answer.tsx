import type { ComponentChildren } from "preact";
import { useEffect, useRef } from "preact/hooks";
import { Notice, type Tone } from "../ui/parts.tsx";

/** The answer to something that the trader did, wherever the page was scrolled to. A new `about` shows it again. */
export function Answer({ tone, about, children }: { tone: Tone; about: unknown; children: ComponentChildren }) {
  const box = useRef<HTMLDivElement>(null);
  useEffect(() => void box.current?.scrollIntoView({ block: "nearest" }), [about]);
  return (
    <div ref={box} class="answer">
      <Notice tone={tone}>{children}</Notice>
    </div>
  );
}

import { useEffect, useRef, useState } from "preact/hooks";

export interface Polled<T> {
  /** The latest answer. It stays while later tries fail. */
  value?: T;
  error?: unknown;
}

/**
 * Asks again and again, and starts afresh when `key` changes. The key must cover all that `ask` depends on.
 *
 * @param ask is told whether the last try failed, as is `pauseMs`
 * @param isFinal ends the asking
 * @param nudge when it changes, asks at once, and keeps the latest answer meanwhile
 */
export function usePoll<T>(
  key: string,
  ask: (failed: boolean) => Promise<T | undefined>,
  pauseMs: number | ((failed: boolean) => number),
  isFinal: (value: T) => boolean = () => false,
  nudge: number | string = 0,
): Polled<T> {
  const [state, setState] = useState<Polled<T> & { key?: string }>({});
  useEffect(() => {
    let stopped = false;
    let value: T | undefined;
    const loop = async () => {
      let failed = false;
      while (!stopped && (value === undefined || !isFinal(value))) {
        let error: unknown;
        try {
          value = (await ask(failed)) ?? value;
        } catch (thrown) {
          error = thrown;
        }
        if (!stopped) {
          setState((before) => ({ key, value: value ?? (before.key === key ? before.value : undefined), error }));
        }
        failed = error !== undefined;
        const usualMs = typeof pauseMs === "number" ? pauseMs : pauseMs(failed);
        // Pages that were opened together must not stay in step.
        await new Promise((resume) => setTimeout(resume, usualMs * (0.75 + Math.random() / 2)));
      }
    };
    void loop();
    return () => {
      stopped = true;
    };
  }, [key, nudge]);
  return state.key === key ? state : {};
}

/** Whether `key` has stayed the same for so long. */
export function useAfter(key: string, delayMs: number): boolean {
  const [passed, setPassed] = useState<string>();
  useEffect(() => {
    const timer = setTimeout(() => setPassed(key), delayMs);
    return () => clearTimeout(timer);
  }, [key, delayMs]);
  return passed === key;
}

/** Calls `onChange` whenever a value that was known has become another. */
export function useWhenChanged(value: unknown, onChange: () => void) {
  const before = useRef(value);
  useEffect(() => {
    if (before.current !== undefined && before.current !== value) {
      onChange();
    }
    before.current = value;
  }, [value]);
}

/** The time by a clock that is `aheadMs` ahead of this machine's. It renders again four times a second. */
export function useClockMs(aheadMs: number): number {
  const [, setTick] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => setTick(Date.now()), 250);
    return () => clearInterval(timer);
  }, []);
  return Date.now() + aheadMs;
}

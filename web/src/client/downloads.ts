/** On a full line, one connection may get nothing for seconds. */
const LONGEST_GAP_MS = 3_000;

/** The replies that one client is receiving. They tell a slow line from liars that trickle. */
export class Downloads {
  private readonly latestMs = new Map<object, number>();

  /** @param overlap one more than may lie */
  constructor(private readonly overlap: number) {}

  /** Whether an honest validator's reply is among them. A further copy would then only share the line with it. */
  get includeHonestOne(): boolean {
    return [...this.latestMs.keys()].filter((validator) => this.has(validator)).length >= this.overlap;
  }

  has(validator: object): boolean {
    return performance.now() - (this.latestMs.get(validator) ?? -Infinity) < LONGEST_GAP_MS;
  }

  advanced(validator: object): void {
    this.latestMs.set(validator, performance.now());
  }

  ended(validator: object): void {
    this.latestMs.delete(validator);
  }
}
